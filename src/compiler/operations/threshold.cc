#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

using ChannelLimits = Eigen::Array<float, 1, Eigen::Dynamic>;

template <typename Row>
ChannelLimits apply_threshold(const GraphNode& node, const Row& values) {
  const auto lower = node.limits.row(0).array();
  const auto upper = node.limits.row(1).array();
  return values.max(lower).min(upper) - lower.max(0).min(upper);
}

class ThresholdOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = context.get_input();
    for (auto row : output.rowwise()) {
      row = apply_threshold(context.node, row.array());
    }
    return output;
  }

  void apply_slopes(const NodeContext& context, InactiveSlopes inactive_slopes, Matrix& gradient) const override {
    const Matrix& input = context.get_input();
    Matrix is_active(input.rows(), input.cols());
    const float* lower = context.node.limits.row(0).data();
    const float* upper = context.node.limits.row(1).data();
    for (Eigen::Index position = 0; position < input.rows(); ++position) {
      // Arithmetic instead of branches, which would be unpredictable.
      for (Eigen::Index channel = 0; channel < input.cols(); ++channel) {
        const float value = input(position, channel);
        is_active(position, channel) =
            static_cast<float>(static_cast<int>(value > lower[channel]) & static_cast<int>(value < upper[channel]));
      }
    }
    const float slope =
        is_active.isZero(0) ? inactive_slopes.without_active_elements : inactive_slopes.with_active_elements;
    gradient.array() *= slope + (1 - slope) * is_active.array();
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    return {apply_threshold(context.node, context.get_input().minima.cast<float>()).cast<double>(),
            apply_threshold(context.node, context.get_input().maxima.cast<float>()).cast<double>()};
  }
};

}  // namespace

const FloatOperation& get_threshold_operation() {
  static const ThresholdOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
