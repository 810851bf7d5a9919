// Keeps the backlog of a destination that is down from filling the spool, which would refuse every destination's scans.
// See journal/bugs/destination-outage-fills-spool.md.
#pragma once

#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// Above the limit of backfill, whose senders can wait, and below that of live scans.
inline constexpr double kOverflowFraction = 0.9;
// Of `spool_limit_mib`. If all further destinations together reach kOverflowFraction, one of them has this much.
inline constexpr double kDestinationQuotaFraction = 0.1;

// Drops one batch of the oldest reports of `destination`, backfill first, and returns their requests. Drops none unless
// the spool is filled to kOverflowFraction, and the destination is not the PACS, accepts no connection, and exceeds its
// quota with its `report_count` reports. Keeps each report whose result no other destination has confirmed.
Result<std::vector<RequestId>> drop_excess_reports(Spool& spool, const std::string& destination, size_t report_count);

}  // namespace twinfer::gateway
