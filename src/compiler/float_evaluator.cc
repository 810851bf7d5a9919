#include "compiler/float_evaluator.h"

#include <atomic>
#include <limits>

#include "base/worker_pool.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

constexpr size_t kEvaluationMemoryBytes = size_t{3} << 30;

// Calls `visit(output_position, tap, input_position)` for each window element that is inside the input.
template <typename Function>
void visit_taps(const GraphNode& node, const ring::Shape& input_shape, Function visit) {
  const auto& [rows, columns] = node.window;
  for (Index position = 0; position < Index{node.shape.height} * node.shape.width; ++position) {
    const Index first_row = position / node.shape.width * rows.stride - rows.pad_begin;
    const Index first_column = position % node.shape.width * columns.stride - columns.pad_begin;
    for (Index window_row = 0; window_row < rows.size; ++window_row) {
      for (Index window_column = 0; window_column < columns.size; ++window_column) {
        const Index row = first_row + window_row * rows.dilation;
        const Index column = first_column + window_column * columns.dilation;
        if (row >= 0 && row < input_shape.height && column >= 0 && column < input_shape.width) {
          visit(position, window_row * columns.size + window_column, row * input_shape.width + column);
        }
      }
    }
  }
}

Matrix create_tensor(const ring::Shape& shape, float value) {
  return Matrix::Constant(Index{shape.height} * shape.width, shape.channel_count, value);
}

// The columns that belong to one group of a convolution.
template <typename MatrixType>
auto select_group(MatrixType& matrix, const GraphNode& node, Index group) {
  const Index column_count = matrix.cols() / node.group_count;
  return matrix.middleCols(group * column_count, column_count);
}

// One row per output position, whose columns match the rows of the weights (im2col).
Matrix gather_patches(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input, Index group) {
  const auto channels = select_group(input, node, group);
  Matrix patches = Matrix::Zero(Index{node.shape.height} * node.shape.width, node.weights.rows());
  visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
    patches.row(position).segment(tap * channels.cols(), channels.cols()) = channels.row(source);
  });
  return patches;
}

bool is_depthwise(const GraphNode& node, const ring::Shape& input_shape) {
  return node.group_count == input_shape.channel_count && node.group_count == node.shape.channel_count;
}

float get_divisor(const GraphNode& pool, Index position) {
  const Index row = position / pool.shape.width;
  const Index column = position % pool.shape.width;
  return static_cast<float>((pool.row_divisors.empty() ? pool.window.rows.size : pool.row_divisors[row]) *
                            (pool.column_divisors.empty() ? pool.window.columns.size : pool.column_divisors[column]));
}

Matrix evaluate_node(const Graph& graph, const GraphNode& node, const std::vector<Matrix>& tensors) {
  const Matrix& input = tensors[node.inputs[0]];
  const ring::Shape& input_shape = graph.nodes[node.inputs[0]].shape;
  Matrix output;
  switch (node.kind) {
    case NodeKind::kConvolution:
      return evaluate_convolution(node, input_shape, input);
    case NodeKind::kConcatenation:
      output.resize(input.rows(), node.shape.channel_count);
      for (Index first_channel = 0; const NodeIndex part : node.inputs) {
        output.middleCols(first_channel, tensors[part].cols()) = tensors[part];
        first_channel += tensors[part].cols();
      }
      return output;
    case NodeKind::kMaxPool:
      output = create_tensor(node.shape, -std::numeric_limits<float>::infinity());
      visit_taps(node, input_shape, [&](Index position, Index, Index source) {
        output.row(position) = output.row(position).cwiseMax(input.row(source));
      });
      return output;
    case NodeKind::kAveragePool:
      output = create_tensor(node.shape, 0);
      visit_taps(node, input_shape, [&](Index position, Index, Index source) {
        output.row(position) += input.row(source) / get_divisor(node, position);
      });
      return output;
    case NodeKind::kAdd:
      return input + tensors[node.inputs[1]];
    case NodeKind::kRelu:
      return input.cwiseMax(0).cwiseMin(node.upper_limit);
    case NodeKind::kInput:
    case NodeKind::kRescale:
      break;
  }
  return input;
}

void propagate_convolution_gradient(const GraphNode& node, const ring::Shape& input_shape, const Matrix& gradient,
                                    Matrix& input_gradient) {
  if (is_depthwise(node, input_shape)) {
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      input_gradient.row(source) += gradient.row(position).cwiseProduct(node.weights.row(tap));
    });
    return;
  }
  for (Index group = 0; group < node.group_count; ++group) {
    const Matrix patches = select_group(gradient, node, group) * select_group(node.weights, node, group).transpose();
    auto channels = select_group(input_gradient, node, group);
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      channels.row(source) += patches.row(position).segment(tap * channels.cols(), channels.cols());
    });
  }
}

