// The kernel of depthwise convolutions, vectorized along the channels.
#pragma once

#include "ring/panel_product.h"

namespace twinfer::ring {

// Like compute_panel_product(), but the panel is `channel_count` wide, each segment is one tap, channel c reads the
// input at offset c, and the sums are always added to the output.
void compute_depthwise_product(const PanelProduct<uint32_t>& product);
void compute_depthwise_product(const PanelProduct<uint64_t>& product);

}  // namespace twinfer::ring
