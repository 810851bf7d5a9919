#include "base/worker_pool.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"

namespace twinfer {

WorkerPool::WorkerPool(size_t thread_count) {
  TWINFER_CHECK(thread_count > 0);
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_worker(); });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::submit(uint64_t priority, Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.emplace(priority, std::move(task));
  }
  changed_.notify_one();
}

void WorkerPool::run_worker() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) {
      return;
    }
    auto node = tasks_.extract(tasks_.begin());
    lock.unlock();
    node.mapped()();
  }
}

void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(count, get_available_core_count()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < count; index = next_index++) {
        function(index);
      }
    });
  }
}

}  // namespace twinfer
