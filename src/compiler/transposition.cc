#include "compiler/transposition.h"

namespace twinfer::compiler {
namespace {

// The index in the transpose of an array of `height` x `width` blocks, each with `block_size` elements.
Eigen::Index transpose_index(Eigen::Index index, Eigen::Index height, Eigen::Index width, Eigen::Index block_size) {
  const Eigen::Index position = index / block_size;
  return (position % width * height + position / width) * block_size + index % block_size;
}

// The rows of `matrix` are such an array, unless there is at most one.
Matrix transpose_row_blocks(const Matrix& matrix, Eigen::Index height, Eigen::Index width) {
  Matrix result = matrix;
  for (Eigen::Index row = 1; row < matrix.rows(); ++row) {
    result.row(transpose_index(row, height, width, matrix.rows() / (height * width))) = matrix.row(row);
  }
  return result;
}

}  // namespace

void transpose_graph(Graph& graph) {
  for (GraphOutput& output : graph.outputs) {
    const ring::Shape& shape = graph.nodes[output.node].shape;
    for (Eigen::Index& index : output.flattened_indices) {
      index = transpose_index(index, shape.height, shape.width, shape.channel_count);
    }
  }
  for (GraphNode& node : graph.nodes) {
    node.weights = transpose_row_blocks(node.weights, node.window.rows.size, node.window.columns.size);
    node.bias = transpose_row_blocks(node.bias, node.shape.height, node.shape.width);
    if (node.kind == NodeKind::kAttention) {
      node.bias =
          transpose_row_blocks(node.bias.transpose(), node.key_window.height, node.key_window.width).transpose();
      std::swap(node.key_window.height, node.key_window.width);
    }
    std::swap(node.shape.height, node.shape.width);
    std::swap(node.window.rows, node.window.columns);
    std::swap(node.row_divisors, node.column_divisors);
    std::swap(node.row_map, node.column_map);
    node.is_column_major = !node.is_column_major;
    std::swap(node.image_shape.height, node.image_shape.width);
  }
}

}  // namespace twinfer::compiler
