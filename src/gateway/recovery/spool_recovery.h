// Replaces a SQLite spool that has damaged pages with a new file that holds its intact rows.
//
// A row is intact if the spool's key authenticates it, or if it is a valid row of format 1. The new spool counts as a
// restored copy, so its reports are held.
#pragma once

#include "gateway/recovery/spool_transfer.h"

namespace twinfer::gateway {

// A request of which only some rows are intact.
struct IncompleteRequest {
  RequestId id;
  const char* lost_part = "";    // "record", "model version", "input" or "report".
  std::string delivery_context;  // If that is intact.
};

struct RecoverySummary {
  TransferSummary recovered;
  std::vector<IncompleteRequest> incomplete_requests;
  bool has_unlisted_loss = false;  // Further requests may be lost or outdated.
  bool lacks_documents = false;
  std::filesystem::path damaged_file;  // The previous file's new name.
};

// Fails if a gateway has the spool open, or if no row is intact. An interrupted recovery can be repeated.
Result<RecoverySummary> recover_spool(const SpoolOptions& options);

}  // namespace twinfer::gateway
