// Evaluates a model at both parties, on one thread and without an engine.
#pragma once

#include <array>
#include <vector>

#include "model/manifest.h"
#include "protocol/scan_evaluation.h"
#include "protocol/testing/dealing.h"

namespace twinfer::protocol::testing {

// Runs the units in a random order. Each runs as late as the declared dependencies allow, so a missing dependency reads
// a value that does not exist yet. Returns the bytes that each role has sent.
ByRole<size_t> run_units_lazily(const Plan& plan, ByRole<ScanEvaluation*> parties, uint64_t seed);

// The result for the given input shares, which are indexed by party. The seed selects the roles, the use of the
// weight mask and all randomness. Expects that the messages and the bundle have the sizes that the plan declares.
ScanResult evaluate_shares(const model::CompiledModel& model, Mode mode, std::array<RingArray, 2> input_shares,
                           uint64_t seed, const LinkProfile& link = {});

// Expects the result of the plaintext evaluator for a random input.
void expect_exact_result(const model::CompiledModel& model, Mode mode, uint64_t seed, const LinkProfile& link = {});

}  // namespace twinfer::protocol::testing
