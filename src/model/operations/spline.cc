#include "model/spline.h"

#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

int64_t get_table_size(const Spline& spline) { return int64_t{1} << spline.get_table_bits(); }

int64_t get_first_limited_input(const Spline& spline) {
  return spline.get_first_input() + (int64_t{1} << spline.range_bits);
}

// Everything but input_bits.
Status check_spline_function(const Spline& spline, uint32_t max_ring_bits) {
  const size_t segment_count = spline.intercepts.size();
  TWINFER_RETURN_IF_ERROR(require_that(std::has_single_bit(segment_count) && spline.slopes.size() == segment_count &&
                                           is_within(spline.get_index_bits(), 1, kMaxSplineIndexBits),
                                       "has {} intercepts and {} slopes, expected the same power of two from 2 to {}",
                                       segment_count, spline.slopes.size(), 1 << kMaxSplineIndexBits));
  TWINFER_RETURN_IF_ERROR(require_that(spline.fraction_bits <= kMaxSplineTableBits - spline.get_index_bits(),
                                       "{} segments with fraction_bits {} exceed 2^{} table entries", segment_count,
                                       spline.fraction_bits, kMaxSplineTableBits));
  const auto is_small = [](int64_t value) { return std::abs(value) <= kMaxSplineCoefficient; };
  TWINFER_RETURN_IF_ERROR(
      require_that(std::ranges::all_of(spline.intercepts, is_small) && std::ranges::all_of(spline.slopes, is_small),
                   "an intercept or a slope exceeds {} in magnitude", kMaxSplineCoefficient));
  const uint32_t min_range_bits = spline.get_table_bits() + (spline.is_rectifier ? 1 : 0);
  TWINFER_RETURN_IF_ERROR(require_that(is_within(spline.range_bits, min_range_bits, kMaxSplineRangeBits),
                                       "range_bits {} is outside [{}, {}]", spline.range_bits, min_range_bits,
                                       kMaxSplineRangeBits));
  return require_that(spline.get_min_input_bits() <= max_ring_bits,
                      "shift {} and range_bits {} need a ring of {} bits, which exceeds {} bits", spline.shift,
                      spline.range_bits, spline.get_min_input_bits(), max_ring_bits);
}

template <ring::RingWord Word>
Status evaluate_spline_node(const Spline& spline, const EvaluationContext<Word>& context) {
  const int64_t first_input = spline.get_first_input();
  const int64_t first_limited_input = get_first_limited_input(spline);
  const Word origin = static_cast<Word>(first_input) << spline.shift;
  const std::span<const Word> input = context.get_input_values();
  // A large tensor has each input of the table many times.
  const int64_t tabulated_count = get_table_size(spline) - first_input;
  std::vector<int64_t> values(std::ssize(input) > 2 * tabulated_count ? tabulated_count : 0);
  for (int64_t offset = 0; offset < std::ssize(values); ++offset) {
    values[offset] = evaluate_spline(spline, first_input + offset);
  }
  size_t clamped_count = 0;
  for (size_t index = 0; index < input.size(); ++index) {
    const int64_t quotient =
        first_input + (static_cast<std::make_signed_t<Word>>(input[index] - origin) >> spline.shift);
    clamped_count += static_cast<size_t>((spline.checks_lower && quotient < first_input) ||
                                         (spline.checks_upper && quotient >= first_limited_input));
    const auto offset = static_cast<size_t>(quotient - first_input);
    context.output[index] =
        static_cast<Word>(offset < values.size() ? values[offset] : evaluate_spline(spline, quotient));
  }
  context.clamped_count += clamped_count;
  return {};
}

class SplineDefinition final : public Definition<Spline> {
 public:
  const char* get_name() const override { return "spline"; }

  Status validate_node(const Spline& spline, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
    TWINFER_RETURN_IF_ERROR(check_input_shapes_equal_output(view));
    const uint32_t max_bits = get_max_ring_bits(view.program);
    TWINFER_RETURN_IF_ERROR(check_spline_function(spline, max_bits));
    return require_that(is_within(spline.input_bits, spline.get_min_input_bits(), max_bits),
                        "input_bits {} is outside [shift {} + range_bits {} + 2, {}]", spline.input_bits, spline.shift,
                        spline.range_bits, max_bits);
  }

  NodeSizes count_sizes(const Spline& /*spline*/, const NodeView& /*view*/) const override {
    return {.operations_per_element = 1};
  }

  void encode_operation(const Spline& spline, wire::ProgramNode& message) const override {
    wire::ProgramNode::Spline& fields = *message.mutable_spline();
    fields.set_input_bits(spline.input_bits);
    fields.set_shift(spline.shift);
    fields.set_fraction_bits(spline.fraction_bits);
    fields.mutable_intercepts()->Assign(spline.intercepts.begin(), spline.intercepts.end());
    fields.mutable_slopes()->Assign(spline.slopes.begin(), spline.slopes.end());
    fields.set_range_bits(spline.range_bits);
    fields.set_limit(spline.limit);
    fields.set_is_rectifier(spline.is_rectifier);
    fields.set_checks_lower(spline.checks_lower);
    fields.set_checks_upper(spline.checks_upper);
  }

