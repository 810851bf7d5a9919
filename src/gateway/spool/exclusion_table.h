// The table `exclusions`: the images that got no request, by study, model and cause. A rejection note has a row too,
// so that a search finds it. Its effect is in rejection_notes.h.
#pragma once

#include "gateway/spool/transaction.h"

namespace twinfer::gateway {

inline constexpr uint64_t kMaxExclusionCount = 100'000;

// Whether list_excluded_uids() may lack the UID of one of its submissions.
bool may_omit_images(const wire::Exclusion& exclusion);

// Adds it to the stored one. Without a count, it is one submission at the present time. A concurrent transaction must
// have locked its patient and study.
void store_exclusion(Transaction& transaction, wire::Exclusion exclusion);
// In the order of `ids`, in one round trip. Absent for a missing one. A damaged one has no field set.
std::vector<std::optional<wire::Exclusion>> load_exclusions(Transaction& transaction, std::span<const std::string> ids);
// Those whose last submission is not before `clock_us`, without damaged ones.
std::vector<wire::Exclusion> list_later_exclusions(Transaction& transaction, uint64_t clock_us);

struct ExclusionRow {
  std::string id;
  uint64_t number = 0;
  std::optional<wire::Exclusion> exclusion;  // Absent if it is damaged.
};
// The first ones above `after_number`, in the order of their numbers.
std::vector<ExclusionRow> list_exclusion_rows(Transaction& transaction, uint64_t after_number, size_t max_count);

// These two require an exclusive transaction.
void delete_exclusion(Transaction& transaction, const std::string& id);
// Deletes some of those that are older than `retention`, or than the last kMaxExclusionCount.
void delete_expired_exclusions(Transaction& transaction, Duration retention);

}  // namespace twinfer::gateway
