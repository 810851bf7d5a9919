#include <dcmtk/dcmdata/dcdatset.h>

#include <nlohmann/json.hpp>

#include "imaging/dicom/attribute_fields.h"

namespace twinfer::imaging {
namespace {

// Far above the standard's limits, so that a file cannot fill a spool through one attribute.
constexpr size_t kMaxValueByteCount = 1024;
constexpr const char* kSerializationFormat = "twinfer-dicom-attributes/1";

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
      {DCM_ReferringPhysicianName, &DicomAttributes::referring_physician_name, true}};
  return fields;
}

Result<DicomAttributes> read_dicom_attributes(std::string_view file_contents) {
  TWINFER_ASSIGN_OR_RETURN(const auto file, parse_dicom_file(file_contents, DCM_PixelData));
  DicomAttributes attributes;
  for (const AttributeField& field : get_attribute_fields()) {
    attributes.*field.member = get_string(*file->getDataset(), field.tag);
    if ((attributes.*field.member).size() > kMaxValueByteCount) {
      return make_attribute_error(field.tag, fmt::format("is longer than {} bytes", kMaxValueByteCount));
    }
  }
  return attributes;
}

// A CBOR map from tags to values.
std::string serialize_dicom_attributes(const DicomAttributes& attributes) {
  nlohmann::json values = nlohmann::json::object();
  for (const AttributeField& field : get_attribute_fields()) {
    const std::string& value = attributes.*field.member;
    values[field.tag.toString()] = nlohmann::json::binary({value.begin(), value.end()});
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
    DicomAttributes attributes;
    for (const AttributeField& field : get_attribute_fields()) {
      const auto& bytes = document.at("values").at(field.tag.toString()).get_binary();
      (attributes.*field.member).assign(bytes.begin(), bytes.end());
    }
    return attributes;
  } catch (const nlohmann::json::exception&) {
    return make_error(ErrorCode::kDataLoss, "serialized DICOM attributes are corrupt");
  }
}

}  // namespace twinfer::imaging
