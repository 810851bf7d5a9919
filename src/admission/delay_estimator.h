// How much slower than at its best a pair runs now, from a continuous ping-pong along the path of a scan's flights:
// both event loops, a worker of each server, and the link. It needs no scan, and sees neither bandwidth nor CPU speed.
#pragma once

#include <array>
#include <optional>

#include "admission/parameters.h"

namespace twinfer::admission {

class DelayEstimator {
 public:
  // A ping starts, and the previous one has returned. The time by which the interval between two calls exceeds the
  // shortest one is delay.
  void record_ping(TimePoint now);

  // The delay per second of undisturbed progress. Both include that of a ping that has not returned.
  double get_delay_ratio(TimePoint now) const;
  Duration get_total_delay(TimePoint now) const { return total_delay_ + get_pending_delay(now); }

 private:
  // The moving averages of the fraction of the time that was delay, by kDelayAveragingTimes.
  using Fractions = std::array<double, kDelayAveragingTimes.size()>;

  Duration get_pending_delay(TimePoint now) const;
  Fractions get_fractions(TimePoint now) const;

  std::optional<TimePoint> ping_time_;
  Duration min_interval_ = Duration::max();
  // At `ping_time_`.
  Fractions fractions_{};
  Duration total_delay_{};
};

}  // namespace twinfer::admission
