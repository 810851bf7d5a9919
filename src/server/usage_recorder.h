// Collects the clients' usage counters and the server's own, and writes them in the background. No scan waits for it.
#pragma once

#include "base/event_loop.h"
#include "usage/counter_store.h"

namespace twinfer::server {

class UsageRecorder {
 public:
  // A crash loses the counts of this time. It also bounds the rate of syncs beside the ledger's.
  static constexpr Duration kWriteDelay = std::chrono::milliseconds(100);
  // Of one hospital. Each run of `twinfer infer` has its own counter.
  static constexpr size_t kMaxDailyCounterCount = 100'000;
  static constexpr size_t kMaxUnwrittenCounterCount = 1024;

  // Tasks on `executor` block on `store`. Without a store, as in simulations, the counters are checked and discarded.
  UsageRecorder(EventLoop& loop, Executor& executor, std::shared_ptr<usage::CounterStore> store, Party party,
                uint32_t pair_id);
  // Blocks for a last write.
  ~UsageRecorder();

  // The counts from now on belong to `owners`.
  void set_model_owners(const usage::ModelOwners& owners);
  // For an attempt whose output share is sent.
  void count_attempt(const std::string& hospital_name, const std::string& model_name, ModelVersionId version_id,
                     AttemptId attempt_id);
  // Fails for a malformed counter. Ignores one whose day is not recent.
  Status add_client_counter(const std::string& hospital_name, wire::UsageCounter counter);
  // The page includes everything that was recorded before the call.
  void read_page(const wire::UsageQuery& query, uint64_t view_digest, Callback<void(Result<wire::UsagePage>)> on_done);

 private:
  void add_counter(const wire::UsageCounter& counter);
  std::vector<wire::UsageCounter> list_unwritten_counters() const;
  void schedule_write();
  void write_counters();

  EventLoop& loop_;
  Executor& executor_;
  const std::shared_ptr<usage::CounterStore> store_;
  usage::LocalCounters attempt_counters_;
  usage::ModelOwners model_owners_;
  std::map<std::string, usage::CounterSet> queued_counters_;  // By hospital.
  std::vector<wire::UsageCounter> submitted_counters_;        // Of the running write.
  bool is_write_scheduled_ = false;
  bool has_write_failed_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
