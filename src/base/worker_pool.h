// The production Executor.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/machine_resources.h"

namespace twinfer {

class WorkerPool final : public Executor {
 public:
  explicit WorkerPool(size_t thread_count);
  // Waits for running tasks and discards queued ones.
  ~WorkerPool() override;

  void submit(uint64_t priority, Task task) override;
  size_t get_thread_count() const override { return threads_.size(); }

 private:
  void run_worker();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<uint64_t, Task> tasks_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

// Calls `function(index)` for each index below `count` on all available cores, and returns when all are done.
void run_in_parallel(size_t count, const std::function<void(size_t)>& function);

}  // namespace twinfer
