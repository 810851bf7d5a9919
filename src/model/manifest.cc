#include "model/manifest.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "identity/identity.h"
#include "model/masks.h"
#include "model/normalization.h"

namespace twinfer::model {
namespace {

constexpr size_t kMaxTextBytes = 512;
constexpr size_t kMaxVendorBytes = 64;  // DICOM's limit for Manufacturer.
// A float32 pipeline can miss the end of the input range by a rounding error. As a fraction of that range.
constexpr double kRangeTolerance = 1e-6;
// The same for the channels of a gray pixel. Half an 8-bit level, which also allows for a float16 pipeline.
constexpr double kGrayTolerance = 0.5 / 255;

Status validate_text(std::string_view kind, const std::string& text, size_t max_bytes = kMaxTextBytes) {
  const auto is_control_character = [](unsigned char character) { return character < 0x20 || character == 0x7f; };
  if (text.size() > max_bytes || std::ranges::any_of(text, is_control_character) ||
      !google::protobuf::internal::IsStructurallyValidUTF8(text)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not printable UTF-8 of at most {} bytes", kind, max_bytes);
  }
  return {};
}

Status validate_channel_ranges(const InputDescription& input, size_t channel_count) {
  const auto is_in_range = [&](double value) { return value >= input.black_value && value <= input.white_value; };
  for (const std::vector<double>* values : {&input.channel_black_values, &input.channel_white_values}) {
    if (values->size() != (input.channel_black_values.empty() ? 0 : channel_count) ||
        !std::ranges::all_of(*values, is_in_range)) {
      return make_error(ErrorCode::kInvalidArgument, "the input needs no channel ranges, or {} within [{}, {}]",
                        channel_count, input.black_value, input.white_value);
    }
  }
  return {};
}

Status validate_input(const Manifest& manifest) {
  const InputDescription& input = manifest.input;
  TWINFER_RETURN_IF_ERROR(validate_text("the input's name", input.name));
  if (!std::isnormal(input.white_value - input.black_value)) {
    return make_error(ErrorCode::kInvalidArgument, "the input range [{}, {}] is empty or not finite", input.black_value,
                      input.white_value);
  }
  if (input.normalization == ImageNormalization::kStandardize &&
      (input.black_value != -kMaxStandardScore || input.white_value != kMaxStandardScore)) {
    return make_error(ErrorCode::kInvalidArgument, "a standardized input needs the range [{}, {}]", -kMaxStandardScore,
                      kMaxStandardScore);
  }
  TWINFER_RETURN_IF_ERROR(imaging::validate_eligibility(manifest.eligibility));
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  TWINFER_RETURN_IF_ERROR(imaging::validate_preprocessing(preprocessing));
  const ring::Shape& shape = get_input_shape(manifest);
  if (preprocessing.height != shape.height || preprocessing.width != shape.width ||
      (preprocessing.channel_count != shape.channel_count && preprocessing.channel_count != 1)) {
    return make_error(ErrorCode::kInvalidArgument, "preprocessing gives {}x{}x{}, but the program's input is {}x{}x{}",
                      preprocessing.height, preprocessing.width, preprocessing.channel_count, shape.height, shape.width,
                      shape.channel_count);
  }
  if (input.encoding == InputEncoding::kOnnxValues) {
    return validate_channel_ranges(input, preprocessing.channel_count);
  }
  const size_t range_count = input.channel_black_values.size();
  if (range_count != shape.channel_count && (range_count != 3 || shape.channel_count != 1)) {
    return make_error(ErrorCode::kInvalidArgument, "the input has {} channel ranges, but the program has {} channels",
                      range_count, shape.channel_count);
  }
  return validate_channel_ranges(input, range_count);
}

Status validate_outputs(const Manifest& manifest) {
  const Program& program = manifest.program;
  if (manifest.outputs.size() != program.outputs.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the manifest describes {} outputs, but the program has {}",
                      manifest.outputs.size(), program.outputs.size());
  }
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    const OutputDescription& output = manifest.outputs[index];
    TWINFER_RETURN_IF_ERROR(validate_text("an output's name", output.name));
    const size_t element_count = get_output_shape(manifest, index).get_element_count();
    const size_t scale_count = output.is_mask ? output.map_labels.size() : element_count;
    if ((output.scales.size() != 1 && output.scales.size() != scale_count) ||
        !std::ranges::all_of(output.scales, [](double scale) { return std::isfinite(scale * 0x1p32); })) {
      return make_error(ErrorCode::kInvalidArgument, "output '{}' needs 1 or {} finite scales", output.name,
                        scale_count);
    }
    if ((!output.map_floors.empty() && output.map_floors.size() != output.map_labels.size()) ||
        !std::ranges::all_of(output.map_floors, [](double floor) { return std::isfinite(floor) && floor >= 0; })) {
      return make_error(ErrorCode::kInvalidArgument, "output '{}' needs no map_floors, or {} finite ones of at least 0",
                        output.name, output.map_labels.size());
    }
    if (const size_t count = output.score_functions.size();
        count != 0 && ((count != 1 && count != element_count) || output.activation == OutputActivation::kNone)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output '{}' has {} score functions, but may have 1 or {}, and only after an activation",
                        output.name, count, element_count);
    }
    if (output.is_activated_by_servers && output.activation != OutputActivation::kNone) {
      return make_error(ErrorCode::kInvalidArgument, "output '{}' has probabilities, and a second activation",
                        output.name);
    }
    for (const ScoreFunction& function : output.score_functions) {
      TWINFER_RETURN_IF_ERROR(validate_score_function(function));
    }
  }
  return {};
}

