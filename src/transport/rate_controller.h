// The rate at which a link is paced: the configured one, or less while the path's queue overflows or grows. A longer
// round trip does not lower it, nor does a stall or a random loss below 3%. See journal/real-network.md and
// journal/bugs/slower-link-than-configured.md.
#pragma once

#include <deque>

#include "transport/network.h"

namespace twinfer::transport {

class RateController {
 public:
  RateController(double max_bytes_per_s, TimePoint now);

  // `increase` covers all connections since the previous call, which should be about 25 ms ago.
  void add_sample(TimePoint now, const PathCounters& increase, Duration round_trip);
  double get_bytes_per_s() const { return bytes_per_s_; }

 private:
  struct Transmission {
    TimePoint begin_time;
    TimePoint end_time;
    double byte_count = 0;
  };

  // Moves the transmissions that ended before `max_end_time` into `excess_bytes_`.
  void update_excess(TimePoint max_end_time, double delivery_rate);

  double max_bytes_per_s_;
  double bytes_per_s_;
  double reduced_bytes_per_s_;
  TimePoint reduction_time_;
  TimePoint sample_time_;
  std::deque<TimePoint> lossy_sample_times_;  // The recent ones since the last reduction.
  std::deque<double> delivery_rates_;         // Of the last samples with traffic, however old.
  std::deque<Transmission> transmissions_;    // The recent ones since the last reduction.
  double excess_bytes_ = 0;                   // The queue that earlier ones would leave at the highest delivery rate.
};

}  // namespace twinfer::transport
