// While a spool waits for its move, a sender may correct one of its images at a gateway of the target. Two spools share
// no clock, so nothing shows which version of an image is the later one. The reports of both are held.
#pragma once

#include <set>

#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// Serves one move. Every transaction is the target's.
class MoveConflictDetector {
 public:
  // Call it after inserting `requests`. Returns how many of them have a conflict.
  size_t hold_conflicting_reports(Transaction& transaction, std::span<const RequestContents* const> requests);

 private:
  void read_new_exclusions(Transaction& transaction);

  std::set<std::string> refused_instance_digests_;
  uint64_t exclusion_time_us_ = 0;
};

}  // namespace twinfer::gateway
