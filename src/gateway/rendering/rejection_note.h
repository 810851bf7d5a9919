// The rejection note that retracts a report and its overlay.
#pragma once

#include <dcmtk/dcmdata/dcdatset.h>

#include "gateway/rendering/instance_header.h"

namespace twinfer::gateway {

// A Key Object Selection (TID 2010) with IHE IOCM's title 113037, "Rejected for Patient Safety Reasons". `study` has
// the patient's and the study's attributes. The note's UIDs depend only on `instances`.
Result<std::unique_ptr<DcmDataset>> build_rejection_note(const imaging::DicomAttributes& study,
                                                         std::span<const ResultInstance> instances, WallTime time);
// IHE IOCM's titles "Rejected for Patient Safety Reasons" and "Incorrect Modality Worklist Entry". Such a note is in
// the study of the images that it rejects. A gateway's own note rejects no image, also after a PACS has given it other
// UIDs.
bool is_wrong_patient_note(const imaging::DicomAttributes& attributes);

}  // namespace twinfer::gateway
