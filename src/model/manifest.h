// The public description of a model: its integer program, and how pixels enter it and scores leave it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "imaging/eligibility.h"
#include "imaging/preprocessing.h"
#include "model/digest.h"
#include "model/program.h"
#include "model/score_function.h"

namespace twinfer::model {

enum class TensorLayout { kChannelsFirst = 0, kChannelsLast = 1 };
enum class OutputActivation { kNone = 0, kSoftmax = 1, kSigmoid = 2 };

// An affine map of the resized image that depends on the image itself.
enum class ImageNormalization {
  kNone = 0,
  kMinMax = 1,       // The darkest pixel becomes black and the brightest white.
  kStandardize = 2,  // (value - the image's mean) / the image's standard deviation.
};

// The input range of a model with kStandardize, in standard deviations on either side of the mean.
inline constexpr double kMaxStandardScore = 8;

// What the integers from Input::minimum to Input::maximum stand for.
enum class InputEncoding {
  // The ONNX values from `black_value` to `white_value`. The program has the ONNX input's channels.
  kOnnxValues = 0,
  // The pixels from black to white. The program applies the channel ranges, of which there is one per ONNX channel. If
  // the program has one channel, it stands for all of them.
  kPixelLevels = 1,
};

// The ONNX model's input. Its height and width are those of the program's node 0.
struct InputDescription {
  std::string name = "input";
  TensorLayout layout = TensorLayout::kChannelsFirst;
  // The ONNX values of black and white.
  double black_value = 0;
  double white_value = 1;
  // For a model with a mean or deviation per channel: black and white of each channel, within the range above.
  std::vector<double> channel_black_values;
  std::vector<double> channel_white_values;
  InputEncoding encoding = InputEncoding::kOnnxValues;
  ImageNormalization normalization = ImageNormalization::kNone;
};

// Describes the element of Program::outputs with the same index.
struct OutputDescription {
  std::string name = "logits";
  // logit = fixed-point logit * scale. One scale for the output, or one per element.
  std::vector<double> scales = {1.0};
  OutputActivation activation = OutputActivation::kNone;
  // Applied after a softmax or sigmoid. None, one for the output, or one per element.
  std::vector<ScoreFunction> score_functions;
  // If not empty, the output has one heat map per channel, with these labels. Such outputs follow all others.
  std::vector<std::string> map_labels;
  // The part of the model's input that the cells cover, if each is centred on its receptive field.
  imaging::ImageRegion map_region;
  // None, or for each heat map the magnitude below which the program does not resolve it.
  std::vector<double> map_floors;
  // Whether the maps are segmentation masks: results of their own, with a probability for each cell. Such outputs
  // follow the heat maps, and need no scores before them. They may have one scale per channel.
  bool is_mask = false;
  // The program's results are probabilities already, so `activation` is kNone. The client only clamps them to [0, 1].
  bool is_activated_by_servers = false;

