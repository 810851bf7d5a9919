#include "base/deadline_pacer.h"

#include <algorithm>

namespace twinfer {

void DeadlinePacer::record_transmission(TimePoint time, size_t byte_count) {
  last_time_ = time;
  last_byte_count_ = byte_count;
}

// The last transmission gets its share of the time until each due time, so a late one raises the rate of the rest.
TimePoint DeadlinePacer::get_next_time(std::span<const Transfer> transfers) const {
  if (transfers.empty() || last_byte_count_ == 0) {
    return last_time_;
  }
  Duration interval = Duration::max();
  size_t total_bytes = last_byte_count_;
  for (const Transfer& transfer : transfers) {
    total_bytes += transfer.remaining_bytes;
    const double share = static_cast<double>(last_byte_count_) / static_cast<double>(total_bytes);
    interval = std::min(interval, from_seconds(share * to_seconds(transfer.due_time - last_time_)));
  }
  return last_time_ + std::max(interval, Duration::zero());
}

}  // namespace twinfer
