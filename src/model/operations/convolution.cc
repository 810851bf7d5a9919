#include "model.pb.h"
#include "model/norm_bounds.h"
#include "model/operations/windows.h"
#include "model/weight_norms.h"

namespace twinfer::model {
namespace {

size_t count_weights_per_channel(const Convolution& convolution, const NodeView& view) {
  return count_taps(convolution.window) * (view.get_input().shape.channel_count / convolution.group_count);
}

// `window_norm` bounds the Euclidean norm of the inputs of one output.
void apply_cauchy_schwarz(const NodeParameters& parameters, __int128_t window_norm, std::vector<WideInterval>& sums) {
  std::vector<__int128_t> squared_norms(sums.size());
  for (size_t offset = 0; offset < parameters.weights.size(); offset += sums.size()) {
    for (size_t output = 0; output < sums.size(); ++output) {
      const int64_t weight = static_cast<int32_t>(parameters.weights[offset + output]);
      squared_norms[output] += __int128_t{weight} * weight;
    }
  }
  for (size_t output = 0; output < sums.size(); ++output) {
    sums[output].intersect_with(join_words(parameters.bias, parameters.high_bias, output),
                                window_norm * get_ceiling_root(squared_norms[output]));
  }
}

template <ring::RingWord Word>
Status evaluate_convolution(const Convolution& /*convolution*/, const EvaluationContext<Word>& context) {
  const ring::Shape& shape = context.node.shape;
  fill_with_bias(context);
  context.convolution->accumulate_region(context.get_input_values(), context.output,
                                         {{0, shape.height}, {0, shape.channel_count}});
  return {};
}

class ConvolutionDefinition final : public LinearDefinition<Convolution> {
 public:
  const char* get_name() const override { return "convolution"; }

  Status validate_node(const Convolution& convolution, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
    TWINFER_RETURN_IF_ERROR(validate_window(convolution.window));
    TWINFER_RETURN_IF_ERROR(require_that(convolution.squared_norm_bits <= kMaxSquaredNormBits,
                                         "squared_norm_bits is {}, above the limit of {}",
                                         convolution.squared_norm_bits, kMaxSquaredNormBits));
    const uint32_t group_count = convolution.group_count;
    const uint32_t input_channel_count = view.get_input().shape.channel_count;
    const uint32_t channel_count = view.node.shape.channel_count;
    TWINFER_RETURN_IF_ERROR(
        require_that(group_count > 0 && input_channel_count % group_count == 0 && channel_count % group_count == 0,
                     "group_count {} does not divide {} input and {} output channels", group_count, input_channel_count,
                     channel_count));
    return require_that(count_weights_per_channel(convolution, view) <= kMaxParameterCount / channel_count,
                        "has more than {} weights", kMaxParameterCount);
  }

  NodeSizes count_sizes(const Convolution& convolution, const NodeView& view) const override {
    const size_t channel_count = view.node.shape.channel_count;
    const size_t term_count = count_weights_per_channel(convolution, view);
    return {
        .weight_count = term_count * channel_count, .bias_count = channel_count, .operations_per_element = term_count};
  }

  void encode_operation(const Convolution& convolution, wire::ProgramNode& message) const override {
    encode_window(convolution.window, *message.mutable_convolution()->mutable_window());
    message.mutable_convolution()->set_group_count(convolution.group_count);
    message.mutable_convolution()->set_squared_norm_bits(convolution.squared_norm_bits);
  }

  std::optional<Convolution> decode_operation(const wire::ProgramNode& message) const override {
    const auto& fields = message.convolution();
    return message.has_convolution() ? std::optional(Convolution{decode_window(fields.window()), fields.group_count(),
                                                                 fields.squared_norm_bits()})
                                     : std::nullopt;
  }

  Result<ChannelBounds> compute_bounds(const Convolution& convolution, const BoundsContext& context) const override {
    const NodeParameters& parameters = context.parameters;
    for (size_t index = 0; index < parameters.high_weights.size(); ++index) {
      if (join_words(parameters.weights, parameters.high_weights, index) !=
          static_cast<int32_t>(parameters.weights[index])) {
        return make_error(ErrorCode::kInvalidArgument, "weight {} has more than 32 bits", index);
      }
    }
    const size_t output_count = context.node.shape.channel_count;
    const size_t group_input_count = context.get_input_bounds().size() / convolution.group_count;
    const size_t group_output_count = output_count / convolution.group_count;
    std::vector<WideInterval> sums(output_count);
    for (size_t output = 0; output < output_count; ++output) {
      sums[output].add_product(join_words(parameters.bias, parameters.high_bias, output), {1, 1});
    }
    visit_window_inputs(convolution.window, context, [&](size_t tap, size_t channel, Interval values) {
      const size_t weight_offset = (tap * group_input_count + channel % group_input_count) * output_count;
      const size_t first_output = channel / group_input_count * group_output_count;
      for (size_t output = first_output; output < first_output + group_output_count; ++output) {
        sums[output].add_product(static_cast<int32_t>(parameters.weights[weight_offset + output]), values);
      }
    });
    if (const std::optional<int64_t> norm =
            bound_normalized_norm(context.program, context.earlier_bounds, context.get_input())) {
      apply_cauchy_schwarz(parameters, __int128_t{*norm} * get_ceiling_root(count_taps(convolution.window)), sums);
    }
    return narrow_bounds(sums);
  }

  Status evaluate_node(const Convolution& convolution, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_convolution(convolution, typed_context); },
                      context);
  }
};

}  // namespace

const Definition<Convolution>& get_definition(const Convolution& /*operation*/) {
  static const ConvolutionDefinition kDefinition;
  return kDefinition;
}

ring::ConvolutionShape get_convolution_shape(const Program& program, TensorIndex node_index) {
  const Node& node = program.nodes[node_index];
  const auto* convolution = std::get_if<Convolution>(&node.operation);
  TWINFER_CHECK(convolution != nullptr);
  return {program.nodes[node.inputs[0]].shape, node.shape, convolution->window, convolution->group_count};
}

}  // namespace twinfer::model
