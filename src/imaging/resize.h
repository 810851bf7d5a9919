// Antialiased bilinear resampling.
#pragma once

#include "imaging/image.h"

namespace twinfer::imaging {

// The arithmetic of Pillow's Image.resize(..., BILINEAR): a triangle filter that widens with the reduction,
// 22-bit fixed-point coefficients, and a horizontal and then a vertical pass that each round to 8 bits.
// An image of the requested size is unchanged. `image` has 1 or 3 channels.
Image resize_image(const Image& image, uint32_t height, uint32_t width);

}  // namespace twinfer::imaging
