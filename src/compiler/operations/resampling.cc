#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

std::array<std::pair<Eigen::Index, float>, 2> list_weights(const AxisMap& map, uint32_t index) {
  const AxisMap::Sample sample = map.get_sample(index);
  const float weight = static_cast<float>(sample.weight) / static_cast<float>(map.divisor);
  return {{{sample.nearer_index, sample.nearer_index == AxisMap::kZeroIndex ? 0 : 1 - weight},
           {sample.farther_index, weight}}};
}

// Calls `visit(output_position, input_position, weight)` for each positive weight.
template <typename Function>
void visit_samples(const NodeContext& context, Function visit) {
  const GraphNode& node = context.node;
  for (Eigen::Index position = 0; position < node.get_position_count(); ++position) {
    for (const auto& [row, row_weight] : list_weights(node.row_map, position / node.shape.width)) {
      for (const auto& [column, column_weight] : list_weights(node.column_map, position % node.shape.width)) {
        if (row_weight * column_weight > 0) {
          visit(position, row * context.get_input_shape().width + column, row_weight * column_weight);
        }
      }
    }
  }
}

class ResamplingOperation final : public SpatialOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = create_tensor(context.node.shape, 0);
    visit_samples(context, [&](Eigen::Index position, Eigen::Index source, float weight) {
      output.row(position) += weight * context.get_input().row(source);
    });
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    visit_samples(context, [&](Eigen::Index position, Eigen::Index source, float weight) {
      gradients[context.node.inputs[0]].row(source) += weight * gradient.row(position);
    });
  }
};

}  // namespace

const FloatOperation& get_resampling_operation() {
  static const ResamplingOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
