// Asks the PACS, which is the authority on whose image an image is. See journal/pacs-query.md and
// journal/image-evidence.md. No error or cause has a patient identifier.
#pragma once

#include "gateway/delivery/pacs_query.h"
#include "imaging/dicom_attributes.h"
#include "imaging/eligibility.h"
#include "spool.pb.h"

namespace twinfer::gateway {

enum class ImageState : uint8_t {
  kPresent,      // The study has the image, and is under the image's patient only.
  kAbsent,       // The PACS lacks the image in that study.
  kConflicting,  // The study has the image, but under another patient or several, or not as it was scored.
  kFailed,       // The PACS has given no complete answer.
};

inline const char* get_name(ImageState state) {
  return std::array{"present", "absent", "conflicting", "query_failed"}.at(size_t(state));
}

struct ImageVerdict {
  ImageState state = ImageState::kFailed;
  std::string cause;       // Empty with kPresent.
  bool has_image = false;  // The study has the image, and nothing shows that its result is wrong.
  // The rest is only for `has_image`.
  bool has_several_patients = false;  // Also if the image and the study have different ones.
  // The STUDY match. With kPresent and the image's attributes, it has the patient's name, birth date, sex and issuer
  // and the accession number only where they are confirmed updates.
  std::unique_ptr<DcmDataset> study;
  bool has_other_pixels = false;        // Without `has_image`: the instance is there, under its patient.
  imaging::DicomAttributes attributes;  // What the IMAGE matches have.
  std::string accession_number;         // In UTF-8. The image's, or else its study's. Empty if the PACS returns none.
  std::optional<Duration> max_delay;    // For a report: `cause` ends by then.
};

inline InstanceUids get_instance_uids(const wire::ImageIdentifiers& image) {
  return {image.study_instance_uid(), image.series_instance_uid(), image.sop_instance_uid()};
}

// The attributes of the PACS's files with the UIDs. Empty if it allows no retrieval.
using AttributeRetriever = std::function<Result<std::vector<imaging::DicomAttributes>>(const InstanceUids&)>;

struct ImageQuery {
  wire::ImageIdentifiers image;  // query_image() sets an empty Series Instance UID.
  // Null in a recheck. Otherwise the PACS also compares the name of a patient without an ID.
  const imaging::DicomAttributes* source = nullptr;
  imaging::TermSet views = {imaging::kAnyTerm};  // Another one that the PACS has set gives kConflicting.
  std::chrono::seconds timeout{};
  bool is_correction = false;                  // The PACS may still index the attributes of the former version.
  std::set<std::string> former_order_digests;  // With `source`: those of the versions that it supersedes.
  AttributeRetriever retrieve_attributes;      // For what the answers leave open.
};

// Sends an IMAGE query for the image, and a STUDY query for its patient. A PACS may answer that from any instance, also
// from a former report, so a further IMAGE query asks for the image's own patient, which an SCP need not return. Unless
// an answer is in UTF-8, further queries let the PACS compare the patient's identifiers. Never returns kFailed.
Result<ImageVerdict> query_image(PacsClient& client, ImageQuery& query);

// A PACS may return one match for each location of a study.
size_t count_distinct_patients(const QueryMatches& studies);

// Gives `instance` the updates in ImageVerdict::study except for the issuer, so that it reverts none in the PACS, and
// the PACS's padding of the Patient ID. Converts `instance` to UTF-8 if a new value needs that.
Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance);
// For an instance that returns to the source PACS, which may derive a missing issuer from the name and the birth date.
Status copy_supplemented_issuer(DcmDataset& study, DcmDataset& instance);

}  // namespace twinfer::gateway
