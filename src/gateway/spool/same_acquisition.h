// A PACS may give an image new UIDs when it corrects the patient. Only the acquisition time and the picture then link
// the two. Either may be the right one, so the earlier report is held, and never withdrawn.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

struct AcquiredImage {
  wire::ImageIdentifiers identifiers;
  std::optional<Receipt> receipt;
  // Whether or not the image is eligible. Called only for the versions of the requests with its acquisition time.
  std::function<Result<RingArray>(const model::Manifest&)> create_input;
};

// Holds the undelivered reports, of any model, with the image's acquisition time, a nearly equal picture, another
// instance and another patient. kUnavailable if the image is delayed or abandoned, and may be older than such a report,
// also a delivered one.
Status hold_reports_of_same_acquisition(SpoolDatabase& database, const AcquiredImage& image);
// The same rule for two stored requests with one acquisition time.
bool is_other_patients_copy(Transaction& transaction, const wire::SpooledRequest& first,
                            const wire::SpooledRequest& second);

}  // namespace twinfer::gateway
