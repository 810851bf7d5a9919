#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

int64_t get_threshold_parameter(const BoundsContext& context, Threshold::Row row, size_t channel) {
  return join_words(context.parameters.bias, context.parameters.high_bias,
                    size_t{row} * context.node.shape.channel_count + channel);
}

// The bounds of x - threshold.
Result<ChannelBounds> bound_threshold_differences(const BoundsContext& context) {
  std::vector<WideInterval> differences(context.node.shape.channel_count);
  for (size_t channel = 0; channel < differences.size(); ++channel) {
    differences[channel].add_product(1, context.get_input_bounds()[channel]);
    differences[channel].add_product(get_threshold_parameter(context, Threshold::kThresholds, channel), {-1, -1});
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
  const auto get_row = [&](Threshold::Row row) { return context.bias.subspan(row * channel_count); };
  Word largest_offset = 0;
  for (size_t first_index = 0; first_index < input.size(); first_index += channel_count) {
    for (size_t channel = 0; channel < channel_count; ++channel) {
      const Word difference = input[first_index + channel] - get_row(Threshold::kThresholds)[channel];
      largest_offset = std::max<Word>(largest_offset, difference + max_magnitude);
      const Word is_negative = difference >> (ring::kWordBits<Word> - 1);
      context.output[first_index + channel] = (is_negative == get_row(Threshold::kFlipBits)[channel] ? difference : 0) +
                                              get_row(Threshold::kOffsets)[channel];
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
    return {.bias_count = size_t{Threshold::kRowCount} * view.node.shape.channel_count, .operations_per_element = 1};
  }

  void encode_operation(const Threshold& threshold, wire::ProgramNode& message) const override {
    message.mutable_threshold()->set_value_bits(threshold.value_bits);
  }

  std::optional<Threshold> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_threshold() ? std::optional(Threshold{message.threshold().value_bits()}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Threshold& /*threshold*/, const BoundsContext& context) const override {
    TWINFER_ASSIGN_OR_RETURN(const ChannelBounds differences, bound_threshold_differences(context));
    std::vector<WideInterval> bounds(differences.size());
    for (size_t channel = 0; channel < bounds.size(); ++channel) {
      const int64_t flip_bit = get_threshold_parameter(context, Threshold::kFlipBits, channel);
      TWINFER_RETURN_IF_ERROR(require_that(flip_bit == 0 || flip_bit == 1, "a flip bit is not 0 or 1"));
      const auto select_side = [&](int64_t difference) { return (difference < 0) == (flip_bit == 1) ? difference : 0; };
      bounds[channel] = {select_side(differences[channel].minimum), select_side(differences[channel].maximum)};
      bounds[channel].add_product(get_threshold_parameter(context, Threshold::kOffsets, channel), {1, 1});
    }
    return narrow_bounds(bounds);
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
