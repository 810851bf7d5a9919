#include "pipeline/job_table.h"

namespace twinfer::pipeline {
namespace {

// Far more than a bundle source runs at once.
constexpr size_t kMaxUnstartedJobCount = 4096;

}  // namespace

Status JobTable::start_job(const JobId& id, TileGraph graph, std::shared_ptr<Job> job, TimePoint due_time,
                           bool is_preemptible, Callback<void(Status)> on_done) {
  const auto [entry, is_new] = jobs_.try_emplace(id, id, std::move(graph));
  if (!is_new) {
    return make_error(ErrorCode::kFailedPrecondition, "the job for the {} is already running", format_flow_id(id));
  }
  RunningJob& running = entry->second;
  running.flow.job = std::move(job);
  running.flow.due_time = due_time;
  running.flow.is_preemptible = is_preemptible;
  running.on_done = std::move(on_done);
  follow_previous_job(id, running);
  scheduler_.add_job(running.flow);
  empty_frames_.push_back({.session = session_, .flow = id, .kind = FrameKind::kReady});
  if (unstarted_jobs_.erase(id) > 0) {
    run_job(running);
  }
  return {};
}

void JobTable::follow_previous_job(const JobId& id, RunningJob& job) {
  const std::vector<NodeIndex>& nodes = job.flow.graph->milestone_nodes;
  if (nodes.empty()) {
    return;
  }
  job.is_milestone_complete.resize(nodes.size());
  RunningJob* previous = nullptr;
  if (const auto [last, is_first] = last_job_ids_.try_emplace(id.kind, id); !is_first) {
    previous = &jobs_.at(std::exchange(last->second, id));
    TWINFER_CHECK(previous->is_milestone_complete.size() == nodes.size());
    previous->next_job_id = id;
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (previous == nullptr || previous->is_milestone_complete[index]) {
      job.flow.progress.signal_event(nodes[index]);
    }
  }
}

void JobTable::complete_task(const ScheduledFlow& flow, JobTaskIndex task_index) {
  const std::vector<JobTaskIndex>& milestones = flow.job->get_description().milestones;
  for (size_t index = 0; index < milestones.size(); ++index) {
    if (milestones[index] != task_index) {
      continue;
    }
    RunningJob& job = jobs_.at(std::get<JobId>(flow.id));
    job.is_milestone_complete[index] = true;
    if (ScheduledFlow* next = job.next_job_id ? find_flow(*job.next_job_id) : nullptr) {
      next->progress.signal_event(next->graph->milestone_nodes[index]);
    }
  }
}

void JobTable::run_job(RunningJob& job) {
  job.is_partner_ready = true;
  send_due_time(job.flow);
  job.flow.progress.signal_event(job.flow.graph->start_node);
  if (job.flow.progress.is_complete()) {
    finish_job(job.flow, {});
  }
}

void JobTable::advance_due_time(const JobId& id, TimePoint due_time) {
  const auto job = jobs_.find(id);
  if (job == jobs_.end() || due_time >= job->second.flow.due_time) {
    return;
  }
  scheduler_.advance_due_time(job->second.flow, due_time);
  if (job->second.is_partner_ready) {
    send_due_time(job->second.flow);
  }
}

void JobTable::send_due_time(const ScheduledFlow& flow) {
  const int64_t remaining_ms = (flow.due_time - loop_.get_time()) / std::chrono::milliseconds(1);
  empty_frames_.push_back({.session = session_,
                           .flow = flow.id,
                           .kind = FrameKind::kDueTime,
                           .tile_index = static_cast<uint32_t>(std::clamp<int64_t>(remaining_ms, 0, UINT32_MAX))});
}

Status JobTable::receive_frame(const FrameHeader& header, size_t payload_bytes) {
  const bool is_ready_frame = header.kind == FrameKind::kReady;
  const auto* id = std::get_if<JobId>(&header.flow);
  if (id == nullptr || payload_bytes != 0 || header.gate_index != 0 || header.flight_index != 0 ||
      (is_ready_frame && header.tile_index != 0)) {
    return make_error(ErrorCode::kProtocolViolation, "malformed {} frame", is_ready_frame ? "ready" : "due time");
  }
  const auto job = jobs_.find(*id);
  if (!is_ready_frame) {
    // A due time may cross the job's last message.
    if (job != jobs_.end()) {
      scheduler_.advance_due_time(job->second.flow, loop_.get_time() + std::chrono::milliseconds(header.tile_index));
    }
    return {};
  }
  if (job == jobs_.end() ? !unstarted_jobs_.insert(*id).second : job->second.is_partner_ready) {
    return make_error(ErrorCode::kProtocolViolation, "repeated ready frame");
  }
  if (unstarted_jobs_.size() > kMaxUnstartedJobCount) {
    return make_error(ErrorCode::kProtocolViolation, "more than {} unknown jobs", kMaxUnstartedJobCount);
  }
  if (job != jobs_.end()) {
    run_job(job->second);
  }
  return {};
}

void JobTable::finish_job(ScheduledFlow& flow, Status outcome) {
  scheduler_.remove_flow(flow);
  const auto job = jobs_.extract(std::get<JobId>(flow.id));
  if (const auto last = last_job_ids_.find(job.key().kind); last != last_job_ids_.end() && last->second == job.key()) {
    last_job_ids_.erase(last);
  }
  loop_.post(lifetime_.bind_callback([on_done = std::move(job.mapped().on_done),
                                      outcome = std::move(outcome)]() mutable { on_done(std::move(outcome)); }));
}

ScheduledFlow* JobTable::find_flow(const JobId& id) {
  const auto job = jobs_.find(id);
  return job == jobs_.end() ? nullptr : &job->second.flow;
}

}  // namespace twinfer::pipeline