Status validate_distinct_labels(const std::vector<std::string>& labels) {
  std::set<std::string_view> seen_labels;
  for (const std::string& label : labels) {
    TWINFER_RETURN_IF_ERROR(validate_text("a label", label));
    if (label.empty() || !seen_labels.insert(label).second) {
      return make_error(ErrorCode::kInvalidArgument, "label '{}' is empty or repeated", label);
    }
  }
  return {};
}

bool is_valid_range(imaging::AxisRange range) { return std::isfinite(range.begin) && std::isnormal(range.length); }

Status validate_label_counts(const Manifest& manifest) {
  size_t score_count = 0;
  bool follows_map = false;
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    const OutputDescription& output = manifest.outputs[index];
    const ring::Shape& shape = get_output_shape(manifest, index);
    follows_map |= !output.map_labels.empty();
    if (!follows_map) {
      score_count += shape.get_element_count();
    } else if ((index == 0 && !output.is_mask) || output.map_labels.size() != shape.channel_count ||
               !output.score_functions.empty() || !is_valid_range(output.map_region.rows) ||
               !is_valid_range(output.map_region.columns)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "output '{}' must be a heat map after the scores, with {} labels, a region and no score function",
          output.name, shape.channel_count);
    }
  }
  if (manifest.labels.size() != score_count) {
    return make_error(ErrorCode::kInvalidArgument, "there are {} labels, but the model has {} output values",
                      manifest.labels.size(), score_count);
  }
  return {};
}

Status validate_thresholds(const Manifest& manifest) {
  const auto is_finite = [](const std::optional<double>& threshold) { return std::isfinite(threshold.value_or(0)); };
  if (const size_t count = manifest.thresholds.size();
      (count != 0 && count != manifest.labels.size()) || !std::ranges::all_of(manifest.thresholds, is_finite)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "there are {} thresholds, expected a finite number or 'none' for each of the {} labels", count,
                      manifest.labels.size());
  }
  return {};
}

void append_heat_maps(const OutputDescription& output, const ring::Shape& shape, std::span<const double> values,
                      std::vector<HeatMap>& maps) {
  for (size_t channel = 0; channel < shape.channel_count; ++channel) {
    HeatMap map = {output.map_labels[channel], shape.height, shape.width, output.map_region};
    map.has_probabilities = output.has_probabilities();
    for (size_t index = channel; index < values.size(); index += shape.channel_count) {
      map.values.push_back(values[index]);
    }
    maps.push_back(std::move(map));
  }
}

// The ONNX values of black and white for element `index` of a channels-last tensor.
std::pair<double, double> get_channel_range(const InputDescription& input, size_t index) {
  const size_t range_count = input.channel_black_values.size();
  if (range_count == 0) {
    return {input.black_value, input.white_value};
  }
  return {input.channel_black_values[index % range_count], input.channel_white_values[index % range_count]};
}

