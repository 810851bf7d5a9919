// The recent latency of one model version, by which clients avoid a slow pair.
//
// An avoided pair measures nothing new. So the longer it is idle, the further back its mean reaches: a brief slowdown
// is soon diluted by earlier results, and a lasting one is measured again at growing intervals.
#pragma once

#include <deque>
#include <optional>

#include "base/event_loop.h"

namespace twinfer::server {

class LatencyHistory {
 public:
  void start_batch() { ++running_count_; }
  void finish_batch(TimePoint start_time, TimePoint now);
  // The pair is not ready, so the running batches do not show its speed.
  void record_interruption(TimePoint now) { interruption_time_ = now; }

  // Empty if the pair needs a scan to measure its latency.
  std::optional<Duration> estimate_latency(TimePoint now) const;

 private:
  // The batches that finished within one second.
  struct Interval {
    TimePoint start_time;
    Duration latency_sum{};
    int64_t batch_count = 0;
  };

  std::deque<Interval> intervals_;  // Oldest first.
  size_t running_count_ = 0;
  TimePoint interruption_time_ = TimePoint::min();
};

}  // namespace twinfer::server
