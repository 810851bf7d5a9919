// Collects the clients' usage counters and the server's own, and writes them in the background.
#pragma once

#include <deque>

#include "base/event_loop.h"
#include "base/random.h"
#include "usage/counter_store.h"

namespace twinfer::server {

class UsageRecorder {
 public:
  // Bounds the rate of the syncs that clients' counters cause.
  static constexpr Duration kWriteDelay = std::chrono::milliseconds(100);
  // The longest wait of an output share for its count. Failing the attempt instead would leave it counted.
  static constexpr Duration kCountTimeout = std::chrono::seconds(1);
  // After the last page of another server's changes.
  static constexpr Duration kCopyInterval = std::chrono::seconds(1);
  // Of one hospital. Each run of `twinfer infer` has its own counter.
  static constexpr size_t kMaxDailyCounterCount = 100'000;
  static constexpr size_t kMaxUnwrittenCounterCount = 1024;

  // Tasks on `executor` block on `store`. Without a store, as in simulations, the counters are checked and discarded.
  UsageRecorder(EventLoop& loop, Executor& executor, RandomSource& random, std::shared_ptr<usage::CounterStore> store,
                Party party, uint32_t pair_id);
  // Blocks for a last write.
  ~UsageRecorder();

  // The counts from now on belong to `owners`.
  void set_model_owners(const usage::ModelOwners& owners);
  // Calls `send_output` once the count is durable, its write has failed, or kCountTimeout has passed.
  void count_attempt(const std::string& hospital_name, const std::string& model_name, ModelVersionId version_id,
                     AttemptId attempt_id, Task send_output);
  bool has_waiting_outputs() const { return !waiting_outputs_.empty(); }
  // Fails for a malformed counter. Ignores one whose day is not recent.
  Status add_client_counter(const std::string& hospital_name, wire::UsageCounter counter);
  // The page includes everything that was recorded before the call.
  void read_page(const wire::UsageQuery& query, uint64_t view_digest, Callback<void(Result<wire::UsagePage>)> on_done);

  // Everything that was recorded before the call is durable once get_write_count() has reached the result.
  uint64_t request_write();
  uint64_t get_write_count() const { return write_count_; }

  bool has_store() const { return store_ != nullptr; }
  // For another server. After a failure the page is empty, and the cursor unchanged.
  void read_changes(const wire::UsageCursor& cursor, Callback<void(wire::UsageChanges)> on_done);
  // Up to which the changes of the server `source_name` are durable here.
  const wire::UsageCursor& get_cursor(const std::string& source_name) { return cursors_[source_name]; }
  // Requires has_store(). Calls `request_next_page` when that page is due.
  void merge_changes(const std::string& source_name, const wire::UsageChanges& changes, Task request_next_page);

 private:
  struct WaitingOutput {
    uint64_t write_count = 0;  // With which its count is durable.
    TimePoint deadline;
    Task send_output;
  };

  void send_due_outputs();
  void add_counter(const wire::UsageCounter& counter);
  std::vector<wire::UsageCounter> list_unwritten_counters() const;
  void schedule_write();
  void write_counters();

  EventLoop& loop_;
  Executor& executor_;
  const std::shared_ptr<usage::CounterStore> store_;
  const uint64_t process_id_;
  std::map<std::string, wire::UsageCursor> cursors_;  // By server name.
  usage::LocalCounters attempt_counters_;
  usage::ModelOwners model_owners_;
  std::map<std::string, usage::CounterSet> queued_counters_;  // By hospital.
  std::vector<wire::UsageCounter> submitted_counters_;        // Of the running write.
  uint64_t write_count_ = 0;                                  // Of the successful ones.
  uint64_t requested_write_count_ = 0;
  std::deque<WaitingOutput> waiting_outputs_;
  bool is_writing_ = false;
  bool is_write_scheduled_ = false;
  bool has_write_failed_ = false;
  Lifetime write_timer_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
