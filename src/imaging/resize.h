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

// An image of the requested size is unchanged. `image` has 1 or 3 channels.
Image resize_image(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter);

// The part of resize_image() for OpenCV's filters and for the nearest neighbour, which do not round between the passes.
Image resize_like_opencv(const Image& image, ResizeAxis rows, ResizeAxis columns, ResizeFilter filter);

}  // namespace twinfer::imaging
