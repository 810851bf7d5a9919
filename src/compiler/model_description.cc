#include "compiler/model_description.h"

#include <cmath>

#include "compiler/heat_maps.h"
#include "compiler/map_geometry.h"
#include "compiler/output_kinds.h"
#include "model/masks.h"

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
  if (options.normalization == model::ImageNormalization::kStandardize) {
    if (options.means != std::vector<double>{0} || options.deviations != std::vector<double>{1}) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--normalize standardize uses each image's own mean and deviation; omit --mean and --deviation");
    }
    return model::InputDescription{.name = graph.nodes[0].name,
                                   .layout = graph.input_layout,
                                   .black_value = -model::kMaxStandardScore,
                                   .white_value = model::kMaxStandardScore,
                                   .normalization = options.normalization};
  }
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
  input.normalization = options.normalization;
  return input;
}

// An integer input must distinguish the 256 gray levels. The vendor's rounding is then within half a level.
Status validate_integer_input(const model::InputDescription& input, std::pair<float, float> limits) {
  const auto holds_levels = [](double black, double white) {
    return std::rint(black) == black && std::rint(white) == white && white - black >= 255;
  };
  if (input.normalization != model::ImageNormalization::kNone || input.black_value < limits.first ||
      input.white_value > limits.second || !holds_levels(input.black_value, input.white_value) ||
      !std::ranges::equal(input.channel_black_values, input.channel_white_values, holds_levels)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "input '{}' has an integer type from {} to {}, which cannot hold the 256 gray levels from {} to "
                      "{}; use an --input-range such as 0,255, without --mean, --deviation and --normalize",
                      input.name, limits.first, limits.second, input.black_value, input.white_value);
  }
  return {};
}

// The activation of the output with index `output_index`. Nothing is guessed: an age must not get a sigmoid.
Result<model::OutputActivation> select_activation(const Graph& graph, size_t output_index,
                                                  std::span<const model::OutputActivation> declared) {
  const std::span<const GraphOutput> outputs = graph.get_score_outputs();
  const GraphOutput& output = outputs[output_index];
  const bool is_per_output = declared.size() == outputs.size() ||
                             (declared.size() == graph.outputs.size() && !graph.outputs.back().first_label_index);
  if (declared.size() > 1 && !is_per_output) {
    return make_error(ErrorCode::kInvalidArgument, "--output-activation has {} values, but the model has {} outputs",
                      declared.size(), outputs.size());
  }
  if (declared.empty()) {
    if (output.activation) {
      return *output.activation;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "output '{}' ends without a Softmax or Sigmoid, so --output-activation is required: softmax if "
                      "exactly one class is true, sigmoid for independent findings, none for a value such as an age",
                      output.name);
  }
  const model::OutputActivation activation = declared[is_per_output ? output_index : 0];
  if (output.activation) {
    const bool is_for_other_outputs =
        !is_per_output && std::ranges::any_of(outputs, [](const GraphOutput& other) { return !other.activation; });
    if (activation != output.activation && !is_for_other_outputs) {
      return make_own_activation_error(output);
    }
    return *output.activation;
  }
  if (output.has_several_axes && activation == model::OutputActivation::kSoftmax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output '{}' has several axes, so its softmax may be over either or both. Export one output for "
                      "each group of exclusive classes, or flatten it",
                      output.name);
  }
  if (graph.nodes[output.node].shape.get_element_count() == 1 && activation != model::OutputActivation::kNone) {
    if (!is_per_output) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output '{}' is a single value, which may not be a score; give --output-activation one value "
                        "for each of the {} outputs, such as softmax,none",
                        output.name, outputs.size());
    }
    if (activation == model::OutputActivation::kSoftmax) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output '{}' is a single value, whose softmax is always 1; use --output-activation sigmoid for "
                        "a score, or none for a value such as an age",
                        output.name);
    }
  }
  return activation;
}

// A percentage would never be reached.
Status check_probability_thresholds(const Graph& graph, const model::Manifest& manifest) {
  for (size_t index = 0, label_index = 0; label_index < manifest.thresholds.size(); ++index) {
    const model::OutputDescription& output = manifest.outputs[index];
    const bool has_probabilities = output.has_probabilities() && output.score_functions.empty();
    for (size_t count = graph.nodes[graph.outputs[index].node].shape.channel_count; count > 0; --count, ++label_index) {
      if (const double threshold = manifest.thresholds[label_index].value_or(0);
          has_probabilities && (threshold < 0 || threshold > 1)) {
        return make_error(ErrorCode::kInvalidArgument, "--thresholds has {} for '{}', whose score is from 0 to 1",
                          threshold, manifest.labels[label_index]);
      }
    }
  }
  return {};
}

