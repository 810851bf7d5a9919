// Takes accepted requests from the spool to the pairs, live scans first, and stores each outcome.
//
// A request is evaluated again after a restart or a failure, always under its bound version and with fresh shares.
// Only the outcome that the spool has synced is ever reported.
#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "gateway/spool.h"

namespace twinfer::gateway {

// Every method is called, and every callback runs, on the event loop's thread.
class Dispatcher {
 public:
  // A pair needs about 16 scans in flight to fill its link. Live scans have their own, larger limit, so backfill never
  // occupies their slots. Both together stay below a server's default queue limit for one hospital.
  static constexpr std::array<size_t, 2> kRunningCountPerPair = {40, 16};  // By Priority.
  static constexpr size_t kMaxPairCount = 16;

  struct Callbacks {
    std::function<WallTime()> get_wall_time;
    std::function<void(const std::vector<RequestRecord>&)> on_ended;  // After the outcomes are synced.
  };

  // The references outlive the dispatcher.
  Dispatcher(EventLoop& loop, Executor& disk_executor, RandomSource& random, client::Client& client,
             std::shared_ptr<Spool> spool, Callbacks callbacks);

  // `record` is pending in the spool.
  void add_request(RequestRecord record);
  // Queued backfill stays in the spool for the next start.
  void start_draining() { is_draining_ = true; }
  // No live request is queued, and no request is running or waits for its outcome's sync.
  bool is_drained() const;

  size_t get_pending_count(Priority priority) const {
    return queues_[size_t(priority)].size() + running_counts_[size_t(priority)];
  }
  // The outcome of the last write to the spool.
  const Status& get_spool_status() const { return spool_status_; }

 private:
  struct Job {
    RequestRecord record;
    TimePoint expiry_time;
    uint32_t permanent_error_count = 0;
  };

  void run_periodic_checks();
  void start_queued_jobs();
  void load_input(Job job);
  void submit_job(Job job, RingArray input);
  void retry_or_fail_job(Job job, const Error& error);
  void finish_job(Job job, Result<std::vector<int64_t>> outcome);
  void add_outcome(RequestRecord record, Result<std::vector<int64_t>> outcome);
  void save_outcomes();

  EventLoop& loop_;
  Executor& disk_executor_;
  RandomSource& random_;
  client::Client& client_;
  const std::shared_ptr<Spool> spool_;
  const Callbacks callbacks_;

  // By Priority, then in the order of arrival.
  std::array<std::map<uint64_t, Job>, 2> queues_;
  std::set<std::tuple<TimePoint, Priority, uint64_t>> queue_expiries_;
  uint64_t next_job_index_ = 0;
  std::array<size_t, 2> running_counts_{};
  std::vector<RequestRecord> unsaved_outcomes_;
  bool is_saving_ = false;
  bool is_draining_ = false;
  Status spool_status_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
