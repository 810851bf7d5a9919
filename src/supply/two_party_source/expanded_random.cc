#include "supply/two_party_source/expanded_random.h"

#include <algorithm>

#include "base/buffer.h"
#include "ring/range.h"

namespace twinfer::supply {

void ExpandedRandom::fill_bytes(MutableBytes output) {
  Buffer bytes(ring::divide_rounding_up(output.size(), 64) * 64);
  prg_.fill_bytes({next_stream_index_++, 0}, 0, bytes);
  std::copy_n(bytes.begin(), output.size(), output.begin());
}

}  // namespace twinfer::supply
