#include "transport/reactor_pool.h"

#include <algorithm>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>

#include "base/check.h"
#include "base/yield_point.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A backlog wakes one thread per this duration.
constexpr Duration kMaxBacklogDuration = 500us;
// A task that runs longer no longer counts as about to poll the sockets and to take the next task.
constexpr Duration kStallTimeout = 16ms;
constexpr Duration kPollInterval = 100us;
constexpr Duration kMaxIoSurplus = 1ms;
// A background task runs for at least the first duration between two yields, and a yield starts tasks for the second.
// The link's pacer leaves 500 us for sending its next frame.
constexpr Duration kYieldInterval = 200us;
constexpr Duration kMaxYieldDuration = 1ms;

}  // namespace

ReactorPool::ReactorPool(size_t worker_count, size_t io_thread_count)
    : worker_count_(worker_count), threads_(worker_count + io_thread_count + 1) {
  TWINFER_CHECK(worker_count + io_thread_count > 0);
  for (Thread& thread : threads_) {
    thread.handle = std::thread([this, &thread] {
      sigset_t signals;
      sigemptyset(&signals);
      sigaddset(&signals, SIGPIPE);  // OpenSSL writes without MSG_NOSIGNAL.
      pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      pthread_setname_np(pthread_self(), "twinfer-pool");
      run_thread(thread);
    });
  }
}

ReactorPool::~ReactorPool() {
  {
    const Lock lock(mutex_);
    is_stopping_ = true;
    interrupt_poll();
  }
  for (Thread& thread : threads_) {
    thread.wakeup.notify_one();
    thread.handle.join();
  }
}

void ReactorPool::submit(uint64_t priority, Task task) {
  const Lock lock(mutex_);
  prepare_submission();
  compute_tasks_.emplace(priority, std::move(task));
}

void ReactorPool::submit_io_task(Task task) {
  const Lock lock(mutex_);
  prepare_submission();
  io_tasks_.push_back(std::move(task));
}

void ReactorPool::submit_io_task_after(Duration delay, Task task) {
  if (delay <= Duration::zero()) {
    submit_io_task(std::move(task));
    return;
  }
  const auto timer = std::make_shared<asio::steady_timer>(context_, delay);
  timer->async_wait(
      [this, timer, task = std::move(task)](std::error_code) mutable { submit_io_task(std::move(task)); });
}

// Some thread is always awake or in a blocking poll, so only the latter needs a wake-up.
void ReactorPool::prepare_submission() {
  if (!can_start_task()) {
    backlog_start_time_ = Clock::now();
  }
  if (!context_.get_executor().running_in_this_thread()) {
    interrupt_poll();
  }
}

void ReactorPool::interrupt_poll() {
  if (poll_state_ == PollState::kBlocking) {
    poll_state_ = PollState::kNonBlocking;
    asio::post(context_, [] {});
  }
}

bool ReactorPool::can_start_compute_task() const {
  return !compute_tasks_.empty() && running_compute_task_count_ < worker_count_ && !is_stopping_;
}

void ReactorPool::run_thread(Thread& self) {
  Lock lock(mutex_);
  bool has_polled = false;  // In the previous iteration.
  while (!is_stopping_ || can_start_task()) {
    const TimePoint now = self.scheduling_time = Clock::now();
    const bool can_poll = poll_state_ == PollState::kNone;
    const bool is_poll_due =
        !std::exchange(has_polled, false) && (!can_start_task() || now >= poll_time_ + kPollInterval);
    if (can_poll && !can_start_task() && now >= get_stall_time(self)) {
      poll_sockets(lock, PollState::kBlocking);
    } else if (can_poll && is_poll_due) {
      poll_sockets(lock, PollState::kNonBlocking);
      has_polled = true;
    } else if (can_start_task()) {
      run_next_task(self, lock);
    } else {
      sleep_until_woken(self, lock);
    }
  }
}

void ReactorPool::run_next_task(Thread& self, Lock& lock) {
  const bool is_compute_task = can_start_compute_task() && (io_tasks_.empty() || self.io_surplus > kMaxIoSurplus);
  Task task;
  if (is_compute_task) {
    self.runs_background_task = compute_tasks_.begin()->first == kBackgroundPriority;
    task = std::move(compute_tasks_.extract(compute_tasks_.begin()).mapped());
    ++running_compute_task_count_;
  } else {
    task = take_urgent_task();
  }
  const bool has_backlog = can_start_task() && self.scheduling_time >= backlog_start_time_ + kMaxBacklogDuration;
  unlock_and_wake_helper(lock, has_backlog || needs_poller(self, self.scheduling_time));
  if (self.runs_background_task) {
    self.resume_time = self.scheduling_time;
    run_with_yield_handler([&] { std::exchange(task, nullptr)(); }, [&] { return run_urgent_tasks(self); });
  } else {
    std::exchange(task, nullptr)();
  }
  const Duration duration = Clock::now() - self.scheduling_time;
  self.io_surplus =
      std::clamp<Duration>(self.io_surplus + (is_compute_task ? -duration : duration), 0s, 2 * kMaxIoSurplus);
  lock.lock();
  self.runs_background_task = false;
  running_compute_task_count_ -= is_compute_task ? 1 : 0;
}

