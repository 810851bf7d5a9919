#include "gateway/dicom/instance_header.h"

#include <dcmtk/dcmdata/dcvrtm.h>
#include <dcmtk/dcmsr/codes/dcm.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "gateway/dicom/resend_identity.h"
#include "imaging/dicom/attribute_fields.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

using imaging::DicomAttributes;

// Starts every delivery context except those of release 0.1.0.
constexpr std::string_view kContextPrefix = "2:";

// What the report's UIDs depend on. A report that release 0.1.0 may already have sent keeps its UIDs.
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

}  // namespace

std::string encode_delivery_context(const DicomAttributes& source) {
  return std::string(kContextPrefix) + imaging::serialize_dicom_attributes(source);
}

Result<DicomAttributes> decode_delivery_context(std::string_view delivery_context) {
  delivery_context.remove_prefix(delivery_context.starts_with(kContextPrefix) ? kContextPrefix.size() : 0);
  return imaging::parse_dicom_attributes(delivery_context);
}

Result<ReportSubject> parse_subject(const RequestRecord& record, std::string_view delivery_context) {
  const bool has_prefix = delivery_context.starts_with(kContextPrefix);
  TWINFER_ASSIGN_OR_RETURN(DicomAttributes source, decode_delivery_context(delivery_context));
  std::string identity = get_report_identity(record, source, /*covers_attributes=*/has_prefix);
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

void put_strings(DcmItem& item, std::initializer_list<std::pair<DcmTagKey, std::string>> values) {
  for (const auto& [tag, value] : values) {
    TWINFER_CHECK(item.putAndInsertOFStringArray(tag, value).good());
  }
}

void copy_study_attributes(const DicomAttributes& source, DcmItem& dataset) {
  for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
    // An empty character set is invalid. The other attributes may or must be present when empty.
    if (field.is_shared_by_study && (field.tag != DCM_SpecificCharacterSet || !source.character_set.empty())) {
      put_strings(dataset, {{field.tag, source.*field.member}});
    }
  }
}

void write_instance_header(const RequestRecord& record, const DicomAttributes& source, DcmItem& dataset) {
  copy_study_attributes(source, dataset);
  const std::tm end_time = convert_to_study_time(record.end_time, dataset);
  put_strings(dataset, {{DCM_InstanceNumber, "1"},
                        {DCM_Manufacturer, "twinfer"},
                        {DCM_SoftwareVersions, TWINFER_VERSION},
                        {DCM_ContentDate, fmt::format("{:%Y%m%d}", end_time)},
                        {DCM_ContentTime, fmt::format("{:%H%M%S}", end_time)}});
  DcmItem* equipment = nullptr;
  TWINFER_CHECK(dataset.findOrCreateSequenceItem(DCM_ContributingEquipmentSequence, equipment).good());
  put_strings(*equipment, {{DCM_Manufacturer, "twinfer"},
                           {DCM_ManufacturerModelName, record.version->manifest.name},
                           {DCM_SoftwareVersions, record.version->id.to_hex()}});
  DSRCodedEntryValue(CODE_DCM_ProcessingEquipment).writeSequence(*equipment, DCM_PurposeOfReferenceCodeSequence);
}

}  // namespace twinfer::gateway
