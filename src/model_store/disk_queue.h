// The order of the model store's operations, which share one disk.
#pragma once

#include <deque>
#include <memory>

#include "base/event_loop.h"
#include "model_store/disk.h"

namespace twinfer::model_store {

// Runs one operation at a time, in the order of the calls, and none before start_operations(). Used on `loop`.
class DiskQueue {
 public:
  DiskQueue(EventLoop& loop, Executor& executor, std::shared_ptr<ModelDisk> disk, size_t max_operation_count)
      : loop_(loop), executor_(executor), disk_(std::move(disk)), max_operation_count_(max_operation_count) {}

  // `start(on_done)` either returns an error, or calls `on_done` itself or through run_on_disk().
  template <typename Completion, typename Start>
  void enqueue_operation(Completion on_done, Start start);
  // Runs `work(disk)` on the executor. No operation starts until `on_done` has its result.
  template <typename Work, typename Completion>
  void run_on_disk(Work work, Completion on_done);
  // Requires a call from the `on_done` of run_on_disk().
  void start_operations() { is_started_ = true; }

 private:
  void start_next_operation() {
    while (is_started_ && !is_disk_busy_ && !operations_.empty()) {
      Task operation = std::move(operations_.front());
      operations_.pop_front();
      operation();
    }
  }

  EventLoop& loop_;
  Executor& executor_;
  std::shared_ptr<ModelDisk> disk_;
  size_t max_operation_count_;
  bool is_started_ = false;
  bool is_disk_busy_ = false;
  std::deque<Task> operations_;
  Lifetime lifetime_;
};

template <typename Completion, typename Start>
void DiskQueue::enqueue_operation(Completion on_done, Start start) {
  if (operations_.size() >= max_operation_count_) {
    loop_.post(lifetime_.bind_callback([on_done = std::move(on_done)]() mutable {
      on_done(make_error(ErrorCode::kResourceExhausted, "the model store's queue is full"));
    }));
    return;
  }
  operations_.emplace_back([on_done = std::move(on_done), start = std::move(start)]() mutable {
    if (const Status status = start(on_done); !status.is_ok()) {
      on_done(status.get_error());
    }
  });
  loop_.post(lifetime_.bind_callback([this] { start_next_operation(); }));
}

template <typename Work, typename Completion>
void DiskQueue::run_on_disk(Work work, Completion on_done) {
  is_disk_busy_ = true;
  run_in_background(
      executor_, 0, loop_, [disk = disk_, work = std::move(work)] { return work(*disk); },
      lifetime_.bind_callback([this, on_done = std::move(on_done)](auto result) mutable {
        is_disk_busy_ = false;
        on_done(std::move(result));
        start_next_operation();
      }));
}

}  // namespace twinfer::model_store
