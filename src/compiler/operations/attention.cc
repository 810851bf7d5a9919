#include "compiler/matrix_product.h"
#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

template <typename MatrixType>
auto select_head(MatrixType& matrix, const NodeContext& context, Eigen::Index head) {
  const Eigen::Index size = matrix.cols() / context.node.group_count;
  return matrix.middleCols(head * size, size);
}

// One row per query, and one column per key.
Matrix compute_attention_weights(const NodeContext& context, Eigen::Index head) {
  // Far smaller weights would be denormal, and slow.
  constexpr float kMinLogWeight = -40;
  Matrix weights = Matrix::Zero(context.get_input(0).rows(), context.get_input(1).rows());
  add_product_with_transpose(select_head(context.get_input(0), context, head),
                             select_head(context.get_input(1), context, head), weights);
  for (auto row : weights.rowwise()) {
    row = (row.array() - row.maxCoeff()).max(kMinLogWeight).exp();
    row /= row.sum();
  }
  return weights;
}

class AttentionOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    Matrix output = create_tensor(context.node.shape, 0);
    for (Eigen::Index head = 0; head < context.node.group_count; ++head) {
      add_product(compute_attention_weights(context, head), select_head(context.get_input(2), context, head),
                  select_head(output, context, head));
    }
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    for (Eigen::Index head = 0; head < context.node.group_count; ++head) {
      const auto get_input = [&](size_t index) { return select_head(context.get_input(index), context, head); };
      const auto get_gradient = [&](size_t index) {
        return select_head(gradients[context.node.inputs[index]], context, head);
      };
      const Matrix weights = compute_attention_weights(context, head);
      add_product(weights.transpose(), select_head(gradient, context, head), get_gradient(2));
      Matrix logit_gradient = Matrix::Zero(weights.rows(), weights.cols());
      add_product_with_transpose(select_head(gradient, context, head), get_input(2), logit_gradient);
      const Eigen::VectorXf means = logit_gradient.cwiseProduct(weights).rowwise().sum();
      logit_gradient = (logit_gradient.colwise() - means).cwiseProduct(weights);
      add_product(logit_gradient, get_input(1), get_gradient(0));
      add_product(logit_gradient.transpose(), get_input(0), get_gradient(1));
    }
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override { return context.get_input(2); }
};

}  // namespace

const FloatOperation& get_attention_operation() {
  static const AttentionOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
