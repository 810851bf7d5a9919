// The hospital's usage counters. A request counts in the transaction that stores its result, so neither a takeover nor
// a crash counts it twice. A canary counts in the same counter, so that no server can tell it from a request.
//
// Each process has its own counters, and every gateway of the spool reports all of them.
#pragma once

#include "fleet.pb.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// `usage` is from client::Response. A canary that is counted again changes nothing.
void count_request_usage(Transaction& transaction, const wire::StoredUsageCounter& usage);
void count_canary_usage(Transaction& transaction, const wire::StoredUsageCounter& usage);

// Those of the days that the servers still take.
Result<std::vector<wire::StoredUsageCounter>> read_usage_counters(SpoolDatabase& database, uint32_t current_day);

}  // namespace twinfer::gateway
