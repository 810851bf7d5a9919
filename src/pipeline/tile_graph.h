// The dependency graph of one flow: a scan, or the opening of a weight mask. Both parties derive the same graph from
// the plan and the options. The order of the nodes is topological, also across the link: a message's send node precedes
// its receive node. The credit window is derived from that order (see docs/pipeline.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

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

  kSend,   // Complete when the link has taken the frame.
  kEvent,  // Complete as soon as its predecessors, and its external event if it has one, are.
};

struct TileNode {
  NodeKind kind = NodeKind::kEvent;
  uint32_t stage_index = 0;  // The layer index in a weight graph.
  uint32_t tile_index = 0;
  ring::Range units;
  // The flight depth at which a scan cannot proceed without this node.
  uint32_t due_depth = 0;
  MessageIndex outgoing_message = kNoMessage;  // That this task writes or this send node sends.
  MessageIndex incoming_message = kNoMessage;  // That this task consumes.
  std::vector<NodeIndex> successors;
};

// One frame in each direction.
struct TileMessage {
  uint32_t stage_index = 0;
  uint32_t gate_index = 0;
  uint32_t flight_index = 0;
  uint32_t tile_index = 0;
  size_t byte_count = 0;
  size_t end_offset = 0;  // The bytes of this message and all earlier ones.
  NodeIndex receive_node = 0;
};

struct MessageRange {
  MessageIndex first = 0;
  uint32_t tile_count = 0;
};

// A party may write a message once end_offset <= window_bytes + grant_bytes * (the grants that it has received).
struct CreditRule {
  size_t window_bytes = 0;
  size_t grant_bytes = 0;  // The receiver sends one grant each time that it has consumed this many bytes.
  uint32_t grant_count = 0;
};

struct TileGraph {
  std::vector<TileNode> nodes;
  std::vector<uint32_t> predecessor_counts;  // Per node. An external event counts as one.
  std::vector<TileMessage> messages;
  std::map<std::pair<uint32_t, uint32_t>, MessageRange> messages_by_gate_and_flight;
  std::vector<std::string> stage_names;
  NodeIndex start_node = 0;                   // Precedes every task.
  std::vector<NodeIndex> weight_layer_nodes;  // In a scan graph, the event that a layer's F is open.
  CreditRule credit;
  // In a scan graph, a stage's tasks start after this many of the plan's first stages are complete. Not decreasing.
  std::vector<uint32_t> required_stage_counts;
};

TileGraph create_scan_graph(const protocol::Plan& plan, const Options& options);
TileGraph create_weight_graph(const protocol::Plan& plan, const Options& options);

}  // namespace twinfer::pipeline