// Maps `values[index]` linearly to [0, 1]. The error describes every `stride`-th value, which is that channel's.
Result<double> normalize_value(std::span<const float> values, size_t index, size_t stride, double black_value,
                               double white_value) {
  const double pixel = (values[index] - black_value) / (white_value - black_value);
  if (pixel >= -kRangeTolerance && pixel <= 1 + kRangeTolerance) {
    return std::clamp(pixel, 0.0, 1.0);
  }
  if (std::isnan(pixel)) {
    return make_error(ErrorCode::kInvalidArgument, "the input contains NaN");
  }
  float lowest = values[index];
  float highest = lowest;
  for (size_t other = index % stride; other < values.size(); other += stride) {
    lowest = std::min(lowest, values[other]);
    highest = std::max(highest, values[other]);
  }
  return make_error(ErrorCode::kInvalidArgument, "{}the input spans [{:.3g}, {:.3g}], but the model expects [{}, {}]",
                    stride > 1 ? fmt::format("channel {} of ", index % stride) : "", lowest, highest, black_value,
                    white_value);
}

Result<std::vector<double>> map_onnx_values_to_pixels(const InputDescription& input, std::span<const float> values) {
  const size_t range_count = std::max<size_t>(input.channel_black_values.size(), 1);
  std::vector<double> pixels(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const auto [black, white] = get_channel_range(input, index);
    TWINFER_ASSIGN_OR_RETURN(pixels[index], normalize_value(values, index, range_count, black, white));
  }
  return pixels;
}

// Repeats each of the channels-last `values` if the program has more channels.
Result<RingArray> quantize_values(const Manifest& manifest, std::span<const float> values, double black_value,
                                  double white_value) {
  const auto& range = std::get<Input>(manifest.program.nodes[0].operation);
  const auto step_count = static_cast<double>(int64_t{range.maximum} - range.minimum);
  RingArray input(get_input_shape(manifest).get_element_count());
  const size_t repeat_count = input.size() / values.size();
  for (size_t index = 0; index < input.size(); ++index) {
    TWINFER_ASSIGN_OR_RETURN(const double pixel,
                             normalize_value(values, index / repeat_count, 1, black_value, white_value));
    input[index] = static_cast<uint32_t>(range.minimum + std::llround(pixel * step_count));
  }
  return input;
}

Error make_size_error(size_t size, const ring::Shape& shape) {
  return make_error(ErrorCode::kInvalidArgument, "the input has {} elements, expected {} ({}x{} with {} channels)",
                    size, shape.get_element_count(), shape.height, shape.width, shape.channel_count);
}

void apply_activation(OutputActivation activation, std::span<double> values) {
  if (activation == OutputActivation::kSigmoid) {
    std::ranges::transform(values, values.begin(), [](double logit) { return 1 / (1 + std::exp(-logit)); });
  } else if (activation == OutputActivation::kSoftmax) {
    const double largest = *std::max_element(values.begin(), values.end());
    std::ranges::transform(values, values.begin(), [largest](double logit) { return std::exp(logit - largest); });
    const double total = std::accumulate(values.begin(), values.end(), 0.0);
    std::ranges::transform(values, values.begin(), [total](double value) { return value / total; });
  }
}

}  // namespace

Status validate_model_name(std::string_view name) {
  if (const Status status = identity::validate_name(name); !status.is_ok()) {
    return add_context(status.get_error(), "invalid model name");
  }
  return {};
}

Status validate_result_description(const Manifest& manifest) {
  TWINFER_RETURN_IF_ERROR(validate_text("the vendor's name", manifest.vendor, kMaxVendorBytes));
  TWINFER_RETURN_IF_ERROR(validate_text("the intended use", manifest.intended_use));
  TWINFER_RETURN_IF_ERROR(validate_thresholds(manifest));
  TWINFER_RETURN_IF_ERROR(validate_distinct_labels(manifest.labels));
  std::vector<std::string> map_labels;
  for (const OutputDescription& output : manifest.outputs) {
    map_labels.insert(map_labels.end(), output.map_labels.begin(), output.map_labels.end());
  }
  return validate_distinct_labels(map_labels);
}

