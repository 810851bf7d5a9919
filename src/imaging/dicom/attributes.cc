#include <absl/strings/ascii.h>
#include <dcmtk/dcmdata/dcdatset.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "imaging/dicom/attribute_fields.h"

namespace twinfer::imaging {
namespace {

// Far above the standard's limits, so that a file cannot fill a spool through one attribute.
constexpr size_t kMaxValueByteCount = 1024;
constexpr const char* kSerializationFormat = "twinfer-dicom-attributes/1";
constexpr int kMaxCodeCount = 4;

std::string read_codes(DcmItem& dataset, const DcmTagKey& sequence) {
  std::vector<std::string> values;
  DcmItem* item = nullptr;
  for (int index = 0; index < kMaxCodeCount && dataset.findAndGetSequenceItem(sequence, item, index).good(); ++index) {
    values.push_back(get_string(*item, DCM_CodeValue));
    values.push_back(get_string(*item, DCM_CodeMeaning));
  }
  std::erase(values, "");
  return fmt::to_string(fmt::join(values, "\\"));
}

// YYYYMMDDHHMMSS, since an archive may rewrite a fraction or a separator, and then the value's UTC offset if it has
// one. Empty if the image states less.
std::string read_acquisition_time(DcmItem& dataset) {
  constexpr size_t kDigitCount = 14;
  constexpr size_t kOffsetLength = 5;
  std::string time;
  for (std::string value : {get_string(dataset, DCM_AcquisitionDate) + get_string(dataset, DCM_AcquisitionTime),
                            get_string(dataset, DCM_AcquisitionDateTime)}) {
    std::erase_if(value, [](char character) { return character == '.' || character == ':'; });
    const size_t digit_count = std::min(value.find_first_not_of("0123456789"), value.size());
    const std::string offset = value.substr(digit_count);
    const bool has_offset = offset.size() == kOffsetLength && (offset[0] == '+' || offset[0] == '-') &&
                            offset.find_first_not_of("0123456789", 1) == std::string::npos;
    if (digit_count >= kDigitCount && (time.empty() || has_offset)) {
      time = value.substr(0, kDigitCount) + (has_offset ? offset : "");
    }
  }
  return time;
}

std::string read_evidence_uids(DcmItem& dataset) {
  DcmSequenceOfItems* studies = nullptr;
  if (dataset.findAndGetSequence(DCM_CurrentRequestedProcedureEvidenceSequence, studies).bad()) {
    return "";
  }
  std::string uids;
  for (DcmStack stack; studies->nextObject(stack, OFTrue).good();) {
    if (OFString uid; stack.top()->getTag() == DCM_ReferencedSOPInstanceUID && stack.top()->isLeaf() &&
                      static_cast<DcmElement*>(stack.top())->getOFString(uid, 0).good()) {
      uids += (uids.empty() ? "" : "\\") + uid;
    }
  }
  return uids;
}

std::string read_field(DcmItem& dataset, const DcmTagKey& tag) {
  if (tag == DCM_CurrentRequestedProcedureEvidenceSequence) {
    return read_evidence_uids(dataset);
  }
  if (tag == DCM_AcquisitionDateTime) {
    return read_acquisition_time(dataset);
  }
  if (tag == DCM_PatientOrientationModifierCodeSequence) {
    DcmItem* orientation = nullptr;
    return dataset.findAndGetSequenceItem(DCM_PatientOrientationCodeSequence, orientation).good()
               ? read_codes(*orientation, tag)
               : "";
  }
  if (tag == DCM_AnatomicRegionSequence || tag == DCM_ViewCodeSequence || tag == DCM_ConceptNameCodeSequence) {
    return read_codes(dataset, tag);
  }
  std::string value = get_string(dataset, tag);
  DcmSequenceOfItems* requests = nullptr;
  if (tag == DCM_RequestedProcedurePriority &&
      dataset.findAndGetSequence(DCM_RequestAttributesSequence, requests).good()) {
    for (DcmObject* request = nullptr; (request = requests->nextInContainer(request)) != nullptr;) {
      const std::string priority = get_string(*static_cast<DcmItem*>(request), tag);
      value = value.empty() || priority == "STAT" ? priority : value;
    }
  }
  return value;
}

// The first item of `sequence`, or null. An image may serve several orders, so an item of Request Attributes Sequence
// must have the image's accession number, or else none.
DcmItem* find_field_item(DcmItem& dataset, const DcmTagKey& sequence) {
  const std::string accession_number = get_string(dataset, DCM_AccessionNumber);
  DcmSequenceOfItems* items = nullptr;
  if (dataset.findAndGetSequence(sequence, items).bad()) {
    return nullptr;
  }
  DcmItem* unnumbered_item = nullptr;
  for (DcmItem* item = nullptr; (item = dynamic_cast<DcmItem*>(items->nextInContainer(item))) != nullptr;) {
    const std::string number = get_string(*item, DCM_AccessionNumber);
    if (sequence != DCM_RequestAttributesSequence || accession_number.empty() || number == accession_number) {
      return item;
    }
    unnumbered_item = unnumbered_item == nullptr && number.empty() ? item : unnumbered_item;
  }
  return unnumbered_item;
}

// Text in a sequence could not follow an instance's conversion to UTF-8.
std::string read_optional_field(DcmItem& dataset, const AttributeField& field) {
  constexpr size_t kMaxOptionalValueBytes = 199;
  DcmItem* item = find_field_item(dataset, field.sequence);
  std::string value = item != nullptr ? get_string(*item, field.tag) : "";
  if (value.empty() && (field.sequence == DcmTagKey() || field.sequence == DCM_RequestAttributesSequence)) {
    value = get_string(dataset, field.tag);
  }
  const bool is_usable = field.sequence == DcmTagKey() || std::ranges::all_of(value, absl::ascii_isprint);
  return is_usable && value.size() <= kMaxOptionalValueBytes ? value : "";
}

std::string get_field_key(const AttributeField& field) {
  return (field.sequence == DcmTagKey() ? "" : field.sequence.toString()) + field.tag.toString();
}

}  // namespace

const std::vector<AttributeField>& get_attribute_fields() {
  static const std::vector<AttributeField> fields = {
      {DCM_SOPClassUID, &DicomAttributes::sop_class_uid},
      {DCM_SOPInstanceUID, &DicomAttributes::sop_instance_uid},
      {DCM_SeriesInstanceUID, &DicomAttributes::series_instance_uid},
      {DCM_Modality, &DicomAttributes::modality},
      {DCM_BodyPartExamined, &DicomAttributes::body_part},
      {DCM_ViewPosition, &DicomAttributes::view_position},
      {DCM_PhotometricInterpretation, &DicomAttributes::photometric_interpretation},
      {DCM_RequestedProcedurePriority, &DicomAttributes::requested_priority},
      {DCM_ImageType, &DicomAttributes::image_type},
      {DCM_ConversionType, &DicomAttributes::conversion_type},
      {DCM_PresentationIntentType, &DicomAttributes::presentation_intent},
      {DCM_QualityControlImage, &DicomAttributes::quality_control_image},
      {DCM_QualityControlSubject, &DicomAttributes::quality_control_subject},
      {DCM_AnatomicRegionSequence, &DicomAttributes::anatomic_region},
      {DCM_ViewCodeSequence, &DicomAttributes::view_code},
      {DCM_PatientOrientation, &DicomAttributes::patient_orientation},
      {DCM_PatientPosition, &DicomAttributes::patient_position},
      {DCM_PatientOrientationModifierCodeSequence, &DicomAttributes::patient_posture},
      {DCM_SeriesDescription, &DicomAttributes::series_description},
      {DCM_ProtocolName, &DicomAttributes::protocol_name},
      {DCM_AcquisitionDeviceProcessingDescription, &DicomAttributes::processing_description},
      {DCM_ConceptNameCodeSequence, &DicomAttributes::document_title},
      {DCM_AcquisitionDateTime, &DicomAttributes::acquisition_time},
      {DCM_PatientIdentityRemoved, &DicomAttributes::patient_identity_removed},
      {DCM_CurrentRequestedProcedureEvidenceSequence, &DicomAttributes::evidence_uids},
      {DCM_SpecificCharacterSet, &DicomAttributes::character_set, true},
      {DCM_StudyInstanceUID, &DicomAttributes::study_instance_uid, true},
      {DCM_PatientName, &DicomAttributes::patient_name, true},
      {DCM_PatientID, &DicomAttributes::patient_id, true},
      {DCM_IssuerOfPatientID, &DicomAttributes::issuer_of_patient_id, true},
      {DCM_PatientBirthDate, &DicomAttributes::patient_birth_date, true},
      {DCM_PatientSex, &DicomAttributes::patient_sex, true},
      {DCM_StudyDate, &DicomAttributes::study_date, true},
      {DCM_StudyTime, &DicomAttributes::study_time, true},
      {DCM_StudyID, &DicomAttributes::study_id, true},
      {DCM_StudyDescription, &DicomAttributes::study_description, true},
      {DCM_AccessionNumber, &DicomAttributes::accession_number, true},
      {DCM_ReferringPhysicianName, &DicomAttributes::referring_physician_name, true},
      {DCM_TimezoneOffsetFromUTC, &DicomAttributes::timezone_offset, true},
      {DCM_SeriesNumber, &DicomAttributes::series_number, false, true},
      {DCM_InstanceNumber, &DicomAttributes::instance_number, false, true},
      {DCM_StationName, &DicomAttributes::station_name, false, true},
      {DCM_ManufacturerModelName, &DicomAttributes::device_model_name, false, true},
      {DCM_ContentDate, &DicomAttributes::content_date, false, true},
      {DCM_ContentTime, &DicomAttributes::content_time, false, true},
      {DCM_LossyImageCompression, &DicomAttributes::lossy_compression, false, true},
      {DCM_Rows, &DicomAttributes::row_count, false, true},
      {DCM_Columns, &DicomAttributes::column_count, false, true},
      {DCM_UniversalEntityID, &DicomAttributes::patient_issuer_uid, false, true, false,
       DCM_IssuerOfPatientIDQualifiersSequence},
      {DCM_UniversalEntityIDType, &DicomAttributes::patient_issuer_uid_type, false, true, false,
       DCM_IssuerOfPatientIDQualifiersSequence},
      {DCM_LocalNamespaceEntityID, &DicomAttributes::accession_issuer_name, false, true, true,
       DCM_IssuerOfAccessionNumberSequence},
      {DCM_UniversalEntityID, &DicomAttributes::accession_issuer_uid, false, true, true,
       DCM_IssuerOfAccessionNumberSequence},
      {DCM_UniversalEntityIDType, &DicomAttributes::accession_issuer_uid_type, false, true, true,
       DCM_IssuerOfAccessionNumberSequence},
      {DCM_RequestedProcedureID, &DicomAttributes::requested_procedure_id, false, true, true,
       DCM_RequestAttributesSequence},
      {DCM_RequestedProcedureDescription, &DicomAttributes::requested_procedure_description, false, true, true,
       DCM_RequestAttributesSequence},
      {DCM_PlacerOrderNumberImagingServiceRequest, &DicomAttributes::placer_order_number, false, true, true,
       DCM_RequestAttributesSequence},
      {DCM_FillerOrderNumberImagingServiceRequest, &DicomAttributes::filler_order_number, false, true, true,
       DCM_RequestAttributesSequence}};
  return fields;
}

std::string get_verbatim_string(DcmItem& item, const DcmTagKey& tag) {
  OFString value;
  if (DcmElement* element = nullptr; item.findAndGetElement(tag, element).good()) {
    element->getOFStringArray(value, /*normalize=*/OFFalse);
  }
  return value.erase(value.find_last_not_of(std::string_view(" \0", 2)) + 1);
}

DicomAttributes read_attribute_fields(DcmItem& dataset) {
  DicomAttributes attributes;
  for (const AttributeField& field : get_attribute_fields()) {
    const bool is_copied_text =
        field.is_shared_by_study && DcmTag(field.tag).getVR().isAffectedBySpecificCharacterSet();
    attributes.*field.member = field.is_optional ? read_optional_field(dataset, field)
                               : is_copied_text  ? get_verbatim_string(dataset, field.tag)
                                                 : read_field(dataset, field.tag);
  }
  return attributes;
}

Result<DicomAttributes> read_dicom_attributes(std::string_view file_contents, bool is_prefix) {
  TWINFER_ASSIGN_OR_RETURN(const auto file, parse_dicom_file(file_contents, is_prefix ? DicomExtent::kHeaderOfPrefix
                                                                                      : DicomExtent::kHeader));
  DicomAttributes attributes = read_attribute_fields(*file->getDataset());
  if (DcmXfer(file->getDataset()->getOriginalXfer()).isLossy()) {
    attributes.lossy_compression = "01";
  }
  for (const AttributeField& field : get_attribute_fields()) {
    if ((attributes.*field.member).size() > kMaxValueByteCount && field.member != &DicomAttributes::evidence_uids) {
      return make_attribute_error(field.tag, fmt::format("is longer than {} bytes", kMaxValueByteCount));
    }
  }
  return attributes;
}

// A CBOR map from tags to values. A tag that the map lacks is an absent attribute.
std::string serialize_dicom_attributes(const DicomAttributes& attributes) {
  nlohmann::json values = nlohmann::json::object();
  for (const AttributeField& field : get_attribute_fields()) {
    const std::string& value = attributes.*field.member;
    if (!field.is_optional || !value.empty()) {
      values[get_field_key(field)] = nlohmann::json::binary({value.begin(), value.end()});
    }
  }
  std::string serialized;
  nlohmann::json::to_cbor({{"format", kSerializationFormat}, {"values", values}}, serialized);
  return serialized;
}

Result<DicomAttributes> parse_dicom_attributes(std::string_view serialized) {
  try {
    const nlohmann::json document = nlohmann::json::from_cbor(serialized);
    if (document.at("format") != kSerializationFormat) {
      return make_error(ErrorCode::kDataLoss, "serialized DICOM attributes have an unknown format");
    }
    const auto& values = document.at("values").get_ref<const nlohmann::json::object_t&>();
    DicomAttributes attributes;
    for (const AttributeField& field : get_attribute_fields()) {
      if (const auto value = values.find(get_field_key(field)); value != values.end()) {
        (attributes.*field.member).assign(value->second.get_binary().begin(), value->second.get_binary().end());
      }
    }
    return attributes;
  } catch (const nlohmann::json::exception&) {
    return make_error(ErrorCode::kDataLoss, "serialized DICOM attributes are corrupt");
  }
}

}  // namespace twinfer::imaging
