// Checks the ledgers of several servers for correlated randomness that was used twice.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/result.h"

namespace twinfer::server {

// The two servers of a pair store the same use, which counts once.
struct AuditReport {
  uint64_t consumed_bundle_count = 0;     // Distinct bundles in any ledger.
  uint64_t reused_bundle_count = 0;       // Bundles recorded for more than one attempt or position in a session.
  uint64_t opened_weight_mask_count = 0;  // Distinct weight masks in any ledger.
  uint64_t reused_weight_mask_count = 0;  // Weight masks with more than one recorded opening.
  uint64_t refused_reuse_count = 0;       // Second uses that a ledger refused, so that nothing was sent for them.

  bool operator==(const AuditReport&) const = default;
};

constexpr uint64_t kLedgerExportFormatVersion = 1;

// A source is a server's data directory, or a file from export_ledgers(). Reads each ledger without blocking its
// server. Fails if one is missing or unreadable. Large ledgers spill to a temporary file.
Result<AuditReport> audit_ledgers(const std::vector<std::filesystem::path>& sources);

// Merges `sources` into one new SQLite file, which holds only random ids and positions, and returns their audit.
Result<AuditReport> export_ledgers(const std::vector<std::filesystem::path>& sources,
                                   const std::filesystem::path& path);

}  // namespace twinfer::server
