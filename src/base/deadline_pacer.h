// Paces transfers that are sent one after the other, at the lowest rate that completes each by its due time.
#pragma once

#include <span>

#include "base/event_loop.h"

namespace twinfer {

class DeadlinePacer {
 public:
  struct Transfer {
    size_t remaining_bytes = 0;
    TimePoint due_time;
  };

  void record_transmission(TimePoint time, size_t byte_count);
  // The earliest time for the next transmission. `transfers` are in the order of sending.
  TimePoint get_next_time(std::span<const Transfer> transfers) const;

 private:
  TimePoint last_time_;
  size_t last_byte_count_ = 0;
};

}  // namespace twinfer
