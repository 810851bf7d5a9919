// Explains where a request's time went, and why it has no report. An explanation holds no result.
#pragma once

#include "gateway/http/response.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {

// The schema Matches of openapi.json. `readiness` is this gateway's.
Json explain_matches(const SearchResult& matches, const Status& readiness);
// The schema Recheck.
Json describe_recheck(const wire::RecheckState& state);

}  // namespace twinfer::gateway
