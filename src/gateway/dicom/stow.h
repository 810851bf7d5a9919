// DICOMweb's Store transaction (STOW-RS, PS3.18 10.5).
#pragma once

#include "gateway/dicom/intake.h"
#include "gateway/http/response.h"

namespace twinfer::gateway {

// `body` is multipart/related with application/dicom parts, or one application/dicom file. The response is DICOM JSON.
HttpResponse handle_stow_request(DicomIntake& intake, std::string_view content_type, std::string_view body,
                                 std::string_view study_instance_uid);

}  // namespace twinfer::gateway
