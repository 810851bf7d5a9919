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
  kLetterbox = 2,   // The image is resized to fit into the tensor, and then padded.
  kPad = 3,         // The image is padded to the tensor's aspect ratio, and then resized.
};

// The library function whose arithmetic resizes the image. The values are stored in manifests.
enum class ResizeFilter : uint8_t {
  kPillowBilinear = 0,
  kPillowBicubic = 1,
  kPillowLanczos = 2,
  kPillowNearest = 3,
  kOpenCvLinear = 4,
  kOpenCvCubic = 5,
  kOpenCvArea = 6,
  kOpenCvNearest = 7,
};

// Histogram equalisation of each channel. The values are stored in manifests.
enum class Equalization : uint8_t {
  kNone = 0,
  kOpenCv = 1,  // cv2.equalizeHist
  kPillow = 2,  // PIL.ImageOps.equalize
  kClahe = 3,   // cv2.createCLAHE with 8x8 tiles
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
  ResizeFilter resize_filter = ResizeFilter::kPillowBilinear;
  // If not 0, the image is first resized to the tensor's size divided by this, and the tensor is its centre. With
  // kCenterCrop that resize keeps the aspect ratio, like torchvision's Resize(256) before CenterCrop(224).
  double crop_fraction = 0;
  uint32_t pad_level = 0;  // The gray level, 0 to 255, of the padding of kLetterbox and kPad.
  Equalization equalization = Equalization::kNone;
  bool equalizes_after_resize = false;
  double clahe_clip_limit = 0;  // Positive for kClahe, otherwise 0.

  bool operator==(const Preprocessing&) const = default;
};

// height * width * channel_count values, channels-last. 0 is black, 1 is white, and each is a multiple of 1/255.
using PixelTensor = std::vector<float>;

// Checks a Preprocessing from an untrusted source.
Status validate_preprocessing(const Preprocessing& preprocessing);

// The length to which a side is resized before `tensor_length` pixels are cropped from it. Rounds down, as timm does.
uint32_t get_uncropped_length(uint32_t tensor_length, double crop_fraction);

// In fractions of an image's side. With padding, it extends beyond 0 to 1.
struct AxisRange {
  double begin = 0;
  double length = 1;
};

struct ImageRegion {
  AxisRange rows;
  AxisRange columns;
};

// The part of an upright image of this size that the tensor covers.
ImageRegion find_input_region(uint32_t height, uint32_t width, const Preprocessing& preprocessing);

struct Preview;

Status check_file_size(size_t byte_count);

// Recognises the format by content. Thread-safe. `preprocessing` must be valid. With `checks_content`, refuses an image
// whose pixels make it ineligible. Fills `preview` unless it is null. See also DecoderPool.
Result<PixelTensor> preprocess_image(std::string_view file_contents, const Preprocessing& preprocessing,
                                     bool checks_content = false, Preview* preview = nullptr);

}  // namespace twinfer::imaging