Task ReactorPool::take_urgent_task() {
  if (!io_tasks_.empty()) {
    Task task = std::move(io_tasks_.front());
    io_tasks_.pop_front();
    return task;
  }
  const auto entry = compute_tasks_.upper_bound(0);
  return entry == compute_tasks_.end() || entry->first == kBackgroundPriority || is_stopping_
             ? nullptr
             : std::move(compute_tasks_.extract(entry).mapped());
}

Duration ReactorPool::run_urgent_tasks(Thread& self) {
  // A free worker does the urgent tasks, and may be waiting for this task's end.
  if (leaves_polling_to_free_worker(self)) {
    return Duration::zero();
  }
  const TimePoint start_time = Clock::now();
  if (start_time < self.resume_time + kYieldInterval) {
    return Duration::zero();
  }
  Lock lock(mutex_);
  if (poll_state_ == PollState::kNone && start_time >= poll_time_ + kYieldInterval) {
    poll_sockets(lock, PollState::kNonBlocking);
  }
  for (self.resume_time = Clock::now(); self.resume_time < start_time + kMaxYieldDuration;
       self.resume_time = Clock::now()) {
    Task task = take_urgent_task();
    if (task == nullptr) {
      break;
    }
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
  // A free thread that saw this thread's poll has gone to sleep.
  unlock_and_wake_helper(lock, needs_poller(self, self.resume_time));
  return self.resume_time - start_time;
}

bool ReactorPool::needs_poller(const Thread& self, TimePoint now) const {
  return leaves_polling_to_free_worker(self) && poll_state_ == PollState::kNone && now >= get_stall_time(self);
}

void ReactorPool::unlock_and_wake_helper(Lock& lock, bool needs_helper) {
  Thread* helper = needs_helper && sleeping_threads_.size() > 1 ? &pop_sleeping_thread() : nullptr;
  lock.unlock();
  if (helper != nullptr) {
    helper->wakeup.notify_one();
  }
}

void ReactorPool::poll_sockets(Lock& lock, PollState state) {
  poll_state_ = state;
  lock.unlock();
  state == PollState::kBlocking ? context_.run_one() : context_.poll();
  lock.lock();
  poll_state_ = PollState::kNone;
  poll_time_ = Clock::now();
  if (std::exchange(is_monitor_suspended_, false)) {
    sleeping_threads_.front()->wakeup.notify_one();
  }
}

void ReactorPool::sleep_until_woken(Thread& self, Lock& lock) {
  const bool is_monitor = sleeping_threads_.empty();
  sleeping_threads_.push_back(&self);
  self.is_sleeping = true;
  while (self.is_sleeping && !is_stopping_) {
    is_monitor ? monitor_stalls(self, lock) : self.wakeup.wait(lock);
  }
}

void ReactorPool::monitor_stalls(Thread& self, Lock& lock) {
  const TimePoint now = Clock::now();
  if (poll_state_ == PollState::kBlocking && now >= poll_time_ + 2 * kStallTimeout) {
    is_monitor_suspended_ = true;  // An idle process has no periodic wake-ups.
    self.wakeup.wait(lock, [this] { return !is_monitor_suspended_ || is_stopping_; });
  } else if (poll_state_ != PollState::kNone) {
    self.wakeup.wait_for(lock, kStallTimeout);
  } else if (const TimePoint stall_time = get_stall_time(self); now < stall_time) {
    self.wakeup.wait_until(lock, stall_time);
  } else {
    pop_sleeping_thread().wakeup.notify_one();
  }
}

// Without a free core, a thread in a blocking poll would wake later than the workers poll at their yield points.
bool ReactorPool::leaves_polling_to_free_worker(const Thread& thread) const {
  return thread.runs_background_task && running_compute_task_count_ < worker_count_;
}

TimePoint ReactorPool::get_stall_time(const Thread& self) const {
  TimePoint stall_time;
  for (const Thread& thread : threads_) {
    if (&thread != &self && !thread.is_sleeping && !leaves_polling_to_free_worker(thread)) {
      stall_time = std::max(stall_time, thread.scheduling_time + kStallTimeout);
    }
  }
  return stall_time;
}

ReactorPool::Thread& ReactorPool::pop_sleeping_thread() {
  Thread& thread = *sleeping_threads_.back();
  sleeping_threads_.pop_back();
  thread.is_sleeping = false;
  thread.scheduling_time = backlog_start_time_ = Clock::now();
  return thread;
}

}  // namespace twinfer::transport
