#include "pipeline/engine.h"

#include <deque>
#include <map>

#include "base/deadline_pacer.h"
#include "base/wakeup_timer.h"
#include "pipeline/job_table.h"
#include "pipeline/scheduler.h"
#include "pipeline/task_runner.h"
#include "ring/elementwise.h"

namespace twinfer::pipeline {
namespace {

// Enough queued tasks that workers do not wait for the loop, and few enough that a change of priority acts at once.
constexpr size_t kPendingTasksPerThread = 4;
constexpr size_t kPendingIdleTasksPerThread = 2;

struct WeightMask {
  WeightMask(const WeightMaskId& id, std::shared_ptr<const TiledModel> tiled_model)
      : model(std::move(tiled_model)), flow(id, model->weight_graph) {}

  std::shared_ptr<const TiledModel> model;
  ScheduledFlow flow;
  std::vector<uint32_t> finished_layers;
  size_t scan_count = 0;  // In announced batches that are not complete.
  bool is_started = false;
  bool is_released = false;
  Task on_opened;
};

struct Batch {
  std::deque<ScheduledFlow> scans;
  bool is_started = false;
  size_t incomplete_scan_count = 0;
  std::vector<RingArray> output_shares;
  uint64_t output_checksum = 0;
  Engine::BatchCallback on_complete;
};

void count_frame(TrafficCounters& counters, const FlowId& flow, size_t payload_bytes) {
  ++counters.frame_count;
  counters.frame_bytes += kFrameHeaderBytes + payload_bytes;
  const std::array by_flow_kind{&counters.scan_payload_bytes, &counters.weight_payload_bytes,
                                &counters.job_payload_bytes};
  *by_flow_kind[flow.index()] += payload_bytes;
}

Status validate_scan_input(const ScanInput& scan, const TiledModel& model, const TileGraph& announced_graph) {
  const protocol::Plan& plan = model.model->get_plan();
  const size_t expected_element_count = plan.program.nodes[0].shape.get_element_count();
  if (scan.input_share.size() != expected_element_count) {
    return make_error(ErrorCode::kInvalidArgument, "input_share has {} elements, expected {}", scan.input_share.size(),
                      expected_element_count);
  }
  if (model.scan_graphs[scan.bundle.role].get() != &announced_graph) {
    return make_error(ErrorCode::kInvalidArgument, "the bundle does not have the announced role");
  }
  if (!std::ranges::equal(scan.bundle.chunks, plan.chunk_byte_counts[scan.bundle.role], {}, &Buffer::size)) {
    return make_error(ErrorCode::kInvalidArgument, "the bundle's chunk sizes do not match the model");
  }
  return {};
}

}  // namespace

class Engine::State {
 public:
  State(EventLoop& loop, Executor& executor, FrameLink& link, const SessionId& session, const Options& options)
      : loop_(loop),
        executor_(executor),
        link_(link),
        session_(session),
        options_(options),
        scheduler_(options.interleaving),
        pacing_timer_(loop, [this] { dispatch_work(); }),
        runner_(loop, executor, [this](std::vector<TaskResult> results) { complete_tasks(std::move(results)); }) {}

 private:
  friend class Engine;

  WeightMask* find_weight_mask(const WeightMaskId& id) {
    const auto mask = weight_masks_.find(id);
    return mask == weight_masks_.end() ? nullptr : &mask->second;
  }
  WeightMask& get_weight_mask(const ScheduledFlow& flow) { return weight_masks_.at(std::get<WeightMaskId>(flow.id)); }

  ScheduledFlow* find_flow(const FlowId& id) {
    if (const auto* scan = std::get_if<ScanId>(&id)) {
      const auto batch = batches_.find(scan->batch);
      const bool is_known = batch != batches_.end() && scan->scan_index < batch->second.scans.size();
      return is_known ? &batch->second.scans[scan->scan_index] : nullptr;
    }
    if (const auto* job_id = std::get_if<JobId>(&id)) {
      return jobs_.find_flow(*job_id);
    }
    WeightMask* mask = find_weight_mask(std::get<WeightMaskId>(id));
    return mask == nullptr ? nullptr : &mask->flow;
  }

  // Wiping a bundle or a weight mask takes milliseconds, which the loop cannot spare.
  void destroy_on_worker(std::shared_ptr<const void> object) {
    executor_.submit(0, [object = std::move(object)]() mutable { object.reset(); });
  }

