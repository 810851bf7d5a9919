#include "admission/token_buckets.h"

#include <algorithm>

namespace twinfer::admission {
namespace {

double get_token_rate_fraction(size_t hospital_count) {
  return 1 / std::max(1 / kTokenRateFraction, static_cast<double>(hospital_count));
}

}  // namespace

// All hospitals together get no more tokens than the pair can serve.
double TokenBuckets::get_credit_bytes(TimePoint now) const {
  const Duration elapsed = now - std::max(credit_time_, std::min(shortage_end_time_, now));
  return credit_bytes_ + get_token_rate_fraction(buckets_.size()) * bytes_per_s_ * to_seconds(elapsed);
}

void TokenBuckets::update_credit(TimePoint now) {
  credit_bytes_ = get_credit_bytes(now);
  credit_time_ = now;
  std::erase_if(buckets_, [&](const auto& entry) {
    return entry.second.full_credit_bytes <= credit_bytes_ && entry.second.competition_end_time <= now;
  });
}

uint32_t TokenBuckets::count_tokens(const std::string& hospital_name, TimePoint now) const {
  const auto bucket = buckets_.find(hospital_name);
  const double missing_bytes = bucket == buckets_.end() ? 0 : bucket->second.full_credit_bytes - get_credit_bytes(now);
  if (missing_bytes <= 0) {
    return kStudyScanCount;
  }
  // The scans of a study arrive at one time, and a rounding error must not cost the last one its token.
  return static_cast<uint32_t>(std::max(kStudyScanCount - missing_bytes / bucket->second.token_bytes + 1e-3, 0.0));
}

void TokenBuckets::record_decision(const std::string& hospital_name, const AttemptClass& attempt, Decision decision,
                                   double scan_bytes, TimePoint now) {
  if (decision == Decision::kNoBundle) {  // A client that still waits sends a probe within this time.
    update_credit(now);
    shortage_end_time_ = now + 2 * kProbeInterval;
  }
  if (attempt.is_bulk || (!is_admitted(decision) && count_tokens(hospital_name, now) == 0)) {
    return;
  }
  update_credit(now);
  TokenBucket& bucket = buckets_[hospital_name];
  if (!is_admitted(decision)) {
    bucket.competition_end_time = now + latency_target_;
    return;
  }
  // The missing tokens stay the same in number when the hospital changes the model.
  const double missing_count =
      bucket.full_credit_bytes > credit_bytes_ ? (bucket.full_credit_bytes - credit_bytes_) / bucket.token_bytes : 0;
  bucket.token_bytes = std::max(scan_bytes, 1.0);
  bucket.full_credit_bytes = credit_bytes_ + std::min<double>(missing_count + 1, kStudyScanCount) * bucket.token_bytes;
}

void TokenBuckets::record_start(double scan_bytes, TimePoint now) {
  if (now < shortage_end_time_) {
    update_credit(now);
    credit_bytes_ += get_token_rate_fraction(buckets_.size()) * std::max(scan_bytes, 1.0);
  }
}

void TokenBuckets::set_rate(double bytes_per_s, TimePoint now) {
  update_credit(now);
  bytes_per_s_ = bytes_per_s;
}

}  // namespace twinfer::admission
