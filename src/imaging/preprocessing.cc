#include "imaging/preprocessing.h"

#include <algorithm>

#include "imaging/decoders.h"
#include "imaging/dicom_attributes.h"
#include "imaging/resize.h"

namespace twinfer::imaging {
namespace {

Result<Image> decode_image(std::string_view file_contents, Windowing windowing) {
  TWINFER_RETURN_IF_ERROR(check_file_size(file_contents.size()));
  // A DICOM preamble may hold anything, so this format is tested first.
  if (is_dicom(file_contents)) {
    return decode_dicom(file_contents, windowing);
  }
  if (file_contents.starts_with("\x89PNG")) {
    return decode_png(file_contents);
  }
  if (file_contents.starts_with("\xff\xd8")) {
    return decode_jpeg(file_contents);
  }
  return make_error(ErrorCode::kInvalidArgument, "unsupported file format, expected DICOM, PNG or JPEG");
}

// A gray image fills every channel.
PixelTensor convert_to_tensor(const Image& image, uint32_t channel_count) {
  PixelTensor tensor;
  tensor.reserve(image.get_pixel_count() * channel_count);
  for (const uint8_t sample : image.samples) {
    tensor.insert(tensor.end(), channel_count / image.channel_count, sample / 255.0F);
  }
  return tensor;
}

}  // namespace

Status validate_preprocessing(const Preprocessing& preprocessing) {
  const auto [short_side, long_side] = std::minmax(preprocessing.height, preprocessing.width);
  if (short_side == 0 || long_side > kMaxTensorSideLength) {
    return make_error(ErrorCode::kInvalidArgument, "input size is {}x{}, expected 1 to {} pixels per side",
                      preprocessing.width, preprocessing.height, kMaxTensorSideLength);
  }
  if (preprocessing.channel_count != 1 && preprocessing.channel_count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "input has {} channels, expected 1 or 3",
                      preprocessing.channel_count);
  }
  if (preprocessing.resize_mode > ResizeMode::kCenterCrop || preprocessing.windowing > Windowing::kBitDepth) {
    return make_error(ErrorCode::kInvalidArgument, "unknown resize_mode {} or windowing {}",
                      static_cast<int>(preprocessing.resize_mode), static_cast<int>(preprocessing.windowing));
  }
  return {};
}

Status check_file_size(size_t byte_count) {
  if (byte_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the file is empty");
  }
  if (byte_count > kMaxFileByteCount) {
    return make_error(ErrorCode::kInvalidArgument, "the file has {} bytes, above the limit of {}", byte_count,
                      kMaxFileByteCount);
  }
  return {};
}

Result<PixelTensor> preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing) {
  TWINFER_ASSIGN_OR_RETURN(Image image, decode_image(file_contents, preprocessing.windowing));
  if (preprocessing.channel_count == 1) {
    image = convert_to_gray(std::move(image));
  }
  if (preprocessing.resize_mode == ResizeMode::kCenterCrop) {
    image = crop_center(image, preprocessing.height, preprocessing.width);
  }
  return convert_to_tensor(resize_image(image, preprocessing.height, preprocessing.width), preprocessing.channel_count);
}

}  // namespace twinfer::imaging
