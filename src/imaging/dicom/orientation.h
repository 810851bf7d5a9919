// Turns a radiograph of the trunk the way that viewers show it and that models are trained on.
#pragma once

#include <optional>

#include "imaging/dicom_attributes.h"
#include "imaging/image.h"

namespace twinfer::imaging {

// By PatientOrientation, puts the head at the top and, in a frontal view, the patient's left on the right. Other body
// parts and modalities have no single convention, and stay as they are stored.
Image apply_patient_orientation(Image image, const DicomAttributes& attributes);
// What that function does to the image. Absent if the attributes give no orientation that it uses.
std::optional<Reorientation> find_patient_reorientation(const DicomAttributes& attributes);
// Whether a radiograph of the trunk would be turned, but the modality or the body part is an unknown term.
bool has_ambiguous_orientation(const DicomAttributes& attributes);

}  // namespace twinfer::imaging
