// What clients and the vendor have recently asked of one model version, as the leader sees it.
#pragma once

#include <algorithm>
#include <optional>

#include "admission/offers.h"
#include "admission/order_plan.h"

namespace twinfer::server {

// The getters show the state at the last update_state().
class VersionDemand {
 public:
  // Counts one matched attempt.
  void record_attempt(const admission::AttemptClass& attempt, TimePoint now);
  // Every version counts each of the pair's attempts, of which about the last `window_count` matter.
  void update_attempt_fraction(bool is_own_attempt, size_t window_count) {
    attempt_fraction_ += ((is_own_attempt ? 1 : 0) - attempt_fraction_) / static_cast<double>(window_count);
  }
  void record_waiting_request(admission::Priority priority, TimePoint now);
  // A request has found no bundle or no memory.
  void record_unmet_demand(TimePoint now);
  // A version that is published during the session is prefilled ahead of its activation.
  void record_publication(TimePoint now) { publication_time_ = now; }
  // The vendor has published a newer version of the model.
  void cancel_prefill() { publication_time_.reset(); }
  // Returns true at the start of an activation.
  bool record_activation_request(TimePoint now);
  void abandon_activation() { state_ = admission::VersionState::kStandby; }
  // `catalog_state` is never kActivating. `decay` is the factor by which rates have fallen since the last call.
  void update_state(admission::VersionState catalog_state, double decay, TimePoint now);

  admission::VersionState get_state() const { return state_; }
  bool is_active() const { return state_ == admission::VersionState::kActive; }
  bool is_activating() const { return state_ == admission::VersionState::kActivating; }
  // Active, or recently published or requested.
  bool is_in_use() const { return is_in_use_; }
  std::optional<TimePoint> get_request_time() const { return std::max(request_time_, publication_time_); }
  double get_scans_per_s() const { return scans_per_s_; }
  // Unlike the rate, it does not swing from study to study, so a pool that is divided by it discards little.
  double get_attempt_fraction() const { return attempt_fraction_; }
  bool is_unmet() const { return is_unmet_; }
  // Urgent and live requests, also late ones.
  bool has_live_requests() const { return has_live_requests_; }
  bool has_only_backfill() const { return has_only_backfill_; }

 private:
  admission::VersionState state_ = admission::VersionState::kStandby;
  std::optional<TimePoint> request_time_;
  std::optional<TimePoint> publication_time_;
  double scans_per_s_ = 0;
  double attempt_fraction_ = 0;
  TimePoint unmet_end_time_;
  TimePoint live_end_time_;
  TimePoint backfill_end_time_;
  bool is_in_use_ = false;
  bool is_unmet_ = false;
  bool has_live_requests_ = false;
  bool has_only_backfill_ = false;
};

}  // namespace twinfer::server
