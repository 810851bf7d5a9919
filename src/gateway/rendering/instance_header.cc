#include "gateway/rendering/instance_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmdata/dcvrtm.h>
#include <dcmtk/dcmsr/codes/dcm.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/resend_identity.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/dicom/character_set.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;

constexpr size_t kMaxUidLength = 64;

// Starts a delivery context. Those of release 0.2.0 have the second prefix, and those of 0.1.0 none.
constexpr std::string_view kContextPrefix = "3:";
constexpr std::string_view kFormerContextPrefix = "2:";

// What the UIDs depend on for a report of release 0.1.0 or 0.2.0, which may already have been sent.
std::string get_report_identity(const RequestRecord& record, const DicomAttributes& source, bool covers_attributes) {
  const std::string outcome = record.state == RequestState::kSucceeded && record.superseded_ids.empty()
                                  ? fmt::format("{}", fmt::join(record.logits_fixed_point, ","))
                                  : record.id.to_hex();
  std::string identity = fmt::format("{}\\{}\\{}", record.version->id.to_hex(), outcome, get_instance_key(source));
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    if (const std::string& value = source.*field.member;
        covers_attributes && field.is_shared_by_study && !value.empty()) {
      identity += fmt::format("\\{}{}:{}", field.tag.toString(), value.size(), value);
    }
  }
  return identity;
}

// The offset applies to every time in an instance, so the report's own times follow the image's. Without a valid one
// they are the gateway's local time, like the study's.
std::tm convert_to_study_time(WallTime time, DcmItem& dataset) {
  const std::time_t seconds = std::chrono::system_clock::to_time_t(time);
  const std::string offset = imaging::get_string(dataset, DCM_TimezoneOffsetFromUTC);
  if (double hours = 0; DcmTime::getTimeZoneFromString(offset, hours).good()) {
    return fmt::gmtime(seconds + std::lround(hours * 3600));
  }
  dataset.findAndDeleteElement(DCM_TimezoneOffsetFromUTC);
  return fmt::localtime(seconds);
}

Status copy_study_attributes(const DicomAttributes& source, DcmItem& dataset) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    // An empty character set is invalid. The other attributes may or must be present when empty.
    if (field.is_shared_by_study && (field.tag != DCM_SpecificCharacterSet || !source.character_set.empty())) {
      TWINFER_RETURN_IF_ERROR(put_strings(dataset, {{field.tag, source.*field.member}}));
    }
  }
  return {};
}

// Sorts the results of a series like their images. Most devices give each view a series with the instance number 1.
std::string derive_instance_number(const DicomAttributes& source) {
  uint32_t series_number = 0;
  uint32_t instance_number = 0;
  series_number = absl::SimpleAtoi(source.series_number, &series_number) ? series_number % 1'000'000 : 0;
  instance_number = absl::SimpleAtoi(source.instance_number, &instance_number) ? instance_number % 1000 : 1;
  return std::to_string(series_number * 1000 + instance_number);
}

// Gives `parent` an item of `sequence` with the values that `source` had there, if it had any.
Status copy_sequence_item(const DicomAttributes& source, const DcmTagKey& sequence, DcmItem& parent) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    if (DcmItem* item = nullptr; field.sequence == sequence && !(source.*field.member).empty()) {
      TWINFER_CHECK(parent.findOrCreateSequenceItem(sequence, item).good());
      TWINFER_RETURN_IF_ERROR(put_strings(*item, {{field.tag, source.*field.member}}));
    }
  }
  return {};
}

