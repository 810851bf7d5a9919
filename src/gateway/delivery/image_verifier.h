// Compares a request's image with the PACS, before each report and in each recheck. It sends C-FIND, and retrieves
// instances only where that cannot decide. See journal/image-evidence.md. No step depends on the request's result.
#pragma once

#include "gateway/delivery/exposure_search.h"
#include "gateway/delivery/patient_query.h"
#include "gateway/intake/dicom_intake.h"

namespace twinfer::gateway {

struct RecheckVerdict : ImageVerdict {
  // With kPresent.
  ExposureCopies copies;
  std::vector<RequestId>
      former_result_ids;         // The expired requests whose results may be under a former patient or order.
  bool may_be_excluded = false;  // Nothing shows whether the PACS has an ineligible correction that has arrived.
  bool may_be_rejected = false;  // A note under another patient lists the image, or else a former version of it.
  std::optional<wire::Hl7Subject> file_subject;  // Of the PACS's only file of the image, if that was retrieved.
};

// Does nothing if `ids` is empty, or if `state` has another alert.
void set_former_result_alert(std::span<const RequestId> ids, wire::RecheckState& state);

// Thread-safe. The references outlive it.
class ImageVerifier {
 public:
  ImageVerifier(const DicomConfig& config, RequestService& service, DicomIntake& intake);

  // `source` has the attributes of the image of the request `id`. An error gives kFailed.
  ImageVerdict verify_report(PacsClient& client, RequestId id, const imaging::DicomAttributes& source,
                             std::chrono::seconds timeout);
  // With `searches_study`, the image may be in any series.
  Result<RecheckVerdict> verify_sent_report(PacsClient& client, const RecheckedRequest& request, bool searches_study,
                                            std::chrono::seconds timeout);
  // Submits the PACS's file of the request's image, like a resend. Does nothing if the PACS allows no retrieval.
  Status resubmit_image(PacsClient& client, const RecheckedRequest& request, std::chrono::seconds timeout);
  // From the PACS's file of the image with `source`. Null unless it allows a retrieval, and has the scored pixels.
  Result<std::shared_ptr<const imaging::Preview>> retrieve_preview(PacsClient& client, const RequestRecord& record,
                                                                   const imaging::DicomAttributes& source,
                                                                   std::chrono::seconds timeout);

 private:
  // `may_be_outdated`: the PACS may have other pixels, which no query shows.
  Result<RecheckVerdict> verify_image(PacsClient& client, const RecheckedRequest& request, ImageQuery query,
                                      bool may_be_outdated);

  // For a recheck that has found the image under another patient, as after a merge. Absent unless its result is wrong.
  Result<std::optional<ImageVerdict>> verify_merged_image(PacsClient& client, ImageRetriever& retriever,
                                                          const RecheckedRequest& request, ImageQuery query,
                                                          DcmDataset& study);

  const DicomConfig& config_;
  RequestService& service_;
  DicomIntake& intake_;
  SpoolDatabase& database_;
  SearchFailures search_failures_;
  // A request up to this number may come from a snapshot that has lost its correction.
  const uint64_t start_event_count_;
};

}  // namespace twinfer::gateway
