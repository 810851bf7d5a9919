// The online phase of one party in one session. See docs/pipeline.md.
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
#include "pipeline/options.h"
#include "protocol/bundle.h"
#include "protocol/weights.h"

namespace twinfer::pipeline {

struct TileGraph;

// The most memory that a scan can still need at either party.
struct MemoryBound {
  size_t working_bytes = 0;
  size_t correction_bytes = 0;  // At the party that holds them.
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

  std::shared_ptr<const TileGraph> scan_graph;
  std::shared_ptr<const TileGraph> weight_graph;
};

// Requires valid `options`.
std::shared_ptr<const TiledModel> create_tiled_model(std::shared_ptr<const protocol::PartyModel> model,
                                                     const Options& options);

struct ScanInput {
  RingArray input_share;
  protocol::BundleHalf bundle;  // Generated for the weight mask that announce_batch() named for this scan.
};

struct TrafficCounters {
  uint64_t frame_count = 0;
  uint64_t frame_bytes = 0;  // Headers and payloads.
  uint64_t scan_payload_bytes = 0;
  uint64_t weight_payload_bytes = 0;
};

struct Counters {
  TrafficCounters sent;
  TrafficCounters received;
  uint64_t buffered_bytes = 0;  // Messages that are computed and not sent, or received and not consumed.
  uint64_t peak_buffered_bytes = 0;
  uint64_t task_count = 0;
  Duration busy_time{};  // Summed over the workers.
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
  void expedite_weight_mask(const WeightMaskId& id, TimePoint due_time);
  // No later batch may name `id`. The mask is freed once its exchange, if started, and its batches are complete.
  void release_weight_mask(const WeightMaskId& id);

  // `weight_masks` has one announced mask per scan. Fails if it is empty, if a mask is unknown or if `id` is in use.
  Status announce_batch(BatchId id, std::span<const WeightMaskId> weight_masks);
  // The lowest `priority`, which the leader sets, goes first on the workers and on the link. It is also the priority
  // of the batch's tasks on the executor. Fails, with no effect, if `scans` do not match the announcement or model.
  Status start_batch(BatchId id, uint64_t priority, std::vector<ScanInput> scans, BatchCallback on_complete);

  // An error (kProtocolViolation) is fatal: the engine stops all work, and the caller must end the session.
  Status receive_frame(Bytes header, Buffer payload);
  // Tells the engine that FrameLink::can_send_frame() may be true again.
  void resume_sending();

  const Counters& get_counters() const;
  // The total time in which the link took no foreground frame, or tasks waited for every worker.
  Duration get_congested_time() const;
  // Empty unless the scan's batch is announced and incomplete.
  std::optional<MemoryBound> get_memory_bound(const ScanId& id) const;
  // `hook` runs on the loop's thread and must not call the engine.
  void set_trace_hook(Callback<void(const TraceEvent&)> hook);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace twinfer::pipeline
