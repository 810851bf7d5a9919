// The start times of the vendors' recent commands, on this server's monotonic clock. A command whose first listing is
// delayed learns from them which records belong to later commands.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "publish.pb.h"

namespace twinfer::model_store {

class CommandLog {
 public:
  static constexpr size_t kMaxEntryCount = 256;  // Of each vendor.

  // A start time includes the transit time of `proposal`, so it is never too early.
  void add_commands(const std::string& organisation, const wire::Proposal& proposal, TimePoint arrival_time);
  void list_commands(const std::string& organisation, TimePoint now, wire::ModelInventory& inventory) const;

 private:
  struct Entry {
    std::string record_digest;
    TimePoint start_time;
  };

  std::map<std::string, std::deque<Entry>> entries_;  // By organisation.
};

}  // namespace twinfer::model_store
