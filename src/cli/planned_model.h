// A model's plan in one mode, with what the supply of its bundles adds, for `model inspect` and `plan`.
#pragma once

#include "cli/performance_model.h"
#include "model/manifest.h"
#include "supply/supplied_model.h"

namespace twinfer::cli {

// As a server with default settings on `hardware` would hold the model.
Result<std::shared_ptr<const supply::SuppliedModel>> create_planned_model(const model::CompiledModel& compiled,
                                                                          protocol::Mode mode,
                                                                          const Hardware& hardware);

// The least memory_limit_bytes at which such a server accepts the model, and runs one scan at a time.
size_t get_least_server_memory_bytes(const supply::SuppliedModel& model, const Hardware& hardware);

}  // namespace twinfer::cli
