// Threads that share the sockets' readiness events, I/O tasks and compute tasks.
//
// Waking a thread costs as much CPU time as a typical task, so a thread that is awake does the work that it creates,
// and polls the sockets between tasks. Another thread wakes only if a backlog lasts, or if every awake thread is inside
// a long task. While a worker is free, a background task counts as long from its start. See journal/shared-threads.md.
// While no worker is free, its thread also polls and runs the urgent tasks at its yield points (base/yield_point.h).
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/event_loop.h"

namespace twinfer::transport {

class ReactorPool final : public Executor {
 public:
  // The Asio executor of the I/O tasks.
  struct IoExecutor {
    ReactorPool* pool;

    void execute(Task task) const { pool->submit_io_task(std::move(task)); }
    asio::execution_context& query(asio::execution::context_t) const noexcept { return pool->context_; }
    static constexpr asio::execution::blocking_t::never_t query(asio::execution::blocking_t) noexcept { return {}; }
    bool operator==(const IoExecutor&) const noexcept = default;
  };

  // At most `worker_count` compute tasks run at once. Backlogs wake up to `worker_count + io_thread_count` threads, and
  // one more thread keeps the I/O going while all of those are inside long tasks.
  ReactorPool(size_t worker_count, size_t io_thread_count);
  // Waits for I/O tasks and running compute tasks, and discards queued compute tasks.
  ~ReactorPool() override;

  void submit(uint64_t priority, Task task) override;
  size_t get_thread_count() const override { return worker_count_; }
  // I/O tasks start in order and before compute tasks, but leave those half of the time. Thread-safe.
  void submit_io_task(Task task);
  void submit_io_task_after(Duration delay, Task task);

  // One thread at a time runs its handlers, so a handler that does work is bound to an IoExecutor.
  asio::io_context& get_context() { return context_; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  enum class PollState { kNone, kNonBlocking, kBlocking };
  struct Thread {
    std::condition_variable wakeup;
    bool is_sleeping = false;
    bool runs_background_task = false;
    TimePoint scheduling_time;  // When it was last woken or between two tasks.
    TimePoint resume_time;      // When its background task started or last returned from a yield.
    Duration io_surplus{};      // Its recent time in I/O tasks minus that in compute tasks.
    std::thread handle;
  };

  void run_thread(Thread& self);
  bool can_start_compute_task() const;
  bool can_start_task() const { return !io_tasks_.empty() || can_start_compute_task(); }
  void run_next_task(Thread& self, Lock& lock);
  // The first I/O task, or else the first short compute task, or null.
  Task take_urgent_task();
  // The yield handler of a background task, whose worker the compute tasks use.
  Duration run_urgent_tasks(Thread& self);
  bool needs_poller(const Thread& self, TimePoint now) const;
  void unlock_and_wake_helper(Lock& lock, bool needs_helper);
  void poll_sockets(Lock& lock, PollState state);
  void sleep_until_woken(Thread& self, Lock& lock);
  void monitor_stalls(Thread& self, Lock& lock);
  bool leaves_polling_to_free_worker(const Thread& thread) const;
  // The time from which every awake thread but `self` counts as being inside a long task.
  TimePoint get_stall_time(const Thread& self) const;
  void prepare_submission();
  void interrupt_poll();
  // The caller notifies it.
  Thread& pop_sleeping_thread();

  const size_t worker_count_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};

  std::mutex mutex_;
  std::deque<Task> io_tasks_;
  std::multimap<uint64_t, Task> compute_tasks_;
  std::atomic<size_t> running_compute_task_count_ = 0;  // Written under `mutex_`.
  TimePoint backlog_start_time_;                        // Restarts at each wake-up.
  PollState poll_state_ = PollState::kNone;
  TimePoint poll_time_;
  std::deque<Thread> threads_;
  // A stack, so that the thread with the warmest CPU cache wakes first. The bottom one is the stall monitor.
  std::vector<Thread*> sleeping_threads_;
  bool is_monitor_suspended_ = false;
  bool is_stopping_ = false;
};

}  // namespace twinfer::transport
