// The table `identifiers`, which finds requests and exclusions by keyed digests, and the table `exclusions`.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// The values are part of the stored digests.
enum class IdentifierKind : uint8_t {
  kPatientId = 0,
  kStudyInstanceUid = 1,
  kAccessionNumber = 2,
  kRequestId = 3,
  kAcquisitionTime = 4,        // While the report is undelivered. The value may be empty.
  kFormerAcquisitionTime = 5,  // Afterwards.
  kRejectedInstance = 6,       // Of the exclusion of a rejection note.
  kRecheckMark = 7             // See recheck_state.h.
};

inline constexpr uint64_t kMaxExclusionCount = 100'000;
// The cause of a note that rejects images of its study as another patient's. Stored in the spool.
inline constexpr std::string_view kRejectionNoteCause =
    "the instance is a rejection note, which holds its study's reports";

// The key of a row.
std::string compute_identifier_digest(Transaction& transaction, IdentifierKind kind, std::string_view value);
// `id` is that of a request or of an exclusion.
void index_identifiers(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers);
// For a request that enters the spool with a report.
void index_acquisition(Transaction& transaction, const std::string& id, const wire::ImageIdentifiers& identifiers);
// Once for each spool: indexes the reports from before format 4, which have no acquisition time.
void index_former_acquisitions(Transaction& transaction);
// For a request whose report leaves the spool.
void reindex_acquisition(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored);
// The first ids above `after_id`.
std::vector<std::string> list_indexed_ids(Transaction& transaction, IdentifierKind kind, std::string_view value,
                                          const std::string& after_id, size_t max_count);

// Adds it to the stored one. Without a count, it is one submission at the present time.
void store_exclusion(Transaction& transaction, wire::Exclusion exclusion);
// Whether a rejection note of the same study lists the instance. A note of another patient counts too, unless that
// patient has a request that it rejects: `image` is then the correction. A list that was too long to be stored has
// every instance.
bool is_rejected_instance(Transaction& transaction, const wire::ImageIdentifiers& image);
// Absent if it is damaged.
std::optional<wire::Exclusion> open_exclusion(Transaction& transaction, const std::string& id, std::string_view sealed);
void delete_exclusion(Transaction& transaction, const std::string& id);
// Deletes some of those that are older than `retention`, or than the last kMaxExclusionCount.
void delete_expired_exclusions(Transaction& transaction, Duration retention);

}  // namespace twinfer::gateway
