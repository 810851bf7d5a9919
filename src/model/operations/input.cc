#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_input(const Input& input, const EvaluationContext<Word>& context) {
  return check_range<Word>(context.output, {input.minimum, input.maximum});
}

class InputDefinition final : public LinearDefinition<Input> {
 public:
  const char* get_name() const override { return "input"; }

  Status validate_node(const Input& input, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 0));
    return require_that(input.minimum < input.maximum, "minimum {} is not below maximum {}", input.minimum,
                        input.maximum);
  }

  NodeSizes count_sizes(const Input& /*input*/, const NodeView& /*view*/) const override { return {}; }

  void encode_operation(const Input& input, wire::ProgramNode& message) const override {
    // The manifest holds is_reduced_exactly, since a client refuses an unknown field of the first node.
    message.mutable_input()->set_minimum(input.minimum);
    message.mutable_input()->set_maximum(input.maximum);
  }

  std::optional<Input> decode_operation(const wire::ProgramNode& message) const override {
    const auto& fields = message.input();
    return message.has_input() ? std::optional(Input{fields.minimum(), fields.maximum()}) : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Input& input, const BoundsContext& context) const override {
    return ChannelBounds(context.node.shape.channel_count, context.input_range == InputRange::kEnforced
                                                               ? get_enforced_range(input)
                                                               : Interval{input.minimum, input.maximum});
  }

  Status evaluate_node(const Input& input, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_input(input, typed_context); }, context);
  }
};

}  // namespace

const Definition<Input>& get_definition(const Input& /*operation*/) {
  static const InputDefinition kDefinition;
  return kDefinition;
}

unsigned count_level_bits(const Input& input) { return get_ceiling_log2(int64_t{input.maximum} - input.minimum + 1); }

Interval get_enforced_range(const Input& input) {
  const int64_t level_count = int64_t{1} << count_level_bits(input);
  if (input.is_clamped) {
    return {input.minimum, input.maximum};
  }
  if (input.is_reduced_exactly) {
    return {input.minimum, input.minimum + level_count - 1};
  }
  return {input.minimum - level_count, input.minimum + 2 * level_count - 2};
}

}  // namespace twinfer::model
