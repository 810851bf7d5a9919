// Compresses 8-bit samples with an error of at most 2 levels. See docs/reference/formats.md.
//
// JPEG-LS has the same bound, but predicts each sample from its left neighbour, so it runs one sample at a time. This
// predicts from the row above, so its loops are vectorised.
#pragma once

#include <string>

#include "imaging/image.h"

namespace twinfer::imaging {

inline constexpr int kMaxLevelError = 2;

std::string compress_residuals(const Image& image);
// Fills the samples of `image`. False if `stream` is damaged, or has another number of samples.
bool decompress_residuals(std::string_view stream, Image& image);

}  // namespace twinfer::imaging