  void add_buffered_bytes(size_t byte_count) {
    counters_.buffered_bytes += byte_count;
    counters_.peak_buffered_bytes = std::max(counters_.peak_buffered_bytes, counters_.buffered_bytes);
  }

  void erase_weight_mask_if_unused(WeightMask& mask) {
    if (mask.is_released && mask.scan_count == 0 && (!mask.is_started || mask.flow.progress.is_complete())) {
      counters_.buffered_bytes -= mask.flow.progress.get_buffered_bytes();
      destroy_on_worker(std::move(mask.flow.weights));
      weight_masks_.erase(WeightMaskId(std::get<WeightMaskId>(mask.flow.id)));
    }
  }

  void erase_batch(BatchId id) {
    const auto batch = batches_.extract(id);
    for (const ScheduledFlow& scan : batch.mapped().scans) {
      WeightMask& mask = get_weight_mask(*scan.weight_mask);
      --mask.scan_count;
      erase_weight_mask_if_unused(mask);
    }
  }

  static void update_phase_clock(ScheduledFlow& scan, TimePoint now) {
    if (scan.phase_clock) {
      scan.phase_clock->update_state(now, scan.progress.peek_task() != nullptr, scan.progress.peek_send() != nullptr);
    }
  }

  // Stops all work. May destroy `flow`.
  void fail_flow(ScheduledFlow& flow, const Error& error) {
    failure_ = add_context(error, format_flow_id(flow.id));
    runner_.cancel_tasks();
    if (flow.job) {
      jobs_.finish_job(flow, failure_);
    } else {
      post_failure_hook();
    }
  }

  void post_failure_hook() {
    if (failure_hook_) {
      loop_.post(lifetime_.bind_callback(
          [hook = std::exchange(failure_hook_, nullptr), failure = failure_.get_error()]() mutable { hook(failure); }));
    }
  }

  // May destroy `flow`.
  void retire_flow_if_complete(ScheduledFlow& flow) {
    if (!flow.progress.is_complete()) {
      return;
    }
    if (flow.job) {
      jobs_.finish_job(flow, {});
      return;
    }
    scheduler_.remove_flow(flow);
    if (flow.is_weight_mask()) {
      WeightMask& mask = get_weight_mask(flow);
      if (mask.on_opened) {
        loop_.post(lifetime_.bind_callback(std::move(mask.on_opened)));
      }
      erase_weight_mask_if_unused(mask);
      return;
    }
    const ScanId id = std::get<ScanId>(flow.id);
    Batch& batch = batches_.at(id.batch);
    batch.output_shares[id.scan_index] = flow.evaluation->get_output_share();
    if (const Status status = check_tensors(*flow.evaluation); !status.is_ok()) {
      fail_flow(flow, status.get_error());
      return;
    }
    batch.output_checksum += ring::compute_array_checksum(batch.output_shares[id.scan_index]);
    destroy_on_worker(std::move(flow.evaluation));
    update_phase_clock(flow, loop_.get_time());
    if (phase_hook_) {
      phase_hook_(id, flow.phase_clock->get_phases());
    }
    flow.phase_clock.reset();
    if (--batch.incomplete_scan_count == 0) {
      loop_.post(lifetime_.bind_callback([this, on_complete = std::move(batch.on_complete),
                                          shares = std::move(batch.output_shares),
                                          checksum = batch.output_checksum]() mutable {
        if (ring::compute_total_checksum(shares) == checksum) {
          on_complete(std::move(shares));
          return;
        }
        failure_ = make_error(ErrorCode::kUnavailable, "an output share has changed in memory, which may be faulty");
        runner_.cancel_tasks();
        post_failure_hook();
      }));
      erase_batch(id.batch);
    }
  }

  void finish_weight_layer(ScheduledFlow& mask_flow, uint32_t layer_index) {
    get_weight_mask(mask_flow).finished_layers.push_back(layer_index);
    for (auto& [id, batch] : batches_) {
      for (ScheduledFlow& scan : batch.scans) {
        if (scan.weight_mask == &mask_flow) {
          scan.progress.signal_event(scan.graph->weight_layer_nodes[layer_index]);
        }
      }
    }
  }

  void emit_trace_event(TraceEvent event, const ScheduledFlow& flow, uint32_t stage_index) {
    if (trace_hook_) {
      event.flow = flow.id;
      event.stage_name = flow.graph->stage_names[stage_index];
      trace_hook_(event);
    }
  }

