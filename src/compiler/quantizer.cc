#include "compiler/quantizer.h"

#include <cmath>

#include "compiler/rewrites.h"
#include "model/bounds.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;
using model::TensorIndex;

constexpr int kMaxRingBits = 32;

class Quantizer {
 public:
  Quantizer(const Graph& graph, const Statistics& statistics, const std::vector<Precision>& precisions)
      : graph_(graph), statistics_(statistics), precisions_(precisions), roots_(find_roots(graph)) {
    result_.tensors.resize(graph.nodes.size());
    result_.excess_bits.resize(graph.nodes.size());
  }

  Result<QuantizedGraph> quantize(const model::Input& input) && {
    add_node(0, input, {});
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      result_.tensors[index] = lower_node(index);
    }
    for (const GraphOutput& output : graph_.outputs) {
      result_.program.outputs.push_back({result_.tensors[output.node]});
      result_.output_scales.push_back(get_accumulator_scales(output.node)[0]);
    }
    TWINFER_RETURN_IF_ERROR(measure_rings());
    return std::move(result_);
  }

 private:
  TensorIndex add_node(NodeIndex index, model::Operation operation, std::vector<TensorIndex> inputs,
                       model::NodeParameters parameters = {}) {
    const GraphNode& node = graph_.nodes[index];
    result_.program.nodes.push_back({node.name, std::move(operation), std::move(inputs), node.shape});
    result_.parameters.push_back(std::move(parameters));
    return result_.parameters.size() - 1;
  }

  int get_activation_bits(NodeIndex index) const {
    return precisions_[find_scale_source(graph_, index)].activation_bits;
  }

  ChannelVector get_accumulator_scales(NodeIndex root) const {
    return statistics_[root].range * std::exp2(-precisions_[root].accumulator_bits);
  }

  int get_shift(NodeIndex root) const { return precisions_[root].accumulator_bits - precisions_[root].activation_bits; }

  // Half a step of the result, which turns the Requantize's floor into rounding. The last node of a tree adds it.
  int32_t get_rounding_offset(NodeIndex index) const {
    const NodeIndex root = roots_[index];
    const GraphNode& node = graph_.nodes[root];
    const bool is_last = node.is_activation() && (index == root || index == node.inputs[0]);
    return is_last ? (1 << get_shift(root)) / 2 : 0;
  }

  TensorIndex lower_node(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    const TensorIndex input = result_.tensors[node.inputs[0]];
    switch (node.kind) {
      case NodeKind::kConvolution:
        return add_node(index, model::Convolution{node.window, node.group_count}, {input}, quantize_weights(index));
      case NodeKind::kAdd:
        return lower_sum(index);
      case NodeKind::kMaxPool:
        return add_node(index, model::MaxPool{node.window}, {input});
      case NodeKind::kAveragePool:
        return add_node(index, model::SumPool{node.window}, {input});
      case NodeKind::kInput:
      case NodeKind::kRelu:
      case NodeKind::kRescale:
        break;
    }
    const uint32_t bits = precisions_[index].activation_bits;
    const model::Requantize requantize{.shift = static_cast<uint32_t>(get_shift(index)),
                                       .activation_bits = bits,
                                       .minimum = node.kind == NodeKind::kRescale ? -(1 << (bits - 1)) : 0};
    return add_node(index, requantize, {graph_.nodes[node.inputs[0]].is_linear() ? input : lower_sum(index)});
  }

  // The sum of a node's inputs at its root's accumulator scale.
  TensorIndex lower_sum(NodeIndex index) {
    model::WeightedSum sum{.constant = get_rounding_offset(index)};
    std::vector<TensorIndex> inputs;
    for (const NodeIndex input : graph_.nodes[index].inputs) {
      inputs.push_back(result_.tensors[input]);
      sum.multipliers.push_back(graph_.nodes[input].is_linear()
                                    ? 1
                                    : 1 << (precisions_[roots_[index]].accumulator_bits - get_activation_bits(input)));
    }
    return add_node(index, std::move(sum), std::move(inputs));
  }

  // A parameter beyond 32 bits counts as an excess of its root.
  uint32_t encode_parameter(double value, NodeIndex root) {
    if (std::abs(value) > INT32_MAX) {
      result_.excess_bits[root] = std::max(result_.excess_bits[root], std::ilogb(value) - 30);
      return 0;
    }
    return static_cast<uint32_t>(static_cast<int32_t>(value));
  }

  // Neighbouring taps of one channel see nearly the same value, so each passes its rounding error on to the next
  // (error diffusion). The bias cancels the mean effect of the error that remains.
  model::NodeParameters quantize_weights(NodeIndex index) {
    const GraphNode& node = graph_.nodes[index];
    const NodeStatistics& input = statistics_[node.inputs[0]];
    const ChannelVector input_scales = input.range * std::exp2(-get_activation_bits(node.inputs[0]));
    const ChannelVector output_scales = get_accumulator_scales(roots_[index]);
    const Index channel_count = node.weights.cols();
    const Index group_size = node.weights.rows() / node.get_tap_count();
    const Index width = node.window.columns.size;
    model::NodeParameters parameters{RingArray(node.weights.size()), RingArray(channel_count)};
    ChannelVector bias = node.bias.cast<double>().array() / output_scales + get_rounding_offset(index);
    for (Index first_row = 0; first_row < group_size; ++first_row) {
      for (Index channel = 0; channel < channel_count; ++channel) {
        const Index input_channel = get_input_channel(node, first_row, channel);
        const double factor = input_scales[input_channel] / output_scales[channel];
        double error = 0;
        for (Index step = 0; step < node.get_tap_count(); ++step) {
          // Odd window rows run backward, so that consecutive taps are adjacent.
          const Index tap = step / width % 2 == 0 ? step : step + width - 1 - 2 * (step % width);
          const Index row = tap * group_size + first_row;
          const double exact = node.weights(row, channel) * factor;
          const double rounded = std::rint(exact + error);
          error += exact - rounded;
          parameters.weights[row * channel_count + channel] = encode_parameter(rounded, roots_[index]);
        }
        bias[channel] += error * input.mean[input_channel] / input_scales[input_channel];
      }
    }
    for (Index channel = 0; channel < channel_count; ++channel) {
      parameters.bias[channel] = encode_parameter(std::rint(bias[channel]), roots_[index]);
    }
    return parameters;
  }

  Status measure_rings() {
    TWINFER_ASSIGN_OR_RETURN(const auto bounds, model::compute_bounds(result_.program, result_.parameters));
    for (NodeIndex index = 1; index < graph_.nodes.size(); ++index) {
      const model::Node& node = result_.program.nodes[result_.tensors[index]];
      int ring_bits = 0;
      if (const auto* requantize = std::get_if<model::Requantize>(&node.operation)) {
        ring_bits = model::get_required_input_bits(*requantize, model::get_hull(bounds[node.inputs[0]]));
      } else if (graph_.nodes[index].is_linear() && roots_[index] == index) {
        ring_bits = model::get_required_output_bits(model::get_hull(bounds[result_.tensors[index]]));
      }
      result_.excess_bits[index] = std::max(result_.excess_bits[index], ring_bits - kMaxRingBits);
    }
    return {};
  }

  const Graph& graph_;
  const Statistics& statistics_;
  const std::vector<Precision>& precisions_;
  std::vector<NodeIndex> roots_;
  QuantizedGraph result_;
};

}  // namespace

Result<QuantizedGraph> quantize_graph(const Graph& graph, const Statistics& statistics,
                                      const std::vector<Precision>& precisions, const model::Input& input) {
  return Quantizer(graph, statistics, precisions).quantize(input);
}

}  // namespace twinfer::compiler
