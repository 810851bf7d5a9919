#include "compiler/float_bounds.h"

#include "compiler/operations/convolution.h"

namespace twinfer::compiler {

FloatBounds::FloatBounds(const Graph& graph, double input_minimum, double input_maximum)
    : graph_(graph), weight_sums_(graph.nodes.size()), intervals_(graph.nodes.size()) {
  const uint32_t channel_count = graph.nodes[0].shape.channel_count;
  intervals_[0] = {ChannelVector::Constant(channel_count, input_minimum),
                   ChannelVector::Constant(channel_count, input_maximum)};
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    if (const GraphNode& node = graph.nodes[index]; node.kind == NodeKind::kConvolution) {
      weight_sums_[index] = sum_weights(node);
    }
  }
}

void FloatBounds::update_node(NodeIndex index, const ChannelVector& range) {
  const GraphNode& node = graph_.nodes[index];
  intervals_[index] = get_float_operation(node.kind).compute_intervals({node, intervals_, range, weight_sums_[index]});
}

}  // namespace twinfer::compiler
