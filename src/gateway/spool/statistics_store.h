// The counts of gateway/core/statistics.h in the spool, as one encrypted document for each key.
#pragma once

#include "gateway/core/statistics.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

inline constexpr uint32_t kStatisticsDayCount = 400;
// On one day. Further ones count as kOtherDevices.
inline constexpr size_t kMaxDeviceCount = 256;
inline constexpr const char* kOtherDevices = "(other devices)";

// These block on the database. The first also deletes the days that have expired before those of `groups`.
Status add_statistics(SpoolDatabase& database, std::vector<wire::StatisticsGroup> groups);
// In the order of their days, without damaged ones.
Result<std::vector<wire::StatisticsGroup>> read_statistics(SpoolDatabase& database, uint32_t first_day);

}  // namespace twinfer::gateway
