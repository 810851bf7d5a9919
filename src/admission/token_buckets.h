// The hospitals' tokens at one pair. A token pays for the bytes of one scan and its supply.
#pragma once

#include <map>
#include <string>

#include "admission/decision.h"

namespace twinfer::admission {

class TokenBuckets {
 public:
  explicit TokenBuckets(Duration latency_target) : latency_target_(latency_target) {}

  uint32_t count_tokens(const std::string& hospital_name, TimePoint now) const;

  // A live scan takes what remains of a token also on spare capacity, so a flood that gets more than its guaranteed
  // rate has none. After a refusal despite a token, the hospital counts as a competitor.
  void record_decision(const std::string& hospital_name, const AttemptClass& attempt, Decision decision,
                       double scan_bytes, TimePoint now);
  void record_start(double scan_bytes, TimePoint now);
  // The pair's rate from `now` on.
  void set_rate(double bytes_per_s, TimePoint now);
  // The pair's rate since the last other call.
  void correct_rate(double bytes_per_s) { bytes_per_s_ = bytes_per_s; }

 private:
  struct TokenBucket {
    double full_credit_bytes = 0;  // The value of get_credit_bytes() at which it is full.
    double token_bytes = 0;
    TimePoint competition_end_time;
  };

  // What each hospital's bucket has received since the session's start.
  double get_credit_bytes(TimePoint now) const;
  // Precedes each change of the rate or of the number of buckets.
  void update_credit(TimePoint now);

  Duration latency_target_;
  std::map<std::string, TokenBucket> buckets_;  // A hospital without one has all its tokens.
  double credit_bytes_ = 0;                     // At `credit_time_`.
  TimePoint credit_time_;
  double bytes_per_s_ = 0;
  // Until then the pair lacks bundles, so the credit follows its admissions and not `bytes_per_s_`.
  TimePoint shortage_end_time_;
};

}  // namespace twinfer::admission
