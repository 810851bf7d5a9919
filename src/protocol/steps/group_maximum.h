// The maximum of a small group in the flights of two gates, for a MaxPool over a long axis, such as a softmax's row.
// All pairs are compared at once, and each candidate's comparisons then select it.
#pragma once

#include "protocol/steps/plan_builder.h"

namespace twinfer::protocol {

// Shorter axes keep the binary tournament.
inline constexpr uint32_t kMinGroupedAxisLength = 32;
inline constexpr size_t kMaxGroupSize = 8;

// The size of the first level's groups, in the cheapest reduction of `candidate_count` candidates to one, for each of
// `row_count` independent rows.
size_t choose_group_size(const PlanBuilder& builder, unsigned ring_bits, size_t candidate_count, size_t row_count);

// Modulo 2^ring_bits, for 2 to kMaxGroupSize candidates that differ by less than 2^(ring_bits - 1).
Expression select_group_maximum(PlanBuilder& builder, unsigned ring_bits, std::span<const Expression> candidates);

}  // namespace twinfer::protocol
