#include "model/manifest.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "identity/identity.h"

namespace twinfer::model {
namespace {

constexpr size_t kMaxTextBytes = 512;
// A float32 pipeline can miss the end of the input range by a rounding error. As a fraction of that range.
constexpr double kRangeTolerance = 1e-6;

Status validate_text(std::string_view kind, const std::string& text) {
  const auto is_control_character = [](unsigned char character) { return character < 0x20 || character == 0x7f; };
  if (text.size() > kMaxTextBytes || std::ranges::any_of(text, is_control_character) ||
      !google::protobuf::internal::IsStructurallyValidUTF8(text)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not printable UTF-8 of at most {} bytes", kind,
                      kMaxTextBytes);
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
  const imaging::Preprocessing& preprocessing = manifest.preprocessing;
  TWINFER_RETURN_IF_ERROR(imaging::validate_preprocessing(preprocessing));
  const ring::Shape& shape = get_input_shape(manifest);
  if (preprocessing.height != shape.height || preprocessing.width != shape.width ||
      (preprocessing.channel_count != shape.channel_count && preprocessing.channel_count != 1)) {
    return make_error(ErrorCode::kInvalidArgument, "preprocessing gives {}x{}x{}, but the program's input is {}x{}x{}",
                      preprocessing.height, preprocessing.width, preprocessing.channel_count, shape.height, shape.width,
                      shape.channel_count);
  }
  return validate_channel_ranges(input, preprocessing.channel_count);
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
    const size_t element_count = program.nodes[program.outputs[index].tensor].shape.get_element_count();
    if ((output.scales.size() != 1 && output.scales.size() != element_count) ||
        !std::ranges::all_of(output.scales, [](double scale) { return std::isfinite(scale * 0x1p32); })) {
      return make_error(ErrorCode::kInvalidArgument, "output '{}' needs 1 or {} finite scales", output.name,
                        element_count);
    }
  }
  return {};
}

Status validate_labels(const Manifest& manifest) {
  if (const size_t count = get_output_element_count(manifest.program); manifest.labels.size() != count) {
    return make_error(ErrorCode::kInvalidArgument, "there are {} labels, but the model has {} output values",
                      manifest.labels.size(), count);
  }
  std::set<std::string_view> seen_labels;
  for (const std::string& label : manifest.labels) {
    TWINFER_RETURN_IF_ERROR(validate_text("a label", label));
    if (label.empty() || !seen_labels.insert(label).second) {
      return make_error(ErrorCode::kInvalidArgument, "label '{}' is empty or repeated", label);
    }
  }
  return {};
}

// Element `index` of the input is `values[get_source_index(index)]`.
template <typename Function>
Result<RingArray> quantize_values(const Manifest& manifest, std::span<const float> values, double black_value,
                                  double white_value, Function get_source_index) {
  const auto& range = std::get<Input>(manifest.program.nodes[0].operation);
  const auto step_count = static_cast<double>(int64_t{range.maximum} - range.minimum);
  RingArray input(get_input_shape(manifest).get_element_count());
  for (size_t index = 0; index < input.size(); ++index) {
    const double pixel = (values[get_source_index(index)] - black_value) / (white_value - black_value);
    if (!(pixel >= -kRangeTolerance && pixel <= 1 + kRangeTolerance)) {
      const auto [lowest, highest] = std::minmax_element(values.begin(), values.end());
      return std::isnan(pixel) ? make_error(ErrorCode::kInvalidArgument, "the input contains NaN")
                               : make_error(ErrorCode::kInvalidArgument,
                                            "the input spans [{:.3g}, {:.3g}], but the model expects [{}, {}]", *lowest,
                                            *highest, black_value, white_value);
    }
    input[index] = static_cast<uint32_t>(range.minimum + std::llround(std::clamp(pixel, 0.0, 1.0) * step_count));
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

Status validate_manifest(const Manifest& manifest) {
  TWINFER_RETURN_IF_ERROR(validate_model_name(manifest.name));
  for (const Node& node : manifest.program.nodes) {
    TWINFER_RETURN_IF_ERROR(validate_text("a node's name", node.name));
  }
  TWINFER_RETURN_IF_ERROR(validate_program(manifest.program));
  TWINFER_RETURN_IF_ERROR(validate_input(manifest));
  TWINFER_RETURN_IF_ERROR(validate_outputs(manifest));
  return validate_labels(manifest);
}

std::vector<int64_t> get_onnx_input_shape(const Manifest& manifest) {
  const ring::Shape& shape = get_input_shape(manifest);
  if (manifest.input.layout == TensorLayout::kChannelsFirst) {
    return {1, shape.channel_count, shape.height, shape.width};
  }
  return {1, shape.height, shape.width, shape.channel_count};
}

std::vector<float> map_pixels_to_onnx_values(const InputDescription& input, std::span<const float> pixels) {
  const size_t range_count = input.channel_black_values.size();
  std::vector<float> values(pixels.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const double black = range_count == 0 ? input.black_value : input.channel_black_values[index % range_count];
    const double white = range_count == 0 ? input.white_value : input.channel_white_values[index % range_count];
    values[index] = static_cast<float>(std::fma(pixels[index], white - black, black));  // Equal on every CPU.
  }
  return values;
}

Result<RingArray> quantize_pixels(const Manifest& manifest, std::span<const float> pixels) {
  const ring::Shape& shape = get_input_shape(manifest);
  const size_t repeat_count = pixels.size() == shape.get_element_count() ? 1 : shape.channel_count;
  if (pixels.size() * repeat_count != shape.get_element_count()) {
    return make_size_error(pixels.size(), shape);
  }
  const auto get_source_index = [&](size_t index) { return index / repeat_count; };
  if (const InputDescription& input = manifest.input; !input.channel_black_values.empty()) {
    return quantize_values(manifest, map_pixels_to_onnx_values(input, pixels), input.black_value, input.white_value,
                           get_source_index);
  }
  return quantize_values(manifest, pixels, 0, 1, get_source_index);
}

Result<RingArray> quantize_onnx_tensor(const Manifest& manifest, std::span<const float> tensor) {
  const ring::Shape& shape = get_input_shape(manifest);
  if (tensor.size() != shape.get_element_count()) {
    return make_size_error(tensor.size(), shape);
  }
  const InputDescription& input = manifest.input;
  const size_t plane_count = input.layout == TensorLayout::kChannelsFirst ? shape.channel_count : 1;
  const size_t plane_size = tensor.size() / plane_count;
  return quantize_values(manifest, tensor, input.black_value, input.white_value,
                         [&](size_t index) { return index % plane_count * plane_size + index / plane_count; });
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

Prediction compute_prediction(const Manifest& manifest, std::span<const int64_t> logits_fixed_point) {
  const Program& program = manifest.program;
  TWINFER_CHECK(logits_fixed_point.size() == get_output_element_count(program));
  Prediction prediction{.logits_fixed_point = {logits_fixed_point.begin(), logits_fixed_point.end()}};
  for (size_t index = 0; index < program.outputs.size(); ++index) {
    const OutputDescription& output = manifest.outputs[index];
    const size_t offset = prediction.logits.size();
    const size_t element_count = program.nodes[program.outputs[index].tensor].shape.get_element_count();
    for (size_t element = 0; element < element_count; ++element) {
      const double scale = output.scales[element % output.scales.size()];
      prediction.logits.push_back(static_cast<double>(logits_fixed_point[offset + element]) * scale);
      prediction.scores.push_back(prediction.logits.back());
    }
    apply_activation(output.activation, std::span(prediction.scores).subspan(offset));
  }
  return prediction;
}

}  // namespace twinfer::model
