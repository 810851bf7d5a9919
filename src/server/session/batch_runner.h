// The batches of one session, from their admission to their output shares.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "pipeline/engine.h"
#include "server/attempt.h"
#include "server/session/weight_verifier.h"

namespace twinfer::server {

inline constexpr size_t kMaxBatchScanCount = 256;

struct AdmittedScan {
  std::unique_ptr<Attempt> attempt;
  BundleId bundle_id;
  protocol::BundleHalf bundle;
};

struct Batch {
  BatchId id{};
  uint64_t priority = 0;
  WeightMaskId weight_mask_id;
  std::shared_ptr<const protocol::Plan> plan;
  std::string canary_key;
  std::vector<AdmittedScan> scans;
};

class BatchRunner {
 public:
  BatchRunner(pipeline::Engine& engine, WeightVerifier& weight_verifier, Party party, const Seed& output_mask_key);

  // Makes the partner's frames for `batch` valid. Sends nothing.
  Status announce_batch(Batch batch);
  // Requires that the batch's record is committed. `on_finished` follows the output shares.
  Status start_batch(BatchId id, Task on_finished);
  // See Attempt::abort_attempt(). The scans still run, because the partner's do.
  void abort_attempts(const Error& error);

  size_t get_scan_count() const { return scan_count_; }

 private:
  pipeline::Engine& engine_;
  WeightVerifier& weight_verifier_;
  Party party_;
  const StoredSeed output_mask_key_;
  std::map<BatchId, Batch> batches_;
  size_t scan_count_ = 0;
};

}  // namespace twinfer::server