  bool has_probabilities() const { return activation != OutputActivation::kNone || is_activated_by_servers; }
};

struct Manifest {
  std::string name;
  Program program;
  InputDescription input;
  imaging::Preprocessing preprocessing;
  std::vector<OutputDescription> outputs;
  // One distinct label per element of the outputs that are not heat maps.
  std::vector<std::string> labels;
  imaging::Eligibility eligibility;
  // None, or for each label the lowest score that is a finding. Absent for a label that is no finding.
  std::vector<std::optional<double>> thresholds;
  // For the reader of a result. Either may be empty.
  std::string vendor;
  std::string intended_use;
  std::string compiler_release;  // Empty up to release 0.3.0.
  // See canary.h. Only a version's manifest has the commitment, and none has either up to release 0.3.0.
  uint64_t canary_input_checksum = 0;
  std::optional<Digest> canary_commitment;
  // Not stored: see has_miscompiled_map(). A prediction then has no heat maps and no masks.
  bool withholds_maps = false;
};

// What the compiler has checked. Only the model file has it. All 0 in a file of format 1.
struct ValidationRecord {
  uint32_t calibration_image_count = 0;     // Of distinct images.
  uint32_t expected_score_image_count = 0;  // On which the model has reproduced --expected-scores.
  std::optional<Digest> canary_digest;      // As secret as the weights.
};

// The vendor's secret. The parameters are 32-bit two's complement integers.
struct CompiledModel {
  Manifest manifest;
  Parameters parameters;
  ValidationRecord validation;
};

// A name has 1 to 64 ASCII letters, digits, '_', '-' and '.', and does not begin with '.' or '-'.
Status validate_model_name(std::string_view name);

// The part of validate_manifest() for the labels, the thresholds and the texts. It needs no program.
Status validate_result_description(const Manifest& manifest);

// Checks a manifest from an untrusted source, including its program.
Status validate_manifest(const Manifest& manifest);

inline const ring::Shape& get_input_shape(const Manifest& manifest) { return manifest.program.nodes[0].shape; }

inline const ring::Shape& get_output_shape(const Manifest& manifest, size_t output_index) {
  return manifest.program.nodes[manifest.program.outputs[output_index].tensor].shape;
}

// The ONNX input's height, width and channel count.
ring::Shape get_onnx_shape(const Manifest& manifest);

// The ONNX input's dimensions for one scan: {1, C, H, W} or {1, H, W, C}.
std::vector<int64_t> get_onnx_input_shape(const Manifest& manifest);

// The ONNX values of `pixels`, which are channels-last, with all ONNX channels, black at 0 and white at 1.
// Applies `input.normalization`.
std::vector<float> map_pixels_to_onnx_values(const InputDescription& input, std::span<const float> pixels);

// The program's input, in two's complement, for channels-last pixels with black at 0 and white at 1:
// round(minimum + pixel * (maximum - minimum)), with ties upward. One channel is repeated for a model with several.
// With kOnnxValues and channel ranges, the ONNX values are rounded instead. Refuses a wrong size and values outside
// the range. Applies `input.normalization` first.
Result<RingArray> quantize_pixels(const Manifest& manifest, std::span<const float> pixels);

// The same for a tensor in the ONNX input's layout. Refuses values outside their channel's range, and colour for a
// program with one channel.
Result<RingArray> quantize_onnx_tensor(const Manifest& manifest, std::span<const float> tensor);

// The fixed-point logits from the sum of both parties' output shares. Only each output's low `ring_bits` count.
// Requires get_output_element_count() elements.
std::vector<int64_t> decode_outputs(const Program& program, std::span<const uint32_t> ring_values);

struct HeatMap {
  std::string label;
  uint32_t height = 0;
  uint32_t width = 0;
  imaging::ImageRegion region;  // See OutputDescription::map_region.
  std::vector<double> values;   // Row-major.
  bool has_probabilities = false;
  bool is_empty = false;  // No cell reaches the map's floor.
};

struct Prediction {
  // One element per label.
  std::vector<int64_t> logits_fixed_point;
  std::vector<double> logits;
  std::vector<double> scores;
  std::vector<std::optional<bool>> findings;  // Absent without a threshold.

  std::vector<HeatMap> heat_maps;
  std::vector<HeatMap> masks;  // See masks.h.
};

// Replaces the logits of `output` in `values` with its scores. For a map, at each position.
void convert_to_scores(const OutputDescription& output, std::span<double> values);

// Applies the scales, activations, score functions and thresholds. `outputs` is the result of decode_outputs(), or
// only its first element per label, which gives no heat maps or masks.
Prediction compute_prediction(const Manifest& manifest, std::span<const int64_t> outputs);

// By label: whether its score is a probability.
std::vector<bool> list_probability_flags(const Manifest& manifest);

// The indices of the labels in the order for a reader: positive findings, then probabilities, each by falling score,
// and then other values, such as an age.
std::vector<size_t> rank_labels(const Manifest& manifest, const Prediction& prediction);

// Masks count as heat maps.
inline bool has_heat_maps(const Manifest& manifest) { return !manifest.outputs.back().map_labels.empty(); }

}  // namespace twinfer::model
