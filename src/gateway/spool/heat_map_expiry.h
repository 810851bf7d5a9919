// Heat maps are many times larger than scores, so they give way before they can fill the spool.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// Above this fraction of the spool's limit, the oldest results lose their maps.
inline constexpr double kHeatMapCapacityFraction = 0.25;
// A client has at least this time to fetch a result with its maps.
inline constexpr Duration kMinHeatMapRetention = std::chrono::minutes(10);

// Removes the maps of a bounded number of results. Their scores stay, and so do the maps of an undelivered report.
void expire_heat_maps(Transaction& transaction, size_t limit_bytes);

}  // namespace twinfer::gateway
