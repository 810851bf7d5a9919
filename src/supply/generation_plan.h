// What a pair without dealers derives once per model version, and what the supply costs in either mode.
#pragma once

#include <memory>

#include "pipeline/options.h"
#include "protocol/plan.h"
#include "supply/two_party_source/pad_job.h"
#include "supply/two_party_source/triple_plan.h"

namespace twinfer::supply {

// A session may take a set with a smaller table, which needs less memory. The pointers' targets are static.
struct GenerationParameters {
  const ot::Parameters* ot = &ot::get_ferret_b12_parameters();
  const lattice::Parameters* lattice = &lattice::kStandardParameters;
};

// What the supply of one model costs one server, beside the bundles themselves. Traffic is the mean of two directions.
struct SupplyCost {
  size_t bundle_transfer_bytes = 0;  // Per bundle: from a dealer, or between the servers.
  size_t mask_peer_bytes = 0;        // Per weight mask, without F.
  size_t mask_memory_bytes = 0;
  size_t order_memory_bytes = 0;  // While a bundle is generated.
  size_t triple_bytes = 0;        // Of a bundle that has no pads yet, at the role with more.
};

// Immutable, and without secrets.
struct GenerationPlan {
  std::shared_ptr<const protocol::PairBundleLayout> layout;
  std::shared_ptr<const TriplePlan> triples;
  std::shared_ptr<const PadPlan> pads;
  SupplyCost cost;
};

// Requires a plan without dealers. Takes too long for an event loop.
Result<std::shared_ptr<const GenerationPlan>> create_generation_plan(const protocol::Plan& plan,
                                                                     const GenerationParameters& parameters,
                                                                     const pipeline::Options& options,
                                                                     size_t worker_count,
                                                                     size_t max_schedule_bytes = SIZE_MAX);

// What a session holds for its whole life.
size_t get_generation_memory_bytes(const GenerationParameters& parameters, const pipeline::Options& options);

}  // namespace twinfer::supply
