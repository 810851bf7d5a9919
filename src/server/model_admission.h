// Refuses the publication of a model that the server could store but not serve.
#pragma once

#include "model_store/store.h"
#include "server/context.h"

namespace twinfer::server {

pipeline::Options get_pipeline_options(const config::ServerConfig& config);

// The check owns all that it uses, and runs on the model store's executor.
model_store::ModelCheck create_model_check(const config::ServerConfig& config, const pipeline::Options& options,
                                           const supply::GenerationParameters& parameters, size_t worker_count);

}  // namespace twinfer::server
