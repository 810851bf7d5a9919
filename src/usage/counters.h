// Usage per hospital, model and day, as grow-only counters. Each process counts under ids of its own, and any number of
// servers may hold copies, so repeating a report or a merge changes no total. See journal/usage-counts.md.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "fleet.pb.h"

namespace twinfer::usage {

// A process forgets a counter after this many days, and a server then refuses it.
inline constexpr uint32_t kRetainedDayCount = 7;

// Days since 1970-01-01, in UTC.
uint32_t get_current_day();

// The first 64 bits of the SHA-256 digest.
uint64_t hash_text(std::string_view text);

// Identifies a pair in counters. No reload changes its servers' names, unlike its `id` in the cluster file.
uint32_t compute_pair_id(std::string_view leader_name, std::string_view follower_name);

// Checks the id, the names and the source of an untrusted counter.
Status validate_counter(const wire::UsageCounter& counter);

struct Key {
  uint32_t day = 0;
  std::string hospital_name;
  std::string model_name;
  std::string version_id;  // 16 bytes, or empty if it is unknown or ignored.

  auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr): a false positive
};

// The counters that one process increments.
class LocalCounters {
 public:
  // A server passes the result of compute_pair_id().
  explicit LocalCounters(wire::UsageCounter::Source source, std::optional<uint32_t> pair_id = std::nullopt)
      : source_(source), pair_id_(pair_id) {}

  // A new counter takes `attempt_id` as its id. A pair's id, as a 64-bit number, replaces the first half of it.
  // Another `vendor_name` replaces the key's counter with a new one.
  const wire::UsageCounter& increment_counter(const Key& key, AttemptId attempt_id,
                                              const std::string& vendor_name = {});
  const std::map<Key, wire::UsageCounter>& get_counters() const { return counters_; }

 private:
  wire::UsageCounter::Source source_;
  std::optional<uint64_t> pair_id_;
  std::map<Key, wire::UsageCounter> counters_;
};

struct Total {
  uint64_t request_count = 0;
  uint64_t attempt_count = 0;  // The sum over the pairs of the higher of the two parties' counts.
};

// The highest copy of each counter.
class CounterSet {
 public:
  // Requires validate_counter().
  void merge_counter(const wire::UsageCounter& counter);
  size_t get_size() const { return counters_.size(); }
  std::vector<wire::UsageCounter> list_counters() const;
  // A day's versions stay unknown if a server's counter names none, since any other may count the same attempts.
  std::map<Key, Total> compute_totals(bool is_by_version = false) const;

 private:
  std::map<std::tuple<Key, int, std::string>, wire::UsageCounter>
      counters_;  // By key without the version, source and id.
};

}  // namespace twinfer::usage
