#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class ReluOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = context.get_input().cwiseMax(0).cwiseMin(context.node.upper_limit);
    if (context.node.is_rounded) {
      output = output.array().rint();
    }
    return output;
  }

  void apply_slopes(const NodeContext& context, InactiveSlopes inactive_slopes, Matrix& gradient) const override {
    const Matrix& output = context.tensors[context.index];
    // Arithmetic instead of branches, which would be unpredictable.
    const auto is_active = [upper_limit = context.node.upper_limit](float value) {
      return static_cast<int>(value > 0) & static_cast<int>(value < upper_limit);
    };
    const float slope = std::any_of(output.data(), output.data() + output.size(), is_active)
                            ? inactive_slopes.with_active_elements
                            : inactive_slopes.without_active_elements;
    for (Eigen::Index element = 0; element < gradient.size(); ++element) {
      gradient.data()[element] *= slope + static_cast<float>(is_active(output.data()[element])) * (1 - slope);
    }
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const ChannelVector maxima = context.get_input().maxima.max(0);
    return {ChannelVector::Zero(maxima.size()),
            context.node.has_narrow_input ? maxima : maxima.min(context.range).eval()};
  }
};

}  // namespace

const FloatOperation& get_relu_operation() {
  static const ReluOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
