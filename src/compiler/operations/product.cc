#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

Eigen::Index find_factor_position(const NodeContext& context, Eigen::Index position) {
  const ring::Shape& shape = context.get_input_shape(1);
  return position / context.node.shape.width % shape.height * shape.width + position % shape.width;
}

Matrix multiply_by_factors(const NodeContext& context, Matrix values) {
  const Matrix& factors = context.get_input(1);
  for (Eigen::Index position = 0; position < values.rows(); ++position) {
    if (factors.cols() == 1) {
      values.row(position) *= factors(find_factor_position(context, position), 0);
    } else {
      values.row(position).array() *= factors.row(find_factor_position(context, position)).array();
    }
  }
  return values;
}

class ProductOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return multiply_by_factors(context, context.get_input());
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    gradients[context.node.inputs[0]] += multiply_by_factors(context, gradient);
    Matrix& factor_gradient = gradients[context.node.inputs[1]];
    for (Eigen::Index position = 0; position < gradient.rows(); ++position) {
      const auto products = gradient.row(position).cwiseProduct(context.get_input().row(position));
      if (factor_gradient.cols() == 1) {
        factor_gradient(find_factor_position(context, position), 0) += products.sum();
      } else {
        factor_gradient.row(find_factor_position(context, position)) += products;
      }
    }
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const ChannelIntervals& left = context.get_input(0);
    const Eigen::Index repeat_count = left.minima.size() / context.get_input(1).minima.size();
    const ChannelVector minima = context.get_input(1).minima.replicate(1, repeat_count);
    const ChannelVector maxima = context.get_input(1).maxima.replicate(1, repeat_count);
    return {(left.minima * maxima).min(left.maxima * minima), (left.minima * minima).max(left.maxima * maxima)};
  }
};

}  // namespace

const FloatOperation& get_product_operation() {
  static const ProductOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
