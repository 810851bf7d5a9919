// The HL7 2.5.1 message of a result, and its acknowledgement. docs/reference/hl7.md lists the fields.
#pragma once

#include "gateway/core/site_findings.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {

// MSH-3 to MSH-6.
struct Hl7Parties {
  std::string sending_application = "TWINFER";
  std::string sending_facility;
  std::string receiving_application;
  std::string receiving_facility;
};

// MSH-10. Depends only on `id`, so every attempt has the same one.
std::string get_control_id(RequestId id);

// An ORU^R01 in UTF-8 for an ended request. The text of `image` is in its own character set.
std::string build_result_message(const Hl7Parties& parties, const ModelFindings& findings, const RequestRecord& record,
                                 const imaging::DicomAttributes& image, StudyPriority study_priority);

// Has no text of the receiver, since that could name the patient.
struct Acknowledgement {
  std::string code;        // MSA-1, such as AA.
  std::string control_id;  // MSA-2.
  std::string error_code;  // ERR-3, if it is a number.

  bool is_positive() const { return code == "AA" || code == "CA"; }
};

// Fails unless `message` has an MSH segment, and one MSA segment with a code of HL7 table 0008.
Result<Acknowledgement> parse_acknowledgement(std::string_view message);

}  // namespace twinfer::gateway
