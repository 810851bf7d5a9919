#include "admission/load_tracker.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace twinfer::admission {
namespace {

Duration interpolate_time(std::span<const Duration> times, double fraction) {
  const double position = fraction * static_cast<double>(times.size() - 1);
  const size_t index = std::min(static_cast<size_t>(position), times.size() - 2);
  return times[index] +
         from_seconds((position - static_cast<double>(index)) * to_seconds(times[index + 1] - times[index]));
}

}  // namespace

// The rate before any measurement: one study and one more scan fill the spare capacity, if the link allows that. An
// estimate that is too high falls only while scans wait.
double LoadTracker::get_initial_rate(const ScanCost& cost) const {
  const double spare_s = kSpareFraction * to_seconds(kDefaultLatencyTarget / 2) * get_time_scale(cost);
  const double bytes_per_s = std::max(cost.online_bytes, 1.0) * (kStudyScanCount + 1) / spare_s;
  return link_bytes_per_s_ > 0 ? std::min(bytes_per_s, link_bytes_per_s_) : bytes_per_s;
}

Duration LoadTracker::get_target(const ScanCost& cost, Duration idle_latency) const {
  return std::max(get_planned_target(cost), from_seconds(kMinTargetRatio * to_seconds(idle_latency)));
}

Duration LoadTracker::get_transfer_time(double byte_count, const ScanCost& cost) const {
  // A version without a profile may be much larger than those that have set the rate.
  const bool is_measured = profiles_.contains(cost.version_id);
  return from_seconds(byte_count / (is_measured ? bytes_per_s_ : std::max(bytes_per_s_, get_initial_rate(cost))));
}

PairLoad LoadTracker::get_load(const ScanCost& cost, TimePoint now) const {
  const auto profile = profiles_.find(cost.version_id);
  const bool has_profile = profile != profiles_.end();
  PairLoad load{.idle_latency = has_profile ? profile->second.times.back() : get_planned_idle_latency(cost)};
  load.delay_ratio = delay_estimator_.get_delay_ratio(now);
  // The idle latency already includes the delay under which it was measured, and is outdated once that has ended.
  const Duration included_delay = has_profile ? profile->second.delay : Duration::zero();
  const Duration added_delay =
      from_seconds(load.delay_ratio * to_seconds(load.idle_latency - included_delay)) - included_delay;
  load.is_profile_current =
      has_profile && now - profile->second.finish_time < kProfileLifetime && added_delay > -kLagLimit;
  load.target = get_target(cost, load.idle_latency);
  load.penalty = std::max(added_delay, Duration::zero()) + get_lag_penalty(now);
  const TimePoint order_time = get_order_time(cost, now);
  double backlog_bytes = 0;
  for (const auto& [key, scan] : scans_) {
    if (scan.cost.version_id == cost.version_id || scan.order_time <= order_time) {
      backlog_bytes += (1 - scan.progress.byte_fraction) * scan.cost.online_bytes;
    }
  }
  load.backlog = get_transfer_time(backlog_bytes, cost);
  load.scan_time = get_transfer_time(cost.online_bytes, cost);
  load.running_count = static_cast<uint32_t>(scans_.size());
  return load;
}

TimePoint LoadTracker::get_order_time(const ScanCost& cost, TimePoint start_time) const {
  const auto profile = profiles_.find(cost.version_id);
  return start_time + (profile == profiles_.end() ? Duration::zero() : profile->second.times.back()) +
         kYieldTargetRatio * std::max(get_planned_target(cost) - latency_target_, Duration::zero());
}

bool LoadTracker::is_yielding(const ScanCost& cost) const {
  return std::ranges::any_of(profiles_, [&](const auto& entry) {
    return kSlowerTargetRatio * entry.second.planned_target <= get_planned_target(cost);
  });
}

Duration LoadTracker::get_remaining_time(ScanKey key, TimePoint now) const {
  const Scan& scan = scans_.at(key);
  const std::array planned_times{Duration::zero(), get_planned_idle_latency(scan.cost)};
  const auto profile = profiles_.find(scan.cost.version_id);
  const auto times = profile == profiles_.end() ? std::span<const Duration>(planned_times) : profile->second.times;
  const Duration position = interpolate_time(times, scan.progress.frame_fraction);
  const Duration lost_time = std::max(now - scan.start_time - position, Duration::zero());
  return times.back() - position + std::max(scan.initial_backlog - lost_time, Duration::zero());
}

Duration LoadTracker::get_lag_penalty(TimePoint now) const {
  if (now - penalty_.time >= kProfileLifetime) {
    return Duration::zero();
  }
  return from_seconds(to_seconds(penalty_.lag) *
                      std::exp(-to_seconds(now - penalty_.time) / to_seconds(kPenaltyDecayTime)));
}

void LoadTracker::set_token_rate(TimePoint now) {
  for (TokenBuckets& tokens : tokens_) {
    tokens.set_rate(bytes_per_s_, now);
  }
}

void LoadTracker::start_scan(ScanKey key, const ScanCost& cost, TimePoint now) {
  if (!profiles_.contains(cost.version_id)) {
    bytes_per_s_ = std::max(bytes_per_s_, get_initial_rate(cost));
    set_token_rate(now);
  }
  tokens_[cost.is_slower].record_start(cost.online_bytes + cost.supply_bytes, now);
  if (scans_.empty()) {
    update_time_ = now;
  }
  const Scan scan{.cost = cost,
                  .start_time = now,
                  .order_time = get_order_time(cost, now),
                  .initial_backlog = get_load(cost, now).backlog,
                  .initial_total_delay = delay_estimator_.get_total_delay(now)};
  scans_.emplace(key, scan);
}

