// Limits the running scans to the number that the pair finishes within its latency target. Beyond the link's or the
// CPU's capacity more scans add only latency, and they wait better in the fair queue, where they can still be refused.
// Below that capacity fewer scans would be no faster, so a latency that has another cause raises the target instead of
// lowering the limit. See journal/concurrency-limit.md.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/event_loop.h"
#include "base/ids.h"

namespace twinfer::server {

class ConcurrencyLimiter {
 public:
  // The session's totals, over all models.
  struct Usage {
    uint64_t received_bytes = 0;
    Duration congested_time{};
  };
  struct Ticket {
    ModelVersionId version_id;
    size_t scan_count = 0;
    TimePoint start_time;
    double start_scan_seconds = 0;
    Usage start_usage;
  };

  ConcurrencyLimiter(EventLoop& loop, Duration latency_target, size_t max_scan_count);

  size_t get_limit() const { return static_cast<size_t>(limit_); }
  size_t get_running_count() const { return running_count_; }
  // Whether the running scans and `starting_count` others take less than `limit_share` of the limit.
  bool is_below_limit(size_t starting_count, double limit_share) const {
    return static_cast<double>(running_count_ + starting_count) < limit_share * static_cast<double>(get_limit());
  }
  // The recent time from admission to the result, with a margin. Zero before the version's first result.
  Duration get_expected_latency(ModelVersionId version_id) const;
  // Whether recent scans took little longer than the fastest one.
  bool is_latency_unloaded(ModelVersionId version_id) const;

  Ticket start_batch(ModelVersionId version_id, size_t scan_count, const Usage& usage);
  void finish_batch(const Ticket& ticket, const Usage& usage, bool is_overloaded);
  // The pair is not ready, so the latency of the running batches says nothing about its capacity.
  void record_interruption() { interruption_time_ = loop_.get_time(); }
  // For a waiting scan of `version_id` while the link and the workers have spare capacity. Does nothing while scans are
  // late, because the partner is then the bottleneck.
  void raise_limit_if_reached(ModelVersionId version_id, double limit_share);

 private:
  struct Latency {
    Duration minimum;
    Duration mean;
    Duration deviation;                        // The mean absolute one.
    std::optional<Duration> unloaded_minimum;  // Of the batches that ran nearly alone.
    size_t batch_count = 0;
    double tolerated_s = 0;  // A decaying floor for the target, set by a batch that was late below the capacity.

    Duration get_margin() const { return 3 * deviation; }
    double get_target_s(Duration latency_target) const;
  };

  // Means over the lifetime of one batch.
  struct Sample {
    double running_count = 0;
    double bytes_per_s = 0;
    double congested_share = 0;
  };

  void advance_time();
  // Returns whether `sample` is below the pair's capacity. With `requires_fewer_scans`, its throughput must have fallen
  // together with its running count, which excludes a capacity that has fallen by itself.
  bool compare_with_peak(const Sample& sample, bool requires_fewer_scans);

  EventLoop& loop_;
  Duration latency_target_;
  double max_limit_;
  double limit_;
  size_t running_count_ = 0;
  double scan_seconds_ = 0;  // The integral of running_count_ over time.
  Sample peak_;              // The highest throughput since the capacity may last have changed.
  TimePoint update_time_;
  TimePoint interruption_time_ = TimePoint::min();
  TimePoint next_raise_time_ = TimePoint::min();
  std::multiset<TimePoint> start_times_;  // Of the running batches.
  std::map<ModelVersionId, Latency> latencies_;
};

}  // namespace twinfer::server
