// Runs tile tasks on the workers and returns their results to the loop, several per wake-up.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "pipeline/tile_graph.h"
#include "protocol/scan_evaluation.h"

namespace twinfer::pipeline {

struct ScheduledFlow;

// Owns all that the worker uses, so that it may outlive the engine.
struct TileTask {
  std::shared_ptr<const TileGraph> graph;
  const TileNode* node = nullptr;                        // In `graph`.
  std::shared_ptr<protocol::ScanEvaluation> evaluation;  // In a scan's flow.
  std::shared_ptr<protocol::OpenedWeights> weights;      // In a weight mask's flow.
  std::shared_ptr<Job> job;                              // In a job's flow.
  Buffer incoming_message;
  uint64_t incoming_checksum = 0;
};

struct TaskResult {
  ScheduledFlow* flow = nullptr;
  const TileNode* node = nullptr;
  Buffer outgoing_message;
  uint64_t outgoing_checksum = 0;
  TimePoint begin_time;
  TimePoint end_time;
  Duration yielded_time{};  // Between the two, its thread ran other tasks for this long.
  std::thread::id worker;
  Status status;
};

// Fails unless evaluation.has_intact_tensors().
Status check_tensors(const protocol::ScanEvaluation& evaluation);

class TaskRunner {
 public:
  // `on_results` runs on the loop's thread and must not destroy the runner.
  TaskRunner(EventLoop& loop, Executor& executor, Callback<void(std::vector<TaskResult>)> on_results);
  ~TaskRunner() { cancel_tasks(); }

  void submit_task(uint64_t priority, ScheduledFlow* flow, TileTask task);
  // Permanent. Queued tasks are skipped, running tasks no longer touch the loop, and no result is delivered.
  void cancel_tasks();
  // Submitted and not yet delivered.
  size_t get_pending_online_task_count() const { return pending_online_task_count_; }
  size_t get_pending_job_task_count() const { return pending_job_task_count_; }

 private:
  struct Mailbox;

  size_t& get_pending_count(const TileNode& node);
  void deliver_results();

  Executor& executor_;
  Callback<void(std::vector<TaskResult>)> on_results_;
  std::shared_ptr<Mailbox> mailbox_;
  size_t pending_online_task_count_ = 0;
  size_t pending_job_task_count_ = 0;
};

}  // namespace twinfer::pipeline
