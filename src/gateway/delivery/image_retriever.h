// Retrieves instances by C-GET where C-FIND cannot decide. Only a decoder process parses them.
// See journal/image-evidence.md.
#pragma once

#include "gateway/delivery/pacs_query.h"
#include "gateway/intake/request_service.h"

namespace twinfer::gateway {

struct RetrievedImage {
  imaging::DicomAttributes attributes;
  std::string input_checksum;  // Under the retriever's version. Empty if the pixels cannot be decoded.
  std::shared_ptr<const imaging::Preview> preview;  // With that checksum, if the retriever needs it.
};

// For one attempt or recheck of one request. Each result is empty if the PACS allows no retrieval, and omits a file
// that cannot be read. The references outlive it.
class ImageRetriever {
 public:
  // `version` may be null.
  ImageRetriever(PacsClient& client, RequestService& service, Priority priority, const model::ModelVersion* version,
                 std::string sop_class_uid, std::chrono::seconds timeout, bool needs_preview = false)
      : client_(client),
        service_(service),
        claimant_{priority, "retrievals"},
        version_(version),
        sop_class_uid_(std::move(sop_class_uid)),
        timeout_(timeout),
        needs_preview_(needs_preview) {}

  // A PACS may have several files with the same UIDs, under different patients.
  Result<std::vector<std::string>> retrieve_files(const InstanceUids& uids);
  // The same, decoded. Retrieves each instance once.
  Result<std::vector<RetrievedImage>> retrieve_images(const InstanceUids& uids);
  Result<std::vector<imaging::DicomAttributes>> retrieve_attributes(const InstanceUids& uids);
  bool has_retrieved(const InstanceUids& uids) const { return images_.contains(get_cache_key(uids)); }
  // The Key Object Selections of one series.
  Result<std::vector<imaging::DicomAttributes>> retrieve_selections(const std::string& study_uid,
                                                                    const std::string& series_uid);

 private:
  static std::string get_cache_key(const InstanceUids& uids) {
    return uids.study_instance_uid + '\\' + uids.sop_instance_uid;
  }
  Result<std::vector<std::string>> send_request(const char* level, const QueryKeys& keys,
                                                const std::string& sop_class_uid);

  PacsClient& client_;
  RequestService& service_;
  const Claimant claimant_;
  const model::ModelVersion* const version_;
  const std::string sop_class_uid_;
  const std::chrono::seconds timeout_;
  const bool needs_preview_;
  std::map<std::string, std::vector<RetrievedImage>> images_;
};

}  // namespace twinfer::gateway
