// The table `identifiers`, which finds requests and exclusions by keyed digests.
#pragma once

#include "gateway/spool/transaction.h"

namespace twinfer::gateway {

// The values are part of the stored digests. Release 0.2.1 also stored rows of the kinds 4 and 5.
enum class IdentifierKind : uint8_t {
  kPatientId = 0,
  kStudyInstanceUid = 1,
  kAccessionNumber = 2,
  kRequestId = 3,
  kRejectedInstance = 6,  // Of the exclusion of a rejection note, before format 6.
  kRecheckMark = 7,
  kRetraction = 24,    // By destination. See retraction_queue.h.
  kInputChecksum = 8,  // Of a DICOM request that is not anonymised.
  kExposure = 220      // Likewise. See get_exposure_key().
};

// The values are part of the stored digests. See recheck_state.h.
enum class RecheckMark : uint8_t {
  kOrphaned = 0,       // The PACS lacks the image under the request's study and patient.
  kMisfiled = 1,       // The state has an alert.
  kUnchecked = 2,      // The last recheck has failed.
  kReportCheckDue = 3  // See wire::RecheckState::is_report_check_due.
};
bool has_mark(const wire::RecheckState& state, RecheckMark mark);

// Equal for the requests with one input and exposure time. Empty if the image has no such time, or is anonymised.
std::string get_exposure_key(const wire::SpooledRequest& stored);

// The key of a row.
std::string compute_identifier_digest(Transaction& transaction, IdentifierKind kind, std::string_view value);
// The id of an ERASED_SELECTION. `issuer` is normalized, and absent if the selection has every issuer.
std::string compute_selection_id(Transaction& transaction, const std::string& identifier_digest,
                                 const std::optional<std::string>& issuer);
std::string compute_mark_digest(Transaction& transaction, RecheckMark mark);

// `id` is that of a request or of an exclusion. An empty `value` gets no row.
void index_value(Transaction& transaction, const std::string& id, IdentifierKind kind, std::string_view value);
void index_identifiers(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers);
void index_request(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored);
void update_recheck_marks(Transaction& transaction, const std::string& id, const wire::RecheckState& previous_state,
                          const wire::RecheckState& state);
void delete_indexed_id(Transaction& transaction, const std::string& id);
// The first ids above `after_id`.
std::vector<std::string> list_indexed_ids(Transaction& transaction, IdentifierKind kind, std::string_view value,
                                          const std::string& after_id = "", size_t max_count = INT32_MAX);
// For each ResendKey::instance_digest, the first requests that have no successor. One round trip.
std::vector<std::string> list_instance_ids(Transaction& transaction, std::span<const std::string> instance_digests,
                                           size_t max_count = INT32_MAX);
// The same for these SOP instance UIDs and models.
std::vector<std::string> list_instance_ids(Transaction& transaction, const std::set<std::string>& uids,
                                           const std::set<std::string>& model_names, size_t max_count = INT32_MAX);

}  // namespace twinfer::gateway
