// The spool's position at which a message has reached the gateway.
#pragma once

#include <mutex>

#include "gateway/core/request.h"

namespace twinfer::gateway {

// A message that a gateway reads just after a pause may have arrived at any time during it, so it gets the position
// from before the pause. Thread-safe.
class ReceiptClock {
 public:
  // Bounds the time in which a resumed gateway reads the heads of the messages that have waited.
  static constexpr Duration kBacklogDuration = std::chrono::seconds(5);
  // A suspended machine's own clock may stand still, while other gateways advance that of the spool.
  static constexpr Duration kMaxSpoolClockStep = std::chrono::seconds(6);

  // Call several times per second, since a gap between two calls shows a pause.
  SpoolPosition get_receipt_position(TimePoint now, SpoolPosition position) {
    const std::lock_guard lock(mutex_);
    const Duration gap = now - last_time_.value_or(now);
    const std::chrono::microseconds spool_step(int64_t(position.clock_us - last_position_.clock_us));
    if (last_time_ && (gap > Receipt::kMaxAge || spool_step > kMaxSpoolClockStep)) {
      backlog_duration_ = kBacklogDuration;
    } else {
      backlog_duration_ -= std::max(gap, Duration::zero());
    }
    last_time_ = now;
    last_position_ = position;
    if (backlog_duration_ <= Duration::zero()) {
      receipt_position_ = position;
    }
    return receipt_position_;
  }

 private:
  std::mutex mutex_;
  std::optional<TimePoint> last_time_;
  SpoolPosition last_position_;
  SpoolPosition receipt_position_;
  Duration backlog_duration_{};  // The remaining running time for which `receipt_position_` stays.
};

}  // namespace twinfer::gateway
