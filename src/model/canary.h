// The fixed scan with which a gateway checks the pairs, and the vendor's commitment to its result.
//
// The commitment is a hash of the result's digest and of one key per party. Each key derives from the secret salt of
// that party's share, and goes only to hospitals. So the commitment tells a server nothing about the result.
#pragma once

#include "model/digest.h"
#include "model/manifest.h"

namespace twinfer::model {

Result<RingArray> create_canary_input(const Manifest& manifest);

// Covers the logits also of an out-of-range result, so that such a canary still checks a pair.
Digest compute_result_digest(std::span<const int64_t> logits_fixed_point, bool is_out_of_range);

// Sets Manifest::canary_input_checksum and ValidationRecord::canary_digest.
Status evaluate_canary(CompiledModel& model);

std::string derive_canary_key(const Seed& share_salt);
// `canary_keys` is by party.
Digest compute_result_commitment(const std::array<std::string, 2>& canary_keys, const Digest& result_digest);

// Empty if the manifest has none, or if its compiler has quantized the canary to another `input`.
std::optional<Digest> find_canary_commitment(const Manifest& manifest, std::span<const uint32_t> input);

}  // namespace twinfer::model
