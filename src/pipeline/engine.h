// The online phase and the background jobs of one party in one session. See docs/internals/pipeline.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "pipeline/frame.h"
#include "pipeline/job.h"
#include "pipeline/options.h"
#include "pipeline/phase_clock.h"
#include "protocol/bundle.h"
#include "protocol/weights.h"

namespace twinfer::pipeline {

struct TileGraph;

// The most memory that a scan can still need at either party.
struct MemoryBound {
  size_t working_bytes = 0;
  protocol::ByRole<size_t> bundle_bytes{};
};

// The fractions of a scan's messages, in both directions, that this party has sent or received.
struct ScanProgress {
  double frame_fraction = 0;
  double byte_fraction = 0;
};

// A model and its tile graphs. Create one per model version and share it between sessions. Immutable.
struct TiledModel {
  std::shared_ptr<const protocol::PartyModel> model;
  Options options;
  // Upper bounds for admission, including both directions' messages. A scan's bound excludes its bundle.
  size_t scan_memory_bytes = 0;
  size_t weight_mask_memory_bytes = 0;
  // Indexed by the number of the plan's first stages that both parties have completed. Not increasing.
  std::vector<MemoryBound> scan_memory_bounds;

  protocol::ByRole<std::shared_ptr<const TileGraph>> scan_graphs;
  std::shared_ptr<const TileGraph> weight_graph;
};

// Requires valid `options`.
std::shared_ptr<const TiledModel> create_tiled_model(std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options);

// Without `model`, the result serves only for its memory bounds.
std::shared_ptr<const TiledModel> create_tiled_model(const protocol::Plan& plan,
                                                     std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options);

// The engine's memory for a running job's state and messages, at either role.
size_t get_job_memory_bytes(const JobDescription& description, const Options& options);

// The partner's frames may arrive before the start, and their sizes depend on the role.
struct ScanAnnouncement {
  WeightMaskId weight_mask;
  protocol::Role role = protocol::kRole0;
};

struct ScanInput {
  RingArray input_share;
  protocol::BundleHalf bundle;  // Generated for the weight mask and role that announce_batch() named for this scan.
  Seed range_key;               // See protocol::RangeSum.
};

struct TrafficCounters {
  uint64_t frame_count = 0;
  uint64_t frame_bytes = 0;  // Headers and payloads.
  uint64_t scan_payload_bytes = 0;
  uint64_t weight_payload_bytes = 0;
  uint64_t job_payload_bytes = 0;
};

struct Counters {
  TrafficCounters sent;
  TrafficCounters received;
  uint64_t buffered_bytes = 0;  // Messages that are computed and not sent, or received and not consumed.
  uint64_t peak_buffered_bytes = 0;
  uint64_t task_count = 0;
  Duration busy_time{};  // Summed over the workers.
  // The parts of the two that jobs account for.
  uint64_t job_task_count = 0;
  Duration job_busy_time{};
};

struct TraceEvent {
  enum class Kind {
    kTask,           // From start to end on a worker.
    kSentFrame,      // From being ready to being given to the link.
    kReceivedFrame,  // The instant of arrival.
  };
  Kind kind = Kind::kTask;
  FlowId flow;
  std::string_view stage_name;  // Valid during the call.
  uint32_t tile_index = 0;
  size_t payload_bytes = 0;
  TimePoint begin_time;
  TimePoint end_time;
  std::thread::id worker;  // kTask only.
};

// All methods, and the destructor, run on the loop's thread. Completion callbacks are posted, so they may call or
// destroy the engine. Destruction abandons all work, also tasks that are on workers, and no callback follows it.
//
// A weight mask or batch is first announced, which makes the partner's frames for it valid and sends nothing. It is
// opened or started once both ledgers hold it. Whatever one party opens or starts, the other must too.
class Engine {
 public:
  // See protocol::ScanEvaluation::get_output_share().
  using BatchCallback = Callback<void(std::vector<RingArray> output_shares)>;

  Engine(EventLoop& loop, Executor& executor, FrameLink& link, const SessionId& session, const Options& options);
  ~Engine();

  // `model` has the engine's options. Fails if `id` is in use.
  Status announce_weight_mask(const WeightMaskId& id, std::shared_ptr<const TiledModel> model,
                              const Seed& own_mask_seed);
  // Starts to exchange F. `on_opened` may be empty. Batches need not wait for it. Until one of them starts, the frames
  // are paced to end at `due_time`, or follow the partner's if those are faster.
  Status open_weight_mask(const WeightMaskId& id, Task on_opened, TimePoint due_time = {});
  // Does nothing unless `due_time` is earlier than the mask's.
  void advance_due_time(const WeightMaskId& id, TimePoint due_time);
  // Null unless the mask is announced and not yet freed.
  std::shared_ptr<const protocol::OpenedWeights> find_weights(const WeightMaskId& id) const;
  // No later batch may name `id`. The mask is freed once its exchange, if started, and its batches are complete.
  void release_weight_mask(const WeightMaskId& id);

  // Fails if `scans` is empty, if a mask is not announced or if `id` is in use.
  Status announce_batch(BatchId id, std::span<const ScanAnnouncement> scans);
  // The lowest `priority`, which the leader sets, goes first on the workers and on the link. It is also the priority
  // of the batch's tasks on the executor. Fails, with no effect, if `scans` do not match the announcement or model.
  Status start_batch(BatchId id, uint64_t priority, std::vector<ScanInput> scans, BatchCallback on_complete);

  // The job runs once the partner has started it too, after all tasks of scans and weight masks, and its frames are
  // paced to end at the earlier of both parties' `due_time`. It cannot be cancelled. The engine drops `job` before it
  // calls `on_done`. A task's error goes to `on_done`, and is fatal like that of receive_frame(). Fails if `id` is in
  // use. A preemptible job gets what the other background flows leave, and at least the share of kPreemptionRatio.
  Status start_job(const JobId& id, protocol::Role role, std::shared_ptr<Job> job, TimePoint due_time,
                   Callback<void(Status)> on_done, bool is_preemptible = false);
  // Does nothing unless the job is running and `due_time` is earlier than its own.
  void advance_job_due_time(const JobId& id, TimePoint due_time);

  size_t get_job_count() const;

  // An error (kProtocolViolation) is fatal: the engine stops all work, and the caller must end the session.
  Status receive_frame(Bytes header, Buffer payload);
  // Tells the engine that FrameLink::can_send_frame() may be true again.
  void resume_sending();

  const Counters& get_counters() const;
  // Empty unless the scan's batch is announced and incomplete.
  std::optional<ScanProgress> get_progress(const ScanId& id) const;
  // Empty unless the scan's batch is announced and incomplete.
  std::optional<MemoryBound> get_memory_bound(const ScanId& id) const;
  // `hook` runs on the loop's thread and must not call the engine.
  void set_trace_hook(Callback<void(const TraceEvent&)> hook);
  // `hook` runs when a scan is complete, and must not call the engine.
  void set_phase_hook(Callback<void(const ScanId&, const ScanPhases&)> hook);
  // `hook` is posted if a message or a tensor of a scan or a weight mask has changed in memory. That is fatal like an
  // error of receive_frame(), and the batch does not complete.
  void set_failure_hook(Callback<void(const Error&)> hook);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::pipeline
