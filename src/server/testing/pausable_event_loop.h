// One simulated process's, or disk's, view of the simulation's loop. Its destruction discards its tasks.
#pragma once

#include <deque>

#include "base/event_loop.h"

namespace twinfer::server::testing {

class PausableEventLoop : public EventLoop {
 public:
  explicit PausableEventLoop(EventLoop& loop) : loop_(loop) {}

  TimePoint get_time() const override { return loop_.get_time(); }
  void post_after(Duration delay, Task task) override {
    loop_.post_after(delay, lifetime_.bind_callback([this, task = std::move(task)]() mutable {
      due_tasks_.push_back(std::move(task));
      run_due_tasks();
    }));
  }

  // Tasks that become due during a pause run after it, in order.
  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    run_due_tasks();
  }

 protected:
  virtual void run_task(Task& task) { task(); }

 private:
  void run_due_tasks() {
    while (!is_paused_ && !due_tasks_.empty()) {
      Task task = std::move(due_tasks_.front());
      due_tasks_.pop_front();
      run_task(task);
    }
  }

  EventLoop& loop_;
  std::deque<Task> due_tasks_;
  bool is_paused_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::server::testing
