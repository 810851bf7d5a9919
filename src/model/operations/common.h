// What several operations' definitions share.
#pragma once

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "model/operations/definition.h"

namespace twinfer::model {

inline constexpr int64_t kMaxInt32 = std::numeric_limits<int32_t>::max();
// A sum of up to 2^28 products of a 32-bit weight and a bound stays below 2^127.
inline constexpr int64_t kMaxMagnitude = int64_t{1} << 60;

template <typename... Arguments>
Status require_that(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (condition) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

inline bool is_within(size_t value, size_t minimum, size_t maximum) { return value >= minimum && value <= maximum; }

inline Status check_input_count(const NodeView& view, size_t expected_count) {
  return require_that(view.node.inputs.size() == expected_count, "has {} inputs, expected {}", view.node.inputs.size(),
                      expected_count);
}

inline Status check_input_shapes_equal_output(const NodeView& view) {
  const auto has_output_shape = [&](TensorIndex input) { return view.program.nodes[input].shape == view.node.shape; };
  return require_that(std::ranges::all_of(view.node.inputs, has_output_shape),
                      "an input's shape differs from the output's");
}

struct WideInterval {
  __int128_t minimum = 0;
  __int128_t maximum = 0;

  void add_product(int64_t factor, const Interval& value) {
    minimum += __int128_t{factor} * (factor < 0 ? value.maximum : value.minimum);
    maximum += __int128_t{factor} * (factor < 0 ? value.minimum : value.maximum);
  }

  void intersect_with(__int128_t center, __int128_t radius) {
    minimum = std::max(minimum, center - radius);
    maximum = std::min(maximum, center + radius);
  }
};

inline Interval join_intervals(const Interval& left, const Interval& right) {
  return {std::min(left.minimum, right.minimum), std::max(left.maximum, right.maximum)};
}

inline Result<ChannelBounds> narrow_bounds(const std::vector<WideInterval>& wide_bounds) {
  ChannelBounds bounds;
  for (const WideInterval& wide : wide_bounds) {
    if (wide.minimum < -kMaxMagnitude || wide.maximum > kMaxMagnitude) {
      return make_error(ErrorCode::kInvalidArgument, "values can exceed 2^60");
    }
    bounds.push_back({static_cast<int64_t>(wide.minimum), static_cast<int64_t>(wide.maximum)});
  }
  return bounds;
}

// The smallest `bits` with value <= 2^bits.
inline uint32_t get_ceiling_log2(int64_t value) {
  return value <= 1 ? 0 : std::bit_width(static_cast<uint64_t>(value - 1));
}

template <ring::RingWord Word>
Status check_range(std::span<const Word> values, Interval range) {
  const auto minimum = static_cast<Word>(range.minimum);
  Word largest_offset = 0;
  for (const Word value : values) {
    largest_offset = std::max<Word>(largest_offset, value - minimum);
  }
  return require_that(std::cmp_less_equal(largest_offset, range.maximum - range.minimum),
                      "a value is outside the declared range [{}, {}]", range.minimum, range.maximum);
}

template <ring::RingWord Word>
void fill_with_bias(const EvaluationContext<Word>& context) {
  for (size_t offset = 0; offset < context.output.size(); offset += context.bias.size()) {
    std::ranges::copy(context.bias, context.output.subspan(offset).begin());
  }
}

}  // namespace twinfer::model
