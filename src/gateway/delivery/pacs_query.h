// Asks the PACS, which is the authority on whose image an image is. See journal/pacs-query.md.
// All queries are hierarchical, as every Study Root SCP supports them. No error or cause has a patient identifier.
#pragma once

#include "gateway/delivery/pacs_client.h"
#include "gateway/reconciliation/study_priority.h"
#include "imaging/dicom_attributes.h"
#include "imaging/eligibility.h"
#include "spool.pb.h"

namespace twinfer::gateway {

struct InstanceUids {
  std::string study_instance_uid;
  std::string series_instance_uid;  // Empty: any series of the study.
  std::string sop_instance_uid;
};

enum class ImageState : uint8_t {
  kPresent,      // The study has the image, and is under the image's patient only.
  kAbsent,       // The PACS lacks the image in that study.
  kConflicting,  // The study has the image, but is under another patient or several; or its view differs.
  kFailed,       // The PACS has given no complete answer.
};

inline const char* get_name(ImageState state) {
  return std::array{"present", "absent", "conflicting", "query_failed"}.at(size_t(state));
}

struct ImageVerdict {
  ImageState state = ImageState::kFailed;
  std::string cause;       // Empty with kPresent.
  bool has_image = false;  // The IMAGE query had a match, and none with an excluded view.
  QueryMatches studies;    // With `has_image`: the STUDY query's matches, with the patients' attributes.
};

using QueryKeys = std::vector<std::pair<DcmTagKey, std::string>>;

// `keys` are in UTF-8, and one with an empty value is only returned. Omits a match that has another value for a key,
// since a PACS may ignore it, or read a character of it as a wildcard. The text of a match may have lost characters.
Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout);

Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout);

// The study's instances, except for the series of documents. Sends a SERIES query, and an IMAGE query for each series.
Result<PacsImages> list_study_images(PacsClient& client, const std::string& study_uid, std::chrono::seconds timeout);
// Those of `images` that the PACS has in any series of their study. Queries each by its UID.
Result<PacsImages> find_images(PacsClient& client, std::span<const wire::ImageIdentifiers> images,
                               std::chrono::seconds timeout);

// Sends an IMAGE query and a STUDY query, because an SCP need not return the patient at the IMAGE level. Unless
// the answer is in UTF-8, further STUDY queries let the PACS compare the patient's identifiers. A View Position that
// the PACS has corrected to one outside `views` gives kConflicting.
ImageVerdict verify_image(PacsClient& client, const wire::ImageIdentifiers& image, const imaging::TermSet& views,
                          std::chrono::seconds timeout);

// Also lets the PACS compare the name of a patient without an ID. With kPresent, the match has the patient's name,
// birth date and sex and the accession number only where they are confirmed updates of `image`.
ImageVerdict verify_image(PacsClient& client, const imaging::DicomAttributes& image, const imaging::TermSet& views,
                          std::chrono::seconds timeout);

// Gives `instance` the updates in `study`, which is the match of the preceding function, so that it reverts none in the
// PACS, and the PACS's padding of the Patient ID. Converts `instance` to UTF-8 if a new value needs that.
Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance);

}  // namespace twinfer::gateway
