// Tells a change of a SQLite spool's permissions, as by Kubernetes' fsGroup, from a copy over its files. Both change
// the anchor's ctime. See journal/bugs/permission-change-counts-as-restore.md.
#pragma once

#include <fstream>

#include "gateway/spool/spool_format.h"

namespace twinfer::gateway {

// A lower bound of the spool's clock, beside `tombstone_file`, where a restore of the spool leaves it. Ignores errors,
// since without the file a change of permissions counts as a restore.
class SpoolClockFile {
 public:
  explicit SpoolClockFile(const std::filesystem::path& tombstone_file);
  // `clock_us` is that of a committed transaction.
  void store_clock(uint64_t spool_id, uint64_t clock_us);

 private:
  std::ofstream file_;
};

// Whether the anchor has another mode than at its creation, but is still the file of `stored_identity`, and the spool
// has reached the clock of the SpoolClockFile.
bool have_only_permissions_changed(const SpoolOptions& options, std::string_view stored_identity, uint64_t spool_id,
                                   uint64_t stored_clock_us);
// Deletes an anchor whose mode has changed, so that a new one shows the next change. Returns whether it has.
bool delete_changed_anchor(const SpoolOptions& options);

}  // namespace twinfer::gateway
