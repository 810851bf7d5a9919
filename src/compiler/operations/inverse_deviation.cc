#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

class InverseDeviationOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return (context.get_input().array().square().rowwise().mean() + static_cast<float>(context.node.epsilon)).rsqrt();
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    const Matrix& input = context.get_input();
    const Eigen::ArrayXf factors = gradient.col(0).array() * context.tensors[context.index].col(0).array().cube() /
                                   static_cast<float>(input.cols());
    gradients[context.node.inputs[0]].array() -= input.array().colwise() * factors;
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    return {ChannelVector::Zero(1), context.range};
  }
};

}  // namespace

const FloatOperation& get_inverse_deviation_operation() {
  static const InverseDeviationOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
