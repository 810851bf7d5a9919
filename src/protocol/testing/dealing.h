// A dealer, a vendor and a hospital in one call each, for tests of two parties.
#pragma once

#include <array>
#include <memory>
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

// The signed outputs.
std::vector<int64_t> combine_outputs(const model::Program& program, std::span<const uint32_t> leader_share,
                                     std::span<const uint32_t> follower_share);

// Exchanges all masked weights.
std::array<std::shared_ptr<const OpenedWeights>, 2> open_weights(const PartyModels& models,
                                                                 const std::array<Seed, 2>& mask_seeds);

}  // namespace twinfer::protocol::testing
