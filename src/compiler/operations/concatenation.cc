#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class ConcatenationOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output(context.node.get_position_count(), context.node.shape.channel_count);
    for (Eigen::Index first_channel = 0; const NodeIndex part : context.node.inputs) {
      output.middleCols(first_channel, context.tensors[part].cols()) = context.tensors[part];
      first_channel += context.tensors[part].cols();
    }
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    for (Eigen::Index first_channel = 0; const NodeIndex part : context.node.inputs) {
      gradients[part] += gradient.middleCols(first_channel, gradients[part].cols());
      first_channel += gradients[part].cols();
    }
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const uint32_t channel_count = context.node.shape.channel_count;
    ChannelIntervals result{ChannelVector(channel_count), ChannelVector(channel_count)};
    for (Eigen::Index first_channel = 0; const NodeIndex part : context.node.inputs) {
      const auto& [minima, maxima] = context.intervals[part];
      result.minima.segment(first_channel, minima.size()) = minima;
      result.maxima.segment(first_channel, maxima.size()) = maxima;
      first_channel += minima.size();
    }
    return result;
  }
};

}  // namespace

const FloatOperation& get_concatenation_operation() {
  static const ConcatenationOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
