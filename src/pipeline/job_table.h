// An engine's running jobs, and the frames with which the two parties start them and agree on their due times.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "pipeline/scheduler.h"

namespace twinfer::pipeline {

class JobTable {
 public:
  // Appends the headers of the frames that the engine must send to `empty_frames`. The references outlive the table.
  JobTable(EventLoop& loop, const SessionId& session, Scheduler& scheduler, std::deque<FrameHeader>& empty_frames)
      : loop_(loop), session_(session), scheduler_(scheduler), empty_frames_(empty_frames) {}

  // These two implement their namesakes in Engine.
  Status start_job(const JobId& id, TileGraph graph, std::shared_ptr<Job> job, TimePoint due_time, bool is_preemptible,
                   Callback<void(Status)> on_done);
  void advance_due_time(const JobId& id, TimePoint due_time);

  // For a kReady or kDueTime frame, which is untrusted.
  Status receive_frame(const FrameHeader& header, size_t payload_bytes);
  // Signals the next job of the kind if the task is a milestone.
  void complete_task(const ScheduledFlow& flow, JobTaskIndex task_index);
  // Destroys `flow`, and posts its callback.
  void finish_job(ScheduledFlow& flow, Status outcome);

  ScheduledFlow* find_flow(const JobId& id);
  size_t get_job_count() const { return jobs_.size(); }

 private:
  struct RunningJob {
    RunningJob(const JobId& id, TileGraph graph) : flow(id, std::make_shared<TileGraph>(std::move(graph))) {}

    ScheduledFlow flow;
    bool is_partner_ready = false;
    std::vector<bool> is_milestone_complete;
    std::optional<JobId> next_job_id;  // Of its kind.
    Callback<void(Status)> on_done;
  };

  // May destroy `job`.
  void run_job(RunningJob& job);
  void follow_previous_job(const JobId& id, RunningJob& job);
  void send_due_time(const ScheduledFlow& flow);

  EventLoop& loop_;
  SessionId session_;
  Scheduler& scheduler_;
  std::deque<FrameHeader>& empty_frames_;
  std::map<JobId, RunningJob> jobs_;
  std::map<JobKind, JobId> last_job_ids_;  // Of running jobs with milestones.
  std::set<JobId> unstarted_jobs_;         // That only the partner has started.
  Lifetime lifetime_;
};

}  // namespace twinfer::pipeline
