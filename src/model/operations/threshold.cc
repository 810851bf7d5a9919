#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

// The bounds of x - threshold. Fails unless each flip bit is 0 or 1.
Result<ChannelBounds> bound_threshold_differences(const BoundsContext& context) {
  const NodeParameters& parameters = context.parameters;
  const size_t channel_count = context.node.shape.channel_count;
  std::vector<WideInterval> differences(channel_count);
  for (size_t channel = 0; channel < channel_count; ++channel) {
    const int64_t flip_bit = join_words(parameters.bias, parameters.high_bias, channel_count + channel);
    TWINFER_RETURN_IF_ERROR(require_that(flip_bit == 0 || flip_bit == 1, "a flip bit is not 0 or 1"));
    differences[channel].add_product(1, context.get_input_bounds()[channel]);
    differences[channel].add_product(join_words(parameters.bias, parameters.high_bias, channel), {-1, -1});
  }
  return narrow_bounds(differences);
}

Result<uint32_t> count_threshold_value_bits(const BoundsContext& context) {
  TWINFER_ASSIGN_OR_RETURN(const ChannelBounds differences, bound_threshold_differences(context));
  const Interval hull = get_hull(differences);
  return std::max(1U, get_ceiling_log2(std::max(-hull.minimum, hull.maximum) + 1));
}

template <ring::RingWord Word>
Status evaluate_threshold(const Threshold& threshold, const EvaluationContext<Word>& context) {
  const size_t channel_count = context.node.shape.channel_count;
  const std::span<const Word> input = context.get_input_values();
  const Word max_magnitude = (Word{1} << threshold.value_bits) - 1;
  Word largest_offset = 0;
  for (size_t offset = 0; offset < input.size(); offset += channel_count) {
    for (size_t channel = 0; channel < channel_count; ++channel) {
      const Word difference = input[offset + channel] - context.bias[channel];
      largest_offset = std::max<Word>(largest_offset, difference + max_magnitude);
      const Word is_negative = difference >> (ring::kWordBits<Word> - 1);
      context.output[offset + channel] = is_negative == context.bias[channel_count + channel] ? difference : 0;
    }
  }
  return require_that(largest_offset <= 2 * max_magnitude, "a value differs from its threshold by 2^{} or more",
                      threshold.value_bits);
}

class ThresholdDefinition final : public Definition<Threshold> {
 public:
  const char* get_name() const override { return "threshold"; }

  Status validate_node(const Threshold& threshold, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
    TWINFER_RETURN_IF_ERROR(check_input_shapes_equal_output(view));
    return require_that(is_within(threshold.value_bits, 1, Threshold::kMaxValueBits),
                        "value_bits {} is outside [1, {}]", threshold.value_bits, Threshold::kMaxValueBits);
  }

  NodeSizes count_sizes(const Threshold& /*threshold*/, const NodeView& view) const override {
    return {.bias_count = size_t{2} * view.node.shape.channel_count, .operations_per_element = 1};
  }

  void encode_operation(const Threshold& threshold, wire::ProgramNode& message) const override {
    message.mutable_threshold()->set_value_bits(threshold.value_bits);
  }

  std::optional<Threshold> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_threshold() ? std::optional(Threshold{message.threshold().value_bits()}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Threshold& /*threshold*/, const BoundsContext& context) const override {
    TWINFER_ASSIGN_OR_RETURN(ChannelBounds bounds, bound_threshold_differences(context));
    for (size_t channel = 0; channel < bounds.size(); ++channel) {
      const auto [minimum, maximum] = bounds[channel];
      bounds[channel] = context.parameters.bias[bounds.size() + channel] == 0
                            ? Interval{std::max<int64_t>(minimum, 0), std::max<int64_t>(maximum, 0)}
                            : Interval{std::min<int64_t>(minimum, 0), std::min<int64_t>(maximum, 0)};
    }
    return bounds;
  }

  // compute_bounds() has succeeded.
  uint32_t assign_widths(Threshold& threshold, const BoundsContext& context) const override {
    threshold.value_bits = *count_threshold_value_bits(context);
    return threshold.value_bits + 1;
  }

  // The range depends on the secret thresholds.
  std::optional<Interval> get_declared_range(const Threshold& /*threshold*/) const override { return std::nullopt; }

  Status verify_declarations(const Threshold& threshold, const BoundsContext& context) const override {
    TWINFER_ASSIGN_OR_RETURN(const uint32_t bits, count_threshold_value_bits(context));
    return require_that(bits <= threshold.value_bits, "has value_bits {}, but its thresholds need {}",
                        threshold.value_bits, bits);
  }

  Status evaluate_node(const Threshold& threshold, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_threshold(threshold, typed_context); }, context);
  }
};

}  // namespace

const Definition<Threshold>& get_definition(const Threshold& /*operation*/) {
  static const ThresholdDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
