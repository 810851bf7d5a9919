// The leader's estimates for one session: each version's idle profile, the pair's rate, backlog and penalty, and the
// hospitals' tokens. It sees only how far each scan has come and when each ping returns, so the bottleneck may be
// anywhere: the link, a hidden queue, or either server's cores.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "admission/decision.h"
#include "admission/delay_estimator.h"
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
  bool is_slower = false;  // The pair serves a model with a much lower target.
};

// Both from 0 to 1.
struct ScanProgress {
  double frame_fraction = 0;
  double byte_fraction = 0;
};

class LoadTracker {
 public:
  LoadTracker(Duration latency_target, double link_bytes_per_s)
      : latency_target_(latency_target),
        link_bytes_per_s_(link_bytes_per_s),
        tokens_{TokenBuckets(latency_target), TokenBuckets(latency_target)} {}

  // Without the slots and the tokens.
  PairLoad get_load(const ScanCost& cost, TimePoint now) const;
  // Those for the slower models, or for the others.
  uint32_t count_tokens(const std::string& hospital_name, TimePoint now, bool is_slower = false) const {
    return tokens_[is_slower].count_tokens(hospital_name, now);
  }
  // The order of scans on the link and the workers. Within a version the oldest is first. A model with a higher target
  // yields also once it is overdue, so that its remaining bytes do not all go before a faster model's scans.
  TimePoint get_order_time(const ScanCost& cost, TimePoint start_time) const;
  // At its recent speed the scan would miss the target, and a new attempt would finish first. It stays true for as long
  // as the latter does.
  bool is_lagging(ScanKey key) const { return scans_.at(key).is_lagging; }
  // What the scan still needs without a penalty: the rest of its idle profile and of the backlog at its start.
  Duration get_remaining_time(ScanKey key, TimePoint now) const;
  // That of a model without a profile. get_load() has each version's own.
  Duration get_penalty(TimePoint now) const { return get_load({}, now).penalty; }

  void record_decision(const std::string& hospital_name, const AttemptClass& attempt, Decision decision,
                       const ScanCost& cost, TimePoint now) {
    tokens_[cost.is_slower].record_decision(hospital_name, attempt, decision, cost.online_bytes + cost.supply_bytes,
                                            now);
  }
  // See DelayEstimator::record_ping(). Without any call, only the scans' lag shows that the pair has become slower.
  void record_ping(TimePoint now) { delay_estimator_.record_ping(now); }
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
    Profile times;     // The minimum of all finished scans.
    Duration delay{};  // Of the pings during the fastest scan.
    TimePoint finish_time;
    Duration planned_target{};
  };
  struct Scan {
    ScanCost cost;
    TimePoint start_time;
    TimePoint order_time;
    Duration initial_backlog{};
    Duration initial_total_delay{};  // Of the pings.
    ScanProgress progress;
    Profile times{};
    size_t point_index = 0;  // The last one of `times` that the scan has reached.
    // The elapsed time and the position in the idle profile at the updates of the last kLagLimit.
    std::deque<std::pair<Duration, Duration>> recent_positions;
    bool is_lagging = false;
    bool is_interrupted = false;
  };
  // The lag that the pings do not explain, as on a link with less bandwidth. Only a further scan can show its end.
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
  Duration get_planned_idle_latency(const ScanCost& cost) const {
    return std::max(get_planned_target(cost) / 2, cost.planned_latency);
  }
  Duration get_lag_penalty(TimePoint now) const;
  // Of the pings since the scan's start.
  Duration get_delay(const Scan& scan, TimePoint now) const {
    return delay_estimator_.get_total_delay(now) - scan.initial_total_delay;
  }
  // Whether a much faster model has run on the pair.
  bool is_yielding(const ScanCost& cost) const;
  Duration get_transfer_time(double byte_count, const ScanCost& cost) const;
  // Returns by how much the scan has fallen behind its idle profile since the last update.
  Duration advance_scan(Scan& scan, const ScanProgress& progress, TimePoint now);
  // Returns the delay that the backlog at its start does not explain.
  Duration update_lag(Scan& scan, const Profile& idle_times, TimePoint now) const;
  void update_rate();
  void set_token_rate(TimePoint now);

  Duration latency_target_;
  double link_bytes_per_s_;  // As configured; 0 is unlimited.
  std::map<ModelVersionId, IdleProfile> profiles_;
  std::map<ScanKey, Scan> scans_;
  // By ScanCost::is_slower. In a shortage of bundles, each kind of token then returns only with its own models'
  // admissions.
  std::array<TokenBuckets, 2> tokens_;
  double bytes_per_s_ = 0;  // Zero before the first scan.
  RateSample sample_;
  TimePoint update_time_;
  DelayEstimator delay_estimator_;
  Penalty penalty_;
  Penalty confirmed_penalty_;         // At the last progress of any scan.
  double confirmed_bytes_per_s_ = 0;  // Likewise.
};

}  // namespace twinfer::admission
