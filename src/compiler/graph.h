// The float graph: an imported model in a few operations, on the channels-last tensors of one scan.
#pragma once

#include <Eigen/Core>
#include <string>
#include <vector>

#include "model/manifest.h"
#include "ring/shape.h"

namespace twinfer::compiler {

// One row per position and one column per channel.
using Matrix = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
using ChannelVector = Eigen::Array<double, 1, Eigen::Dynamic>;
using NodeIndex = uint32_t;

enum class NodeKind {
  kInput,
  kConvolution,  // Also matrix products and per-channel affine maps.
  kAdd,
  kMaxPool,
  kAveragePool,  // Divides by the window's size, padding included.
  kRelu,
  kRescale,  // The identity. Becomes a signed Requantize.
};

struct GraphNode {
  std::string name;
  NodeKind kind = NodeKind::kInput;
  std::vector<NodeIndex> inputs;  // Earlier nodes.
  ring::Shape shape;
  ring::Window window;
  uint32_t group_count = 1;
  // One row per (window row, window column, input channel within the group), one column per output channel.
  Matrix weights;
  Eigen::RowVectorXf bias;

  bool is_activation() const { return kind == NodeKind::kRelu || kind == NodeKind::kRescale; }
  bool is_linear() const { return kind == NodeKind::kConvolution || kind == NodeKind::kAdd; }
  uint32_t get_tap_count() const { return window.rows.size * window.columns.size; }
};

struct GraphOutput {
  std::string name;
  NodeIndex node = 0;
};

// Node 0 is the only input.
struct Graph {
  std::vector<GraphNode> nodes;
  std::vector<GraphOutput> outputs;
  model::TensorLayout input_layout = model::TensorLayout::kChannelsFirst;

  NodeIndex add_node(GraphNode node) {
    nodes.push_back(std::move(node));
    return nodes.size() - 1;
  }

  // Adds input * factors + offsets, per channel.
  NodeIndex add_affine_map(std::string name, NodeIndex input, const ChannelVector& factors,
                           const ChannelVector& offsets) {
    return add_node({.name = std::move(name),
                     .kind = NodeKind::kConvolution,
                     .inputs = {input},
                     .shape = nodes[input].shape,
                     .group_count = nodes[input].shape.channel_count,
                     .weights = factors.cast<float>(),
                     .bias = offsets.cast<float>()});
  }
};

}  // namespace twinfer::compiler
