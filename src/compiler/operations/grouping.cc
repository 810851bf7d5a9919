#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

// `values` is an image, or with `is_grouped` has one row per group.
Matrix exchange_groups_and_positions(const Matrix& values, const GraphNode& node, const ring::Shape& result_shape,
                                     bool is_grouped) {
  const Eigen::Index position_count = Eigen::Index{node.image_shape.height} * node.image_shape.width;
  Matrix result = create_tensor(result_shape, 0);
  const Eigen::Index group_count = is_grouped ? values.rows() : result.rows();
  const Eigen::Index group_size = node.image_shape.channel_count / group_count;
  for (Eigen::Index group = 0; group < group_count; ++group) {
    if (is_grouped) {
      result.middleCols(group * group_size, group_size) =
          Matrix::Map(values.row(group).data(), position_count, group_size);
    } else {
      Matrix::Map(result.row(group).data(), position_count, group_size) =
          values.middleCols(group * group_size, group_size);
    }
  }
  return result;
}

class GroupingOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return exchange_groups_and_positions(context.get_input(), context.node, context.node.shape,
                                         context.node.is_reversed);
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    gradients[context.node.inputs[0]] +=
        exchange_groups_and_positions(gradient, context.node, context.get_input_shape(), !context.node.is_reversed);
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const uint32_t channel_count = context.node.shape.channel_count;
    return {ChannelVector::Constant(channel_count, context.get_input().minima.minCoeff()),
            ChannelVector::Constant(channel_count, context.get_input().maxima.maxCoeff())};
  }
};

}  // namespace

const FloatOperation& get_grouping_operation() {
  static const GroupingOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
