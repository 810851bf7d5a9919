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
constexpr size_t kAttributeTagBytes = 2;

// Ignores the case and the separators, which an archive may rewrite.
std::string compute_attribute_tag(std::string value) {
  std::erase_if(value, [](char character) { return character == ' ' || absl::ascii_ispunct(character); });
  absl::AsciiStrToUpper(&value);
  const model::Digest digest = model::compute_digest({model::view_as_bytes(value)});
  return value.empty() ? "" : std::string(model::view_as_text(digest).substr(0, kAttributeTagBytes));
}

// The order is that of the stored tags. Only ASCII letters and digits count, since a PACS may drop other characters.
std::vector<std::string> list_content_values(const imaging::DicomAttributes& text) {
  std::vector<std::string> values = {text.modality,
                                     text.body_part,
                                     text.view_position,
                                     text.photometric_interpretation,
                                     text.image_type,
                                     text.conversion_type,
                                     text.presentation_intent,
                                     text.quality_control_image,
                                     text.quality_control_subject,
                                     text.anatomic_region,
                                     text.view_code,
                                     text.patient_orientation,
                                     text.patient_position,
                                     text.patient_posture,
                                     text.series_description,
                                     text.protocol_name,
                                     text.processing_description,
                                     text.content_date,
                                     text.content_time.substr(0, text.content_time.find('.'))};
  for (std::string& value : values) {
    std::erase_if(value, std::not_fn(absl::ascii_isalnum));
  }
  return values;
}

std::string compute_content_tag(const std::string& value) {
  return value.empty() ? std::string(kAttributeTagBytes, '\0') : compute_attribute_tag(value);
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
  identifiers.set_patient_issuer_uid(normalize_identifier(text.patient_issuer_uid));
  identifiers.set_study_instance_uid(normalize_identifier(text.study_instance_uid));
  identifiers.set_accession_number(normalize_identifier(text.accession_number));
  identifiers.set_series_instance_uid(normalize_identifier(text.series_instance_uid));
  identifiers.set_sop_instance_uid(normalize_identifier(text.sop_instance_uid));
  identifiers.set_view_position(attributes.view_position);
  set_scan_source(text, identifiers);
  identifiers.set_is_anonymized(text.patient_identity_removed == "YES");
  identifiers.set_name_tag(compute_attribute_tag(text.patient_name));
  identifiers.set_birth_date_tag(compute_attribute_tag(text.patient_birth_date));
  for (const std::string& value : list_content_values(text)) {
    identifiers.mutable_content_tags()->append(compute_content_tag(value));
  }
  identifiers.set_exposure_time(get_exposure_time(text));
  identifiers.set_study_date(normalize_identifier(text.study_date));
  identifiers.set_study_time(normalize_identifier(text.study_time));
  identifiers.set_sop_class_uid(normalize_identifier(text.sop_class_uid));
  identifiers.set_modality(normalize_identifier(text.modality));
  identifiers.set_is_lossy(text.lossy_compression == "01");
  identifiers.set_patient_digest("");
  // Some archives keep an ID with leading spaces apart from the one without.
  if (identifiers.patient_id().empty() || attributes.patient_id.starts_with(' ')) {
    const std::string patient = fmt::format("{}\\{}", text.patient_name, text.patient_birth_date);
    identifiers.set_patient_digest(
        std::string(model::view_as_text(model::compute_digest({model::view_as_bytes(patient)}))));
  }
  return identifiers;
}

PatientComparison compare_patients(const wire::ImageIdentifiers& first, const wire::ImageIdentifiers& second) {
  using enum PatientComparison;
  const auto is_same_identifier = [](const std::string& left, const std::string& right) {
    return left == right || list_stored_forms(left).contains(right) || list_stored_forms(right).contains(left);
  };
  const auto is_other_value = [](const std::string& left, const std::string& right) {
    return !left.empty() && !right.empty() && left != right;
  };
  const bool has_issuers = !first.issuer_of_patient_id().empty() && !second.issuer_of_patient_id().empty();
  if (!is_same_identifier(first.patient_id(), second.patient_id()) ||
      (has_issuers && !is_same_identifier(first.issuer_of_patient_id(), second.issuer_of_patient_id())) ||
      is_other_value(first.patient_issuer_uid(), second.patient_issuer_uid())) {
    return kDifferent;
  }
  if (first.patient_id().empty()) {
    return first.patient_digest().empty() || second.patient_digest().empty() ? kUnknown
           : first.patient_digest() == second.patient_digest()               ? kSame
                                                                             : kDifferent;
  }
  const bool is_other_person = is_other_value(first.name_tag(), second.name_tag()) &&
                               is_other_value(first.birth_date_tag(), second.birth_date_tag());
  const bool has_issuer_uids = !first.patient_issuer_uid().empty() && !second.patient_issuer_uid().empty();
  return is_other_person && !has_issuers && !has_issuer_uids ? kUnknown : kSame;
}

bool has_other_content(const wire::ImageIdentifiers& image, const imaging::DicomAttributes& answer) {
  std::string_view tags = image.content_tags();
  for (const std::string& value : list_content_values(convert_attributes_to_utf8(answer))) {
    if (!value.empty() && !tags.empty() && !tags.starts_with(compute_content_tag(value))) {
      return true;
    }
    tags.remove_prefix(std::min(kAttributeTagBytes, tags.size()));
  }
  return false;
}

std::string get_exposure_time(const imaging::DicomAttributes& attributes) {
  constexpr size_t kDigitCount = 14;
  std::string time = attributes.acquisition_time.empty() ? attributes.content_date + attributes.content_time
                                                         : attributes.acquisition_time;
  std::erase_if(time, std::not_fn(absl::ascii_isdigit));
  return time.size() < kDigitCount ? "" : time.substr(0, kDigitCount);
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
