// The rate at which a link is paced: the configured one, or less while the path's queue overflows or stays long. A
// longer round trip lowers it for a few seconds at most, and a stall or a random loss below 3% not at all. See
// journal/real-network.md and journal/bugs/slower-link-than-configured.md.
#pragma once

#include <deque>
#include <optional>

#include "transport/network.h"

namespace twinfer::transport {

class RateController {
 public:
  RateController(double max_bytes_per_s, TimePoint now);

  // The counts cover all connections, and `increase` the time since the previous call, which should be about 25 ms.
  // `round_trip` includes the queue's delay, and `min_round_trip` may be that of a former route.
  void add_sample(TimePoint now, const PathCounters& increase, size_t unacknowledged_bytes, Duration round_trip,
                  Duration min_round_trip);
  double get_bytes_per_s() const { return bytes_per_s_; }

 private:
  struct Delivery {
    int64_t byte_count = 0;
    Duration duration{};
  };

  struct Drain {
    TimePoint start_time;
    Duration initial_round_trip{};
  };

  // The highest mean rate of `sample_count` consecutive deliveries.
  double get_peak_rate(size_t sample_count) const;
  // Undoes the reductions for a long queue if they have not shortened the round trip.
  void check_drain(TimePoint now, Duration round_trip);
  bool is_queue_long(double unacknowledged_bytes, Duration round_trip) const;

  double max_bytes_per_s_;
  double bytes_per_s_;
  double reduced_bytes_per_s_;
  TimePoint reduction_time_;
  TimePoint sample_time_;
  std::deque<TimePoint> lossy_sample_times_;  // The recent ones since the last reduction.
  std::deque<Delivery> deliveries_;           // Of the last samples with traffic, however old.
  std::optional<Drain> drain_;
  Duration route_round_trip_{};         // The shortest one since a drain has failed.
  size_t long_queue_sample_count_ = 0;  // Consecutive ones.
};

}  // namespace twinfer::transport
