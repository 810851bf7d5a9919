#include "pipeline/task_runner.h"

#include <mutex>

#include "base/yield_point.h"
#include "ring/elementwise.h"

namespace twinfer::pipeline {
namespace {

Status run_task(const TileTask& task, Buffer& message) {
  const TileNode& node = *task.node;
  if (node.outgoing_message != kNoMessage) {
    message = Buffer(task.graph->outgoing.messages[node.outgoing_message].byte_count);
  }
  switch (node.kind) {
    case NodeKind::kRunStage:
      task.evaluation->run_stage(node.stage_index, node.units, task.incoming_message, message);
      return check_tensors(*task.evaluation);
    case NodeKind::kWriteWeights:
      task.weights->write_message(node.stage_index, node.units, message);
      break;
    case NodeKind::kReceiveWeights:
      task.weights->receive_message(node.stage_index, node.units, task.incoming_message);
      break;
    case NodeKind::kRunJobTask:
      return task.job->run_task(task.job->get_description().tasks[node.tile_index], task.incoming_message, message);
    default:
      TWINFER_CHECK(node.kind == NodeKind::kFinishWeights);
      task.weights->finish_layer(node.stage_index);
  }
  return {};
}

// Destroys `task`, so that its incoming message is wiped on the worker.
Status run_checked_task(TileTask&& queued_task, TaskResult& result) {
  const TileTask task = std::move(queued_task);
  TWINFER_RETURN_IF_ERROR(run_task(task, result.outgoing_message));
  result.outgoing_checksum = ring::compute_array_checksum(result.outgoing_message);
  if (ring::compute_array_checksum(task.incoming_message) != task.incoming_checksum) {
    return make_error(ErrorCode::kUnavailable,
                      "a message has changed since its task; one of the pair's servers may have faulty memory");
  }
  return {};
}

}  // namespace

Status check_tensors(const protocol::ScanEvaluation& evaluation) {
  if (!evaluation.has_intact_tensors()) {
    return make_error(ErrorCode::kUnavailable, "a tensor has changed in memory, which may be faulty");
  }
  return {};
}

struct TaskRunner::Mailbox {
  std::mutex mutex;
  // Null after cancellation, when both may be destroyed. Written only on the loop's thread, under `mutex`.
  TaskRunner* runner = nullptr;
  EventLoop* loop = nullptr;
  std::vector<TaskResult> results;
};

TaskRunner::TaskRunner(EventLoop& loop, Executor& executor, Callback<void(std::vector<TaskResult>)> on_results)
    : executor_(executor), on_results_(std::move(on_results)), mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->runner = this;
  mailbox_->loop = &loop;
}

void TaskRunner::submit_task(uint64_t priority, ScheduledFlow* flow, TileTask task) {
  ++get_pending_count(*task.node);
  executor_.submit(priority, [mailbox = mailbox_, flow, task = std::move(task)]() mutable {
    TaskResult result{.flow = flow, .node = task.node, .worker = std::this_thread::get_id()};
    std::unique_lock lock(mailbox->mutex);
    if (mailbox->runner == nullptr) {
      return;
    }
    result.begin_time = mailbox->loop->get_time();
    lock.unlock();
    const Duration initial_yielded_time = get_yielded_time();
    result.status = run_checked_task(std::move(task), result);
    result.yielded_time = get_yielded_time() - initial_yielded_time;
    lock.lock();
    if (mailbox->runner == nullptr) {
      return;
    }
    result.end_time = mailbox->loop->get_time();
    mailbox->results.push_back(std::move(result));
    if (mailbox->results.size() == 1) {
      mailbox->loop->post([mailbox] {
        if (mailbox->runner != nullptr) {
          mailbox->runner->deliver_results();
        }
      });
    }
  });
}

size_t& TaskRunner::get_pending_count(const TileNode& node) {
  return node.kind == NodeKind::kRunJobTask ? pending_job_task_count_ : pending_online_task_count_;
}

void TaskRunner::cancel_tasks() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->runner = nullptr;
  mailbox_->loop = nullptr;
}

void TaskRunner::deliver_results() {
  std::vector<TaskResult> results;
  {
    const std::lock_guard lock(mailbox_->mutex);
    results.swap(mailbox_->results);
  }
  for (const TaskResult& result : results) {
    --get_pending_count(*result.node);
  }
  on_results_(std::move(results));
}

}  // namespace twinfer::pipeline