  std::optional<Spline> decode_operation(const wire::ProgramNode& message) const override {
    if (!message.has_spline()) {
      return std::nullopt;
    }
    const auto& fields = message.spline();
    return Spline{.input_bits = fields.input_bits(),
                  .shift = fields.shift(),
                  .fraction_bits = fields.fraction_bits(),
                  .intercepts = {fields.intercepts().begin(), fields.intercepts().end()},
                  .slopes = {fields.slopes().begin(), fields.slopes().end()},
                  .range_bits = fields.range_bits(),
                  .limit = fields.limit(),
                  .is_rectifier = fields.is_rectifier(),
                  .checks_lower = fields.checks_lower(),
                  .checks_upper = fields.checks_upper()};
  }

  // The hull of f over all inputs up to the channel's largest.
  Result<ChannelBounds> compute_bounds(const Spline& spline, const BoundsContext& context) const override {
    TWINFER_RETURN_IF_ERROR(check_spline_function(spline, get_max_ring_bits(context.program)));
    const int64_t last_zero_input = spline.get_first_input() - 1;
    const int64_t last_table_input = get_table_size(spline) - 1;
    std::vector<Interval> prefix_hulls(1);
    for (int64_t quotient = last_zero_input + 1; quotient <= last_table_input; ++quotient) {
      const int64_t value = evaluate_spline(spline, quotient);
      prefix_hulls.push_back(join_intervals(prefix_hulls.back(), {value, value}));
    }
    ChannelBounds bounds;
    for (const Interval& input : context.get_input_bounds()) {
      const int64_t largest = input.maximum >> spline.shift;
      Interval hull = prefix_hulls[std::clamp(largest, last_zero_input, last_table_input) - last_zero_input];
      // Between the table and the limit, f does not decrease and is not negative.
      for (const int64_t quotient : {std::min(largest, get_first_limited_input(spline) - 1), largest}) {
        const int64_t value = evaluate_spline(spline, quotient);
        hull = join_intervals(hull, {value, value});
      }
      bounds.push_back(hull);
    }
    return bounds;
  }

  uint32_t assign_widths(Spline& spline, const BoundsContext& context) const override {
    spline.input_bits = get_required_input_bits(spline, get_hull(context.get_input_bounds()));
    return spline.input_bits;
  }

  std::optional<Interval> get_declared_range(const Spline& spline) const override { return get_allowed_range(spline); }

  Status verify_declarations(const Spline& /*spline*/, const BoundsContext& /*context*/) const override { return {}; }

  Status evaluate_node(const Spline& spline, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_spline_node(spline, typed_context); }, context);
  }
};

}  // namespace

const Definition<Spline>& get_definition(const Spline& /*operation*/) {
  static const SplineDefinition kDefinition;
  return kDefinition;
}

int64_t multiply_slope(int64_t slope, int64_t fraction, uint32_t fraction_bits) {
  int64_t product = (slope >> fraction_bits) * fraction;
  for (uint32_t bit = 0; bit < fraction_bits; ++bit) {
    const int64_t rounded_term = (fraction << (bit + 1) >> fraction_bits) - (fraction << bit >> fraction_bits);
    product += (slope >> bit & 1) * rounded_term;
  }
  return product;
}

int64_t evaluate_spline_table(const Spline& spline, int64_t index) {
  const size_t segment = index >> spline.fraction_bits;
  const int64_t fraction = index & ((int64_t{1} << spline.fraction_bits) - 1);
  return spline.intercepts[segment] + multiply_slope(spline.slopes[segment], fraction, spline.fraction_bits);
}

int64_t evaluate_spline(const Spline& spline, int64_t quotient) {
  if (quotient >= get_first_limited_input(spline)) {
    return spline.limit;
  }
  const int64_t index = spline.is_rectifier && quotient < 0 ? -1 - quotient : quotient;
  return (index >= 0 && index < get_table_size(spline) ? evaluate_spline_table(spline, index) : 0) +
         (spline.is_rectifier ? std::max<int64_t>(quotient, 0) : 0);
}

Interval get_allowed_range(const Spline& spline) {
  const int64_t origin = spline.get_first_input() * (int64_t{1} << spline.shift);
  const int64_t half_ring = int64_t{1} << (spline.input_bits - 1);
  return {origin - half_ring, origin + half_ring - 1};
}

uint32_t get_required_input_bits(const Spline& spline, Interval input) {
  const int64_t origin = spline.get_first_input() * (int64_t{1} << spline.shift);
  return std::max(static_cast<uint32_t>(spline.get_min_input_bits()),
                  get_required_output_bits({input.minimum - origin, input.maximum - origin}));
}

}  // namespace twinfer::model
