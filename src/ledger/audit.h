// Checks the ledgers of several servers for correlated randomness that was used twice.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace twinfer::ledger {

// The two servers of a pair store the same use, which counts once.
struct AuditReport {
  uint64_t consumed_bundle_count = 0;     // Distinct bundles in any ledger.
  uint64_t reused_bundle_count = 0;       // Bundles recorded for more than one attempt or position in a session.
  uint64_t opened_weight_mask_count = 0;  // Distinct weight masks in any ledger.
  uint64_t reused_weight_mask_count = 0;  // Weight masks with more than one recorded opening.
  uint64_t refused_reuse_count = 0;       // Second uses that a ledger refused, so that nothing was sent for them.
  uint64_t repeated_seed_count = 0;       // Seeds with more than one use, whatever the ids of their bundles or masks.
  // The bundle uses and mask openings that only one source holds. Sources of the same party count as one.
  uint64_t unmatched_record_count = 0;
  // Those of them that precede a matched record of their session. A ledger holds a prefix of each session, so the
  // other source has lost them.
  uint64_t skipped_record_count = 0;
  uint64_t unmatched_session_count = 0;  // Sessions without any matched record.
  // Exports with records, but without the seeds of exactly one party. Both operators' files can be equal.
  uint64_t unattributed_export_count = 0;
  // Only with an index: the records that precede one of their session, and that no source has shown.
  uint64_t missing_record_count = 0;
  // Only with an index: the records that one party's exports still lacked when they were newer than all those of an
  // earlier audit, which had the records. They do not count as unmatched.
  uint64_t lost_record_count = 0;
  uint64_t newly_lost_record_count = 0;       // Those that this audit has found.
  std::vector<std::string> lost_session_ids;  // Of all of them, in hexadecimal.

  bool operator==(const AuditReport&) const = default;
};

// Of an incremental export. A complete one has the version before.
constexpr uint64_t kLedgerExportFormatVersion = 6;

// A source is a server's data directory, or a file from export_ledgers(). Reads each ledger without blocking its
// server. Fails if one is missing or unreadable. Large ledgers spill to a temporary file.
// With `index_path`, it adds the sources to that file and audits all that the file holds. An incremental export
// requires that.
Result<AuditReport> audit_ledgers(const std::vector<std::filesystem::path>& sources,
                                  const std::filesystem::path& index_path = {});

// Merges `sources` into one new SQLite file, which holds only random ids, positions and seed fingerprints, and returns
// their audit. With `previous_path`, the export is incremental: of each data directory, it has only what that earlier
// export lacks, and the last record of each session and the last seed, so that the next one can follow it.
Result<AuditReport> export_ledgers(const std::vector<std::filesystem::path>& sources, const std::filesystem::path& path,
                                   const std::filesystem::path& previous_path = {});

}  // namespace twinfer::ledger
