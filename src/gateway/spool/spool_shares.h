// Keeps one sender's or destination's backlog from filling the spool.
// See journal/bugs/destination-outage-fills-spool.md.
#pragma once

#include "gateway/spool/queue_table.h"
#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// The fraction that the priority and the sender of `key` have of the records' bytes, or with `selects_reports` of the
// undelivered reports'. It is that of the first requests by id, which are a uniform sample.
double estimate_sender_fraction(Transaction& transaction, const QueueKey& key, bool selects_reports);

// Shrinks a few previews that only destinations with an outage await, after another destination has got the result.
// The PACS still has their pixels.
Status reduce_stalled_previews(SpoolDatabase& database);

}  // namespace twinfer::gateway