// The SR Document General module requires every attribute, even if it is empty.
Status write_referenced_request(const DicomAttributes& source, DcmItem& dataset) {
  DcmItem* request = nullptr;
  TWINFER_CHECK(dataset.findOrCreateSequenceItem(DCM_ReferencedRequestSequence, request).good());
  request->insertEmptyElement(DCM_ReferencedStudySequence);
  request->insertEmptyElement(DCM_RequestedProcedureCodeSequence);
  TWINFER_RETURN_IF_ERROR(copy_sequence_item(source, DCM_IssuerOfAccessionNumberSequence, *request));
  return put_strings(*request, {{DCM_StudyInstanceUID, source.study_instance_uid},
                                {DCM_AccessionNumber, imaging::get_verbatim_string(dataset, DCM_AccessionNumber)},
                                {DCM_PlacerOrderNumberImagingServiceRequest, source.placer_order_number},
                                {DCM_FillerOrderNumberImagingServiceRequest, source.filler_order_number},
                                {DCM_RequestedProcedureID, source.requested_procedure_id},
                                {DCM_RequestedProcedureDescription, source.requested_procedure_description}});
}

}  // namespace

// Anonymizers write UIDs with letters, which a PACS accepts. DCMTK would write a value with a leading "=" as the UID of
// that name.
Status check_uids(const DicomAttributes& attributes) {
  const auto is_allowed = [](char character) { return absl::ascii_isgraph(character) && character != '\\'; };
  for (const auto& [tag, uid] : {std::pair(DCM_SOPClassUID, attributes.sop_class_uid),
                                 {DCM_SOPInstanceUID, attributes.sop_instance_uid},
                                 {DCM_SeriesInstanceUID, attributes.series_instance_uid},
                                 {DCM_StudyInstanceUID, attributes.study_instance_uid}}) {
    if (uid.empty() || uid.size() > kMaxUidLength || uid.starts_with('=') || !std::ranges::all_of(uid, is_allowed)) {
      return imaging::make_attribute_error(tag, uid.empty() ? "is missing" : "is invalid");
    }
  }
  return {};
}

std::string encode_delivery_context(const DicomAttributes& source) {
  return std::string(kContextPrefix) + imaging::serialize_dicom_attributes(source);
}

Result<DicomAttributes> decode_delivery_context(std::string_view delivery_context) {
  const bool has_prefix =
      delivery_context.starts_with(kContextPrefix) || delivery_context.starts_with(kFormerContextPrefix);
  delivery_context.remove_prefix(has_prefix ? kContextPrefix.size() : 0);
  return imaging::parse_dicom_attributes(delivery_context);
}

Result<ReportSubject> parse_subject(const RequestRecord& record, std::string_view delivery_context) {
  TWINFER_ASSIGN_OR_RETURN(DicomAttributes source, decode_delivery_context(delivery_context));
  TWINFER_RETURN_IF_ERROR(check_uids(source));
  std::string identity = delivery_context.starts_with(kContextPrefix)
                             ? record.id.to_hex()
                             : get_report_identity(record, source, delivery_context.starts_with(kFormerContextPrefix));
  const bool shares_series = !record.series_key.empty() && record.state != RequestState::kFailed;
  return ReportSubject{std::move(source), identity, shares_series ? record.series_key : identity};
}

std::string derive_uid(std::string_view purpose, const std::string& identity) {
  model::Digest digest = model::compute_digest({model::view_as_bytes(fmt::format("{}\\{}", purpose, identity))});
  digest[6] = (digest[6] & 0x0f) | 0x80;
  digest[8] = (digest[8] & 0x3f) | 0x80;
  __uint128_t uuid = 0;
  for (size_t index = 0; index < sizeof(uuid); ++index) {
    uuid = uuid << 8 | digest[index];
  }
  return fmt::format("2.25.{}", uuid);
}

bool is_derived_uid(std::string_view uid) {
  constexpr std::string_view kUuidRoot = "2.25.";
  absl::uint128 uuid;
  return uid.starts_with(kUuidRoot) && absl::SimpleAtoi(std::string(uid.substr(kUuidRoot.size())), &uuid) &&
         (absl::Uint128High64(uuid) >> 12 & 0xf) == 8;
}

