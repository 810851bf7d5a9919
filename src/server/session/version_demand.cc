#include "server/session/version_demand.h"

#include <utility>

namespace twinfer::server {
namespace {

constexpr Duration kIdleTimeout = std::chrono::minutes(10);
// After the vendor's last request. Its command waits for other pairs for half of this time.
constexpr Duration kActivationTimeout = std::chrono::minutes(1);

}  // namespace

void VersionDemand::record_attempt(const admission::AttemptClass& attempt, TimePoint now) {
  scans_per_s_ += 1 / to_seconds(admission::kDemandDecayTime);
  request_time_ = now;
  if (!attempt.is_bulk) {
    live_end_time_ = now + admission::kDemandDecayTime;
  }
}

void VersionDemand::record_waiting_request(admission::Priority priority, TimePoint now) {
  (priority == admission::Priority::kBackfill ? backfill_end_time_ : live_end_time_) =
      now + admission::kDemandDecayTime;
}

// A client that still waits sends a probe within this time.
void VersionDemand::record_unmet_demand(TimePoint now) { unmet_end_time_ = now + 2 * admission::kProbeInterval; }

bool VersionDemand::record_activation_request(TimePoint now) {
  request_time_ = now;
  return std::exchange(state_, admission::VersionState::kActivating) != admission::VersionState::kActivating;
}

void VersionDemand::update_state(admission::VersionState catalog_state, double decay, TimePoint now) {
  const bool is_served = catalog_state != admission::VersionState::kRetired;
  scans_per_s_ *= decay;
  // The demand of a replaced version moves to its successor.
  if (is_active() && catalog_state != admission::VersionState::kActive) {
    attempt_fraction_ = 0;
  }
  has_live_requests_ = now < live_end_time_;
  // An activation waits for a bundle, and is about to bring live scans.
  has_only_backfill_ = now < backfill_end_time_ && !has_live_requests_ && !is_activating();
  is_unmet_ = is_served && now < unmet_end_time_;
  if (catalog_state != admission::VersionState::kStandby || !is_activating() ||
      now - request_time_.value_or(now) > kActivationTimeout) {
    state_ = catalog_state;
  }
  const std::optional<TimePoint> use_time = get_request_time();
  is_in_use_ = is_served && (is_active() || (use_time && now - *use_time < kIdleTimeout));
}

}  // namespace twinfer::server
