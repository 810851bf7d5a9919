// Conversions between the server's types and their messages.
#pragma once

#include "base/result.h"
#include "peer.pb.h"
#include "server/ledger.h"

namespace twinfer::server {

wire::Error encode_error(const Error& error);
Error decode_error(const wire::Error& error);

wire::PeerRecord encode_record(const LedgerRecord& record);
Result<LedgerRecord> decode_record(const wire::PeerRecord& message);

}  // namespace twinfer::server
