// The steps of an erasure that need the requests' identifiers, and therefore precede it. Without a sent HL7 message or
// another patient's request for the same pixels, none waits for a peer.
#pragma once

#include "gateway/delivery/delivery_service.h"
#include "gateway/spool/request_search.h"

namespace twinfer::gateway {

// Adds the requests that hold a match's image under a former patient to `matches`, and retracts the matches' wrong HL7
// results. kUnavailable if a retraction stays unacknowledged for 10 s, or if the PACS has not yet decided one.
Status prepare_erasure(DeliveryService& delivery_service, SpoolDatabase& database, SearchResult& matches);

}  // namespace twinfer::gateway
