// One recheck: compares a request's image and report in the PACS, and retracts a report that its image has left.
// No step depends on the request's result.
#pragma once

#include "gateway/delivery/pacs_client.h"
#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

// Returns the request's next state, or the error of a query. Opens the association for storage if a rejection note
// needs it. Calls `prepare_note` with the state before each note, and stores no note unless that succeeds.
Result<wire::RecheckState> recheck_report(PacsClient& client, const RecheckedRequest& request,
                                          const std::function<Status(const wire::RecheckState&)>& prepare_note);

// The Study Instance UIDs that the PACS has under `patient_id`, which is in UTF-8.
Result<std::vector<std::string>> query_patient_studies(PacsClient& client, const std::string& patient_id);

}  // namespace twinfer::gateway
