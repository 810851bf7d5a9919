#include "imaging/dicom/orientation.h"

#include "imaging/dicom/terms.h"

namespace twinfer::imaging {
namespace {

const TermSet kRadiographyModalities = {"", "CR", "DR", "DX", "OT", "RG", "RX", "SC", "XR"};
const TermSet kOtherModalities = {"BMD", "CT", "ES", "IO",      "MG", "MR", "NM", "OP",
                                  "PT",  "PX", "RF", "RTIMAGE", "US", "XA", "XC"};
const TermSet kTrunkParts = {"ABDOMEN", "AORTA",   "BACK",      "BLADDER",   "BRONCHUS",    "CHEST",   "CLAVICLE",
                             "COCCYX",  "COLON",   "DIAPHRAGM", "ESOPHAGUS", "HEART",       "KIDNEY",  "KUB",
                             "LIVER",   "LSPINE",  "LSSPINE",   "LUNG",      "MEDIASTINUM", "PELVIS",  "PLEURA",
                             "RIB",     "RIBS",    "SCAPULA",   "SPINE",     "SSPINE",      "STERNUM", "STOMACH",
                             "THORAX",  "TLSPINE", "TRACHEA",   "TRUNK",     "TSPINE"};
// Beside those of has_known_body_part().
const TermSet kOtherParts = {"ACJOINT", "CALCANEUS", "CALF",        "FACE",    "FIBULA", "MANDIBLE",   "MASTOID",
                             "MAXILLA", "NOSE",      "ORBIT",       "PATELLA", "RADIUS", "RADIUSULNA", "SINUS",
                             "THUMB",   "TIBIA",     "TIBIAFIBULA", "TMJ",     "ULNA",   "UPPERARM",   "ZYGOMA"};

// Absent if the modality or the body part is in none of the lists.
std::optional<bool> is_trunk_radiograph(const DicomAttributes& attributes) {
  const TermSet body_parts = list_body_parts(attributes.body_part + '\\' + attributes.anatomic_region);
  const bool is_trunk = body_parts.empty() || contains_any_term(kTrunkParts, body_parts);
  if (contains_any_term(kOtherModalities, {attributes.modality}) ||
      (!is_trunk && (has_known_body_part(body_parts) || contains_any_term(kOtherParts, body_parts)))) {
    return false;
  }
  return is_trunk && contains_any_term(kRadiographyModalities, {attributes.modality}) ? std::optional(true)
                                                                                      : std::nullopt;
}

bool is_vertical(char direction) { return direction == 'H' || direction == 'F'; }

std::optional<Reorientation> find_trunk_reorientation(const DicomAttributes& attributes) {
  const std::optional<PatientDirections> directions = parse_patient_orientation(attributes.patient_orientation);
  if (!directions || !(is_vertical(directions->along_row) || is_vertical(directions->along_column))) {
    return std::nullopt;
  }
  const bool is_transposed = is_vertical(directions->along_row);
  const char downward = is_transposed ? directions->along_row : directions->along_column;
  const char rightward = is_transposed ? directions->along_column : directions->along_row;
  const bool reverses_vertically = downward == 'H';
  // A lateral view may face either way, so it is rotated but never mirrored.
  const bool is_lateral = rightward == 'A' || rightward == 'P';
  const bool reverses_horizontally = is_lateral ? reverses_vertically != is_transposed : rightward == 'R';
  return Reorientation{.reverses_rows = is_transposed ? reverses_horizontally : reverses_vertically,
                       .reverses_columns = is_transposed ? reverses_vertically : reverses_horizontally,
                       .is_transposed = is_transposed};
}

}  // namespace

std::optional<Reorientation> find_patient_reorientation(const DicomAttributes& attributes) {
  return is_trunk_radiograph(attributes).value_or(false) ? find_trunk_reorientation(attributes) : std::nullopt;
}

bool has_ambiguous_orientation(const DicomAttributes& attributes) {
  const std::optional<Reorientation> change = find_trunk_reorientation(attributes);
  return change && (change->reverses_rows || change->reverses_columns || change->is_transposed) &&
         !is_trunk_radiograph(attributes).has_value();
}

Image apply_patient_orientation(Image image, const DicomAttributes& attributes) {
  const auto reorientation = find_patient_reorientation(attributes);
  return reorientation ? reorient_image(std::move(image), *reorientation) : std::move(image);
}

}  // namespace twinfer::imaging
