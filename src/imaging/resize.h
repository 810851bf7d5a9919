// Resampling with the arithmetic of the libraries that models are trained with.
#pragma once

#include "imaging/image.h"
#include "imaging/preprocessing.h"

namespace twinfer::imaging {

// The axis is resized to `resized_length`, of which only `count` pixels from `offset` on are computed.
struct ResizeAxis {
  uint32_t resized_length = 0;
  uint32_t offset = 0;
  uint32_t count = 0;
};

// The Catmull-Rom kernel, for a `distance` that is not negative.
double compute_bicubic_weight(double distance);

// The 8-bit arithmetic of Pillow's and OpenCV's filters, which ignores fractions. An image of the requested size is
// unchanged. `image` has 1 or 3 channels.
Image resize_image(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter);

// The part of resize_image() for OpenCV's filters and for the nearest neighbour, which do not round between the passes.
Image resize_like_opencv(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter);

// Every filter's floating-point arithmetic. The result has fractions, and is clamped to black and white.
Image resize_in_floating_point(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter,
                               uint8_t pad_level);

// One output sample is the weighted sum of its taps.
struct Tap {
  size_t input_index = 0;
  double weight = 0;
};
using Taps = std::vector<Tap>;

// The unrounded taps of each pixel of `axis`. `filter` is Pillow's bilinear, bicubic or Lanczos filter.
std::vector<Taps> list_pillow_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter);

// The same for the filters of resize_like_opencv(). `is_reduction` means that neither axis is enlarged.
std::vector<Taps> list_opencv_taps(uint32_t input_length, ResizeAxis axis, ResizeFilter filter, bool is_reduction);

}  // namespace twinfer::imaging
