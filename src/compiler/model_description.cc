#include "compiler/model_description.h"

#include <cmath>

namespace twinfer::compiler {
namespace {

Status validate_input_range(double black_value, double white_value) {
  const double width = white_value - black_value;
  if (!std::isfinite(width) || width <= 0 || std::abs(black_value) > 1000 * width) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input range is {},{}, but needs MIN < MAX and |MIN| <= 1000 * (MAX - MIN)", black_value,
                      white_value);
  }
  return {};
}

// Each channel's ONNX value is (value in the input range - mean) / deviation.
Result<model::InputDescription> describe_input(const Graph& graph, const CompileOptions& options) {
  const size_t channel_count = graph.nodes[0].shape.channel_count;
  for (const size_t count : {options.means.size(), options.deviations.size()}) {
    if (count != 1 && count != channel_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} means or deviations were given, expected 1 or the model's channel count, {}", count,
                        channel_count);
    }
  }
  std::vector<double> blacks;
  std::vector<double> whites;
  for (size_t channel = 0; channel < std::max(options.means.size(), options.deviations.size()); ++channel) {
    const double mean = options.means[channel % options.means.size()];
    const double deviation = options.deviations[channel % options.deviations.size()];
    blacks.push_back((options.black_value - mean) / deviation);
    whites.push_back((options.white_value - mean) / deviation);
    if (const Status status = validate_input_range(blacks.back(), whites.back()); !status.is_ok()) {
      return add_context(status.get_error(), fmt::format("with mean {} and deviation {}", mean, deviation));
    }
  }
  model::InputDescription input = {graph.nodes[0].name, graph.input_layout, std::ranges::min(blacks),
                                   std::ranges::max(whites)};
  if (std::ranges::max(blacks) != input.black_value || std::ranges::min(whites) != input.white_value) {
    input.channel_black_values = std::move(blacks);
    input.channel_white_values = std::move(whites);
  }
  return input;
}

}  // namespace

Status validate_options(const CompileOptions& options) {
  TWINFER_RETURN_IF_ERROR(validate_input_range(options.black_value, options.white_value));
  if (!(options.tolerance >= 1e-12 && options.tolerance <= 1e12)) {
    return make_error(ErrorCode::kInvalidArgument, "the tolerance is {}, but must be from 1e-12 to 1e12",
                      options.tolerance);
  }
  return model::validate_model_name(options.name);
}

Result<model::Manifest> describe_model(const Graph& graph, const CompileOptions& options) {
  const ring::Shape& shape = graph.nodes[0].shape;
  TWINFER_ASSIGN_OR_RETURN(model::InputDescription input, describe_input(graph, options));
  model::Manifest manifest{
      .name = options.name,
      .input = std::move(input),
      .preprocessing = {shape.height, shape.width, shape.channel_count, options.resize_mode, options.windowing},
      .labels = options.labels};
  size_t class_count = 0;
  for (const GraphOutput& output : graph.outputs) {
    const size_t element_count = graph.nodes[output.node].shape.get_element_count();
    if (output.activation && options.output_activation && output.activation != options.output_activation) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output '{}' ends in its own Softmax or Sigmoid, which differs from --output-activation",
                        output.name);
    }
    const auto activation = element_count == 1 ? model::OutputActivation::kSigmoid : model::OutputActivation::kSoftmax;
    manifest.outputs.push_back(
        {.name = output.name,
         .activation = output.activation.value_or(options.output_activation.value_or(activation))});
    class_count += element_count;
  }
  if (class_count > model::kMaxOutputElementCount) {
    return make_error(ErrorCode::kInvalidArgument, "the outputs have {} elements, above the limit of {}", class_count,
                      model::kMaxOutputElementCount);
  }
  for (size_t index = 0; options.labels.empty() && index < class_count; ++index) {
    manifest.labels.push_back(fmt::format("class_{}", index));
  }
  if (manifest.labels.size() != class_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} labels were given, but the model has {} outputs; --labels takes comma-separated names, and "
                      "--labels-file a file with one per line",
                      manifest.labels.size(), class_count);
  }
  return manifest;
}

}  // namespace twinfer::compiler
