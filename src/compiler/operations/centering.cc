#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

Matrix subtract_channel_means(const Matrix& values) { return values.colwise() - values.rowwise().mean(); }

class CenteringOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return subtract_channel_means(context.get_input());
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    gradients[context.node.inputs[0]] += subtract_channel_means(gradient);
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const auto& [minima, maxima] = context.get_input();
    return {minima - maxima.mean(), maxima - minima.mean()};
  }
};

}  // namespace

const FloatOperation& get_centering_operation() {
  static const CenteringOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
