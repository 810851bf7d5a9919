#include "gateway/dicom/image_identifiers.h"

#include <absl/strings/ascii.h>

#include "gateway/dicom/character_set.h"
#include "imaging/dicom/attribute_fields.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxIdentifierBytes = 256;

}  // namespace

imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    std::string& value = attributes.*field.member;
    value.erase(0, value.find_first_not_of(' '));
    if (std::ranges::all_of(value, absl::ascii_isprint)) {
      continue;
    }
    DcmDataset dataset;  // One for each value, so that an invalid name does not affect the patient ID.
    if (dataset.putAndInsertOFStringArray(DCM_SpecificCharacterSet, attributes.character_set).good() &&
        dataset.putAndInsertOFStringArray(field.tag, value).good() && convert_to_utf8(dataset)) {
      value = imaging::get_string(dataset, field.tag);
    }
  }
  return attributes;
}

std::string normalize_identifier(const std::string& value) {
  return std::string(absl::StripAsciiWhitespace(decode_utf8_or_latin1(value)).substr(0, kMaxIdentifierBytes));
}

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(attributes);
  wire::ImageIdentifiers identifiers;
  identifiers.set_patient_id(normalize_identifier(text.patient_id));
  identifiers.set_issuer_of_patient_id(normalize_identifier(text.issuer_of_patient_id));
  identifiers.set_study_instance_uid(normalize_identifier(text.study_instance_uid));
  identifiers.set_accession_number(normalize_identifier(text.accession_number));
  identifiers.set_sop_instance_uid(normalize_identifier(text.sop_instance_uid));
  // Some archives keep an ID with leading spaces apart from the one without.
  if (identifiers.patient_id().empty() || attributes.patient_id.starts_with(' ')) {
    const std::string patient = fmt::format("{}\\{}", text.patient_name, text.patient_birth_date);
    identifiers.set_patient_digest(
        std::string(model::view_as_text(model::compute_digest({model::view_as_bytes(patient)}))));
  }
  return identifiers;
}

}  // namespace twinfer::gateway
