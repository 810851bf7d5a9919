// The instances of a request's result, and the rejection notes that retract them.
#pragma once

#include "gateway/delivery/report_recheck.h"
#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {

// In the source PACS. Ignores what the spool says about their delivery, since a restore can lose that.
Result<std::vector<ResultInstance>> list_stored_instances(PacsClient& client, const RecheckedRequest& request);

// With the attributes that a note copies.
Result<QueryMatches> query_note_study(PacsClient& client, const std::string& study_uid);

// Ends the alert if `instances` is empty.
wire::RecheckState set_alert(wire::RecheckState state, wire::RecheckState::Alert alert,
                             std::span<const ResultInstance> instances, const std::string& detail);

// The request's result is wrong, and `study` is the PACS's only match for its study, which has `instances`. Sends a
// note to each DICOM destination that may have the result, and returns the next state. Without `is_due` it only
// raises the alert.
Result<wire::RecheckState> retract_result(RecheckContext& context, const RecheckedRequest& request,
                                          wire::RecheckState state, DcmDataset& study,
                                          std::span<const ResultInstance> instances, bool is_due);

}  // namespace twinfer::gateway
