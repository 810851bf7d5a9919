// DICOMweb's Store transaction (STOW-RS, PS3.18 10.5).
#pragma once

#include "gateway/http/server.h"
#include "gateway/intake/dicom_intake.h"

namespace twinfer::gateway {

// The body is multipart/related with application/dicom parts, or one application/dicom file. The first path group is
// the study's UID, or empty.
HttpResponse handle_stow_request(DicomIntake& intake, const HttpRequest& request);

}  // namespace twinfer::gateway
