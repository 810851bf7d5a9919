#include "pipeline/trace.h"

#include <map>
#include <nlohmann/json.hpp>

namespace twinfer::pipeline {
namespace {

using nlohmann::json;

constexpr size_t kSentTrack = 1;
constexpr size_t kReceivedTrack = 2;
constexpr size_t kFirstWorkerTrack = 3;

double to_microseconds(Duration duration) { return std::chrono::duration<double, std::micro>(duration).count(); }

json describe_track(size_t track, const std::string& name) {
  return {{"ph", "M"}, {"name", "thread_name"}, {"pid", 1}, {"tid", track}, {"args", {{"name", name}}}};
}

json describe_event(const TraceEvent& event, const std::string& stage_name, size_t track) {
  const bool is_task = event.kind == TraceEvent::Kind::kTask;
  const double duration_us = to_microseconds(event.end_time - event.begin_time);
  json description = {
      {"ph", is_task ? "X" : "i"},
      {"name", stage_name},
      {"cat", is_task ? "task" : (track == kSentTrack ? "sent" : "received")},
      {"pid", 1},
      {"tid", track},
      {"ts", to_microseconds((is_task ? event.begin_time : event.end_time).time_since_epoch())},
      {"args", {{"flow", format_flow_id(event.flow)}, {"tile", event.tile_index}, {"bytes", event.payload_bytes}}}};
  if (is_task) {
    description["dur"] = duration_us;
  } else if (track == kSentTrack) {
    description["args"]["queued_us"] = duration_us;
  }
  return description;
}

}  // namespace

void Trace::add_event(const TraceEvent& event) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() < kMaxEventCount) {
    entries_.push_back({event, std::string(event.stage_name)});
  }
}

std::string Trace::format_json() const {
  std::unique_lock lock(mutex_);
  const std::vector<Entry> entries = entries_;
  lock.unlock();

  std::string text = R"({"traceEvents":[)" + describe_track(kSentTrack, "sent frames").dump();
  // Stage names come from the model file, and need not be valid UTF-8.
  const auto append_event = [&text](const json& event) {
    text += ",\n" + event.dump(-1, ' ', false, json::error_handler_t::replace);
  };
  append_event(describe_track(kReceivedTrack, "received frames"));
  std::map<std::thread::id, size_t> worker_indices;
  for (const auto& [event, stage_name] : entries) {
    size_t track = event.kind == TraceEvent::Kind::kSentFrame ? kSentTrack : kReceivedTrack;
    if (event.kind == TraceEvent::Kind::kTask) {
      const auto [worker, is_new] = worker_indices.try_emplace(event.worker, worker_indices.size());
      track = kFirstWorkerTrack + worker->second;
      if (is_new) {
        append_event(describe_track(track, fmt::format("worker {}", worker->second)));
      }
    }
    append_event(describe_event(event, stage_name, track));
  }
  return text + "]}\n";
}

}  // namespace twinfer::pipeline
