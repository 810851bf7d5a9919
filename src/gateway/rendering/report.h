// The structured report of an ended request.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>

#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {

// An Enhanced SR (TID 1500) in the image's study, with the result or the failure. Equal arguments give an equal one.
// The UIDs depend only on the request id, so they reveal no result, and no two requests share one.
Result<std::unique_ptr<DcmDataset>> build_report(const RequestRecord& record, std::string_view delivery_context,
                                                 const std::vector<std::string>& predecessor_references);
// That report's UIDs, for a report that supersedes it. Empty if the report cannot be built.
std::string get_report_reference(const RequestRecord& record, std::string_view delivery_context);

}  // namespace twinfer::gateway