Status validate_manifest(const Manifest& manifest) {
  TWINFER_RETURN_IF_ERROR(validate_model_name(manifest.name));
  TWINFER_RETURN_IF_ERROR(validate_text("the compiler's release", manifest.compiler_release));
  for (const Node& node : manifest.program.nodes) {
    TWINFER_RETURN_IF_ERROR(validate_text("a node's name", node.name));
  }
  TWINFER_RETURN_IF_ERROR(validate_program(manifest.program));
  TWINFER_RETURN_IF_ERROR(validate_input(manifest));
  TWINFER_RETURN_IF_ERROR(validate_outputs(manifest));
  TWINFER_RETURN_IF_ERROR(validate_masks(manifest));
  TWINFER_RETURN_IF_ERROR(validate_label_counts(manifest));
  return validate_result_description(manifest);
}

ring::Shape get_onnx_shape(const Manifest& manifest) {
  ring::Shape shape = get_input_shape(manifest);
  if (manifest.input.encoding == InputEncoding::kPixelLevels) {
    shape.channel_count = manifest.input.channel_black_values.size();
  }
  if (manifest.preprocessing.is_transposed) {
    std::swap(shape.height, shape.width);
  }
  return shape;
}

std::vector<int64_t> get_onnx_input_shape(const Manifest& manifest) {
  const ring::Shape shape = get_onnx_shape(manifest);
  if (manifest.input.layout == TensorLayout::kChannelsFirst) {
    return {1, shape.channel_count, shape.height, shape.width};
  }
  return {1, shape.height, shape.width, shape.channel_count};
}

std::vector<float> map_pixels_to_onnx_values(const InputDescription& input, std::span<const float> pixels) {
  std::vector<float> values = normalize_pixels(input.normalization, pixels);
  for (size_t index = 0; index < values.size(); ++index) {
    const auto [black, white] = get_channel_range(input, index);
    values[index] = static_cast<float>(std::fma(values[index], white - black, black));  // Equal on every CPU.
  }
  return values;
}

Result<RingArray> quantize_pixels(const Manifest& manifest, std::span<const float> pixels) {
  const ring::Shape& shape = get_input_shape(manifest);
  const size_t repeat_count = pixels.size() == shape.get_element_count() ? 1 : shape.channel_count;
  if (pixels.size() * repeat_count != shape.get_element_count()) {
    return make_size_error(pixels.size(), shape);
  }
  const InputDescription& input = manifest.input;
  if (input.encoding == InputEncoding::kOnnxValues && !input.channel_black_values.empty()) {
    return quantize_values(manifest, map_pixels_to_onnx_values(input, pixels), input.black_value, input.white_value);
  }
  return quantize_values(manifest, normalize_pixels(input.normalization, pixels), 0, 1);
}

Result<RingArray> quantize_onnx_tensor(const Manifest& manifest, std::span<const float> tensor) {
  const ring::Shape shape = get_onnx_shape(manifest);
  if (tensor.size() != shape.get_element_count()) {
    return make_size_error(tensor.size(), shape);
  }
  const InputDescription& input = manifest.input;
  const size_t plane_count = input.layout == TensorLayout::kChannelsFirst ? shape.channel_count : 1;
  const size_t plane_size = tensor.size() / plane_count;
  std::vector<float> values(tensor.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const size_t position = index / shape.channel_count;
    const size_t onnx_position = manifest.preprocessing.is_transposed
                                     ? position % shape.height * shape.width + position / shape.height
                                     : position;
    const size_t onnx_index = onnx_position * shape.channel_count + index % shape.channel_count;
    values[index] = tensor[onnx_index % plane_count * plane_size + onnx_index / plane_count];
  }
  TWINFER_ASSIGN_OR_RETURN(const std::vector<double> pixels, map_onnx_values_to_pixels(input, values));
  if (input.encoding == InputEncoding::kOnnxValues) {
    return quantize_values(manifest, values, input.black_value, input.white_value);
  }
  const size_t repeat_count = shape.channel_count / get_input_shape(manifest).channel_count;
  std::vector<float> distinct_pixels(pixels.size() / repeat_count);
  for (size_t index = 0; index < distinct_pixels.size(); ++index) {
    const auto [darkest, brightest] =
        std::ranges::minmax(std::span(pixels).subspan(index * repeat_count, repeat_count));
    if (brightest - darkest > kGrayTolerance) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the model takes gray images, but with each channel's normalisation undone, the channels at "
                        "row {}, column {} differ by {:.3g} of the range from black to white",
                        index / manifest.preprocessing.width, index % manifest.preprocessing.width,
                        brightest - darkest);
    }
    distinct_pixels[index] = static_cast<float>((darkest + brightest) / 2);
  }
  return quantize_values(manifest, distinct_pixels, 0, 1);
}

