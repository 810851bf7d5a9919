#include "gateway/core/image_identifiers.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include "base/local_time.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxIdentifierBytes = 256;

// Ignores the case and the separators, which an archive may rewrite.
std::string compute_attribute_tag(std::string value) {
  std::erase_if(value, [](char character) { return character == ' ' || absl::ascii_ispunct(character); });
  absl::AsciiStrToUpper(&value);
  const model::Digest digest = model::compute_digest({model::view_as_bytes(value)});
  return value.empty() ? "" : std::string(model::view_as_text(digest).substr(0, 2));
}

void set_scan_source(const imaging::DicomAttributes& text, wire::ImageIdentifiers& identifiers) {
  const bool has_both_names = !text.station_name.empty() && !text.device_model_name.empty();
  identifiers.set_device_name(
      imaging::decode_utf8_or_latin1(text.station_name + (has_both_names ? " / " : "") + text.device_model_name));
  const std::set<std::string_view> views = {"", "AP", "PA", "LL", "RL", "RLD", "LLD", "RLO", "LLO"};
  identifiers.set_view(views.contains(text.view_position) ? text.view_position : "other");
  absl::Time time;
  if (absl::ParseTime("%E4Y%m%d%H%M%S%z", text.acquisition_time, &time, nullptr) ||
      absl::ParseTime("%E4Y%m%d%H%M%S%z", text.acquisition_time + text.timezone_offset, &time, nullptr)) {
    identifiers.set_acquisition_time_s(absl::ToUnixSeconds(time));
  } else if (absl::ParseTime("%E4Y%m%d%H%M%S", text.acquisition_time, &time, nullptr)) {
    identifiers.set_acquisition_time_s(
        absl::ToUnixSeconds(convert_local_time(absl::ToCivilSecond(time, absl::UTCTimeZone()))));
  }
}

}  // namespace

imaging::DicomAttributes convert_attributes_to_utf8(imaging::DicomAttributes attributes) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    std::string& value = attributes.*field.member;
    value.erase(0, value.find_first_not_of(' '));
    value = imaging::convert_value_to_utf8(attributes.character_set, field.tag, value);
  }
  return attributes;
}

std::string normalize_identifier(const std::string& value) {
  return std::string(absl::StripAsciiWhitespace(imaging::decode_utf8_or_latin1(value)).substr(0, kMaxIdentifierBytes));
}

std::set<std::string> list_stored_forms(const std::string& value) {
  std::set<std::string> forms = imaging::list_encodings(value);
  forms.insert(value);
  return forms;
}

wire::ImageIdentifiers get_image_identifiers(const imaging::DicomAttributes& attributes) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(attributes);
  wire::ImageIdentifiers identifiers;
  identifiers.set_patient_id(normalize_identifier(text.patient_id));
  identifiers.set_issuer_of_patient_id(normalize_identifier(text.issuer_of_patient_id));
  identifiers.set_study_instance_uid(normalize_identifier(text.study_instance_uid));
  identifiers.set_accession_number(normalize_identifier(text.accession_number));
  identifiers.set_series_instance_uid(normalize_identifier(text.series_instance_uid));
  identifiers.set_sop_instance_uid(normalize_identifier(text.sop_instance_uid));
  identifiers.set_view_position(attributes.view_position);
  set_scan_source(text, identifiers);
  identifiers.set_is_anonymized(text.patient_identity_removed == "YES");
  identifiers.set_name_tag(compute_attribute_tag(text.patient_name));
  identifiers.set_birth_date_tag(compute_attribute_tag(text.patient_birth_date));
  identifiers.set_patient_digest("");
  // Some archives keep an ID with leading spaces apart from the one without.
  if (identifiers.patient_id().empty() || attributes.patient_id.starts_with(' ')) {
    const std::string patient = fmt::format("{}\\{}", text.patient_name, text.patient_birth_date);
    identifiers.set_patient_digest(
        std::string(model::view_as_text(model::compute_digest({model::view_as_bytes(patient)}))));
  }
  return identifiers;
}

// A correction may keep the study's UID, and no series may span two patients.
std::string compute_series_key(const wire::ImageIdentifiers& image, const std::string& model_name) {
  constexpr size_t kKeyBytes = 16;
  const std::string identity = fmt::format("{}\\{}\\{}\\{}\\{}", model_name, image.study_instance_uid(),
                                           image.patient_id(), image.issuer_of_patient_id(), image.patient_digest());
  const model::Digest digest = model::compute_digest({model::view_as_bytes(identity)});
  return std::string(model::view_as_text(digest).substr(0, kKeyBytes));
}

}  // namespace twinfer::gateway
