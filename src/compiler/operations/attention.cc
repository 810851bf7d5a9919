#include "compiler/matrix_product.h"
#include "compiler/operations/definition.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

// One head within one window.
struct AttentionBlock {
  Index head = 0;
  std::vector<Index> queries;  // Their positions.
  std::vector<Index> keys;

  // The part of a tensor with the shape of input `input_index`.
  template <typename MatrixType>
  auto select_part(MatrixType& matrix, const NodeContext& context, size_t input_index) const {
    const Index size = matrix.cols() / context.node.group_count;
    return matrix(input_index == 0 ? queries : keys, Eigen::seqN(head * size, size));
  }
  Matrix copy_input(const NodeContext& context, size_t index) const {
    return select_part(context.get_input(index), context, index);
  }
};

std::vector<Index> list_window_positions(const ring::Shape& shape, const ring::Shape& window, Index window_index) {
  const Index windows_per_row = shape.width / window.width;
  std::vector<Index> positions(Index{window.height} * window.width);
  for (Index index = 0; index < std::ssize(positions); ++index) {
    positions[index] = (window_index / windows_per_row * window.height + index / window.width) * shape.width +
                       window_index % windows_per_row * window.width + index % window.width;
  }
  return positions;
}

void visit_blocks(const NodeContext& context, const std::function<void(const AttentionBlock&)>& visit) {
  const GraphNode& node = context.node;
  const GraphNode& keys = context.graph.nodes[node.inputs[1]];
  const auto window_count = static_cast<Index>(keys.get_position_count() / node.key_window.get_element_count());
  for (Index index = 0; index < window_count; ++index) {
    AttentionBlock block{0, list_window_positions(node.shape, window_count > 1 ? node.key_window : node.shape, index),
                         list_window_positions(keys.shape, node.key_window, index)};
    for (; block.head < node.group_count; ++block.head) {
      visit(block);
    }
  }
}

Matrix multiply_parts(const Matrix& left, const Matrix& right) {
  Matrix product = Matrix::Zero(left.rows(), right.cols());
  add_product(left, right, product);
  return product;
}

// One row per query, and one column per key.
Matrix compute_attention_weights(const NodeContext& context, const AttentionBlock& block) {
  // Far smaller weights would be denormal, and slow.
  constexpr float kMinLogWeight = -40;
  const GraphNode& node = context.node;
  Matrix weights = Matrix::Zero(std::ssize(block.queries), std::ssize(block.keys));
  if (node.bias.size() > 0) {
    weights = node.bias(block.queries, Eigen::seqN(block.head, weights.cols(), Index{node.group_count}));
  }
  add_product_with_transpose(block.copy_input(context, 0), block.copy_input(context, 1), weights);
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
    visit_blocks(context, [&](const AttentionBlock& block) {
      block.select_part(output, context, 0) =
          multiply_parts(compute_attention_weights(context, block), block.copy_input(context, 2));
    });
    return output;
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    visit_blocks(context, [&](const AttentionBlock& block) {
      const auto add_gradient = [&](size_t index, const Matrix& left, const Matrix& right) {
        block.select_part(gradients[context.node.inputs[index]], context, index) += multiply_parts(left, right);
      };
      const Matrix weights = compute_attention_weights(context, block);
      const Matrix output_gradient = block.select_part(gradient, context, 0);
      add_gradient(2, weights.transpose(), output_gradient);
      Matrix logit_gradient = Matrix::Zero(weights.rows(), weights.cols());
      add_product_with_transpose(output_gradient, block.copy_input(context, 2), logit_gradient);
      const Eigen::VectorXf means = logit_gradient.cwiseProduct(weights).rowwise().sum();
      logit_gradient = (logit_gradient.colwise() - means).cwiseProduct(weights);
      add_gradient(0, logit_gradient, block.copy_input(context, 1));
      add_gradient(1, logit_gradient.transpose(), block.copy_input(context, 0));
    });
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override { return context.get_input(2); }
};

}  // namespace

const FloatOperation& get_attention_operation() {
  static const AttentionOperation kOperation;
  return kOperation;
}

}  // namespace twinfer::compiler
