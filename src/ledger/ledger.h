// The durable record of consumed correlated randomness. Each session appends one sequence of records, which is the same
// on both servers; a server's ledger holds a prefix of each sequence.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace twinfer::ledger {

struct ConsumedBundle {
  AttemptId attempt_id;
  BundleId bundle_id;

  bool operator==(const ConsumedBundle&) const = default;
};

// The values are stored and sent on the wire.
enum class RecordKind : uint8_t {
  kWeightMask = 1,  // The opening of `weight_mask_id`. `bundles` is empty.
  kBatch = 2,       // A batch that consumes `bundles`, which were generated for `weight_mask_id`.
};

struct LedgerRecord {
  SessionId session_id;
  uint64_t sequence_number = 0;  // Consecutive from 0 within the session.
  RecordKind kind = RecordKind::kBatch;
  ModelVersionId version_id;
  WeightMaskId weight_mask_id;
  std::vector<ConsumedBundle> bundles;

  bool operator==(const LedgerRecord&) const = default;
};

// A ledger holds the records of `session_id` with sequence numbers below `record_count`.
struct Watermark {
  SessionId session_id;
  uint64_t record_count = 0;

  bool operator==(const Watermark&) const = default;
};

// A hash of one secret seed. Never a hash of a mask or pad, with which the partner could confirm a guess of the value
// that it covers.
using SeedFingerprint = Id<struct SeedFingerprintTag>;

// A seed that one server drew or received. Unlike a record, it stays in that server's ledger.
struct SeedUse {
  SessionId session_id;
  Party party = Party::kLeader;
  SeedFingerprint fingerprint;
};

// Calls block on the disk. They come from worker threads, one at a time.
class Ledger {
 public:
  virtual ~Ledger() = default;

  // Appends all of `records` or none, in one transaction. After a successful return they survive a power loss.
  // A record that equals a stored one is skipped. Fails with kFailedPrecondition if a record differs from the stored
  // one at its position, leaves a gap in its session, consumes a recorded bundle id or opens a recorded weight mask id.
  // Fails with kIoFailure if the disk does; a later call may succeed. `records` may be empty.
  virtual Status append_records(const std::vector<LedgerRecord>& records) = 0;

  // The next successful append_records() stores `uses` in its transaction.
  virtual void buffer_seed_uses(const std::vector<SeedUse>& uses) = 0;

  // At most `max_count` watermarks, of the sessions after `previous_id` and ordered by session id. The cost does not
  // depend on the number of records.
  virtual Result<std::vector<Watermark>> read_watermarks(std::optional<SessionId> previous_id, size_t max_count) = 0;
  // One watermark per session.
  Result<std::vector<Watermark>> get_watermarks() { return read_watermarks(std::nullopt, INT64_MAX); }

  // At most `max_record_count` consecutive records of `start.session_id`, from sequence number `start.record_count`.
  virtual Result<std::vector<LedgerRecord>> read_records(Watermark start, size_t max_record_count) = 0;
};

}  // namespace twinfer::ledger
