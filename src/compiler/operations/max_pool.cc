#include "compiler/operations/windows.h"

namespace twinfer::compiler {
namespace {

class MaxPoolOperation final : public SpatialOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = create_tensor(context.node.shape, -INFINITY);
    visit_taps(context.node, context.get_input_shape(), [&](Eigen::Index position, Eigen::Index, Eigen::Index source) {
      output.row(position) = output.row(position).cwiseMax(context.get_input().row(source));
    });
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    const Matrix& input = context.get_input();
    const Matrix& output = context.tensors[context.index];
    Matrix& input_gradient = gradients[context.node.inputs[0]];
    visit_taps(context.node, context.get_input_shape(), [&](Eigen::Index position, Eigen::Index, Eigen::Index source) {
      for (Eigen::Index channel = 0; channel < input.cols(); ++channel) {
        input_gradient(source, channel) +=
            static_cast<float>(input(source, channel) == output(position, channel)) * gradient(position, channel);
      }
    });
  }
};

}  // namespace

const FloatOperation& get_max_pool_operation() {
  static const MaxPoolOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
