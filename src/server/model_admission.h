// Refuses the publication of a model that the server could store but not serve.
#pragma once

#include "model_store/store.h"
#include "server/context.h"
#include "supply/supplied_model.h"

namespace twinfer::server {

// A share file and its parsed copy are outside the memory account, which leaves a third of the limit for them.
inline constexpr size_t kMemoryPerShareByte = 6;

pipeline::Options get_pipeline_options(const config::ServerConfig& config);

// What a session's bundle source holds without any model.
size_t get_source_memory_bytes(const config::ServerConfig& config, const pipeline::Options& options,
                               const supply::GenerationParameters& parameters);

// These two own all that they use, and run on the model store's executor.
model_store::SupplyMeasurement create_supply_measurement(const pipeline::Options& options,
                                                         const supply::GenerationParameters& parameters,
                                                         size_t worker_count);
model_store::ModelCheck create_model_check(const config::ServerConfig& config, const pipeline::Options& options,
                                           const supply::GenerationParameters& parameters);

// The least memory_limit_bytes at which a server without other versions passes every check of the publication of
// `model`, which was built with `options` and `parameters`.
size_t get_least_memory_limit(const supply::SuppliedModel& model, const pipeline::Options& options,
                              const supply::GenerationParameters& parameters);

}  // namespace twinfer::server
