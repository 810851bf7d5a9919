#include "ot/testing/parameters.h"

#include <functional>

namespace twinfer::ot::testing {
namespace {

class InsecureGroup final : public Group {
 public:
  std::string_view get_name() const override { return "insecure"; }
  Scalar map_to_scalar(const UniformBits& bits) const override {
    return combine_words({bits[0], bits[1]}, {Block{1, 1}, Block{1, 1}}, std::bit_or());
  }
  Point map_to_point(const UniformBits& bits) const override { return {bits[0] ^ bits[2], bits[1] ^ bits[3]}; }
  Point multiply_generator(const Scalar& scalar) const override { return scalar; }
  std::optional<Point> multiply_point(const Scalar& scalar, const Point& point) const override {
    return combine_words(scalar, point, std::multiplies());
  }
  std::optional<Point> add_points(const Point& left, const Point& right) const override {
    return combine_words(left, right, std::plus());
  }
  std::optional<Point> subtract_points(const Point& left, const Point& right) const override {
    return combine_words(left, right, std::minus());
  }

 private:
  template <typename Operation>
  static Point combine_words(const Point& left, const Point& right, Operation operation) {
    return {Block{operation(left[0].low, right[0].low), operation(left[0].high, right[0].high)},
            Block{operation(left[1].low, right[1].low), operation(left[1].high, right[1].high)}};
  }
};

}  // namespace

const Parameters& get_test_parameters() {
  static const InsecureGroup kGroup;
  static const Parameters kParameters{.name = "test",
                                      .base_ot_group = &kGroup,
                                      .log_dimension = 6,
                                      .tree_depth = 9,
                                      .groups_per_segment = 8,
                                      .max_segment_count = 4};
  return kParameters;
}

}  // namespace twinfer::ot::testing
