// The start times of the vendors' recent commands, on this server's monotonic clock. A command whose first listing is
// delayed learns from them which records belong to later commands. The log is in memory, so it also reports how far
// back it is complete.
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

  explicit CommandLog(TimePoint start_time) : start_time_(start_time) {}

  // A start time includes the transit time of `proposal`, so it is never too early.
  void add_commands(const std::string& organisation, const wire::Proposal& proposal, TimePoint arrival_time);
  void list_commands(const std::string& organisation, TimePoint now, wire::ModelInventory& inventory) const;

 private:
  struct Entry {
    std::string record_digest;
    TimePoint start_time;
  };

  const TimePoint start_time_;
  // By organisation.
  std::map<std::string, std::deque<Entry>> entries_;
  std::map<std::string, TimePoint> evicted_start_times_;  // The latest.
};

}  // namespace twinfer::model_store
