// The attributes of a DICOM instance that select it for inference and file its report in the same study.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace twinfer::imaging {

inline constexpr const char* kAllInstances = "*";

// These identify a patient: none belongs in a log, a metric or an error message. An absent attribute is empty.
struct DicomAttributes {
  std::string sop_class_uid;
  std::string sop_instance_uid;
  std::string series_instance_uid;
  std::string study_instance_uid;
  std::string modality;
  std::string body_part;
  std::string view_position;
  std::string photometric_interpretation;
  std::string requested_priority;  // At the top level, or in RequestAttributesSequence.
  // Further evidence for eligibility. A code sequence is its items' values and meanings, separated by backslashes.
  std::string image_type;
  std::string conversion_type;
  std::string presentation_intent;
  std::string quality_control_image;
  std::string quality_control_subject;
  std::string anatomic_region;
  std::string view_code;
  std::string patient_orientation;
  std::string patient_position;
  std::string patient_posture;  // The modifiers of Patient Orientation Code Sequence.
  std::string series_description;
  std::string protocol_name;
  std::string processing_description;
  // The encoding of the values below, which are the file's own bytes.
  std::string character_set;
  std::string patient_name;
  std::string patient_id;
  std::string issuer_of_patient_id;
  std::string patient_birth_date;
  std::string patient_sex;
  std::string study_date;
  std::string study_time;
  std::string study_id;
  std::string study_description;
  std::string accession_number;
  std::string referring_physician_name;
  std::string timezone_offset;
  std::string document_title;    // The code sequence that tells a rejection note from other key object selections.
  std::string acquisition_time;  // YYYYMMDDHHMMSS with an optional UTC offset, or empty.
  std::string patient_identity_removed;
  // The instances that a document refers to, separated by backslashes.
  std::string evidence_uids;
  // The rest is empty where the file has a value that is too long, or one in a sequence that is not ASCII.
  std::string series_number;
  std::string instance_number;
  std::string station_name;
  std::string device_model_name;
  std::string content_date;
  std::string content_time;
  std::string lossy_compression;  // Also "01" for a file in a transfer syntax that may be lossy.
  std::string row_count;
  std::string column_count;
  // Of Issuer of Patient ID Qualifiers Sequence.
  std::string patient_issuer_uid;
  std::string patient_issuer_uid_type;
  // Of Issuer of Accession Number Sequence.
  std::string accession_issuer_name;
  std::string accession_issuer_uid;
  std::string accession_issuer_uid_type;
  // Of the item of Request Attributes Sequence for the accession number, or else of the top level.
  std::string requested_procedure_id;
  std::string requested_procedure_description;
  std::string placer_order_number;
  std::string filler_order_number;

  bool operator==(const DicomAttributes&) const = default;
};

// Recognises a DICOM file by its first bytes, with or without preamble and file meta information.
bool is_dicom(std::string_view file_contents);

// Parses the file up to its pixel data. With `is_prefix`, `file_contents` is only the file's start, and the function
// fails unless the pixel data begins within it.
Result<DicomAttributes> read_dicom_attributes(std::string_view file_contents, bool is_prefix = false);

// Binary, for a pipe or a private spool.
std::string serialize_dicom_attributes(const DicomAttributes& attributes);
Result<DicomAttributes> parse_dicom_attributes(std::string_view serialized);

}  // namespace twinfer::imaging
