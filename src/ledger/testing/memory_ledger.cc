#include "ledger/testing/memory_ledger.h"

namespace twinfer::ledger::testing {

Status MemoryLedger::append_records(const std::vector<LedgerRecord>& records) {
  if (is_failing_) {
    return make_error(ErrorCode::kIoFailure, "the simulated disk is full");
  }
  const size_t previous_count = log_.size();
  for (const LedgerRecord& record : records) {
    if (Status status = append_record(record); !status.is_ok()) {
      truncate_log(previous_count);
      return status;
    }
  }
  return {};
}

void MemoryLedger::truncate_log(size_t record_count) {
  std::vector<LedgerRecord> records = std::exchange(log_, {});
  records.resize(record_count);
  sessions_.clear();
  bundle_ids_.clear();
  weight_mask_ids_.clear();
  for (const LedgerRecord& record : records) {
    TWINFER_CHECK(append_record(record).is_ok());
  }
}

Status MemoryLedger::append_record(const LedgerRecord& record) {
  std::vector<LedgerRecord>& session = sessions_[record.session_id];
  if (record.sequence_number < session.size() && session[record.sequence_number] == record) {
    return {};
  }
  bool is_valid = record.sequence_number == session.size() &&
                  (record.kind != RecordKind::kWeightMask || weight_mask_ids_.insert(record.weight_mask_id).second);
  for (const ConsumedBundle& bundle : record.bundles) {
    is_valid = is_valid && bundle_ids_.insert(bundle.bundle_id).second;
  }
  if (!is_valid) {
    return make_error(ErrorCode::kFailedPrecondition, "record {} conflicts with the ledger", record.sequence_number);
  }
  session.push_back(record);
  log_.push_back(record);
  return {};
}

Result<std::vector<Watermark>> MemoryLedger::read_watermarks(std::optional<SessionId> previous_id, size_t max_count) {
  std::vector<Watermark> watermarks;
  for (auto session = previous_id ? sessions_.upper_bound(*previous_id) : sessions_.begin();
       session != sessions_.end() && watermarks.size() < max_count; ++session) {
    watermarks.push_back({session->first, session->second.size()});
  }
  return watermarks;
}

Result<std::vector<LedgerRecord>> MemoryLedger::read_records(Watermark start, size_t max_record_count) {
  if (is_damaged_) {
    return make_error(ErrorCode::kDataLoss, "a page is malformed");
  }
  std::vector<LedgerRecord> records;
  if (const auto session = sessions_.find(start.session_id); session != sessions_.end()) {
    for (size_t index = start.record_count; index < session->second.size() && records.size() < max_record_count;
         ++index) {
      records.push_back(session->second[index]);
    }
  }
  return records;
}

std::vector<LedgerRecord> MemoryLedger::get_records() const {
  std::vector<LedgerRecord> all_records;
  for (const auto& [session_id, records] : sessions_) {
    all_records.insert(all_records.end(), records.begin(), records.end());
  }
  return all_records;
}

}  // namespace twinfer::ledger::testing
