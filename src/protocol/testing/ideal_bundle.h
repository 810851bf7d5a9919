// The halves that a pair would generate, from a trusted party's view of both: ideal OTs and exact products.
#pragma once

#include <array>

#include "protocol/bundle.h"
#include "protocol/pair_bundle.h"

namespace twinfer::protocol::testing {

// The drafts are indexed by role.
void store_ideal_pads(ByRole<BundleDraft*> drafts, RandomSource& random);
// The products have random guard bits.
template <ring::RingWord Word = uint32_t>
void store_ideal_triples(ByRole<BundleDraft*> drafts, const DealerWeightMask& weight_mask, Role leader_role,
                         RandomSource& random);
void remove_guard_bits(ByRole<BundleDraft*> drafts);

// The C that each record's shares must add up to, from A_1 - A_0 of each convolution's input. Empty if the record has a
// sum_layer.
template <ring::RingWord Word>
std::vector<SecretArray<Word>> compute_products(const PairBundleLayout& layout, const DealerWeightMask& weight_mask,
                                                const std::vector<SecretArray<Word>>& mask_differences);

// Pads, triples and the removal of guard bits. Requires a plan of Mode::kPair.
ByRole<BundleHalf> generate_ideal_bundle(const Plan& plan, const DealerWeightMask& weight_mask, Role leader_role,
                                         RandomSource& random);

}  // namespace twinfer::protocol::testing
