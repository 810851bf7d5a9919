// Histogram equalisation with the arithmetic of OpenCV and Pillow.
#pragma once

#include "imaging/image.h"
#include "imaging/preprocessing.h"

namespace twinfer::imaging {

// Equalises each channel's 8-bit samples separately, and drops their fractions. kMinMax instead maps all channels
// alike, with fractions. `clahe_clip_limit` is OpenCV's clipLimit.
void equalize_image(Image& image, Equalization equalization, double clahe_clip_limit);

}  // namespace twinfer::imaging
