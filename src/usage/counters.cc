#include "usage/counters.h"

#include <openssl/sha.h>

#include <cstring>
#include <set>

#include "identity/identity.h"

namespace twinfer::usage {
namespace {

// The ids of a server of release 0.2.0 are random throughout.
std::optional<uint32_t> read_pair_id(const wire::UsageCounter& counter) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, counter.id().data(), sizeof(prefix));
  return prefix <= UINT32_MAX ? std::optional<uint32_t>(prefix) : std::nullopt;
}

}  // namespace

uint32_t get_current_day() {
  return static_cast<uint32_t>(std::chrono::system_clock::now().time_since_epoch() / std::chrono::days(1));
}

uint64_t hash_text(std::string_view text) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), digest.data());
  uint64_t hash = 0;
  std::memcpy(&hash, digest.data(), sizeof(hash));
  return hash;
}

uint32_t compute_pair_id(std::string_view leader_name, std::string_view follower_name) {
  return static_cast<uint32_t>(hash_text(fmt::format("{} {}", leader_name, follower_name)));
}

Status validate_counter(const wire::UsageCounter& counter) {
  TWINFER_RETURN_IF_ERROR(AttemptId::parse_bytes(counter.id()));
  TWINFER_RETURN_IF_ERROR(identity::validate_name(counter.hospital_name()));
  TWINFER_RETURN_IF_ERROR(identity::validate_name(counter.model_name()));
  if (!counter.version_id().empty()) {
    TWINFER_RETURN_IF_ERROR(ModelVersionId::parse_bytes(counter.version_id()));
  }
  if (!wire::UsageCounter::Source_IsValid(counter.source())) {
    return make_error(ErrorCode::kInvalidArgument, "source {} is unknown", static_cast<int>(counter.source()));
  }
  return {};
}

const wire::UsageCounter& LocalCounters::increment_counter(const Key& key, AttemptId attempt_id,
                                                           const std::string& vendor_name) {
  const auto [entry, is_new] = counters_.try_emplace(key);
  wire::UsageCounter& counter = entry->second;
  if (is_new || counter.vendor_name() != vendor_name) {
    counter.set_count(0);
    counter.set_vendor_name(vendor_name);
    std::erase_if(counters_, [&](const auto& other) { return other.first.day + kRetainedDayCount < key.day; });
    if (pair_id_) {
      std::memcpy(attempt_id.bytes.data(), &*pair_id_, sizeof(*pair_id_));
    }
    counter.set_id(attempt_id.to_bytes());
    counter.set_day(key.day);
    counter.set_hospital_name(key.hospital_name);
    counter.set_model_name(key.model_name);
    counter.set_version_id(key.version_id);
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

std::map<Key, Total> CounterSet::compute_totals(bool is_by_version) const {
  // One counter of an unknown pair may count the same attempts as any other, so all pairs then count as one.
  std::set<Key> keys_with_unknown_pair;
  std::set<Key> keys_with_unknown_version;
  for (const auto& [key, counter] : counters_) {
    if (counter.source() != wire::UsageCounter::SOURCE_CLIENT && !read_pair_id(counter)) {
      keys_with_unknown_pair.insert(std::get<Key>(key));
    }
    if (!is_by_version || (counter.source() != wire::UsageCounter::SOURCE_CLIENT && counter.version_id().empty())) {
      keys_with_unknown_version.insert(std::get<Key>(key));
    }
  }
  std::map<std::pair<Key, std::optional<uint32_t>>, std::array<uint64_t, wire::UsageCounter::Source_ARRAYSIZE>> sums;
  for (const auto& [counter_key, counter] : counters_) {
    Key key = std::get<Key>(counter_key);
    const std::optional<uint32_t> pair_id = keys_with_unknown_pair.contains(key) ? std::nullopt : read_pair_id(counter);
    key.version_id = keys_with_unknown_version.contains(key) ? "" : counter.version_id();
    sums[{key, pair_id}].at(counter.source()) += counter.count();
  }
  std::map<Key, Total> totals;
  for (const auto& [key_and_pair, sum] : sums) {
    Total& total = totals[key_and_pair.first];
    total.request_count += sum[wire::UsageCounter::SOURCE_CLIENT];
    total.attempt_count += std::max(sum[wire::UsageCounter::SOURCE_PARTY0], sum[wire::UsageCounter::SOURCE_PARTY1]);
  }
  return totals;
}

}  // namespace twinfer::usage
