// A model version as a session uses it. It stays valid if the catalog retires the version.
#pragma once

#include <memory>

#include "model_store/catalog.h"
#include "pipeline/engine.h"
#include "supply/generation_plan.h"

namespace twinfer::supply {

struct SuppliedModel {
  std::shared_ptr<const model_store::ServedModel> served;
  std::shared_ptr<const pipeline::TiledModel> tiled;
  std::shared_ptr<const GenerationPlan> generation;  // Null with dealers.
  SupplyCost cost;

  // One weight mask, with what the supply keeps for it.
  size_t get_mask_memory_bytes() const { return tiled->weight_mask_memory_bytes + cost.mask_memory_bytes; }
  // Digests of the weights, unlike those of a mask, serve every mask that is announced while another one is unreleased.
  bool shares_digests() const { return generation != nullptr && generation->triples->has_short_fractions(); }
  // The part of get_mask_memory_bytes() that such masks hold together.
  size_t get_shared_mask_memory_bytes() const { return shares_digests() ? cost.mask_memory_bytes : 0; }
  // What one server needs, beside its stored models, to run one scan from an empty pool.
  size_t get_minimum_memory_bytes() const {
    return get_mask_memory_bytes() + std::ranges::max(served->plan->cost.bundle_bytes) + cost.order_memory_bytes +
           tiled->scan_memory_bytes;
  }
};

// Builds the tile graphs and, for a plan without dealers, the jobs' descriptions. Too slow for an event loop.
Result<std::shared_ptr<const SuppliedModel>> create_supplied_model(
    std::shared_ptr<const model_store::ServedModel> served, const pipeline::Options& options,
    const GenerationParameters& parameters, size_t worker_count);

}  // namespace twinfer::supply
