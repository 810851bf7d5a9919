#include "server/session/output_mask.h"

#include "base/check.h"
#include "model/digest.h"
#include "protocol/range_sum.h"
#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::server {

Seed derive_range_key(const Seed& key, BundleId bundle_id) {
  return model::compute_seed({model::view_as_bytes("twinfer range key 1"), key.bytes, bundle_id.bytes});
}

void mask_output_share(const model::Program& program, const Seed& key, BundleId bundle_id, Party party,
                       std::span<uint32_t> share) {
  TWINFER_CHECK(share.size() == model::get_output_element_count(program) + protocol::kRangeSumWordCount);
  constexpr size_t kPrgWordMultiple = 16;
  RingArray masks(ring::divide_rounding_up(share.size(), kPrgWordMultiple) * kPrgWordMultiple);
  ring::Prg(model::compute_seed({key.bytes, bundle_id.bytes})).fill_words({}, 0, masks);
  size_t index = 0;
  for (const model::Output& output : program.outputs) {
    // Bits above the ring would reveal the carry of the unmasked shares' sum.
    const uint32_t ring_mask = UINT32_MAX >> (32 - output.ring_bits);
    for (const size_t end = index + program.nodes[output.tensor].shape.get_element_count(); index < end; ++index) {
      share[index] = (party == Party::kLeader ? share[index] + masks[index] : share[index] - masks[index]) & ring_mask;
    }
  }
  for (; index < share.size(); ++index) {
    share[index] ^= masks[index];
  }
}

}  // namespace twinfer::server
