// The structured report of an ended request.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>
#include <dcmtk/dcmdata/dcuid.h>

#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {

// The SOP classes that can hold a report, in the order of preference. Basic Text SR has no numbers.
inline constexpr std::array kReportClasses = {UID_EnhancedSRStorage, UID_ComprehensiveSRStorage,
                                              UID_Comprehensive3DSRStorage};

// An SR (TID 1500) in the image's study, with the result or the failure. Equal arguments give an equal one.
// The SOP instance UID depends only on the request id, and no UID reveals a result.
Result<std::unique_ptr<DcmDataset>> build_report(const RequestRecord& record, std::string_view delivery_context,
                                                 const std::vector<std::string>& predecessor_references,
                                                 const char* sop_class_uid = kReportClasses[0]);
// That report's UIDs, for a report that supersedes it. Empty if the report cannot be built.
std::string get_report_reference(const RequestRecord& record, std::string_view delivery_context);

}  // namespace twinfer::gateway
