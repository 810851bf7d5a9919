// A message that began before a confirmed change must not undo it.
//
// An erasure, a cancellation, a drop or a rejection note leaves no request with which a slow copy of an image could be
// compared. So the spool's state lists the last such changes, each with 16-bit tags of its identifiers. A change that
// has left the list counts as one of every image.
#pragma once

#include "gateway/reconciliation/decision.h"
#include "gateway/spool/transaction.h"

namespace twinfer::gateway {

// `key_digest` is that of a ResendKey, and may be empty. `message_id` is that of the change's receipt, if it has one.
// These two require an exclusive transaction.
void record_change(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest = "",
                   uint64_t message_id = 0);
void forget_old_changes(Transaction& transaction);

// kUnavailable if the sender of a command has disconnected, since it may then have sent later commands elsewhere.
Status check_sender_waits(const Receipt& receipt);
// kUnavailable, after which a sender that still waits repeats its message, if that is:
// - abandoned, and the spool has had any erasure or cancellation since its receipt; or
// - abandoned or delayed, and another message has changed its patient, study, instance or key since its receipt.
Status check_change_order(Transaction& transaction, const wire::ImageIdentifiers& image, const std::string& key_digest,
                          const MessageOrder& order);

}  // namespace twinfer::gateway
