// What a tombstone changes in the spool's rows, whether its command has just run or the spool is a restored backup.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

using ImageObserver =
    std::function<void(wire::Tombstone::Kind kind, const std::string& patient_id, const std::string& sop_instance_uid)>;

// Idempotent. Returns the number of tombstones that have changed a row. Calls `observe_image` with ERASED_IMAGE or
// CANCELLED_IMAGE for each image in the row of an imported tombstone. Unless `is_command` holds, a request that a later
// resend has confirmed stays: see TombstoneEvent.
size_t apply_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones, bool is_command,
                        const ImageObserver& observe_image);
// An ERASED_REQUEST or ERASED_EXCLUSION for each row that an ERASED_SELECTION of `tombstones` covers.
std::vector<wire::Tombstone> list_selected_erasures(Transaction& transaction,
                                                    std::span<const wire::Tombstone> tombstones);
// An ERASED_EXCLUSION for each exclusion whose images are all erased. A gateway that lacked their tombstones has stored
// it. Reads every exclusion.
std::vector<wire::Tombstone> list_refused_exclusions(Transaction& transaction);
// Makes an ERASED_SELECTION apply only to this spool. In another one, its value may select another patient.
wire::Tombstone bind_selection(wire::Tombstone selection, uint64_t spool_id);
// In place of a SOP instance UID in a tombstone, it stands for all images that have this patient and study.
inline std::string get_study_wildcard(const wire::ImageIdentifiers& image) {
  return image.study_instance_uid().empty() ? "*" : image.study_instance_uid();
}
// The SOP instance UID, or in its place the input's checksum if the scan has only a Patient ID. Otherwise empty.
std::string get_erased_uid(const wire::SpooledRequest& request);
// The SOP instance UIDs that the erasure of `exclusion` refuses, and the study's wildcard if those are not all known.
std::set<std::string> list_erased_uids(const wire::Exclusion& exclusion);

}  // namespace twinfer::gateway
