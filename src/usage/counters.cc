#include "usage/counters.h"

#include "identity/identity.h"

namespace twinfer::usage {

uint32_t get_current_day() {
  return static_cast<uint32_t>(std::chrono::system_clock::now().time_since_epoch() / std::chrono::days(1));
}

Status validate_counter(const wire::UsageCounter& counter) {
  TWINFER_RETURN_IF_ERROR(AttemptId::parse_bytes(counter.id()));
  TWINFER_RETURN_IF_ERROR(identity::validate_name(counter.hospital_name()));
  TWINFER_RETURN_IF_ERROR(identity::validate_name(counter.model_name()));
  if (!wire::UsageCounter::Source_IsValid(counter.source())) {
    return make_error(ErrorCode::kInvalidArgument, "source {} is unknown", static_cast<int>(counter.source()));
  }
  return {};
}

const wire::UsageCounter& LocalCounters::increment_counter(const Key& key, AttemptId attempt_id) {
  const auto [entry, is_new] = counters_.try_emplace(key);
  wire::UsageCounter& counter = entry->second;
  if (is_new) {
    std::erase_if(counters_, [&](const auto& other) { return other.first.day + kRetainedDayCount < key.day; });
    counter.set_id(attempt_id.to_bytes());
    counter.set_day(key.day);
    counter.set_hospital_name(key.hospital_name);
    counter.set_model_name(key.model_name);
    counter.set_source(source_);
  }
  counter.set_count(counter.count() + 1);
  return counter;
}

void CounterSet::merge_counter(const wire::UsageCounter& counter) {
  wire::UsageCounter& known =
      counters_[{{counter.day(), counter.hospital_name(), counter.model_name()}, counter.source(), counter.id()}];
  if (counter.count() >= known.count()) {
    known = counter;
  }
}

std::vector<wire::UsageCounter> CounterSet::list_counters() const {
  std::vector<wire::UsageCounter> counters;
  counters.reserve(counters_.size());
  for (const auto& [key, counter] : counters_) {
    counters.push_back(counter);
  }
  return counters;
}

std::map<Key, Total> CounterSet::compute_totals() const {
  std::map<Key, std::array<uint64_t, wire::UsageCounter::Source_ARRAYSIZE>> sums;
  for (const auto& [key, counter] : counters_) {
    sums[std::get<Key>(key)].at(counter.source()) += counter.count();
  }
  std::map<Key, Total> totals;
  for (const auto& [key, sum] : sums) {
    totals[key] = {sum[wire::UsageCounter::SOURCE_CLIENT],
                   std::max(sum[wire::UsageCounter::SOURCE_PARTY0], sum[wire::UsageCounter::SOURCE_PARTY1])};
  }
  return totals;
}

}  // namespace twinfer::usage
