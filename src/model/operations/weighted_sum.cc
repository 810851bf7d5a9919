#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_weighted_sum(const WeightedSum& sum, const EvaluationContext<Word>& context) {
  std::ranges::fill(context.output, static_cast<Word>(sum.constant));
  for (size_t term = 0; term < sum.multipliers.size(); ++term) {
    const auto multiplier = static_cast<Word>(sum.multipliers[term]);
    std::ranges::transform(context.output, context.get_input_values(term), context.output.begin(),
                           [multiplier](Word total, Word value) { return total + multiplier * value; });
  }
  return {};
}

class WeightedSumDefinition final : public LinearDefinition<WeightedSum> {
 public:
  const char* get_name() const override { return "weighted_sum"; }

  Status validate_node(const WeightedSum& sum, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(require_that(!sum.multipliers.empty(), "has no multipliers"));
    TWINFER_RETURN_IF_ERROR(check_input_count(view, sum.multipliers.size()));
    return check_input_shapes_equal_output(view);
  }

  NodeSizes count_sizes(const WeightedSum& /*sum*/, const NodeView& view) const override {
    return {.operations_per_element = view.node.inputs.size()};
  }

  void encode_operation(const WeightedSum& sum, wire::ProgramNode& message) const override {
    message.mutable_weighted_sum()->mutable_multipliers()->Assign(sum.multipliers.begin(), sum.multipliers.end());
    message.mutable_weighted_sum()->set_constant(sum.constant);
  }

  std::optional<WeightedSum> decode_operation(const wire::ProgramNode& message) const override {
    const auto& fields = message.weighted_sum();
    return message.has_weighted_sum()
               ? std::optional(
                     WeightedSum{{fields.multipliers().begin(), fields.multipliers().end()}, fields.constant()})
               : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const WeightedSum& sum, const BoundsContext& context) const override {
    std::vector<WideInterval> sums(context.node.shape.channel_count, {sum.constant, sum.constant});
    for (size_t term = 0; term < sum.multipliers.size(); ++term) {
      for (size_t channel = 0; channel < sums.size(); ++channel) {
        sums[channel].add_product(sum.multipliers[term], context.get_input_bounds(term)[channel]);
      }
    }
    return narrow_bounds(sums);
  }

  Status evaluate_node(const WeightedSum& sum, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_weighted_sum(sum, typed_context); }, context);
  }
};

}  // namespace

const Definition<WeightedSum>& get_definition(const WeightedSum& /*operation*/) {
  static const WeightedSumDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
