#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

// The input position of each output position.
std::vector<Eigen::Index> list_flattened_positions(const NodeContext& context) {
  const ring::Shape& shape = context.get_input_shape();
  std::vector<Eigen::Index> positions;
  positions.reserve(context.node.get_position_count());
  for (Eigen::Index index = 0; index < context.node.get_position_count(); ++index) {
    positions.push_back(context.node.is_column_major ? index % shape.height * shape.width + index / shape.height
                                                     : index);
  }
  return positions;
}

class FlatteningOperation final : public SpatialOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return context.get_input()(list_flattened_positions(context), Eigen::all);
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    gradients[context.node.inputs[0]](list_flattened_positions(context), Eigen::all) += gradient;
  }
};

}  // namespace

const FloatOperation& get_flattening_operation() {
  static const FlatteningOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
