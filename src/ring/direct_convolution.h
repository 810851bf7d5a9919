// Convolution as a sum over window taps, for every shape. Taps in the padding are skipped, and the input is not copied.
#pragma once

#include "ring/convolution.h"

namespace twinfer::ring {

// `region.channels` consists of whole panels.
void accumulate_direct(const ConvolutionShape& shape, const uint32_t* prepared_weights, const uint32_t* input,
                       uint32_t* output, const OutputRegion& region);

}  // namespace twinfer::ring
