// A bundle is all the correlated randomness for one scan under one weight mask. From a dealer, each party gets a
// seed, and role 1 also gets the corrections. If the pair generates it, both have chunks (pair_bundle.h), and each
// draws its own seed, which masks only padding.
#pragma once

#include <array>
#include <memory>
#include <tuple>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/stored_seed.h"
#include "protocol/material.h"
#include "protocol/plan.h"
#include "ring/convolution.h"
#include "ring/prg.h"

namespace twinfer::protocol {

// One party's half. Move-only.
struct BundleHalf {
  StoredSeed seed;
  Role role = kRole0;
  std::vector<Buffer> chunks;                 // Of the sizes Plan::chunk_byte_counts[role].
  std::shared_ptr<ChunkChecksums> checksums;  // Of all `chunks`. Null if they are not checked.
  // Whether the parties hold shares of W * A in place of C. See steps/convolution_step.h.
  bool omits_mask_products = false;
};

// Whether a weight mask serves one bundle or several.
enum class WeightUse { kOnce, kRepeated };

// The difference B_0 - B_1 of the shares of a weight mask, from the two parties' seeds. Immutable and thread-safe.
class DealerWeightMask {
 public:
  DealerWeightMask(const Plan& plan, const Seed& leader_seed, const Seed& follower_seed, WeightUse use);

  // With kRepeated, the constructor expands every layer. With kOnce, each call expands its layer and stores nothing.
  // Word has the plan's word_bits.
  template <ring::RingWord Word = uint32_t>
  std::shared_ptr<const ring::BasicConvolution<Word>> load_layer(size_t layer_index) const;
  // Whether the stored layers still have their checksums.
  bool has_intact_layers() const;

 private:
  struct Layer {
    ring::ConvolutionShape shape;
    unsigned ring_bits = 0;
    // At most one is set.
    std::tuple<std::shared_ptr<const ring::Convolution>, std::shared_ptr<const ring::WideConvolution>> weights;
  };

  ring::Prg leader_prg_;
  ring::Prg follower_prg_;
  std::vector<Layer> layers_;
};

// Computes the corrections of one bundle, chunk by chunk. Not thread-safe.
class BundleGenerator {
 public:
  BundleGenerator(std::shared_ptr<const Plan> plan, std::shared_ptr<const DealerWeightMask> weight_mask,
                  const Seed& seeded_party_seed, const Seed& corrected_party_seed, Party corrected_party);
  ~BundleGenerator();

  bool has_next_chunk() const;
  Buffer generate_next_chunk();
  const DealerWeightMask& get_weight_mask() const;
  // False once a tensor has changed between its write and its last use.
  bool has_intact_tensors() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::protocol
