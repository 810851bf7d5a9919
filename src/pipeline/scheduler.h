// The policy that orders the ready nodes of all flows, on the workers and on the link alike.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "pipeline/flow.h"
#include "pipeline/phase_clock.h"
#include "protocol/scan_evaluation.h"

namespace twinfer::pipeline {

// The priority of work that no batch is about to wait for.
inline constexpr uint64_t kIdlePriority = UINT64_MAX;

// From this size on, a message takes a link of 1 Gbit/s a noticeable fraction of the 1 ms that its task takes a core.
inline constexpr size_t kLargeMessageBytes = 16 << 10;

struct ScheduledFlow {
  ScheduledFlow(FlowId flow_id, std::shared_ptr<const TileGraph> tile_graph)
      : id(flow_id), graph(std::move(tile_graph)), progress(*graph) {}

  bool is_weight_mask() const { return std::holds_alternative<WeightMaskId>(id); }
  bool is_background() const { return is_weight_mask() && priority == kIdlePriority; }
  bool has_large_message(const TileNode& node) const {
    return graph->outgoing.messages[node.outgoing_message].byte_count >= kLargeMessageBytes;
  }

  FlowId id;
  std::shared_ptr<const TileGraph> graph;
  Flow progress;
  std::shared_ptr<protocol::ScanEvaluation> evaluation;  // Of a started scan.
  std::optional<PhaseClock> phase_clock;                 // Of a started scan, until it is complete.
  std::shared_ptr<protocol::OpenedWeights> weights;      // Of a weight mask.
  std::shared_ptr<Job> job;                              // Of a job.
  ScheduledFlow* weight_mask = nullptr;                  // Of a scan.
  uint64_t priority = kIdlePriority;
  // A node is urgent if its due depth is below this. A weight mask has the largest value of its scans.
  uint32_t urgent_depth_limit = 0;
  TimePoint due_time;           // Of a background flow's last frame.
  bool is_preemptible = false;  // Of a job.
};

// Urgent nodes go first, then the others; within each class, the flow with the lowest priority. Weight masks that have
// a ready node get a minimum share of the tasks and of the foreground bytes. Jobs are ordered apart, by due time,
// and preemptible ones get only a minimum share while another background flow has a ready node.
class Scheduler {
 public:
  struct Selection {
    ScheduledFlow* flow = nullptr;
    const TileNode* node = nullptr;
    bool is_urgent = false;
    // The change of the preemptible jobs' deficit per task or byte. 0 unless they compete with another flow.
    int64_t deficit_change = 0;
  };

  explicit Scheduler(bool interleaving) : interleaving_(interleaving) {}

  void add_weight_mask(ScheduledFlow& flow);
  // The scan's weight mask inherits its priority.
  void add_scan(ScheduledFlow& flow, uint64_t priority);
  void add_job(ScheduledFlow& flow);
  // Does nothing unless `due_time` is earlier than the flow's.
  void advance_due_time(ScheduledFlow& flow, TimePoint due_time);
  void remove_flow(ScheduledFlow& flow);

  // The caller must take the selected node from its flow.
  std::optional<Selection> select_task(bool requires_urgent);
  std::optional<Selection> select_foreground_send(size_t max_payload_bytes, TimePoint now);
  // Jobs need the cores and the link in different ratios. So that neither waits for the other, the workers prefer a
  // task that writes or consumes a large message, and the link prefers a job's small message. Otherwise the earliest
  // due time goes first.
  std::optional<Selection> select_job_task(TimePoint max_due_time);
  // The selection is urgent if it is F of a mask of which the partner has sent more.
  std::optional<Selection> select_background_send() const;
  // The selection's flow may have been destroyed.
  void record_background_send(const Selection& selection, size_t byte_count);
  bool has_scan() const { return !std::ranges::all_of(flows_, &ScheduledFlow::is_weight_mask); }
  // Preemptible jobs last, by due time, then in the order of addition.
  std::span<ScheduledFlow* const> get_background_flows() const { return background_flows_; }

 private:
  template <typename Peek, typename Cost>
  std::optional<Selection> select_node(Peek peek_node, Cost get_cost, bool requires_urgent, int64_t& weight_deficit);
  template <typename Select>
  std::optional<Selection> select_background_node(Select select_among, int64_t preemptible_deficit) const;
  void update_order();

  bool interleaving_;
  std::vector<ScheduledFlow*> flows_;  // By priority, scans before weight masks, then in the order of addition.
  std::vector<ScheduledFlow*> background_flows_;  // Jobs, and the weight masks in `flows_` without a scan.
  bool has_weight_mask_ = false;
  BatchId first_batch_{};
  int64_t weight_task_deficit_ = 0;
  int64_t weight_byte_deficit_ = 0;
  int64_t preemptible_task_deficit_ = 0;
  int64_t preemptible_byte_deficit_ = 0;
};

}  // namespace twinfer::pipeline
