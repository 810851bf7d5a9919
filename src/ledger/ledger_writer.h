// Access to the Ledger from the event loop: one disk operation at a time, in order, with group commit.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "ledger/ledger.h"

namespace twinfer::ledger {

class LedgerWriter {
 public:
  static constexpr Duration kStallTimeout = std::chrono::seconds(1);
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(250);

  LedgerWriter(EventLoop& loop, Executor& disk_executor, std::shared_ptr<Ledger> ledger)
      : loop_(loop), disk_executor_(disk_executor), ledger_(std::move(ledger)) {}

  // Appends that queue behind a running operation share one transaction. A write that fails with kIoFailure is
  // retried until it succeeds. Callbacks run in the order of the calls.
  void append_records(std::vector<LedgerRecord> records, Callback<void(Status)> on_done);

  // Stores the fingerprint of `seed`, which has at least 128 random bits, with the next append. That append precedes
  // every use of the seed in a scan.
  void record_seed(SessionId session_id, Party party, Bytes seed);

  // Runs `read(ledger)` on the disk executor after all earlier appends, then `on_done(result)` on the loop.
  template <typename Read, typename Completion>
  void read_ledger(Read read, Completion on_done) {
    Operation& operation = operations_.emplace_back();
    operation.read = [read = std::move(read), on_done = std::move(on_done)](Ledger& ledger) mutable -> Task {
      return [result = read(ledger), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); };
    };
    start_next_operation();
  }

  // Fails while the current operation has failed or has run for longer than kStallTimeout, and for good once an append
  // has failed with kDataLoss.
  Status check_health() const;
  // For how long the current operation has been running, retries included.
  Duration get_busy_duration() const;

 private:
  // A read if `read` is set, else an append.
  struct Operation {
    Callback<Task(Ledger&)> read;
    std::vector<LedgerRecord> records;
    std::vector<Callback<void(Status)>> callbacks;
  };

  void start_next_operation();
  void run_append();
  void finish_append(const Status& status);
  Operation finish_operation();

  EventLoop& loop_;
  Executor& disk_executor_;
  std::shared_ptr<Ledger> ledger_;
  std::deque<Operation> operations_;
  std::vector<SeedUse> seed_uses_;       // Since the last append started.
  std::optional<TimePoint> start_time_;  // Of operations_.front(), if it is running.
  Status last_write_status_;
  bool is_damaged_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::ledger
