// Finds an image's exposure under another patient, as after a correction that has kept the original beside a copy with
// new UIDs. Two images are one exposure if their inputs and their exposure times are equal, unless one is anonymised.
#pragma once

#include "gateway/delivery/image_retriever.h"
#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

struct ExposureCopies {
  bool has_copy = false;                 // The PACS has one.
  bool may_be_original = false;          // The first request of one of them is later than the image's, or it has none.
  std::vector<std::string> request_ids;  // Of the copies in the spool, also of those that have left the PACS.
};

// "Unable to process" answers the search by Study Date and Time in a PACS that forbids it, and also after a fault. Only
// a lasting failure is a refusal. Thread-safe.
class SearchFailures {
 public:
  static constexpr Duration kMinRefusalDuration = std::chrono::seconds(30);

  // Returns whether all searches, or those for `study_time`, have failed for kMinRefusalDuration.
  bool record_failure(const std::string& study_time, TimePoint time);
  void record_success(const std::string& study_time);

 private:
  std::mutex mutex_;
  std::optional<TimePoint> first_failure_time_;  // Since the last success.
  std::map<std::string, TimePoint> first_failure_times_;
};

// Whether a rejection note lists `image`, which is in the STUDY match `study`. Such an image is no copy.
using RejectionTest = std::function<Result<bool>(DcmDataset& study, const wire::ImageIdentifiers& image)>;

// The PACS must confirm a copy that the spool has. Any other copy needs the image's Study Date and Time, and a
// retrieval.
Result<ExposureCopies> find_exposure_copies(PacsClient& client, ImageRetriever& retriever, SpoolDatabase& database,
                                            const RecheckedRequest& request, const RejectionTest& is_rejected,
                                            SearchFailures& failures, std::chrono::seconds timeout);

}  // namespace twinfer::gateway
