// The alerts of expired requests, for corrections that get no request of their own. They hold no patient identifier,
// and stay until an administrator acknowledges them. See journal/bugs/correction-after-expiry.md.
#pragma once

#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

// `cause` says what has outdated the result of the request `id`. `condition` precedes the instruction to remove it.
void store_expired_alert(Transaction& transaction, RequestId id, std::string_view cause,
                         std::string_view condition = "");
// Stops at RecheckCounts::kMaxCount.
size_t count_expired_alerts(Transaction& transaction);
// The first ones above `after_id`, by request id. Each has only its id and its RecheckState.
Result<std::vector<RecheckedRequest>> list_expired_alerts(SpoolDatabase& database, std::optional<RequestId> after_id,
                                                          size_t max_count);
// Returns whether the request `id` had one.
Result<bool> acknowledge_expired_alert(SpoolDatabase& database, RequestId id);

}  // namespace twinfer::gateway
