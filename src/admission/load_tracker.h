// The leader's estimates for one session: each version's idle profile, the pair's rate, backlog and penalty, and the
// hospitals' tokens. It sees only how far each scan has come, so the bottleneck may be anywhere: the link, a hidden
// queue, or either server's cores.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "admission/decision.h"
#include "admission/token_buckets.h"
#include "base/ids.h"

namespace twinfer::admission {

using ScanKey = uint64_t;  // A later scan has a higher one.

// Bytes are the mean of the two directions.
struct ScanCost {
  ModelVersionId version_id;
  double online_bytes = 0;
  double supply_bytes = 0;  // What its bundle and its part of a weight mask take of the same link.
  // See server/latency_target.h. Zero stands for the tracker's `latency_target`.
  Duration planned_target{};
  Duration planned_latency{};
};

// Both from 0 to 1.
struct ScanProgress {
  double frame_fraction = 0;
  double byte_fraction = 0;
};

class LoadTracker {
 public:
  LoadTracker(Duration latency_target, double link_bytes_per_s)
      : latency_target_(latency_target), link_bytes_per_s_(link_bytes_per_s), tokens_(latency_target) {}

  // Without the slots and the tokens.
  PairLoad get_load(const ScanCost& cost, TimePoint now) const;
  uint32_t count_tokens(const std::string& hospital_name, TimePoint now) const {
    return tokens_.count_tokens(hospital_name, now);
  }
  // The order of scans on the link and the workers. Within a version the oldest is first. A model with a higher target
  // yields also once it is overdue, so that its remaining bytes do not all go before a faster model's scans.
  TimePoint get_order_time(const ScanCost& cost, TimePoint start_time) const;
  // At its recent speed the scan would miss the target, and a new attempt would finish first. It stays true for as long
  // as the latter does.
  bool is_lagging(ScanKey key) const { return scans_.at(key).is_lagging; }
  Duration get_penalty(TimePoint now) const;

  void record_decision(const std::string& hospital_name, const AttemptClass& attempt, Decision decision,
                       const ScanCost& cost, TimePoint now) {
    tokens_.record_decision(hospital_name, attempt, decision, cost.online_bytes + cost.supply_bytes, now);
  }
  void start_scan(ScanKey key, const ScanCost& cost, TimePoint now);
  // Call it several times per kReportInterval.
  void update_scans(const std::function<ScanProgress(ScanKey)>& get_progress, TimePoint now);
  void finish_scan(ScanKey key, TimePoint now);
  // The pair has stopped, which clients see by themselves. Its running scans no longer show its speed, and
  // the stop adds no penalty.
  void record_interruption();
  // Requires that none of its scans is running.
  void remove_version(ModelVersionId version_id) { profiles_.erase(version_id); }

 private:
  // The time from a scan's start until it has exchanged 0, 1/32, 2/32, ... of its frames.
  using Profile = std::array<Duration, 33>;

  struct IdleProfile {
    Profile times;  // The minimum of all finished scans.
    TimePoint finish_time;
    Duration planned_target{};
  };
  struct Scan {
    ScanCost cost;
    TimePoint start_time;
    TimePoint order_time;
    Duration initial_backlog{};
    ScanProgress progress;
    Profile times{};
    size_t point_index = 0;  // The last one of `times` that the scan has reached.
    // The elapsed time and the position in the idle profile at the updates of the last kLagLimit.
    std::deque<std::pair<Duration, Duration>> recent_positions;
    bool is_lagging = false;
    bool is_interrupted = false;
  };
  struct Penalty {
    Duration lag{};
    TimePoint time;
  };
  struct RateSample {
    Duration duration{};
    double byte_count = 0;
    Duration wait_time{};  // By which the younger half of the scans fell further behind than the older half.
  };

  double get_initial_rate(const ScanCost& cost) const;
  Duration get_planned_target(const ScanCost& cost) const {
    return cost.planned_target == Duration::zero() ? latency_target_ : cost.planned_target;
  }
  // The factor by which the version's tolerances exceed the default ones.
  double get_time_scale(const ScanCost& cost) const {
    return std::max(to_seconds(get_planned_target(cost)) / to_seconds(latency_target_), 1.0);
  }
  Duration get_target(const ScanCost& cost, Duration idle_latency) const;
  // Whether a much faster model has run on the pair.
  bool is_yielding(const ScanCost& cost) const;
  Duration get_transfer_time(double byte_count, const ScanCost& cost) const;
  // Returns by how much the scan has fallen behind its idle profile since the last update.
  Duration advance_scan(Scan& scan, const ScanProgress& progress, TimePoint now);
  // Returns the delay that the backlog at its start does not explain.
  Duration update_lag(Scan& scan, const Profile& idle_times, TimePoint now) const;
  void update_rate();
  // Lengthens the profiles' lifetime if the finished `scan` missed its target for another cause than the backlog.
  void update_backoff(const Scan& scan, TimePoint now);

  Duration latency_target_;
  double link_bytes_per_s_;  // As configured; 0 is unlimited.
  std::map<ModelVersionId, IdleProfile> profiles_;
  std::map<ScanKey, Scan> scans_;
  TokenBuckets tokens_;
  double bytes_per_s_ = 0;  // Zero before the first scan.
  RateSample sample_;
  TimePoint update_time_;
  Penalty penalty_;
  int backoff_count_ = 0;    // The doublings after the next miss. A timely scan takes one back.
  int lifetime_factor_ = 1;  // Of kProfileLifetime and kPenaltyDecayTime.
  TimePoint miss_time_;
  Penalty confirmed_penalty_;         // At the last progress of any scan.
  double confirmed_bytes_per_s_ = 0;  // Likewise.
};

}  // namespace twinfer::admission
