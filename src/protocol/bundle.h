// A bundle is all the correlated randomness for one scan under one weight mask. Each party gets a seed, and one party,
// either of the two, also gets the corrections.
#pragma once

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/random.h"
#include "protocol/plan.h"
#include "ring/convolution.h"

namespace twinfer::protocol {

// One party's half. Move-only.
struct BundleHalf {
  Seed seed;
  bool holds_corrections = false;
  std::vector<Buffer> chunks;  // Of the sizes Plan::chunk_byte_counts if holds_corrections, else empty.
};

// The weight mask B = B_0 + B_1, expanded from the two parties' seeds. Immutable and thread-safe.
class DealerWeightMask {
 public:
  DealerWeightMask(const Plan& plan, const Seed& leader_seed, const Seed& follower_seed, ring::WeightUse use);

  const ring::Convolution& get_layer(size_t layer_index) const { return layers_[layer_index]; }

 private:
  std::vector<ring::Convolution> layers_;
};

// Computes the corrections of one bundle, chunk by chunk. Not thread-safe.
class BundleGenerator {
 public:
  BundleGenerator(std::shared_ptr<const Plan> plan, std::shared_ptr<const DealerWeightMask> weight_mask,
                  const Seed& seeded_party_seed, const Seed& corrected_party_seed);
  ~BundleGenerator();

  bool has_next_chunk() const;
  Buffer generate_next_chunk();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::protocol
