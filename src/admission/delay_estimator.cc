#include "admission/delay_estimator.h"

#include <algorithm>
#include <cmath>

namespace twinfer::admission {

void DelayEstimator::record_ping(TimePoint now) {
  if (ping_time_) {
    fractions_ = get_fractions(now);
    total_delay_ = get_total_delay(now);
    min_interval_ = std::min(min_interval_, now - *ping_time_);
  }
  ping_time_ = now;
}

Duration DelayEstimator::get_pending_delay(TimePoint now) const {
  return std::max(now - ping_time_.value_or(now), min_interval_) - min_interval_;
}

// One ping counts with at most kLagLimit. Clients see a longer stop as silence, and its length predicts nothing.
DelayEstimator::Fractions DelayEstimator::get_fractions(TimePoint now) const {
  const Duration progress = std::min(now - ping_time_.value_or(now), min_interval_);
  const Duration delay = std::min(get_pending_delay(now), kLagLimit);
  Fractions fractions;
  std::ranges::transform(fractions_, kDelayAveragingTimes, fractions.begin(), [&](double fraction, Duration time) {
    const auto get_decay = [&](Duration duration) { return std::exp(-to_seconds(duration) / to_seconds(time)); };
    return 1 - (1 - fraction * get_decay(progress)) * get_decay(delay);
  });
  return fractions;
}

double DelayEstimator::get_delay_ratio(TimePoint now) const {
  const double fraction = std::ranges::max(get_fractions(now));
  return fraction / (1 - fraction);
}

}  // namespace twinfer::admission
