// A Ledger in memory, with a disk that can fail.
#pragma once

#include <map>
#include <set>

#include "ledger/ledger.h"

namespace twinfer::ledger::testing {

class MemoryLedger final : public Ledger {
 public:
  Status append_records(const std::vector<LedgerRecord>& records) override;
  void buffer_seed_uses(const std::vector<SeedUse>& uses) override {
    seed_uses_.insert(seed_uses_.end(), uses.begin(), uses.end());
  }
  Result<std::vector<Watermark>> read_watermarks(std::optional<SessionId> previous_id, size_t max_count) override;
  Result<std::vector<LedgerRecord>> read_records(Watermark start, size_t max_record_count) override;

  // While set, every append fails with kIoFailure.
  void set_failing(bool is_failing) { is_failing_ = is_failing; }
  // While set, read_records() fails with kDataLoss.
  void set_damaged(bool is_damaged) { is_damaged_ = is_damaged; }
  // Ordered by session id and sequence number.
  std::vector<LedgerRecord> get_records() const;
  // In the order of appending.
  const std::vector<LedgerRecord>& get_log() const { return log_; }
  const std::vector<SeedUse>& get_seed_uses() const { return seed_uses_; }
  // Restores the state after the first `record_count` records of the log.
  void truncate_log(size_t record_count);
  bool has_bundle(BundleId bundle_id) const { return bundle_ids_.contains(bundle_id); }
  bool has_weight_mask(WeightMaskId mask_id) const { return weight_mask_ids_.contains(mask_id); }

 private:
  Status append_record(const LedgerRecord& record);

  std::vector<LedgerRecord> log_;
  std::map<SessionId, std::vector<LedgerRecord>> sessions_;
  std::set<BundleId> bundle_ids_;
  std::set<WeightMaskId> weight_mask_ids_;
  std::vector<SeedUse> seed_uses_;
  bool is_failing_ = false;
  bool is_damaged_ = false;
};

}  // namespace twinfer::ledger::testing
