// The rejection notes, as tombstones: no count, time, erasure, restore or move removes one.
//
// A note rejects each image that it lists in its study, unless the image is the correction: it has another patient, and
// the note's patient had the image first. See docs/reference/corrections.md.
#pragma once

#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// Of every request in the study of `image`.
std::vector<RequestRow> load_study_rows(Transaction& transaction, const wire::ImageIdentifiers& image);

// Tombstones never expire, so the wildcard replaces a long list. It then holds every later report of the study.
void abbreviate_rejected_uids(wire::Exclusion& note);
// `note` has its time. Requires an exclusive transaction. Returns whether it is a duplicate: a stored note has its SOP
// instance UID and its patient, and lists all its images.
bool store_note_tombstones(Transaction& transaction, const wire::Exclusion& note);
// For a damaged exclusion from before format 6. If it was a note, its listed images are rejected under every patient.
void store_damaged_note_tombstones(Transaction& transaction, const std::string& exclusion_id);
// Follows the insertion of a request for `image`. Records which patient had the image first, since the requests that
// show this expire. Returns whether a note lists the image.
bool store_rejected_originals(Transaction& transaction, const wire::ImageIdentifiers& image);

bool is_image_rejected(Transaction& transaction, const wire::ImageIdentifiers& image);
// The same for a request, without the notes from which it is released.
bool is_report_rejected(Transaction& transaction, const RequestRow& row);
// The same if a note has listed the image itself since its last transmission, and not only the wildcard.
inline bool is_result_rejected(Transaction& transaction, const RequestRow& row) {
  return row.stored && row.stored->is_image_outdated() && is_report_rejected(transaction, row);
}
// For a note in the PACS. Also true if the request is released from a note whose own UID is unknown. Does not block.
bool is_released_from_note(const TombstoneStore& store, const wire::SpooledRequest& request,
                           const std::string& note_uid);
// Releases only this request, and only from the present notes. The caller saves `row`.
void release_from_notes(Transaction& transaction, RequestRow& row);

}  // namespace twinfer::gateway