Duration LoadTracker::advance_scan(Scan& scan, const ScanProgress& progress, TimePoint now) {
  const ScanProgress previous = std::exchange(scan.progress, progress);
  const Duration elapsed = now - scan.start_time;
  while (static_cast<double>(scan.point_index + 1) <= progress.frame_fraction * (scan.times.size() - 1)) {
    scan.times[++scan.point_index] = elapsed;
  }
  sample_.byte_count += (progress.byte_fraction - previous.byte_fraction) * scan.cost.online_bytes;
  if (profiles_.empty() || scan.is_interrupted) {
    return Duration::zero();
  }
  const auto profile = profiles_.find(scan.cost.version_id);
  if (profile == profiles_.end()) {
    // A new version is usually as fast as the one that it replaces.
    const auto slowest =
        std::ranges::max_element(profiles_, {}, [](const auto& entry) { return entry.second.times.back(); });
    if (get_planned_target(scan.cost) <= slowest->second.planned_target * kMinTargetRatio) {
      update_lag(scan, slowest->second.times, now);
    }
    return Duration::zero();
  }
  const Profile& idle_times = profile->second.times;
  const Duration lag = update_lag(scan, idle_times, now) - get_delay(scan, now);
  // A scan that yields to a faster model's lags on a healthy pair too.
  if (lag > kLagLimit && !is_yielding(scan.cost)) {
    penalty_ = {std::max(get_lag_penalty(now), lag), now};
  }
  if (progress.frame_fraction > previous.frame_fraction) {
    confirmed_penalty_ = penalty_;
    confirmed_bytes_per_s_ = bytes_per_s_;
  }
  return now - std::max(update_time_, scan.start_time) - interpolate_time(idle_times, progress.frame_fraction) +
         interpolate_time(idle_times, previous.frame_fraction);
}

Duration LoadTracker::update_lag(Scan& scan, const Profile& idle_times, TimePoint now) const {
  const Duration elapsed = now - scan.start_time;
  const Duration position = interpolate_time(idle_times, scan.progress.frame_fraction);
  auto& positions = scan.recent_positions;
  positions.emplace_back(elapsed, position);
  while (positions.size() > 1 && elapsed - positions[1].first >= kLagLimit) {
    positions.pop_front();
  }
  const Duration lag = elapsed - scan.initial_backlog - position;
  const bool was_lagging = std::exchange(scan.is_lagging, false);
  if (lag > kLagLimit * get_time_scale(scan.cost) && elapsed > positions.front().first) {
    const double speed =
        to_seconds(position - positions.front().second) / to_seconds(elapsed - positions.front().first);
    const Duration idle_latency = idle_times.back();
    const Duration time_to_target = was_lagging ? Duration::zero() : get_target(scan.cost, idle_latency) - elapsed;
    const Duration available_time = std::max(idle_latency + kLagLimit, time_to_target);
    scan.is_lagging = speed * to_seconds(available_time) < to_seconds(idle_latency - position);
  }
  return lag;
}

void LoadTracker::update_scans(const std::function<ScanProgress(ScanKey)>& get_progress, TimePoint now) {
  if (scans_.empty()) {
    return;
  }
  if (now - update_time_ > kLagLimit) {  // The leader itself was paused.
    record_interruption();
  }
  // The oldest scans go first, so a delay that they share has another cause than the load, such as a longer round trip.
  size_t index = 0;
  for (auto& [key, scan] : scans_) {
    sample_.wait_time += (index++ < scans_.size() / 2 ? -1 : 1) * advance_scan(scan, get_progress(key), now);
  }
  sample_.duration += now - std::exchange(update_time_, now);
  // A pair without any progress may have stopped, and record_interruption() then discards the sample.
  if (sample_.duration >= kReportInterval && sample_.byte_count > 0) {
    update_rate();
    set_token_rate(now);
  }
}

// A sample is a lower bound of the rate, unless at least one scan was waiting on average.
void LoadTracker::update_rate() {
  const RateSample sample = std::exchange(sample_, {});
  const bool is_saturated = sample.wait_time >= sample.duration;
  const double bytes_per_s =
      (is_saturated ? 1 : kUnsaturatedRateFactor) * sample.byte_count / to_seconds(sample.duration);
  if (bytes_per_s > bytes_per_s_) {
    bytes_per_s_ = std::lerp(bytes_per_s_, bytes_per_s, kRateIncreaseWeight);
  } else if (is_saturated) {
    bytes_per_s_ = std::max(std::lerp(bytes_per_s_, bytes_per_s, kRateDecreaseWeight), 1.0);
  }
}

void LoadTracker::finish_scan(ScanKey key, TimePoint now) {
  Scan scan = scans_.extract(key).mapped();
  advance_scan(scan, {.frame_fraction = 1, .byte_fraction = 1}, now);
  if (scan.is_interrupted) {
    return;
  }
  scan.times.back() = now - scan.start_time;
  IdleProfile& profile =
      profiles_
          .try_emplace(scan.cost.version_id,
                       IdleProfile{.times = scan.times, .planned_target = get_planned_target(scan.cost)})
          .first->second;
  if (scan.times.back() <= profile.times.back()) {
    profile.delay = get_delay(scan, now);
  }
  std::ranges::transform(profile.times, scan.times, profile.times.begin(), std::ranges::min);
  profile.finish_time = now;
}

void LoadTracker::record_interruption() {
  for (auto& [key, scan] : scans_) {
    scan.is_interrupted = true;
  }
  sample_ = {};
  penalty_ = confirmed_penalty_;
  // The last complete sample may include the start of the interruption.
  bytes_per_s_ = std::max(bytes_per_s_, confirmed_bytes_per_s_);
  for (TokenBuckets& tokens : tokens_) {
    tokens.correct_rate(bytes_per_s_);
  }
}

}  // namespace twinfer::admission
