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

// Whether a rejection note lists `image`, which is in the STUDY match `study`. Such an image is no copy.
using RejectionTest = std::function<Result<bool>(DcmDataset& study, const wire::ImageIdentifiers& image)>;

// The PACS must confirm a copy that the spool has. Any other copy needs the image's Study Date and Time, and a
// retrieval.
Result<ExposureCopies> find_exposure_copies(PacsClient& client, ImageRetriever& retriever, SpoolDatabase& database,
                                            const RecheckedRequest& request, const RejectionTest& is_rejected,
                                            std::chrono::seconds timeout);

}  // namespace twinfer::gateway
