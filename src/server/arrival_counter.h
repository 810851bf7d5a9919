// Counts each hospital's recent attempts, so that the leader can tell a flooding hospital from the others.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <string>

#include "base/event_loop.h"

namespace twinfer::server {

// A count decays exponentially, so at a steady rate it equals the attempts of one `period`.
class ArrivalCounter {
 public:
  explicit ArrivalCounter(Duration period) : period_(period) {}

  void record_arrival(const std::string& hospital_name, TimePoint time) {
    const double count = get_count(hospital_name, time) + 1;
    counts_[hospital_name] = {count, time};
    largest_count_ = {std::max(count, compute_decayed(largest_count_, time)), time};
  }
  double get_count(const std::string& hospital_name, TimePoint time) const {
    const auto count = counts_.find(hospital_name);
    return count == counts_.end() ? 0 : compute_decayed(count->second, time);
  }
  double get_largest_count(TimePoint time) const { return compute_decayed(largest_count_, time); }

 private:
  struct Count {
    double value = 0;
    TimePoint time;
  };

  double compute_decayed(Count count, TimePoint time) const {
    return count.value * std::exp(-to_seconds(time - count.time) / to_seconds(period_));
  }

  Duration period_;
  std::map<std::string, Count> counts_;  // The cluster file bounds the names.
  Count largest_count_;
};

}  // namespace twinfer::server
