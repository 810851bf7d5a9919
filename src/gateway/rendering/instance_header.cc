#include "gateway/rendering/instance_header.h"

#include <absl/strings/ascii.h>
#include <dcmtk/dcmdata/dcuid.h>
#include <dcmtk/dcmdata/dcvrtm.h>
#include <dcmtk/dcmsr/codes/dcm.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "gateway/core/resend_identity.h"
#include "imaging/dicom/attribute_fields.h"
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
  return ReportSubject{std::move(source), std::move(identity)};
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

ResultInstance derive_report_instance(const std::string& identity) {
  return {UID_EnhancedSRStorage, derive_uid("series", identity), derive_uid("instance", identity)};
}

ResultInstance derive_overlay_instance(const std::string& identity) {
  return {UID_SecondaryCaptureImageStorage, derive_uid("overlay series", identity),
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
  DcmItem* equipment = nullptr;
  TWINFER_CHECK(dataset.findOrCreateSequenceItem(DCM_ContributingEquipmentSequence, equipment).good());
  DSRCodedEntryValue(CODE_DCM_ProcessingEquipment).writeSequence(*equipment, DCM_PurposeOfReferenceCodeSequence);
  return put_strings(*equipment, {{DCM_Manufacturer, "twinfer"},
                                  {DCM_ManufacturerModelName, record.version->manifest.name},
                                  {DCM_SoftwareVersions, record.version->id.to_hex()}});
}

}  // namespace twinfer::gateway
