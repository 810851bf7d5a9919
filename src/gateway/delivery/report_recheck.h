// One recheck: compares a request's image and report in the PACS, and retracts a result that is wrong.
// No step depends on the request's result.
#pragma once

#include "gateway/delivery/image_verifier.h"

namespace twinfer::gateway {

struct RecheckContext {
  PacsClient& client;  // Its association for storage is opened if a rejection note needs it.
  ImageVerifier& verifier;
  SpoolDatabase& database;
  // By name, the other destinations of DICOM instances. Opened and released for each note.
  std::map<std::string, PacsAssociation>& copy_associations;
  WallTime time;
  // An image or a report may be absent this long, as during a re-import, before the gateway acts on that.
  Duration absence_tolerance{};
  // Called with the state before each note, and with its destination. No note is stored unless it succeeds.
  std::function<Status(const wire::RecheckState&, const std::string& destination)> prepare_note;
  // Set by the recheck.
  std::vector<std::string> copy_ids;  // See ExposureCopies::request_ids.
  uint32_t former_order_mask = 0;     // For queue_order_retractions().
};

// Returns the request's next state, or the error of a query.
Result<wire::RecheckState> recheck_report(RecheckContext& context, const RecheckedRequest& request);

// The Study Instance UIDs that the PACS has under `patient_id`, which is in UTF-8.
Result<std::vector<std::string>> query_patient_studies(PacsClient& client, const std::string& patient_id);

inline constexpr std::chrono::seconds kRecheckResponseTimeout{10};

}  // namespace twinfer::gateway
