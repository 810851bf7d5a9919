#include "model/scan_input.h"

#include <algorithm>
#include <cmath>

#include "imaging/content_checks.h"
#include "model/normalization.h"
#include "model/result_policy.h"

namespace twinfer::model {
namespace {

// A tensor within a range that is this many times narrower than the model's was scaled for another model.
constexpr double kMinRangeRatio = 4;

// Refuses a tensor that fits one of the usual input ranges far better than the model's.
Status check_tensor_scale(const InputDescription& input, std::span<const float> tensor) {
  const auto [minimum, maximum] = std::ranges::minmax(tensor);
  for (const auto& [black, white] : {std::pair(0.0, 1.0), {-1.0, 1.0}, {0.0, 255.0}}) {
    const bool is_much_narrower = input.white_value - input.black_value >= kMinRangeRatio * (white - black);
    // Such as a tensor in [0, 1] for the range [-1, 1], whose darkest pixel is then exactly half of white.
    const bool has_other_black = minimum == black && input.black_value <= black - (white - black);
    if (minimum < maximum && minimum >= black && maximum <= white && (is_much_narrower || has_other_black)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the input spans only [{:.3g}, {:.3g}], so it seems to be scaled to [{}, {}], but the model "
                        "expects [{}, {}]",
                        minimum, maximum, black, white, input.black_value, input.white_value);
    }
  }
  return {};
}

// The program's input as pixels from 0 to 1.
std::vector<float> restore_pixels(const Manifest& manifest, const RingArray& input) {
  const auto& range = std::get<Input>(manifest.program.nodes[0].operation);
  const auto step_count = static_cast<float>(int64_t{range.maximum} - range.minimum);
  std::vector<float> pixels(input.size());
  for (size_t index = 0; index < pixels.size(); ++index) {
    pixels[index] =
        static_cast<float>(input[index] - static_cast<uint32_t>(range.minimum)) / std::max(step_count, 1.0F);
  }
  return pixels;
}

Status check_tensor_contrast(const ring::Shape& shape, std::span<const float> pixels) {
  imaging::Image image = imaging::allocate_image(shape.height, shape.width, shape.channel_count == 3 ? 3 : 1);
  const size_t stride = shape.channel_count / image.channel_count;
  for (size_t index = 0; index < image.samples.size(); ++index) {
    image.samples[index] = static_cast<uint8_t>(std::lround(255 * pixels[index * stride]));
  }
  return imaging::check_contrast(image);
}

}  // namespace

Result<RingArray> prepare_scan(imaging::DecoderPool& decoders, const Manifest& manifest, std::string_view file_contents,
                               const imaging::SiteFilter& filter, imaging::Preview* preview) {
  imaging::FileDecoder file(decoders, file_contents);
  Result<RingArray> input = prepare_scan(file, manifest, filter, preview != nullptr);
  if (input.is_ok() && preview != nullptr) {
    *preview = *file.run_task(create_pixel_task(manifest, /*needs_preview=*/true))->preview;
  }
  return input;
}

imaging::PixelTask create_pixel_task(const Manifest& manifest, bool needs_preview) {
  return {manifest.preprocessing, !manifest.eligibility.accepts_every_image(), needs_preview};
}

Result<RingArray> prepare_scan(imaging::FileDecoder& file, const Manifest& manifest, const imaging::SiteFilter& filter,
                               bool needs_preview) {
  TWINFER_RETURN_IF_ERROR(check_model_is_usable(manifest));
  if (imaging::is_dicom(file.get_contents())) {
    TWINFER_ASSIGN_OR_RETURN(const imaging::DicomAttributes attributes, file.read_dicom_attributes());
    TWINFER_RETURN_IF_ERROR(imaging::check_attributes(attributes, manifest.eligibility, filter));
  }
  const Result<imaging::PreprocessedImage>& image = file.run_task(create_pixel_task(manifest, needs_preview));
  TWINFER_RETURN_IF_ERROR(image);
  TWINFER_RETURN_IF_ERROR(check_normalized_range(manifest.input.normalization, image->pixels));
  return quantize_pixels(manifest, image->pixels);
}

Result<RingArray> prepare_tensor(const Manifest& manifest, std::span<const float> tensor) {
  TWINFER_RETURN_IF_ERROR(check_model_is_usable(manifest));
  TWINFER_ASSIGN_OR_RETURN(RingArray input, quantize_onnx_tensor(manifest, tensor));
  TWINFER_RETURN_IF_ERROR(check_tensor_scale(manifest.input, tensor));
  const std::vector<float> pixels = restore_pixels(manifest, input);
  if (!manifest.eligibility.accepts_every_image()) {
    TWINFER_RETURN_IF_ERROR(check_tensor_contrast(get_input_shape(manifest), pixels));
  }
  TWINFER_RETURN_IF_ERROR(check_normalization_applied(manifest.input.normalization, pixels));
  return input;
}

}  // namespace twinfer::model
