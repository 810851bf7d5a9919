// The max-min fair division of a pair's recent admissions among the hospitals.
#pragma once

#include <limits>
#include <map>
#include <string>

#include "base/event_loop.h"

namespace twinfer::server {

class FairShare {
 public:
  // Counts decay exponentially with `time_constant`.
  explicit FairShare(Duration time_constant) : time_constant_(time_constant) {}

  void record_arrival(const std::string& hospital_name) { ++arrival_counts_[hospital_name]; }
  void record_admission() { ++admission_count_; }
  void update_share(TimePoint time);

  double get_arrival_count(const std::string& hospital_name) const;
  // Whether a fair division would have admitted all recent attempts of the hospital, as of update_share().
  bool is_within_share(const std::string& hospital_name) const;
  // Whether the hospital sent most of the recent attempts.
  bool is_dominant(const std::string& hospital_name) const;
  // Whether one other hospital sent most of the recent attempts.
  bool is_outnumbered(const std::string& hospital_name) const;

 private:
  // Null unless one hospital sent most of the recent attempts.
  const std::string* find_dominant_hospital() const;

  Duration time_constant_;
  TimePoint update_time_;
  std::map<std::string, double> arrival_counts_;
  double admission_count_ = 0;
  double share_count_ = std::numeric_limits<double>::infinity();
};

}  // namespace twinfer::server
