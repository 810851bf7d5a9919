// A client sends one server a seed in place of its input share.
#pragma once

#include "base/buffer.h"
#include "base/random.h"

namespace twinfer::model {

// The first `element_count` words of the seed's stream 0.
RingArray expand_input_share(const Seed& seed, size_t element_count);

}  // namespace twinfer::model
