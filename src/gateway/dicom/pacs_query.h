// Asks the PACS, which is the authority on whose image an image is. See journal/pacs-query.md.
// All queries are hierarchical, as every Study Root SCP supports them. No error or cause has a patient identifier.
#pragma once

#include "gateway/dicom/pacs_client.h"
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
  kConflicting,  // The study has the image, but is under another patient, or under several.
  kFailed,       // The PACS has given no complete answer.
};

inline const char* get_name(ImageState state) {
  return std::array{"present", "absent", "conflicting", "query_failed"}.at(size_t(state));
}

struct ImageVerdict {
  ImageState state = ImageState::kFailed;
  std::string cause;       // Empty with kPresent.
  bool has_image = false;  // The IMAGE query had a match.
  QueryMatches studies;    // With `has_image`: the STUDY query's matches, with the patients' attributes.
};

using QueryKeys = std::vector<std::pair<DcmTagKey, std::string>>;

// A key with an empty value is only returned. Omits a match that has another value for one of `keys`, since a PACS may
// ignore a key, or read a character of it as a wildcard.
Result<QueryMatches> query_pacs(PacsClient& client, const char* level, const QueryKeys& keys,
                                std::chrono::seconds timeout);

Result<bool> has_instance(PacsClient& client, const InstanceUids& uids, std::chrono::seconds timeout);

// Sends an IMAGE query and a STUDY query, because an SCP need not return the patient at the IMAGE level.
ImageVerdict verify_image(PacsClient& client, const wire::ImageIdentifiers& image, std::chrono::seconds timeout);

// Gives `instance` the patient's name, birth date and sex and the accession number of the match `study`, so that it
// reverts no update in the PACS. Converts `instance` to UTF-8 if a new value needs that.
Status copy_patient_attributes(DcmDataset& study, DcmDataset& instance);

}  // namespace twinfer::gateway
