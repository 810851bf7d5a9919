// The one path from an image file to a model's pixel tensor. It gives the same bits on every CPU.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace twinfer::imaging {

constexpr size_t kMaxFileByteCount = size_t{256} << 20;
constexpr uint32_t kMaxImageSideLength = 16384;
constexpr size_t kMaxImagePixelCount = size_t{64} << 20;
constexpr uint32_t kMaxTensorSideLength = 4096;

// The values are stored in manifests.
enum class ResizeMode : uint8_t {
  kStretch = 0,     // The whole image is resized, whatever its aspect ratio.
  kCenterCrop = 1,  // The largest centred region with the tensor's aspect ratio is resized.
};

// How DICOM pixel values map to black and white. The values are stored in manifests.
enum class Windowing : uint8_t {
  kFromFile = 0,  // The file's VOI LUT or first window, or kMinMax if it has neither.
  kMinMax = 1,    // The image's smallest and largest value.
  kBitDepth = 2,  // The whole range of the stored bits.
};

// Declared by the vendor and carried by the manifest. The model applies its input range, mean and deviation.
struct Preprocessing {
  uint32_t height = 224;
  uint32_t width = 224;
  uint32_t channel_count = 1;  // 1 (gray) or 3 (RGB).
  ResizeMode resize_mode = ResizeMode::kStretch;
  Windowing windowing = Windowing::kFromFile;

  bool operator==(const Preprocessing&) const = default;
};

// height * width * channel_count values, channels-last. 0 is black, 1 is white, and each is a multiple of 1/255.
using PixelTensor = std::vector<float>;

// Checks a Preprocessing from an untrusted source.
Status validate_preprocessing(const Preprocessing& preprocessing);

Status check_file_size(size_t byte_count);

// Recognises the format by content. Thread-safe. `preprocessing` must be valid. See also DecoderPool.
Result<PixelTensor> preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing);

}  // namespace twinfer::imaging
