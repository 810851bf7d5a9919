// A dealer, a vendor and a hospital in one call each, for tests of two parties.
#pragma once

#include <array>
#include <memory>
#include <ostream>
#include <span>

#include "base/ids.h"
#include "model/manifest.h"
#include "protocol/bundle.h"
#include "protocol/weights.h"

namespace twinfer::protocol::testing {

// All arrays are indexed by party.
using PartyModels = std::array<std::shared_ptr<const PartyModel>, 2>;

std::array<RingArray, 2> share_values(std::span<const uint32_t> values, RandomSource& random);
PartyModels create_party_models(const model::CompiledModel& model, RandomSource& random, Mode mode = Mode::kDealer,
                                const LinkProfile& link = {});

// `corrected_party` gets role 1. A plan of Mode::kPair gets an ideal bundle.
std::array<BundleHalf, 2> deal_bundle(const std::shared_ptr<const Plan>& plan,
                                      const std::shared_ptr<const DealerWeightMask>& weight_mask, Party corrected_party,
                                      RandomSource& random);

// What a client learns.
struct ScanResult {
  std::vector<int64_t> outputs;
  bool is_out_of_range = false;

  bool operator==(const ScanResult&) const = default;
};

std::ostream& operator<<(std::ostream& stream, const ScanResult& result);

// By the plaintext evaluator.
ScanResult evaluate_plaintext(const model::CompiledModel& model, std::span<const uint32_t> input);

// The signed outputs, and whether the range sums differ.
ScanResult combine_outputs(const model::Program& program, std::span<const uint32_t> leader_share,
                           std::span<const uint32_t> follower_share);

// Exchanges all masked weights.
std::array<std::shared_ptr<const OpenedWeights>, 2> open_weights(const PartyModels& models,
                                                                 const std::array<Seed, 2>& mask_seeds);

}  // namespace twinfer::protocol::testing