std::vector<int64_t> decode_outputs(const Program& program, std::span<const uint32_t> ring_values) {
  TWINFER_CHECK(ring_values.size() == get_output_element_count(program));
  std::vector<int64_t> logits;
  for (const Output& output : program.outputs) {
    const uint32_t unused_bits = 32 - output.ring_bits;
    for (const uint32_t value :
         ring_values.subspan(logits.size(), program.nodes[output.tensor].shape.get_element_count())) {
      logits.push_back(static_cast<int32_t>(value << unused_bits) >> unused_bits);
    }
  }
  return logits;
}

void convert_to_scores(const OutputDescription& output, std::span<double> values) {
  const size_t class_count = output.map_labels.empty() ? values.size() : output.map_labels.size();
  for (size_t offset = 0; offset < values.size(); offset += class_count) {
    apply_activation(output.activation, values.subspan(offset, class_count));
  }
  if (output.is_activated_by_servers) {
    std::ranges::transform(values, values.begin(), [](double value) { return std::min(std::max(value, 0.0), 1.0); });
  }
  const std::vector<ScoreFunction>& functions = output.score_functions;
  for (size_t index = 0; !functions.empty() && index < values.size(); ++index) {
    values[index] = evaluate_score_function(functions[index % functions.size()], values[index]);
  }
}

Prediction compute_prediction(const Manifest& manifest, std::span<const int64_t> outputs) {
  const size_t label_count = manifest.labels.size();
  TWINFER_CHECK(outputs.size() == label_count || outputs.size() == get_output_element_count(manifest.program));
  Prediction prediction{.logits_fixed_point = {outputs.begin(), outputs.begin() + std::ssize(manifest.labels)}};
  for (size_t index = 0; !outputs.empty(); ++index) {
    const OutputDescription& output = manifest.outputs[index];
    std::vector<double> logits(get_output_shape(manifest, index).get_element_count());
    for (size_t element = 0; element < logits.size(); ++element) {
      logits[element] = static_cast<double>(outputs[element]) * output.scales[element % output.scales.size()];
    }
    outputs = outputs.subspan(logits.size());
    std::vector<double> scores = logits;
    convert_to_scores(output, scores);
    if (output.map_labels.empty()) {
      prediction.logits.insert(prediction.logits.end(), logits.begin(), logits.end());
      prediction.scores.insert(prediction.scores.end(), scores.begin(), scores.end());
    } else if (!manifest.withholds_maps) {
      append_heat_maps(output, get_output_shape(manifest, index), scores,
                       output.is_mask ? prediction.masks : prediction.heat_maps);
    }
  }
  prediction.findings.resize(label_count);
  for (size_t index = 0; index < manifest.thresholds.size(); ++index) {
    if (const std::optional<double> threshold = manifest.thresholds[index]) {
      prediction.findings[index] = prediction.scores[index] >= *threshold;
    }
  }
  return prediction;
}

std::vector<bool> list_probability_flags(const Manifest& manifest) {
  std::vector<bool> flags;
  for (size_t index = 0; flags.size() < manifest.labels.size(); ++index) {
    flags.insert(flags.end(), get_output_shape(manifest, index).get_element_count(),
                 manifest.outputs[index].has_probabilities());
  }
  return flags;
}

std::vector<size_t> rank_labels(const Manifest& manifest, const Prediction& prediction) {
  std::vector<std::tuple<bool, bool, double>> keys;
  for (const bool has_probabilities : list_probability_flags(manifest)) {
    keys.emplace_back(prediction.findings[keys.size()].value_or(false), has_probabilities,
                      prediction.scores[keys.size()]);
  }
  std::vector<size_t> indices(keys.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, std::greater(), [&](size_t index) { return keys[index]; });
  return indices;
}

}  // namespace twinfer::model
