#include "model.pb.h"
#include "model/evaluator.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

// Requires get_min_input_bits() <= kMaxWideRingBits.
Status check_limits(const Requantize& requantize) {
  return require_that(requantize.minimum + (int64_t{1} << requantize.activation_bits) <= kMaxInt32 &&
                          std::abs(int64_t{requantize.minimum}) <= kMaxMagnitude >> requantize.shift,
                      "minimum {} is too large", requantize.minimum);
}

template <ring::RingWord Word>
Status evaluate_requantize(const Requantize& requantize, const EvaluationContext<Word>& context) {
  using Value = std::make_signed_t<Word>;
  const auto minimum = static_cast<Word>(requantize.minimum);
  const Value limit = Value{1} << requantize.activation_bits;
  const RangeChecks checks = get_range_checks(requantize);
  const Value lowest_exact = checks.checks_lower ? 0 : std::numeric_limits<Value>::min();
  const Value highest_exact = checks.checks_upper ? limit - 1 : std::numeric_limits<Value>::max();
  const uint32_t shift = requantize.shift;
  const std::span<const Word> input = context.get_input_values();
  const std::span<Word> output = context.output;
  uint32_t inexact_count = 0;
  for (size_t index = 0; index < input.size(); ++index) {
    const Value value = static_cast<Value>(input[index] - (minimum << shift)) >> shift;
    inexact_count += static_cast<uint32_t>(value < lowest_exact) + static_cast<uint32_t>(value > highest_exact);
    output[index] = minimum + std::clamp<Value>(value, 0, limit);
  }
  context.clamped_count += inexact_count;
  return {};
}

class RequantizeDefinition final : public Definition<Requantize> {
 public:
  const char* get_name() const override { return "requantize"; }

  Status validate_node(const Requantize& requantize, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
    TWINFER_RETURN_IF_ERROR(check_input_shapes_equal_output(view));
    TWINFER_RETURN_IF_ERROR(require_that(requantize.activation_bits >= 1, "activation_bits is 0, expected at least 1"));
    const uint64_t min_bits = requantize.get_min_input_bits();
    const uint32_t max_bits = get_max_ring_bits(view.program);
    TWINFER_RETURN_IF_ERROR(require_that(is_within(requantize.input_bits, min_bits, max_bits),
                                         "input_bits {} is outside [shift {} + activation_bits {} + {}, {}]",
                                         requantize.input_bits, requantize.shift, requantize.activation_bits,
                                         min_bits - requantize.shift - requantize.activation_bits, max_bits));
    TWINFER_RETURN_IF_ERROR(
        require_that(!requantize.is_unclamped ||
                         (requantize.shift >= 1 && requantize.input_bits == min_bits && !requantize.has_narrow_input),
                     "is_unclamped requires a positive shift, input_bits {} and no has_narrow_input", min_bits));
    return check_limits(requantize);
  }

  NodeSizes count_sizes(const Requantize& /*requantize*/, const NodeView& /*view*/) const override {
    return {.operations_per_element = 1};
  }

  void encode_operation(const Requantize& requantize, wire::ProgramNode& message) const override {
    wire::ProgramNode::Requantize& fields = *message.mutable_requantize();
    fields.set_input_bits(requantize.input_bits);
    fields.set_shift(requantize.shift);
    fields.set_activation_bits(requantize.activation_bits);
    fields.set_minimum(requantize.minimum);
    fields.set_is_clip(requantize.is_clip);
    fields.set_has_narrow_input(requantize.has_narrow_input);
    fields.set_is_unclamped(requantize.is_unclamped);
  }

  std::optional<Requantize> decode_operation(const wire::ProgramNode& message) const override {
    const auto& fields = message.requantize();
    return message.has_requantize()
               ? std::optional(Requantize{fields.input_bits(), fields.shift(), fields.activation_bits(),
                                          fields.minimum(), fields.is_clip(), fields.has_narrow_input(),
                                          fields.is_unclamped()})
               : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Requantize& requantize, const BoundsContext& context) const override {
    const uint32_t max_bits = get_max_ring_bits(context.program);
    TWINFER_RETURN_IF_ERROR(
        require_that(requantize.get_min_input_bits() <= max_bits,
                     "shift {} and activation_bits {} need a ring of {} bits, which exceeds {} bits", requantize.shift,
                     requantize.activation_bits, requantize.get_min_input_bits(), max_bits));
    TWINFER_RETURN_IF_ERROR(check_limits(requantize));
    const auto apply_gate = [&](int64_t value) {
      return std::clamp<int64_t>(value >> requantize.shift, requantize.minimum,
                                 requantize.minimum + (int64_t{1} << requantize.activation_bits));
    };
    ChannelBounds bounds;
    for (const Interval& input : context.get_input_bounds()) {
      bounds.push_back({apply_gate(input.minimum), apply_gate(input.maximum)});
    }
    return bounds;
  }

  uint32_t assign_widths(Requantize& requantize, const BoundsContext& context) const override {
    requantize.input_bits =
        get_required_input_bits(requantize, get_hull(context.get_input_bounds()), get_max_ring_bits(context.program));
    return requantize.input_bits;
  }

  std::optional<Interval> get_declared_range(const Requantize& requantize) const override {
    return get_allowed_range(requantize);
  }

  Status verify_declarations(const Requantize& requantize, const BoundsContext& context) const override {
    const uint32_t bits =
        requantize.has_narrow_input ? get_narrow_activation_bits(requantize, context.get_input_bounds()) : 0;
    return require_that(bits <= requantize.activation_bits, "has activation_bits {}, but has_narrow_input needs {}",
                        requantize.activation_bits, bits);
  }

  Status evaluate_node(const Requantize& requantize, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_requantize(requantize, typed_context); },
                      context);
  }
};

}  // namespace

const Definition<Requantize>& get_definition(const Requantize& /*operation*/) {
  static const RequantizeDefinition kDefinition;
  return kDefinition;
}

Interval get_allowed_range(const Requantize& requantize) {
  const int64_t range_size = int64_t{1} << (requantize.shift + requantize.activation_bits);
  const int64_t half_ring = int64_t{1} << (requantize.input_bits - 1);
  const int64_t offset = requantize.minimum * (int64_t{1} << requantize.shift);
  if (requantize.is_unclamped) {
    return {offset, offset + range_size - (int64_t{1} << requantize.shift) - 1};
  }
  return {offset - half_ring + 2 * range_size, offset + half_ring - range_size - 1};
}

uint32_t get_required_input_bits(const Requantize& requantize, Interval input, uint32_t max_ring_bits) {
  Requantize candidate = requantize;
  candidate.input_bits = static_cast<uint32_t>(requantize.get_min_input_bits());
  if (candidate.input_bits <= max_ring_bits) {
    while (candidate.input_bits < 63 && !get_allowed_range(candidate).contains_interval(input)) {
      ++candidate.input_bits;
    }
  }
  return candidate.input_bits;
}

uint32_t get_narrow_activation_bits(const Requantize& requantize, const ChannelBounds& input) {
  uint64_t max_difference = 1;
  for (const Interval& values : input) {
    const Interval hull = join_intervals({values.minimum >> requantize.shift, values.maximum >> requantize.shift},
                                         {requantize.minimum, requantize.minimum});
    max_difference = std::max<uint64_t>(max_difference, hull.maximum - hull.minimum);
  }
  return std::bit_width(max_difference);
}

}  // namespace twinfer::model
