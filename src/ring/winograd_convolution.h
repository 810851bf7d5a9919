// 3x3 convolution in tiles of tile_size x tile_size outputs, with (tile_size + 2)^2 products per tile instead of
// 9 * tile_size^2. The tile size is 2 or 4. The weights are transformed in the L1 cache at each use, which is faster
// than loading their larger transforms from memory. See journal/ring-kernels.md.
#pragma once

#include "ring/convolution.h"

namespace twinfer::ring {

// The transforms compute 4 times the result, so they lose its two highest bits.
inline constexpr unsigned kMaxWinogradRingBits = 30;

bool supports_winograd(const ConvolutionShape& shape);

// `region.channels` consists of whole panels.
void accumulate_winograd(const ConvolutionShape& shape, size_t tile_size, const uint32_t* prepared_weights,
                         const uint32_t* input, uint32_t* output, const OutputRegion& region);

}  // namespace twinfer::ring
