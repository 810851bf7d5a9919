// Convolution as a sum over window taps, for every shape. Taps in the padding are skipped, and the input is not copied.
#pragma once

#include "base/buffer.h"
#include "ring/convolution.h"

namespace twinfer::ring {

// Whether each output channel reads only the input channel with the same index.
bool is_depthwise(const ConvolutionShape& shape);

// The output channels of each panel, in order. No panel spans two groups.
std::vector<Range> list_panel_channels(const ConvolutionShape& shape);

size_t count_direct_weights(const ConvolutionShape& shape);
RingArray prepare_direct_weights(const ConvolutionShape& shape, std::span<const uint32_t> weights);

// `region.channels` consists of whole panels.
void accumulate_direct(const ConvolutionShape& shape, const uint32_t* prepared_weights, const uint32_t* input,
                       uint32_t* output, const OutputRegion& region);

}  // namespace twinfer::ring
