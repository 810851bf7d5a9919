// DICOMweb's Store transaction (STOW-RS, PS3.18 10.5).
#pragma once

#include "gateway/http/server.h"
#include "gateway/intake/dicom_intake.h"

namespace twinfer::gateway {

// /dicomweb/studies. The body is multipart/related with application/dicom parts, or one application/dicom file.
// `intake` outlives `server`.
void add_stow_routes(HttpServer& server, DicomIntake& intake);

}  // namespace twinfer::gateway
