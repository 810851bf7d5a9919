// Finds an image's exposure under another patient, as after a correction that has kept the original beside a copy with
// new UIDs. Two images are one exposure if their inputs and their exposure times are equal, unless one is anonymised.
#pragma once

#include "gateway/delivery/image_retriever.h"
#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {

struct ExposureCopies {
  bool has_copy = false;                 // The PACS has one.
  bool may_be_original = false;          // One of them has a later request, or none.
  std::vector<std::string> request_ids;  // Of the copies in the spool, also of those that have left the PACS.
};

// The PACS must confirm a copy that the spool has. Any other copy needs the image's Study Date and Time, and a
// retrieval.
Result<ExposureCopies> find_exposure_copies(PacsClient& client, ImageRetriever& retriever, SpoolDatabase& database,
                                            const RecheckedRequest& request, std::chrono::seconds timeout);

}  // namespace twinfer::gateway
