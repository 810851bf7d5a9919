// A job is background work that the two servers do together, such as generating a bundle's triples. The engine gives it
// the tile graph's ordering, credits and pacing. See docs/internals/pipeline.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "protocol/role.h"

namespace twinfer::pipeline {

using JobTaskIndex = uint32_t;

// Preemptible work keeps one part of the supply for this many of the other work, so that it ends under any load.
inline constexpr int kPreemptionRatio = 7;

// One call of Job::run_task() at each role. It should take about 1 ms. The link and the scans' tasks preempt it only
// where it calls yield_to_urgent_tasks().
struct JobTask {
  uint32_t stage_index = 0;                // In JobDescription::stage_names.
  uint32_t unit_index = 0;                 // Has a meaning only to the job.
  std::vector<JobTaskIndex> dependencies;  // Earlier tasks that must be complete at the same role.
  // The size of the frame that each role's task writes: 0, or at most kMaxFramePayloadBytes.
  protocol::ByRole<size_t> message_bytes{};
  // The task consumes the partner's message of that earlier task, if it has one. It does not wait for the own role's
  // task unless `dependencies` says so. Every message has exactly one consumer.
  std::optional<JobTaskIndex> received_task;
  // The task also waits for this milestone of the previous job of its kind, at the same role.
  std::optional<uint32_t> awaited_milestone;
};

// Equal at both roles. Ready tasks start in the order of the list. The credit window covers the most bytes that are
// written and not consumed in that order, so list a message's consumer soon after its writer.
struct JobDescription {
  std::vector<std::string> stage_names;
  std::vector<JobTask> tasks;
  // The tasks that the next job of this kind can wait for, so that jobs overlap without a flight between them. All jobs
  // of a kind have equally many, and await each. If they have any, both servers must start them in the same order.
  std::vector<JobTaskIndex> milestones;
  // Whether the job needs the cores far longer than the link, so that no message is a reason to prefer its tasks.
  bool is_compute_bound = false;

  JobTaskIndex add_task(JobTask task) {
    tasks.push_back(std::move(task));
    return static_cast<JobTaskIndex>(tasks.size() - 1);
  }
};

// One role's state. It owns all that its tasks use, because a running task may outlive the session.
class Job {
 public:
  virtual ~Job() = default;

  virtual const JobDescription& get_description() const = 0;
  // Runs once per task, on a worker, concurrently with tasks that do not depend on it. `received` and `message` have
  // the declared sizes and are 64-byte aligned. An error stops the engine before `message` is sent.
  virtual Status run_task(const JobTask& task, Bytes received, MutableBytes message) = 0;
};

// The payload bytes that each role sends.
inline protocol::ByRole<size_t> count_message_bytes(const JobDescription& description) {
  protocol::ByRole<size_t> byte_counts{};
  for (const JobTask& task : description.tasks) {
    for (const protocol::Role role : protocol::kRoles) {
      byte_counts[role] += task.message_bytes[role];
    }
  }
  return byte_counts;
}

}  // namespace twinfer::pipeline
