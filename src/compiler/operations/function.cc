#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

template <typename MatrixType>
auto view_elements(MatrixType& matrix) {
  return std::span(matrix.data(), matrix.size());
}

class FunctionOperation final : public ElementwiseOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output(context.node.get_position_count(), context.node.shape.channel_count);
    context.node.function->compute_values(view_elements(context.get_input()), view_elements(output));
    return output;
  }

  void apply_slopes(const NodeContext& context, InactiveSlopes inactive_slopes, Matrix& gradient) const override {
    Matrix slopes(gradient.rows(), gradient.cols());
    context.node.function->compute_slopes(view_elements(context.get_input()), view_elements(slopes));
    const float min_slope = slopes.cwiseAbs().maxCoeff() > inactive_slopes.with_active_elements
                                ? inactive_slopes.with_active_elements
                                : inactive_slopes.without_active_elements;
    gradient.array() *= (slopes.array().abs() < min_slope).select(min_slope, slopes.array());
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const ActivationFunction& function = *context.node.function;
    const ChannelVector minima = ChannelVector::Constant(context.range.size(), function.get_min_residual());
    const double rectifier_factor = function.is_rectifier() ? 1 : 0;
    return {minima,
            rectifier_factor * context.get_input().maxima.max(0).min(context.range) + function.get_max_residual()};
  }
};

}  // namespace

const FloatOperation& get_function_operation() {
  static const FunctionOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
