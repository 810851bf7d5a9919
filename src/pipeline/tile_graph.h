// The dependency graph of one flow at one role: a scan, the opening of a weight mask, or a job. Both roles' graphs have
// the same tasks in the same order. That order is topological, also across the link: a message's writer precedes its
// consumer. Each direction's credit window is derived from that order (see docs/internals/pipeline.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "pipeline/job.h"
#include "pipeline/options.h"
#include "protocol/plan.h"

namespace twinfer::pipeline {

using NodeIndex = uint32_t;
using MessageIndex = uint32_t;
inline constexpr MessageIndex kNoMessage = UINT32_MAX;

enum class NodeKind : uint8_t {
  // Tasks for the workers.
  kRunStage,
  kWriteWeights,
  kReceiveWeights,
  kFinishWeights,
  kRunJobTask,

  kSend,   // Complete when the link has taken the frame.
  kEvent,  // Complete as soon as its predecessors, and its external event if it has one, are.
};

struct TileNode {
  NodeKind kind = NodeKind::kEvent;
  uint32_t stage_index = 0;  // The layer index in a weight graph.
  uint32_t tile_index = 0;   // The task index in a job's graph.
  ring::Range units;
  // The flight depth at which a scan cannot proceed without this node. The task index in a job's graph.
  uint32_t due_depth = 0;
  MessageIndex outgoing_message = kNoMessage;  // That this task writes or this send node sends.
  MessageIndex incoming_message = kNoMessage;  // That this task consumes.
  std::vector<NodeIndex> successors;
};

// One frame.
struct TileMessage {
  uint32_t stage_index = 0;
  uint32_t gate_index = 0;
  uint32_t flight_index = 0;
  uint32_t tile_index = 0;
  size_t byte_count = 0;
  size_t end_offset = 0;  // The bytes of this message and all earlier ones of its direction.
  NodeIndex receive_node = 0;
};

// A party may write a message once end_offset <= window_bytes + grant_bytes * (the grants that it has received).
struct CreditRule {
  size_t window_bytes = 0;
  size_t grant_bytes = 0;  // The receiver sends one grant each time that it has consumed this many bytes.
  uint32_t grant_count = 0;
};

// The messages from one role to the other. The sender's `outgoing` equals the receiver's `incoming`.
struct Direction {
  std::vector<TileMessage> messages;
  std::map<std::pair<uint32_t, uint32_t>, std::vector<MessageIndex>> tiles_by_gate_and_flight;
  CreditRule credit;

  size_t get_total_bytes() const { return messages.empty() ? 0 : messages.back().end_offset; }
};

struct TileGraph {
  std::vector<TileNode> nodes;
  std::vector<uint32_t> predecessor_counts;  // Per node. An external event counts as one.
  Direction outgoing;
  Direction incoming;
  std::vector<std::string> stage_names;
  NodeIndex start_node = 0;                   // Precedes every task.
  std::vector<NodeIndex> weight_layer_nodes;  // In a scan graph, the event that a layer's F is open.
  std::vector<NodeIndex> milestone_nodes;     // In a job's graph, the events of the previous job's milestones.
  // In a scan graph, a stage's tasks start after this many of the plan's first stages are complete. Not decreasing.
  // Equal at both roles, so that a message proves which stages its sender has completed.
  std::vector<uint32_t> required_stage_counts;
};

TileGraph create_scan_graph(const protocol::Plan& plan, const Options& options, protocol::Role role);
TileGraph create_weight_graph(const protocol::Plan& plan, const Options& options);
TileGraph create_job_graph(const JobDescription& description, const Options& options, protocol::Role role);

// An upper bound on both roles' scan graphs and the weight graph, without building them. Stops counting, and returns a
// larger value, once `max_byte_count` is exceeded.
size_t bound_graph_memory(const protocol::Plan& plan, const Options& options, size_t max_byte_count);

// The most memory that a flow needs for its state and messages, while at most `unconsumed_bytes` remain per direction.
size_t get_flow_memory_bytes(const TileGraph& graph, size_t unconsumed_bytes = SIZE_MAX);

}  // namespace twinfer::pipeline
