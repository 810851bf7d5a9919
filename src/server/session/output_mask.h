// A sharing of zero that hides each output share from everyone outside the pair.
//
// An output share is linear in the server's weight share and in F, with coefficients that the dealer knows. Without
// this mask, a hospital and a dealer together could solve for the last layer's weights. Without a dealer the shares are
// not even fresh: each is a function of the server's earlier shares and of OT outputs that its partner partly knows.
#pragma once

#include "base/ids.h"
#include "base/random.h"
#include "model/program.h"

namespace twinfer::server {

// The key of a scan's protocol::RangeSum. With one key for several scans, the difference of the two sums would
// identify the clamped activations.
Seed derive_range_key(const Seed& key, BundleId bundle_id);

// Adds the bundle's mask to the leader's share, or subtracts it from the follower's, in each output's ring and in the
// field of the range sum that ends `share`. Both servers use the same `key`, which never leaves the pair.
void mask_output_share(const model::Program& program, const Seed& key, BundleId bundle_id, Party party,
                       std::span<uint32_t> share);

}  // namespace twinfer::server
