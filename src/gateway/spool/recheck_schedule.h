// When each DICOM request is compared with the PACS again. See journal/report-rechecks.md.
//
// The schedule is one document with a cursor for each pass, so it stores nothing per request:
// - Three passes follow the column `retention_start_us`, which is when a report left the queue, at fixed ages.
// - Five sweeps cycle through the request ids, which are uniform, so that each spreads its work over its period: all
//   requests, the undelivered reports that may have been sent, the misfiled, the unchecked and the resent ones.
// A cursor advances only after its rechecks are stored. A restore or a move starts the schedule again, with every sweep
// due at once. A recheck can be repeated, so the lease only saves work among several gateways.
#pragma once

#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

struct RecheckBatch {
  struct Entry {
    wire::RecheckSchedule::Cursor cursor;     // After this entry.
    std::optional<RecheckedRequest> request;  // Absent if it needs no recheck in this pass.
  };

  std::vector<Entry> entries;  // Empty if nothing is due, or if another gateway has the lease.
  Duration lag{};              // Since the earliest recheck of any pass was due.
  size_t pass_index = 0;
  wire::RecheckSchedule::Cursor start_cursor;
};

// Thread-safe. Every method blocks on the database.
class RecheckSchedule {
 public:
  static constexpr Duration kLeaseTimeout = std::chrono::seconds(10);

  // `interval` is the period of the sweep of all requests, and bounds those of the other sweeps.
  RecheckSchedule(SpoolDatabase& database, std::string gateway_name, Duration interval)
      : database_(database), gateway_name_(std::move(gateway_name)), interval_(interval) {}

  // The passes take turns.
  Result<RecheckBatch> claim_batch();
  // Advances the cursor over the first `entry_count` entries, and ends the lease.
  Status finish_batch(const RecheckBatch& batch, size_t entry_count);
  // Bounds the time since any ended request's last recheck, which may have failed. Absent before the first full sweep.
  Result<std::optional<Duration>> read_max_recheck_age();

 private:
  SpoolDatabase& database_;
  const std::string gateway_name_;
  const Duration interval_;
};

}  // namespace twinfer::gateway
