// A message that began before a confirmed change must not undo it.
//
// An erasure, a cancellation, a drop or a rejection note leaves no request with which a slow copy of an image could be
// compared. So the spool's state lists the last such changes, each with 16-bit tags of its identifiers. A change that
// has left the list counts as one of every image.
#pragma once

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// `key_digest` is that of a ResendKey, and may be empty. `message_id` is that of the change's receipt, if it has one.
void record_change(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest = "",
                   uint64_t message_id = 0);
// The same for a stored request. Does nothing if its record is missing or damaged.
void record_request_change(Transaction& transaction, const std::string& id, uint64_t message_id = 0);
// Follows record_change() for an image whose sketch is deleted. That change then also concerns each image that could be
// its copy with other UIDs, which is each one with a compatible acquisition time.
void record_picture_erasure(Transaction& transaction, const std::string& acquisition_time);
void forget_old_changes(Transaction& transaction);

// kUnavailable, after which a sender that still waits repeats its message, if that is:
// - abandoned, and the spool has had any erasure or cancellation since its receipt; or
// - abandoned or delayed, and another message has changed its patient, study, instance or key since its receipt,
//   or has erased a picture with a compatible acquisition time.
Status check_change_order(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest,
                          const std::optional<Receipt>& receipt);

}  // namespace twinfer::gateway
