// Reads what the spool has for the study of a request.
#pragma once

#include "gateway/reconciliation/study_priority.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// `record` is that of `own_row`. Absent if `destination` is being sent the report of another request of the study.
std::optional<StudyState> load_study_state(Transaction& transaction, const RequestRow& own_row,
                                           const RequestRecord& record, const std::string& destination);

}  // namespace twinfer::gateway
