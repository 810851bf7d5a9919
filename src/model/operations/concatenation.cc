#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_concatenation(const Concatenation& /*concatenation*/, const EvaluationContext<Word>& context) {
  auto destination = context.output.begin();
  for (size_t pixel = 0; destination != context.output.end(); ++pixel) {
    for (size_t index = 0; index < context.node.inputs.size(); ++index) {
      const size_t channel_count = context.get_input(index).shape.channel_count;
      destination =
          std::ranges::copy(context.get_input_values(index).subspan(pixel * channel_count, channel_count), destination)
              .out;
    }
  }
  return {};
}

class ConcatenationDefinition final : public LinearDefinition<Concatenation> {
 public:
  const char* get_name() const override { return "concatenation"; }

  Status validate_node(const Concatenation& /*concatenation*/, const NodeView& view) const override {
    const Node& node = view.node;
    size_t channel_count = 0;
    for (size_t index = 0; index < node.inputs.size(); ++index) {
      const ring::Shape& shape = view.get_input(index).shape;
      TWINFER_RETURN_IF_ERROR(require_that(shape.height == node.shape.height && shape.width == node.shape.width,
                                           "input {} differs from the output in height or width", index));
      channel_count += shape.channel_count;
    }
    return require_that(channel_count == node.shape.channel_count, "the inputs have {} channels, expected {}",
                        channel_count, node.shape.channel_count);
  }

  NodeSizes count_sizes(const Concatenation& /*concatenation*/, const NodeView& view) const override {
    return {.operations_per_element = view.node.inputs.size()};
  }

  void encode_operation(const Concatenation& /*concatenation*/, wire::ProgramNode& message) const override {
    message.mutable_concatenation();
  }

  std::optional<Concatenation> decode_operation(const wire::ProgramNode& message) const override {
    return message.has_concatenation() ? std::optional(Concatenation{}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Concatenation& /*concatenation*/,
                                       const BoundsContext& context) const override {
    ChannelBounds bounds;
    for (const TensorIndex input : context.node.inputs) {
      bounds.insert(bounds.end(), context.earlier_bounds[input].begin(), context.earlier_bounds[input].end());
    }
    return bounds;
  }

  Status evaluate_node(const Concatenation& concatenation, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_concatenation(concatenation, typed_context); },
                      context);
  }
};

}  // namespace

const Definition<Concatenation>& get_definition(const Concatenation& /*operation*/) {
  static const ConcatenationDefinition kDefinition;
  return kDefinition;
}

}  // namespace twinfer::model