  void complete_tasks(std::vector<TaskResult> results) {
    const TimePoint now = loop_.get_time();
    for (TaskResult& result : results) {
      ScheduledFlow& flow = *result.flow;
      const TileNode& node = *result.node;
      const size_t payload_bytes = result.outgoing_message.size();
      if (!result.status.is_ok()) {
        fail_flow(flow, result.status.get_error());
        return;
      }
      const Duration busy_time = result.end_time - result.begin_time - result.yielded_time;
      if (flow.job) {
        ++counters_.job_task_count;
        counters_.job_busy_time += busy_time;
      }
      if (flow.phase_clock) {
        flow.phase_clock->record_result(result.begin_time, result.end_time, now);
      }
      ++counters_.task_count;
      counters_.busy_time += busy_time;
      if (node.incoming_message != kNoMessage) {
        counters_.buffered_bytes -= flow.graph->incoming.messages[node.incoming_message].byte_count;
      }
      add_buffered_bytes(payload_bytes);
      emit_trace_event({TraceEvent::Kind::kTask,
                        {},
                        {},
                        node.tile_index,
                        payload_bytes,
                        result.begin_time,
                        result.end_time,
                        result.worker},
                       flow, node.stage_index);
      flow.progress.complete_task(node,
                                  {std::move(result.outgoing_message), result.end_time, 0, result.outgoing_checksum});
      while (const std::optional<uint32_t> grant_index = flow.progress.take_grant()) {
        empty_frames_.push_back(
            {.session = session_, .flow = flow.id, .kind = FrameKind::kCredit, .tile_index = *grant_index});
      }
      if (node.kind == NodeKind::kFinishWeights) {
        finish_weight_layer(flow, node.stage_index);
      } else if (flow.job) {
        jobs_.complete_task(flow, node.tile_index);
      }
      retire_flow_if_complete(flow);
    }
    dispatch_work();
  }

  void send_frame(TrafficClass traffic_class, const FrameHeader& header, Buffer payload) {
    count_frame(counters_.sent, header.flow, payload.size());
    counters_.buffered_bytes -= payload.size();
    link_.send_frame(traffic_class, {encode_frame_header(header), std::move(payload)});
  }

  // Returns the payload's size. May destroy `flow`.
  size_t send_next_fragment(TrafficClass traffic_class, ScheduledFlow& flow) {
    const TileMessage& message = flow.graph->outgoing.messages[flow.progress.peek_send()->outgoing_message];
    Flow::OutgoingMessage outgoing = flow.progress.take_send(link_.get_max_payload_bytes());
    const size_t byte_count = outgoing.payload.size();
    emit_trace_event(
        {TraceEvent::Kind::kSentFrame, {}, {}, message.tile_index, byte_count, outgoing.ready_time, loop_.get_time()},
        flow, message.stage_index);
    send_frame(traffic_class,
               {session_, flow.id, FrameKind::kMessage, message.gate_index, message.flight_index, message.tile_index,
                static_cast<uint32_t>(outgoing.offset / kFragmentBytes), outgoing.checksum},
               std::move(outgoing.payload));
    retire_flow_if_complete(flow);
    return byte_count;
  }

  // Returns false if no frame is ready.
  bool send_foreground_frame() {
    if (!empty_frames_.empty()) {
      send_frame(TrafficClass::kForeground, empty_frames_.front(), {});
      empty_frames_.pop_front();
      return true;
    }
    const auto selection = scheduler_.select_foreground_send(link_.get_max_payload_bytes(), loop_.get_time());
    if (selection) {
      send_next_fragment(TrafficClass::kForeground, *selection->flow);
    }
    return selection.has_value();
  }

  // Returns false if no frame is ready and due.
  bool send_background_frame() {
    const auto selection = scheduler_.select_background_send();
    if (!selection) {
      return false;
    }
    std::vector<DeadlinePacer::Transfer> transfers;
    for (const ScheduledFlow* flow : scheduler_.get_background_flows()) {
      if (const size_t unsent_bytes = flow->progress.get_unsent_bytes(); unsent_bytes > 0) {
        transfers.push_back({unsent_bytes, flow->due_time});
      }
    }
    if (!selection->is_urgent && !pacing_timer_.check_or_schedule(pacer_.get_next_time(transfers))) {
      return false;
    }
    const size_t byte_count = send_next_fragment(TrafficClass::kBackground, *selection->flow);
    pacer_.record_transmission(loop_.get_time(), byte_count);
    scheduler_.record_background_send(*selection, byte_count);
    return true;
  }

