// Makes a spool account for every request in a gateway's RequestLog. See journal/request-log.md.
#pragma once

#include "gateway/spool/request_log.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

// A confirmed request that the spool lacks, although it is neither expired nor erased, or whose success it could not
// repeat.
struct LostRequest {
  RequestId id;
  RequestState state = RequestState::kPending;  // The last one that any gateway has logged.
  WallTime time;                                // At which it reached that state.
};

// Lists the lost requests in the spool. A request that is pending there again, but had failed, fails again, and one
// that had succeeded gets `has_lost_success`. Then calls confirm_gateway().
Status apply_request_log(Spool& spool, RequestLog& log);

Result<std::optional<LostRequest>> find_lost_request(SpoolDatabase& database, RequestId id);

// Whether the request with `event_number` was accepted during the last restore, and that has lost any request.
Result<bool> may_repeat_lost_request(SpoolDatabase& database, uint64_t event_number);

struct LostRequestPage {
  std::vector<LostRequest> requests;  // In the order of their ids.
  std::optional<RequestId> last_id;   // Precedes the next page. Absent on the last one.
};

Result<LostRequestPage> list_lost_requests(SpoolDatabase& database, std::optional<RequestId> after_id,
                                           size_t max_count);

// On a thread of its own, adds the requests of earlier releases to `log`, applies it after each restore that the
// running gateway sees, deletes its expired entries, and updates the SpoolClockFile on its volume. The references
// outlive the result.
[[nodiscard]] std::jthread start_request_log_maintenance(Spool& spool, RequestLog& log);

}  // namespace twinfer::gateway
