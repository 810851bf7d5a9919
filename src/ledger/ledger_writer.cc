#include "ledger/ledger_writer.h"

#include <spdlog/spdlog.h>

#include <iterator>

#include "model/digest.h"

namespace twinfer::ledger {

void LedgerWriter::append_records(std::vector<LedgerRecord> records, Callback<void(Status)> on_done) {
  const size_t running_count = start_time_ ? 1 : 0;
  if (operations_.size() == running_count || operations_.back().read) {
    operations_.emplace_back();
  }
  Operation& operation = operations_.back();
  std::move(records.begin(), records.end(), std::back_inserter(operation.records));
  operation.callbacks.push_back(std::move(on_done));
  start_next_operation();
}

void LedgerWriter::record_seed(SessionId session_id, Party party, Bytes seed) {
  TWINFER_CHECK(seed.size() >= sizeof(Seed));
  const Seed hash = model::compute_seed({model::view_as_bytes("twinfer seed fingerprint 1"), seed});
  seed_uses_.push_back({session_id, party, {hash.bytes}});
}

Status LedgerWriter::check_health() const {
  if (is_damaged_) {
    return make_error(ErrorCode::kUnavailable,
                      "the ledger is damaged; stop the server and move ledger.sqlite* away, and it copies its "
                      "partner's ledger");
  }
  if (!last_write_status_.is_ok()) {
    return make_error(ErrorCode::kUnavailable, "the ledger cannot be written");
  }
  if (get_busy_duration() > kStallTimeout) {
    return make_error(ErrorCode::kUnavailable, "the ledger's disk is stalled");
  }
  return {};
}

Duration LedgerWriter::get_busy_duration() const {
  return start_time_ ? loop_.get_time() - *start_time_ : Duration::zero();
}

void LedgerWriter::start_next_operation() {
  if (start_time_ || operations_.empty()) {
    return;
  }
  start_time_ = loop_.get_time();
  if (!operations_.front().read) {
    run_append();
    return;
  }
  run_in_background(
      disk_executor_, 0, loop_,
      [ledger = ledger_, read = std::move(operations_.front().read)]() mutable { return read(*ledger); },
      lifetime_.bind_callback([this](Task deliver_result) {
        finish_operation();
        deliver_result();
      }));
}

void LedgerWriter::run_append() {
  run_in_background(
      disk_executor_, 0, loop_,
      [ledger = ledger_, records = operations_.front().records, seed_uses = std::exchange(seed_uses_, {})] {
        ledger->buffer_seed_uses(seed_uses);
        return ledger->append_records(records);
      },
      lifetime_.bind_callback([this](const Status& status) { finish_append(status); }));
}

void LedgerWriter::finish_append(const Status& status) {
  if (!status.is_ok() && status.get_error().code == ErrorCode::kIoFailure) {
    if (last_write_status_.is_ok()) {
      spdlog::error("ledger write failed; retrying: {}", status.get_error().message);
    }
    last_write_status_ = status;
    loop_.post_after(kRetryDelay, lifetime_.bind_callback([this] { run_append(); }));
    return;
  }
  last_write_status_ = {};
  // A later append may succeed only because it misses the damaged page.
  is_damaged_ |= !status.is_ok() && status.get_error().code == ErrorCode::kDataLoss;
  Operation operation = finish_operation();
  for (auto& callback : operation.callbacks) {
    callback(status);
  }
}

LedgerWriter::Operation LedgerWriter::finish_operation() {
  Operation operation = std::move(operations_.front());
  operations_.pop_front();
  start_time_.reset();
  start_next_operation();
  return operation;
}

}  // namespace twinfer::ledger