  // Returns false if no task is ready or the workers have enough.
  bool submit_next_task() {
    const size_t tasks_per_thread = runner_.get_pending_online_task_count() / executor_.get_thread_count();
    if (tasks_per_thread >= kPendingTasksPerThread) {
      return false;
    }
    const auto selection = scheduler_.select_task(tasks_per_thread >= kPendingIdleTasksPerThread);
    if (!selection) {
      return false;
    }
    ScheduledFlow& flow = *selection->flow;
    if (flow.phase_clock) {
      flow.phase_clock->record_submission();
    }
    // A queued task cannot be promoted, so one that is not urgent yet also gets its flow's priority, and a weight mask
    // without a batch goes first. Otherwise a busy executor would still hold the task when a scan needs it.
    runner_.submit_task(
        flow.priority == kIdlePriority ? 0 : flow.priority, &flow,
        {flow.graph, selection->node, flow.evaluation, flow.weights, nullptr, flow.progress.take_task(*selection->node),
         flow.progress.get_incoming_checksum(*selection->node)});
    return true;
  }

  // Jobs have their own limit and the executor's last priority, so a scan waits at most for their running tasks.
  bool submit_next_job_task() {
    const size_t pending_count = runner_.get_pending_job_task_count();
    if (pending_count >= kPendingIdleTasksPerThread * executor_.get_thread_count()) {
      return false;
    }
    // Beside a scan, only overdue jobs take the last core, which its tiles and the network stack would have to wait
    // for.
    const bool is_last_core =
        scheduler_.has_scan() && pending_count > 0 && pending_count + 1 >= executor_.get_thread_count();
    const auto selection = scheduler_.select_job_task(is_last_core ? loop_.get_time() : TimePoint::max());
    if (selection) {
      ScheduledFlow& flow = *selection->flow;
      runner_.submit_task(
          Executor::kBackgroundPriority, &flow,
          {flow.graph, selection->node, nullptr, nullptr, flow.job, flow.progress.take_task(*selection->node),
           flow.progress.get_incoming_checksum(*selection->node)});
    }
    return selection.has_value();
  }

  void update_phase_clocks() {
    const TimePoint now = loop_.get_time();
    for (auto& [id, batch] : batches_) {
      for (ScheduledFlow& scan : batch.scans) {
        update_phase_clock(scan, now);
      }
    }
  }

  // Sends come first, because one may complete a batch and so make the next batch's tasks eligible.
  void dispatch_work() {
    update_phase_clocks();
    while (failure_.is_ok() && link_.can_send_frame(TrafficClass::kForeground) && send_foreground_frame()) {
    }
    while (failure_.is_ok() && link_.can_send_frame(TrafficClass::kBackground) && send_background_frame()) {
    }
    while (failure_.is_ok() && (submit_next_task() || submit_next_job_task())) {
    }
    update_phase_clocks();
  }

  Status route_frame(const FrameHeader& header, Buffer payload) {
    if (header.session != session_) {
      return make_error(ErrorCode::kProtocolViolation, "session is {}, expected {}", header.session.to_hex(),
                        session_.to_hex());
    }
    count_frame(counters_.received, header.flow, payload.size());
    if (header.kind == FrameKind::kReady || header.kind == FrameKind::kDueTime) {
      return jobs_.receive_frame(header, payload.size());
    }
    ScheduledFlow* flow = find_flow(header.flow);
    if (flow == nullptr) {
      return make_error(ErrorCode::kProtocolViolation, "unknown or complete flow");
    }
    if (header.kind == FrameKind::kCredit) {
      return flow->progress.receive_grant(header, payload.size());
    }
    TWINFER_ASSIGN_OR_RETURN(const TileMessage* message, flow->progress.receive_message(header, std::move(payload)));
    if (message == nullptr) {
      return {};
    }
    add_buffered_bytes(message->byte_count);
    const TimePoint time = loop_.get_time();
    emit_trace_event({TraceEvent::Kind::kReceivedFrame, {}, {}, message->tile_index, message->byte_count, time, time},
                     *flow, message->stage_index);
    return {};
  }

  Status accept_frame(Bytes header_bytes, Buffer payload) {
    TWINFER_ASSIGN_OR_RETURN(const FrameHeader header, parse_frame_header(header_bytes));
    const Status status = route_frame(header, std::move(payload));
    if (!status.is_ok()) {
      return add_context(status.get_error(),
                         fmt::format("frame for {}, gate {}, flight {}, tile {}", format_flow_id(header.flow),
                                     header.gate_index, header.flight_index, header.tile_index));
    }
    return {};
  }

