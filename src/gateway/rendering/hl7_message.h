// The HL7 2.5.1 message of a result, and its acknowledgement. docs/reference/hl7.md lists the fields.
#pragma once

#include "gateway/core/site_findings.h"
#include "imaging/dicom_attributes.h"
#include "spool.pb.h"

namespace twinfer::gateway {

// MSH-3 to MSH-6. Each has the type HD, with "^" between its components.
struct Hl7Parties {
  std::string sending_application = "TWINFER";
  std::string sending_facility;
  std::string receiving_application;
  std::string receiving_facility;
};

inline constexpr size_t kControlIdLength = 20;

// MSH-10. Each depends only on `id`, so every attempt has the same one.
std::string get_control_id(RequestId id);
// `subject_index` selects one of list_sent_subjects().
std::string get_retraction_control_id(RequestId id, size_t subject_index);

struct ControlIdSource {
  // The range of the request ids that give the control ID.
  RequestId first_id;
  RequestId last_id;
  std::optional<size_t> subject_index;  // Of a retraction.
};
// Absent unless one of those two functions can return `control_id`.
std::optional<ControlIdSource> parse_control_id(const std::string& control_id);

// The text of `image` is in its own character set.
wire::Hl7Subject create_hl7_subject(const imaging::DicomAttributes& image);
// Follows from `image` if a release before spool format 6 has sent the message.
wire::Hl7Subject get_sent_subject(const wire::Delivery& delivery, const wire::ImageIdentifiers& image);
// That one, and then those of earlier transmissions.
std::vector<wire::Hl7Subject> list_sent_subjects(const wire::Delivery& delivery, const wire::ImageIdentifiers& image);
void record_sent_subject(const wire::Hl7Subject& subject, wire::Delivery& delivery);

// An ORU^R01 in UTF-8 for an ended request. It states only the priority kStat, and any other as a lower bound, so no
// message can lower a priority. The text of `image` is in its own character set.
std::string build_result_message(const Hl7Parties& parties, const ModelFindings& findings, const RequestRecord& record,
                                 const imaging::DicomAttributes& image, WorklistPriority priority);
// An ORU^R01 that marks each observation of the request's message as wrong. It depends on no result.
std::string build_retraction_message(const Hl7Parties& parties, const ModelFindings& findings,
                                     const RequestRecord& record, const wire::ImageIdentifiers& image,
                                     const wire::Hl7Subject& subject, const std::string& control_id,
                                     WorklistPriority priority);

// Has no text of the receiver, since that could name the patient.
struct Acknowledgement {
  std::string code;        // MSA-1, such as AA.
  std::string control_id;  // MSA-2.
  std::string error_code;  // ERR-3, or before HL7 2.5 ERR-1 or MSA-6, if it is a number.

  bool is_positive() const { return code == "AA" || code == "CA"; }
  std::string describe_refusal() const;
};

// Fails unless `message` has an MSH segment, and one MSA segment with a code of HL7 table 0008.
Result<Acknowledgement> parse_acknowledgement(std::string_view message);

}  // namespace twinfer::gateway