// Keeps the default names if `labels` is empty.
Status rename_masks(model::Manifest& manifest, std::span<const std::string> labels) {
  size_t mask_count = 0;
  for (model::OutputDescription& output : manifest.outputs) {
    for (size_t channel = 0; output.is_mask && channel < output.map_labels.size(); ++channel, ++mask_count) {
      output.map_labels[channel] = mask_count < labels.size() ? labels[mask_count] : output.map_labels[channel];
    }
  }
  if (!labels.empty() && labels.size() != mask_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} labels were given, but the model has {} masks", labels.size(),
                      mask_count);
  }
  return {};
}

}  // namespace

Status validate_options(const CompileOptions& options) {
  TWINFER_RETURN_IF_ERROR(validate_input_range(options.black_value, options.white_value));
  if (!(options.tolerance >= 1e-12 && options.tolerance <= 1e12)) {
    return make_error(ErrorCode::kInvalidArgument, "the tolerance is {}, but must be from 1e-12 to 1e12",
                      options.tolerance);
  }
  TWINFER_RETURN_IF_ERROR(imaging::validate_preprocessing(options.preprocessing));
  TWINFER_RETURN_IF_ERROR(imaging::validate_eligibility(options.eligibility));
  return model::validate_model_name(options.name);
}

Result<model::Manifest> describe_model(const Graph& graph, const CompileOptions& options) {
  const ring::Shape& shape = graph.nodes[0].shape;
  TWINFER_ASSIGN_OR_RETURN(model::InputDescription input, describe_input(graph, options));
  if (graph.integer_input_limits) {
    TWINFER_RETURN_IF_ERROR(validate_integer_input(input, *graph.integer_input_limits));
    if (options.preprocessing.is_floating_point()) {
      return make_error(ErrorCode::kInvalidArgument, "input '{}' has an integer type, which needs --input-bits {}",
                        input.name, imaging::kMinInputBits);
    }
  }
  model::Manifest manifest{.name = options.name,
                           .input = std::move(input),
                           .preprocessing = options.preprocessing,
                           .labels = options.labels,
                           .eligibility = options.eligibility,
                           .thresholds = options.thresholds,
                           .vendor = options.vendor,
                           .intended_use = options.intended_use,
                           .compiler_release = TWINFER_VERSION};
  manifest.preprocessing.height = shape.height;
  manifest.preprocessing.width = shape.width;
  manifest.preprocessing.channel_count = shape.channel_count;
  size_t class_count = 0;
  for (size_t index = 0; index < graph.get_score_outputs().size(); ++index) {
    const GraphOutput& output = graph.outputs[index];
    TWINFER_ASSIGN_OR_RETURN(const auto activation, select_activation(graph, index, options.output_activations));
    manifest.outputs.push_back({.name = output.name,
                                .activation = activation,
                                .score_functions = output.score_functions,
                                .is_activated_by_servers = output.is_activated_by_servers});
    class_count += graph.nodes[output.node].shape.get_element_count();
  }
  const auto maps = std::span(graph.outputs).subspan(manifest.outputs.size());
  model::OutputSizes sizes{.score_count = class_count};
  for (const GraphOutput& map : maps) {
    sizes.add_map(graph.nodes[map.node].shape, map.is_mask);
  }
  TWINFER_RETURN_IF_ERROR(model::validate_output_sizes(sizes));
  // After the scores, the labels may name the channels of the masks.
  std::vector<std::string> mask_labels;
  if (class_count == 0 || manifest.labels.size() == class_count + sizes.mask_count) {
    mask_labels.assign(manifest.labels.begin() + static_cast<ptrdiff_t>(class_count), manifest.labels.end());
    manifest.labels.resize(class_count);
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
  for (const GraphOutput& map : maps) {
    TWINFER_ASSIGN_OR_RETURN(const imaging::ImageRegion region, find_map_region(graph, map));
    manifest.outputs.push_back({.name = map.name,
                                .activation = map.activation.value_or(model::OutputActivation::kNone),
                                .map_labels = select_map_labels(graph, map, manifest.labels),
                                .map_region = region,
                                .is_mask = map.is_mask,
                                .is_activated_by_servers = map.is_activated_by_servers});
  }
  TWINFER_RETURN_IF_ERROR(rename_masks(manifest, mask_labels));
  TWINFER_RETURN_IF_ERROR(model::validate_result_description(manifest));
  TWINFER_RETURN_IF_ERROR(check_probability_thresholds(graph, manifest));
  return manifest;
}

}  // namespace twinfer::compiler
