// The rate at which a link is paced: the configured one, or less while the path shows that it carries less. A loss that
// does not depend on the rate and a longer round trip do not lower it. See journal/real-network.md.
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
  struct Sample {
    TimePoint begin_time;
    TimePoint end_time;
    PathCounters increase;
  };

  double get_peak_send_rate(TimePoint end_time) const;
  bool has_overflow_losses() const;

  double max_bytes_per_s_;
  double bytes_per_s_;
  double reduced_bytes_per_s_;
  TimePoint reduction_time_;
  TimePoint sample_time_;
  std::deque<Sample> samples_;         // The recent ones since the last reduction.
  std::deque<double> delivery_rates_;  // Of the last samples with traffic, however old.
};

}  // namespace twinfer::transport