void propagate_node_gradient(const Graph& graph, NodeIndex index, const std::vector<Matrix>& tensors,
                             std::vector<Matrix>& gradients, float inactive_slope) {
  const GraphNode& node = graph.nodes[index];
  const Matrix& input = tensors[node.inputs[0]];
  const ring::Shape& input_shape = graph.nodes[node.inputs[0]].shape;
  const Matrix& gradient = gradients[index];
  Matrix& input_gradient = gradients[node.inputs[0]];
  switch (node.kind) {
    case NodeKind::kConvolution:
      propagate_convolution_gradient(node, input_shape, gradient, input_gradient);
      break;
    case NodeKind::kConcatenation:
      for (Index first_channel = 0; const NodeIndex part : node.inputs) {
        gradients[part] += gradient.middleCols(first_channel, tensors[part].cols());
        first_channel += tensors[part].cols();
      }
      break;
    case NodeKind::kMaxPool:
      visit_taps(node, input_shape, [&](Index position, Index, Index source) {
        input_gradient.row(source) +=
            (input.row(source).array() == tensors[index].row(position).array()).select(gradient.row(position), 0);
      });
      break;
    case NodeKind::kAveragePool:
      visit_taps(node, input_shape, [&](Index position, Index, Index source) {
        input_gradient.row(source) += gradient.row(position) / get_divisor(node, position);
      });
      break;
    case NodeKind::kRelu:
      input_gradient +=
          (input.array() > 0 && input.array() < node.upper_limit).select(gradient, inactive_slope * gradient);
      break;
    case NodeKind::kInput:
    case NodeKind::kAdd:
    case NodeKind::kRescale:
      for (const NodeIndex operand : node.inputs) {
        gradients[operand] += gradient;
      }
      break;
  }
}

}  // namespace

void run_evaluations(const Graph& graph, size_t copy_count, size_t count, const std::function<void(size_t)>& function) {
  size_t byte_count = 0;
  for (const GraphNode& node : graph.nodes) {
    byte_count += copy_count * node.shape.get_element_count() * sizeof(float);
  }
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::min(count, kEvaluationMemoryBytes / byte_count + 1), [&](size_t) {
    for (size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  });
}

Matrix evaluate_convolution(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input) {
  Matrix output = node.bias.replicate(node.get_position_count() / node.bias.rows(), 1);
  if (is_depthwise(node, input_shape)) {
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      output.row(position) += input.row(source).cwiseProduct(node.weights.row(tap));
    });
    return output;
  }
  for (Index group = 0; group < node.group_count; ++group) {
    select_group(output, node, group).noalias() +=
        gather_patches(node, input_shape, input, group) * select_group(node.weights, node, group);
  }
  return output;
}

std::vector<Matrix> evaluate_graph(const Graph& graph, const Matrix& input) {
  std::vector<Matrix> tensors = {input};
  for (NodeIndex index = 1; index < graph.nodes.size(); ++index) {
    tensors.push_back(evaluate_node(graph, graph.nodes[index], tensors));
  }
  return tensors;
}

std::vector<double> collect_logits(const Graph& graph, const std::vector<Matrix>& tensors) {
  std::vector<double> logits;
  for (const GraphOutput& output : graph.outputs) {
    const Matrix& tensor = tensors[output.node];
    logits.insert(logits.end(), tensor.data(), tensor.data() + tensor.size());
  }
  return logits;
}

void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, std::vector<Matrix>& gradients,
                         float inactive_slope) {
  for (NodeIndex index = graph.nodes.size() - 1; index > 0; --index) {
    propagate_node_gradient(graph, index, tensors, gradients, inactive_slope);
  }
}

ChannelVector sum_squared_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                           const Matrix& output_gradient) {
  if (is_depthwise(node, input_shape)) {
    Matrix gradient = Matrix::Zero(node.weights.rows(), node.weights.cols());
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      gradient.row(tap) += output_gradient.row(position).cwiseProduct(input.row(source));
    });
    return gradient.cast<double>().colwise().squaredNorm();
  }
  // The gradient is as large as the weights, so it exists only in blocks of rows.
  constexpr Index kBlockRowCount = 256;
  ChannelVector sums = ChannelVector::Zero(input.cols());
  const Index group_size = input.cols() / node.group_count;
  for (Index group = 0; group < node.group_count; ++group) {
    const Matrix patches = gather_patches(node, input_shape, input, group);
    for (Index first_row = 0; first_row < patches.cols(); first_row += kBlockRowCount) {
      const Matrix block =
          patches.middleCols(first_row, std::min(kBlockRowCount, patches.cols() - first_row)).transpose() *
          select_group(output_gradient, node, group);
      for (Index row = 0; row < block.rows(); ++row) {
        sums[group * group_size + (first_row + row) % group_size] += block.row(row).cast<double>().squaredNorm();
      }
    }
  }
  return sums;
}

}  // namespace twinfer::compiler