std::string format_report_description(const model::Manifest& manifest) {
  return fmt::format("Model scores: {:.48}", manifest.name);
}

ResultInstance derive_report_instance(const std::string& identity, const std::string& series_identity) {
  return {UID_EnhancedSRStorage, derive_uid("series", series_identity), derive_uid("instance", identity)};
}

ResultInstance derive_overlay_instance(const std::string& identity, const std::string& series_identity) {
  return {UID_SecondaryCaptureImageStorage, derive_uid("overlay series", series_identity),
          derive_uid("overlay instance", identity)};
}

Status put_strings(DcmItem& item, std::initializer_list<std::pair<DcmTagKey, std::string>> values) {
  for (const auto& [tag, value] : values) {
    if (item.putAndInsertOFStringArray(tag, value).bad()) {
      return imaging::make_attribute_error(tag, "cannot be written");
    }
  }
  return {};
}

Status write_study_header(const DicomAttributes& source, WallTime content_time, DcmItem& dataset) {
  TWINFER_RETURN_IF_ERROR(copy_study_attributes(source, dataset));
  const std::tm time = convert_to_study_time(content_time, dataset);
  return put_strings(dataset, {{DCM_InstanceNumber, "1"},
                               {DCM_Manufacturer, "twinfer"},
                               {DCM_SoftwareVersions, TWINFER_VERSION},
                               {DCM_ContentDate, fmt::format("{:%Y%m%d}", time)},
                               {DCM_ContentTime, fmt::format("{:%H%M%S}", time)}});
}

Status write_instance_header(const RequestRecord& record, const DicomAttributes& source, DcmItem& dataset) {
  TWINFER_RETURN_IF_ERROR(write_study_header(source, record.end_time, dataset));
  TWINFER_RETURN_IF_ERROR(put_strings(dataset, {{DCM_InstanceNumber, derive_instance_number(source)}}));
  DcmItem* equipment = nullptr;
  TWINFER_CHECK(dataset.findOrCreateSequenceItem(DCM_ContributingEquipmentSequence, equipment).good());
  DSRCodedEntryValue(CODE_DCM_ProcessingEquipment).writeSequence(*equipment, DCM_PurposeOfReferenceCodeSequence);
  return put_strings(*equipment, {{DCM_Manufacturer, "twinfer"},
                                  {DCM_ManufacturerModelName, record.version->manifest.name},
                                  {DCM_SoftwareVersions, record.is_unbound ? "" : record.version->id.to_hex()}});
}

bool has_same_order(const DicomAttributes& source, DcmItem& dataset) {
  const auto decode_number = [](const std::string& character_set, const std::string& number) {
    return normalize_identifier(imaging::convert_value_to_utf8(character_set, DCM_AccessionNumber, number));
  };
  return decode_number(source.character_set, source.accession_number) ==
         decode_number(imaging::get_string(dataset, DCM_SpecificCharacterSet),
                       imaging::get_verbatim_string(dataset, DCM_AccessionNumber));
}

Status write_order_attributes(const DicomAttributes& source, DcmItem& dataset) {
  TWINFER_RETURN_IF_ERROR(copy_sequence_item(source, DCM_IssuerOfPatientIDQualifiersSequence, dataset));
  if (!has_same_order(source, dataset)) {
    return {};
  }
  TWINFER_RETURN_IF_ERROR(copy_sequence_item(source, DCM_IssuerOfAccessionNumberSequence, dataset));
  if ((source.requested_procedure_id + source.placer_order_number + source.filler_order_number).empty()) {
    return {};
  }
  if (imaging::get_string(dataset, DCM_Modality) == "SR") {
    return write_referenced_request(source, dataset);
  }
  DicomAttributes procedure = source;  // An image's item has no order numbers.
  procedure.placer_order_number = procedure.filler_order_number = "";
  return copy_sequence_item(procedure, DCM_RequestAttributesSequence, dataset);
}

}  // namespace twinfer::gateway
