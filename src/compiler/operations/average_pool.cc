#include "compiler/operations/windows.h"

namespace twinfer::compiler {
namespace {

float get_divisor(const GraphNode& pool, Eigen::Index position) {
  const Eigen::Index row = position / pool.shape.width;
  const Eigen::Index column = position % pool.shape.width;
  return static_cast<float>((pool.row_divisors.empty() ? pool.window.rows.size : pool.row_divisors[row]) *
                            (pool.column_divisors.empty() ? pool.window.columns.size : pool.column_divisors[column]));
}

class AveragePoolOperation final : public SpatialOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = create_tensor(context.node.shape, 0);
    visit_taps(context.node, context.get_input_shape(), [&](Eigen::Index position, Eigen::Index, Eigen::Index source) {
      output.row(position) += context.get_input().row(source) / get_divisor(context.node, position);
    });
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    visit_taps(context.node, context.get_input_shape(), [&](Eigen::Index position, Eigen::Index, Eigen::Index source) {
      gradients[context.node.inputs[0]].row(source) += gradient.row(position) / get_divisor(context.node, position);
    });
  }
};

}  // namespace

const FloatOperation& get_average_pool_operation() {
  static const AveragePoolOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
