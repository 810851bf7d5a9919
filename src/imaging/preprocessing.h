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
constexpr uint32_t kMinInputBits = 8;
constexpr uint32_t kMaxInputBits = 16;

// The values are stored in manifests.
enum class ResizeMode : uint8_t {
  kStretch = 0,     // The whole image is resized, whatever its aspect ratio.
  kCenterCrop = 1,  // The largest centred region with the tensor's aspect ratio is resized.
  kLetterbox = 2,   // The image is resized to fit into the tensor, and then padded.
  kPad = 3,         // The image is padded to the tensor's aspect ratio, and then resized.
  // kCenterCrop as in TorchXRayVision, whose region starts at length / 2 - cropped length / 2, each rounded down.
  kXrvCenterCrop = 4,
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
  kSkimage = 8,         // skimage.transform.resize with mode="constant", whose cval is `pad_level`.
  kSkimageReflect = 9,  // The same with its default mode.
  kTorchArea = 10,      // torch.nn.functional.interpolate with mode="area", the default of MONAI's Resize.
  // cv2.INTER_CUBIC in a build with Intel IPP, such as opencv-python on x86-64. It does not round its weights.
  kOpenCvIppCubic = 11,
};

// scikit-image and PyTorch resize only in floating point.
constexpr bool is_floating_point_filter(ResizeFilter filter) {
  return filter >= ResizeFilter::kSkimage && filter <= ResizeFilter::kTorchArea;
}

// Histogram equalisation of each channel. The values are stored in manifests.
enum class Equalization : uint8_t {
  kNone = 0,
  kOpenCv = 1,  // cv2.equalizeHist
  kPillow = 2,  // PIL.ImageOps.equalize
  kClahe = 3,   // cv2.createCLAHE with 8x8 tiles
  kMinMax = 4,  // The darkest pixel of all channels becomes black and the brightest white.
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
  uint32_t pad_level = 0;  // The gray level, 0 to 255, of the padding of kLetterbox, kPad and kSkimage.
  Equalization equalization = Equalization::kNone;
  bool equalizes_after_resize = false;
  double clahe_clip_limit = 0;  // Positive for kClahe, otherwise 0.
  // With 8, each step rounds to 8 bits. With more, the steps compute in floating point, and the program's input has at
  // least this many bits.
  uint32_t input_bits = kMinInputBits;
  // The vendor's pipeline exchanges rows and columns when it loads an image, so the ONNX input is the transpose of the
  // tensor. The tensor, `height`, `width`, the program and its heat maps are upright nevertheless.
  bool is_transposed = false;
  // The decoded image is rounded down to 8 bits, as by NumPy's astype(uint8). Equalization::kMinMax precedes that.
  bool truncates_levels = false;

  bool is_floating_point() const { return input_bits > kMinInputBits; }
  bool uses_pad_level() const {
    return resize_mode == ResizeMode::kLetterbox || resize_mode == ResizeMode::kPad ||
           resize_filter == ResizeFilter::kSkimage;
  }
  bool operator==(const Preprocessing&) const = default;
};

// height * width * channel_count values, channels-last. 0 is black and 1 is white. With 8 `input_bits`, each is a
// multiple of 1/255.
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
