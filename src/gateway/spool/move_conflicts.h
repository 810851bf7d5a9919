// While a spool waits for its move, a sender may correct one of its images at a gateway of the target. Two spools share
// no clock, so nothing shows which version of an image is the later one. The reports of both are held. A refused
// correction and a rejection note leave only an exclusion in the target.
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

  bool is_excluded(const RequestContents& request) const;

  // By SOP instance UID: the model's name and the identifiers of each refusal.
  std::multimap<std::string, std::pair<std::string, wire::ImageIdentifiers>> refused_images_;
  std::set<std::string> rejected_study_uids_;
  uint64_t exclusion_time_us_ = 0;
};

}  // namespace twinfer::gateway
