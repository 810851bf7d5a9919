#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_constant(const Constant& /*constant*/, const EvaluationContext<Word>& context) {
  fill_with_bias(context);
  return {};
}

class ConstantDefinition final : public LinearDefinition<Constant> {
 public:
  const char* get_name() const override { return "constant"; }

  Status validate_node(const Constant& /*constant*/, const NodeView& view) const override {
    return check_input_count(view, 0);
  }

  NodeSizes count_sizes(const Constant& constant, const NodeView& view) const override {
    return {.bias_count =
                constant.is_per_element ? view.node.shape.get_element_count() : view.node.shape.channel_count};
  }

  void encode_operation(const Constant& constant, wire::ProgramNode& message) const override {
    message.mutable_constant()->set_is_per_element(constant.is_per_element);
  }

  std::optional<Constant> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_constant() ? std::optional(Constant{message.constant().is_per_element()}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Constant& /*constant*/, const BoundsContext& context) const override {
    std::vector<WideInterval> bounds(context.node.shape.channel_count, {INT64_MAX, INT64_MIN});
    for (size_t index = 0; index < context.parameters.bias.size(); ++index) {
      const __int128_t value = join_words(context.parameters.bias, context.parameters.high_bias, index);
      WideInterval& interval = bounds[index % bounds.size()];
      interval = {std::min(interval.minimum, value), std::max(interval.maximum, value)};
    }
    return narrow_bounds(bounds);
  }

  Status evaluate_node(const Constant& constant, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_constant(constant, typed_context); }, context);
  }
};

}  // namespace

const Definition<Constant>& get_definition(const Constant& /*operation*/) {
  static const ConstantDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
