// Chooses the dealer of each bundle. Every dealer has a window of outstanding orders, which grows while it
// delivers quickly and shrinks when it is slow, so the refill rate does not depend on the round trip and a paused
// dealer holds few slots.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "supply/bundle_source.h"

namespace twinfer::server {

class DealerSelector {
 public:
  DealerSelector(EventLoop& loop, Duration min_timeout) : loop_(loop), min_timeout_(min_timeout) {}

  // The available dealer with a free window that is expected to deliver first, among those that give role 1 to
  // `role_1_party`. Null if there is none. Paced orders can wait and say little about a dealer's latency, so
  // they rotate among the dealers with the fewest outstanding orders.
  const supply::DealerInfo* select_dealer(const std::vector<supply::DealerInfo>& dealers, Party role_1_party,
                                          bool is_paced);

  // Returns the order's timeout, which counts from its due time or from the dealer's last progress.
  Duration record_order(const std::string& name);
  // Each order ends with one of these three.
  void record_delivery(const std::string& name, TimePoint order_time, TimePoint due_time);
  void record_failure(const std::string& name, Duration latency);
  void record_cancellation(const std::string& name);

 private:
  struct State {
    size_t outstanding_count = 0;
    size_t window_size = 2;
    Duration mean_latency = std::chrono::milliseconds(200);
    Duration backoff{};
    TimePoint retry_time;
    TimePoint last_order_time;
  };

  EventLoop& loop_;
  Duration min_timeout_;
  std::map<std::string, State> states_;
};

}  // namespace twinfer::server
