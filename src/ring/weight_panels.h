// The layout of the weights for all convolution kernels:
//   [panel][slice of input channels][window tap][input channel within the slice][kPanelWidth output channels],
// with zeros after a panel's last channel. Direct convolution has a single slice. Depthwise weights keep the order of
// ConvolutionShape.
#pragma once

#include <span>
#include <vector>

#include "ring/convolution.h"

namespace twinfer::ring {

// The input channels of a slice in Winograd's algorithm.
inline constexpr size_t kSliceDepth = 16;

// Whether each output channel reads only the input channel with the same index.
bool is_depthwise(const ConvolutionShape& shape);

// The output channels of each panel, in order. No panel spans two groups.
std::vector<Range> list_panel_channels(const ConvolutionShape& shape);

size_t get_panel_row_count(const ConvolutionShape& shape);
size_t count_panel_words(const ConvolutionShape& shape);

// Copies `weights`, which start at `first_index` in the order of ConvolutionShape, to their positions in `panels`.
template <RingWord Word>
void write_panels(const ConvolutionShape& shape, Algorithm algorithm, size_t first_index, std::span<const Word> weights,
                  Word* panels);

}  // namespace twinfer::ring
