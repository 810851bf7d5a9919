// A request that a restore has lost has no row, so no recheck asks for its report. See
// journal/bugs/lost-request-keeps-wrong-report.md.
#pragma once

#include "gateway/delivery/pacs_client.h"
#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

// The SOP Instance UIDs of the reports that the PACS has for the model, study and patient of `request`, and whose
// requests the spool lacks. Empty if the spool was never restored.
Result<std::set<std::string>> find_unknown_reports(PacsClient& client, SpoolDatabase& database,
                                                   const RecheckedRequest& request, std::chrono::seconds timeout);

}  // namespace twinfer::gateway
