// What makes a DICOM instance a resend, a correction or another scan. See gateway/reconciliation/decision.h.
#pragma once

#include "gateway/core/request.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {

// Equal for the copies of an instance, in any transfer syntax. Some devices reuse a SOP instance UID, so it alone would
// not be enough.
std::string get_instance_key(const imaging::DicomAttributes& attributes);

ResendIdentity get_resend_identity(const imaging::DicomAttributes& attributes);

}  // namespace twinfer::gateway
