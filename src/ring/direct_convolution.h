// Convolution as a sum over window taps, for every shape. Taps in the padding are skipped, and the input is not copied.
#pragma once

#include "ring/convolution.h"

namespace twinfer::ring {

// `region.channels` consists of whole panels.
template <RingWord Word>
void accumulate_direct(const ConvolutionShape& shape, unsigned ring_bits, const Word* prepared_weights,
                       const Word* input, Word* output, const OutputRegion& region);

}  // namespace twinfer::ring
