// The limits of one server's model store.
#pragma once

#include <cmath>
#include <functional>

#include "base/event_loop.h"
#include "model/model_file.h"
#include "model_store/catalog.h"

namespace twinfer::model_store {

struct ModelStoreLimits {
  size_t max_version_count = 256;
  // Of one share file, which takes twice its size in memory while it is read. Only the disk limits their sum.
  size_t max_share_bytes = model::kMaxModelFileBytes;
  // Beyond this count, an upload ends after `upload_idle_timeout`, and its partial file is deleted.
  size_t max_partial_upload_count = 4;
  Duration upload_idle_timeout = std::chrono::minutes(5);
  size_t max_active_upload_count = 17;  // One for each connection from a vendor, and one copy.
  // Of retirements, of other records and of registers, each. It does not apply to those of a stored version.
  size_t max_record_count = 4096;
  size_t max_queued_operation_count = 8192;
  size_t max_forwarded_record_count = 32;  // Queued, of all hospitals.
  protocol::Mode mode = protocol::Mode::kDealer;
  PlanLimits plan;
  SupplyMeasurement measure_supply = [](const auto& /*model*/) { return SupplyMemory(); };
  // Whether a start builds the stored versions' plans on all cores, and so calls `measure_supply` concurrently.
  bool plans_in_parallel = false;
  // Builds the plans of the inactive versions after the start. If it is null, the start waits for those too.
  Executor* planner = nullptr;
  ModelCheck check_model = [](const StoredModels& /*models*/) { return Status(); };
  // The present limit for all chunks that are written or read. Called on the event loop.
  std::function<double()> get_transfer_bytes_per_s = [] { return HUGE_VAL; };
};

}  // namespace twinfer::model_store
