#include "server/fair_share.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace twinfer::server {
namespace {

constexpr double kNegligibleCount = 0.01;

}  // namespace

void FairShare::update_share(TimePoint time) {
  const double decay = std::exp(-to_seconds(time - std::exchange(update_time_, time)) / to_seconds(time_constant_));
  admission_count_ *= decay;
  std::erase_if(arrival_counts_, [](const auto& entry) { return entry.second < kNegligibleCount; });
  std::vector<double> counts;
  counts.reserve(arrival_counts_.size());
  for (auto& [hospital_name, count] : arrival_counts_) {
    count *= decay;
    counts.push_back(count);
  }
  // Progressive filling: each hospital, from the smallest, takes at most an equal part of what remains.
  std::ranges::sort(counts);
  double remaining_count = admission_count_;
  for (size_t index = 0; index < counts.size(); ++index) {
    share_count_ = remaining_count / static_cast<double>(counts.size() - index);
    if (counts[index] > share_count_) {
      return;
    }
    remaining_count -= counts[index];
  }
}

double FairShare::get_arrival_count(const std::string& hospital_name) const {
  const auto count = arrival_counts_.find(hospital_name);
  return count == arrival_counts_.end() ? 0 : count->second;
}

bool FairShare::is_within_share(const std::string& hospital_name) const {
  // A count is read just after an arrival, when it is half an attempt above its mean.
  return get_arrival_count(hospital_name) - 0.5 <= share_count_;
}

const std::string* FairShare::find_dominant_hospital() const {
  double total_count = 0;
  for (const auto& [name, count] : arrival_counts_) {
    total_count += count;
  }
  const auto dominant =
      std::ranges::find_if(arrival_counts_, [&](const auto& entry) { return entry.second > total_count / 2; });
  return dominant == arrival_counts_.end() ? nullptr : &dominant->first;
}

bool FairShare::is_dominant(const std::string& hospital_name) const {
  const std::string* dominant_name = find_dominant_hospital();
  return dominant_name != nullptr && *dominant_name == hospital_name;
}

bool FairShare::is_outnumbered(const std::string& hospital_name) const {
  const std::string* dominant_name = find_dominant_hospital();
  return dominant_name != nullptr && *dominant_name != hospital_name;
}

}  // namespace twinfer::server