  EventLoop& loop_;
  Executor& executor_;
  FrameLink& link_;
  SessionId session_;
  Options options_;
  std::map<WeightMaskId, WeightMask> weight_masks_;
  std::map<BatchId, Batch> batches_;
  std::deque<FrameHeader> empty_frames_;  // Few, because each answers progress or a call.
  Scheduler scheduler_;
  JobTable jobs_{loop_, session_, scheduler_, empty_frames_};
  DeadlinePacer pacer_;
  WakeupTimer pacing_timer_;
  Counters counters_;
  Callback<void(const TraceEvent&)> trace_hook_;
  Callback<void(const ScanId&, const ScanPhases&)> phase_hook_;
  Callback<void(const Error&)> failure_hook_;
  Status failure_;
  TaskRunner runner_;
  Lifetime lifetime_;
};

Engine::Engine(EventLoop& loop, Executor& executor, FrameLink& link, const SessionId& session, const Options& options)
    : state_(std::make_unique<State>(loop, executor, link, session, options)) {}

Engine::~Engine() = default;

Status Engine::announce_weight_mask(const WeightMaskId& id, std::shared_ptr<const TiledModel> model,
                                    const Seed& own_mask_seed) {
  TWINFER_CHECK(model->options == state_->options_);
  const auto [mask, is_new] = state_->weight_masks_.try_emplace(id, id, model);
  if (!is_new) {
    return make_error(ErrorCode::kFailedPrecondition, "weight mask {} is already announced", id.to_hex());
  }
  mask->second.flow.weights = std::make_shared<protocol::OpenedWeights>(model->model, own_mask_seed);
  return {};
}

Status Engine::open_weight_mask(const WeightMaskId& id, Task on_opened, TimePoint due_time) {
  WeightMask* mask = state_->find_weight_mask(id);
  if (mask == nullptr || mask->is_started) {
    return make_error(ErrorCode::kFailedPrecondition, "weight mask {} is not announced, or already open", id.to_hex());
  }
  mask->is_started = true;
  mask->flow.due_time = due_time;
  mask->on_opened = std::move(on_opened);
  mask->flow.progress.signal_event(mask->flow.graph->start_node);
  state_->scheduler_.add_weight_mask(mask->flow);
  state_->retire_flow_if_complete(mask->flow);
  state_->dispatch_work();
  return {};
}

void Engine::advance_due_time(const WeightMaskId& id, TimePoint due_time) {
  if (WeightMask* mask = state_->find_weight_mask(id); mask != nullptr && due_time < mask->flow.due_time) {
    state_->scheduler_.advance_due_time(mask->flow, due_time);
    state_->dispatch_work();
  }
}

std::shared_ptr<const protocol::OpenedWeights> Engine::find_weights(const WeightMaskId& id) const {
  const WeightMask* mask = state_->find_weight_mask(id);
  return mask == nullptr ? nullptr : mask->flow.weights;
}

void Engine::release_weight_mask(const WeightMaskId& id) {
  if (WeightMask* mask = state_->find_weight_mask(id)) {
    mask->is_released = true;
    state_->erase_weight_mask_if_unused(*mask);
  }
}

Status Engine::announce_batch(BatchId id, std::span<const ScanAnnouncement> scans) {
  if (scans.empty() || state_->batches_.contains(id)) {
    return make_error(ErrorCode::kFailedPrecondition, "batch {} is empty or already announced",
                      static_cast<uint64_t>(id));
  }
  for (const auto& [mask_id, role] : scans) {
    const WeightMask* mask = state_->find_weight_mask(mask_id);
    if (mask == nullptr || mask->is_released) {
      return make_error(ErrorCode::kFailedPrecondition, "weight mask {} is unknown or released", mask_id.to_hex());
    }
  }
  Batch& batch = state_->batches_[id];
  for (uint32_t index = 0; index < scans.size(); ++index) {
    WeightMask& mask = state_->weight_masks_.at(scans[index].weight_mask);
    ++mask.scan_count;
    ScheduledFlow& scan = batch.scans.emplace_back(ScanId{id, index}, mask.model->scan_graphs[scans[index].role]);
    scan.weight_mask = &mask.flow;
    for (const uint32_t layer_index : mask.finished_layers) {
      scan.progress.signal_event(scan.graph->weight_layer_nodes[layer_index]);
    }
  }
  return {};
}

Status Engine::start_batch(BatchId id, uint64_t priority, std::vector<ScanInput> scans, BatchCallback on_complete) {
  const auto entry = state_->batches_.find(id);
  if (entry == state_->batches_.end() || entry->second.is_started || entry->second.scans.size() != scans.size()) {
    return make_error(ErrorCode::kFailedPrecondition, "batch {} is already started, or not announced with {} scans",
                      static_cast<uint64_t>(id), scans.size());
  }
  Batch& batch = entry->second;
  for (size_t index = 0; index < scans.size(); ++index) {
    const WeightMask& mask = state_->get_weight_mask(*batch.scans[index].weight_mask);
    TWINFER_RETURN_IF_ERROR(validate_scan_input(scans[index], *mask.model, *batch.scans[index].graph));
  }
  batch.is_started = true;
  batch.incomplete_scan_count = scans.size();
  batch.output_shares.resize(scans.size());
  batch.on_complete = std::move(on_complete);
  for (size_t index = 0; index < scans.size(); ++index) {
    ScheduledFlow& scan = batch.scans[index];
    const WeightMask& mask = state_->get_weight_mask(*scan.weight_mask);
    scan.evaluation =
        std::make_shared<protocol::ScanEvaluation>(mask.model->model, mask.flow.weights, std::move(scans[index].bundle),
                                                   std::move(scans[index].input_share), scans[index].range_key);
    scan.phase_clock.emplace(state_->loop_.get_time());
    scan.progress.signal_event(scan.graph->start_node);
    state_->scheduler_.add_scan(scan, priority);
  }
  state_->dispatch_work();
  return {};
}

Status Engine::start_job(const JobId& id, protocol::Role role, std::shared_ptr<Job> job, TimePoint due_time,
                         Callback<void(Status)> on_done, bool is_preemptible) {
  TileGraph graph = create_job_graph(job->get_description(), state_->options_, role);
  TWINFER_RETURN_IF_ERROR(
      state_->jobs_.start_job(id, std::move(graph), std::move(job), due_time, is_preemptible, std::move(on_done)));
  state_->dispatch_work();
  return {};
}

void Engine::advance_job_due_time(const JobId& id, TimePoint due_time) {
  state_->jobs_.advance_due_time(id, due_time);
  state_->dispatch_work();
}

size_t Engine::get_job_count() const { return state_->jobs_.get_job_count(); }

Status Engine::receive_frame(Bytes header, Buffer payload) {
  TWINFER_RETURN_IF_ERROR(state_->failure_);
  state_->failure_ = state_->accept_frame(header, std::move(payload));
  if (!state_->failure_.is_ok()) {
    state_->runner_.cancel_tasks();
  }
  state_->dispatch_work();
  return state_->failure_;
}

void Engine::resume_sending() { state_->dispatch_work(); }

const Counters& Engine::get_counters() const { return state_->counters_; }

std::optional<ScanProgress> Engine::get_progress(const ScanId& id) const {
  const ScheduledFlow* scan = state_->find_flow(id);
  if (scan == nullptr) {
    return std::nullopt;
  }
  const auto get_fraction = [](size_t count, size_t total_count) {
    return static_cast<double>(count) / static_cast<double>(std::max<size_t>(total_count, 1));
  };
  const TileGraph& graph = *scan->graph;
  return ScanProgress{get_fraction(scan->progress.get_exchanged_frame_count(),
                                   graph.outgoing.messages.size() + graph.incoming.messages.size()),
                      get_fraction(scan->progress.get_exchanged_bytes(),
                                   graph.outgoing.get_total_bytes() + graph.incoming.get_total_bytes())};
}

std::optional<MemoryBound> Engine::get_memory_bound(const ScanId& id) const {
  const ScheduledFlow* scan = state_->find_flow(id);
  if (scan == nullptr) {
    return std::nullopt;
  }
  const uint32_t complete_count = scan->graph->required_stage_counts[scan->progress.get_exchanged_stage_index()];
  return state_->get_weight_mask(*scan->weight_mask).model->scan_memory_bounds[complete_count];
}

void Engine::set_phase_hook(Callback<void(const ScanId&, const ScanPhases&)> hook) {
  state_->phase_hook_ = std::move(hook);
}

void Engine::set_failure_hook(Callback<void(const Error&)> hook) { state_->failure_hook_ = std::move(hook); }

void Engine::set_trace_hook(Callback<void(const TraceEvent&)> hook) { state_->trace_hook_ = std::move(hook); }

}  // namespace twinfer::pipeline
