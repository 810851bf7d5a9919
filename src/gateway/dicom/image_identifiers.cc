#include "gateway/dicom/image_identifiers.h"

#include <absl/strings/ascii.h>

#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxIdentifierBytes = 256;

}  // namespace

imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    attributes.*field.member =
        imaging::convert_value_to_utf8(attributes.character_set, field.tag, attributes.*field.member);
  }
  return attributes;
}

std::string normalize_identifier(const std::string& value) {
  return std::string(absl::StripAsciiWhitespace(value).substr(0, kMaxIdentifierBytes));
}

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(attributes);
  wire::ImageIdentifiers identifiers;
  identifiers.set_patient_id(normalize_identifier(text.patient_id));
  identifiers.set_issuer_of_patient_id(normalize_identifier(text.issuer_of_patient_id));
  identifiers.set_study_instance_uid(normalize_identifier(text.study_instance_uid));
  identifiers.set_accession_number(normalize_identifier(text.accession_number));
  identifiers.set_sop_instance_uid(normalize_identifier(text.sop_instance_uid));
  return identifiers;
}

}  // namespace twinfer::gateway
