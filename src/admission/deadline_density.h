// Decides which hospitals' new scans may pass the late requests that wait for one version at one pair.
//
// The density of a time window is the number of late requests whose deadline is in it, over the number of scans that
// the pair can start in it. Earliest deadline first meets all deadlines if no window's density exceeds 1, so new scans
// may pass while there is a margin. Another hospital's requests count only until that hospital has its share of the
// pair, and a flood's not at all. See journal/deadline-order.md.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "admission/decision.h"

namespace twinfer::admission {

// A demand describes a client's late requests by at most this many deadlines.
inline constexpr size_t kMaxDeadlineGroupCount = 16;

// Each request should start one latency `target` before its deadline. It is *due* once only this time remains.
inline Duration get_due_time(Duration target) { return 2 * target / 3; }

// One client's late requests of one version.
struct LateRequests {
  // The remaining times, in ascending order. Each is the earliest of a group of requests.
  std::vector<Duration> deadlines;
  double group_scan_count = 0;  // The part of one group that falls to one pair.
  Duration expiring_age{};      // Of a request that is about to expire although no outage has delayed it, or zero.
};

using LateRequestsByHospital = std::map<std::string, std::vector<const LateRequests*>>;  // One per waiting client.

struct YieldDecision {
  bool must_all_yield = false;
  std::set<std::string> yielding_hospitals;
  bool is_pair_overloaded = false;
  std::set<std::string> overloaded_hospitals;
  // The overloaded ones, and those with more late requests than the whole pair could start in time.
  std::set<std::string> flooding_hospitals;

  // Whether the hospital's new live scans wait behind requests with an earlier deadline.
  bool must_yield(const std::string& name) const { return must_all_yield || yielding_hospitals.contains(name); }
  // Whether its requests keep expiring although they go first. A delayed new scan would only be the next to expire.
  bool is_overloaded(const std::string& name) const {
    return is_pair_overloaded || overloaded_hospitals.contains(name);
  }
};

// Covers one period in which clients wait. The pair is saturated then, so its admissions show its capacity, whatever
// limits that.
class DeadlineMonitor {
 public:
  explicit DeadlineMonitor(TimePoint now) : start_time_(now), update_time_(now) {}

  void record_admission(const std::string& hospital_name, TimePoint now);
  // Call it once per report.
  YieldDecision decide_yielding(const LateRequestsByHospital& late_requests, const PairLoad& load, TimePoint now);

  // Whether the hospital has had kTokenRateFraction of the recent admissions.
  bool has_share(const std::string& hospital_name) const;
  TimePoint get_update_time() const { return update_time_; }

 private:
  struct ExpirySeries {
    TimePoint start_time;
    TimePoint end_time = TimePoint::min();  // Unless a further request expires.
    bool is_overload = false;

    void record_expiry(Duration age, TimePoint now);
  };

  void detect_overload(const LateRequestsByHospital& late_requests, double scans_per_s, Duration target,
                       YieldDecision& decision);
  void check_densities(const LateRequestsByHospital& late_requests, double scans_per_s, Duration target,
                       YieldDecision& decision) const;

  TimePoint start_time_;  // Of `admissions_`.
  TimePoint update_time_;
  std::deque<std::pair<TimePoint, std::string>> admissions_;  // The most recent ones, with their hospitals.
  std::map<std::string, ExpirySeries> hospital_expiries_;
  ExpirySeries pair_expiries_;  // Of the hospitals that neither get nor need more than their share.
};

}  // namespace twinfer::admission
