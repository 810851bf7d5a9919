// The addresses of a weight mask's share B_i in the PRG of its seed, which has no other use.
#pragma once

#include "ring/prg.h"

namespace twinfer::protocol {

inline ring::StreamId get_weight_mask_stream(size_t layer_index) { return {static_cast<uint32_t>(layer_index), 0}; }

}  // namespace twinfer::protocol
