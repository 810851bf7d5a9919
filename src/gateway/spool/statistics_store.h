// The counts of gateway/core/statistics.h in the spool, as one encrypted document for each key.
#pragma once

#include "gateway/core/statistics.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

inline constexpr uint32_t kStatisticsDayCount = 400;
// On one day. Further ones count as kOtherDevices.
inline constexpr size_t kMaxDeviceCount = 256;
inline constexpr const char* kOtherDevices = "(other devices)";

// In the transaction that stores the outcomes. It takes no lock, and leaves the sums to merge_outcome_counts().
void store_outcome_counts(Transaction& transaction, std::span<const RequestRecord> records);
// The key in another spool of a document of the spool `spool_id`. Spools with one key would replace each other's
// counts.
std::string convert_moved_statistics_key(uint64_t spool_id, std::string_view kind, std::string key);

// These block on the database. The first also deletes the days that have expired before those of `groups`.
Status add_statistics(SpoolDatabase& database, std::vector<wire::StatisticsGroup> groups);
Status merge_outcome_counts(SpoolDatabase& database);
// In the order of their days, one for each key, without damaged ones.
Result<std::vector<wire::StatisticsGroup>> read_statistics(SpoolDatabase& database, uint32_t first_day);

}  // namespace twinfer::gateway
