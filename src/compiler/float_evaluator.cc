#include "compiler/float_evaluator.h"

#include <atomic>
#include <limits>

#include "base/worker_pool.h"
#include "compiler/matrix_product.h"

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

// Whether a convolution's input is its own matrix of patches.
bool is_matrix_product(const GraphNode& node, const ring::Shape& input_shape) {
  return node.window == ring::Window{} && node.shape.height == input_shape.height &&
         node.shape.width == input_shape.width;
}

// Calls `function(group, patches)` with one row per output position, whose columns match the weights' rows (im2col).
template <typename Function>
void visit_patches(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input, Function function) {
  for (Index group = 0; group < node.group_count; ++group) {
    const auto channels = select_group(input, node, group);
    if (is_matrix_product(node, input_shape)) {
      function(group, channels);
      continue;
    }
    Matrix patches = Matrix::Zero(node.get_position_count(), node.weights.rows());
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      patches.row(position).segment(tap * channels.cols(), channels.cols()) = channels.row(source);
    });
    function(group, patches);
  }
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
      output = input.cwiseMax(0).cwiseMin(node.upper_limit);
      if (node.is_rounded) {
        output = output.array().rint();
      }
      return output;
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
    auto channels = select_group(input_gradient, node, group);
    if (is_matrix_product(node, input_shape)) {
      add_product_with_transpose(select_group(gradient, node, group), select_group(node.weights, node, group),
                                 channels);
      continue;
    }
    Matrix patches = Matrix::Zero(node.get_position_count(), node.weights.rows());
    add_product_with_transpose(select_group(gradient, node, group), select_group(node.weights, node, group), patches);
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      channels.row(source) += patches.row(position).segment(tap * channels.cols(), channels.cols());
    });
  }
}

void apply_relu_slopes(const Matrix& output, float upper_limit, InactiveSlopes inactive_slopes, Matrix& gradient) {
  // Arithmetic instead of branches, which would be unpredictable.
  const auto is_active = [upper_limit](float value) {
    return static_cast<int>(value > 0) & static_cast<int>(value < upper_limit);
  };
  const float slope = std::any_of(output.data(), output.data() + output.size(), is_active)
                          ? inactive_slopes.with_active_elements
                          : inactive_slopes.without_active_elements;
  for (Index element = 0; element < gradient.size(); ++element) {
    gradient.data()[element] *= slope + static_cast<float>(is_active(output.data()[element])) * (1 - slope);
  }
}

void propagate_node_gradient(const Graph& graph, NodeIndex index, const std::vector<Matrix>& tensors,
                             std::vector<Matrix>& gradients) {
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
        for (Index channel = 0; channel < input.cols(); ++channel) {
          input_gradient(source, channel) +=
              static_cast<float>(input(source, channel) == tensors[index](position, channel)) *
              gradient(position, channel);
        }
      });
      break;
    case NodeKind::kAveragePool:
      visit_taps(node, input_shape, [&](Index position, Index, Index source) {
        input_gradient.row(source) += gradient.row(position) / get_divisor(node, position);
      });
      break;
    case NodeKind::kInput:
    case NodeKind::kAdd:
    case NodeKind::kRelu:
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
  visit_patches(node, input_shape, input, [&](Index group, const Eigen::Ref<const Matrix>& patches) {
    add_product(patches, select_group(node.weights, node, group), select_group(output, node, group));
  });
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

std::vector<double> apply_outputs(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                  std::vector<double> logits) {
  for (size_t index = 0, offset = 0; index < outputs.size(); ++index) {
    const size_t element_count = graph.nodes[graph.outputs[index].node].shape.get_element_count();
    model::convert_to_scores(outputs[index], std::span(logits).subspan(offset, element_count));
    offset += element_count;
  }
  return logits;
}

std::vector<double> compute_scores(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                   std::vector<double> logits) {
  size_t score_count = 0;
  for (const GraphOutput& output : graph.get_score_outputs()) {
    score_count += graph.nodes[output.node].shape.channel_count;
  }
  logits.resize(score_count);
  return apply_outputs(graph, outputs.first(graph.get_score_outputs().size()), std::move(logits));
}

void propagate_gradients(const Graph& graph, const std::vector<Matrix>& tensors, const Eigen::VectorXd& direction,
                         InactiveSlopes inactive_slopes, const std::function<void(NodeIndex, const Matrix&)>& visit) {
  std::vector<Matrix> gradients(tensors.size());
  const auto allocate_gradient = [&](NodeIndex index) {
    if (gradients[index].size() == 0) {
      gradients[index] = create_tensor(graph.nodes[index].shape, 0);
    }
  };
  for (Index offset = 0; const GraphOutput& output : graph.outputs) {
    allocate_gradient(output.node);
    Matrix& gradient = gradients[output.node];
    Eigen::VectorXf::Map(gradient.data(), gradient.size()) += direction.segment(offset, gradient.size()).cast<float>();
    offset += gradient.size();
  }
  for (NodeIndex index = graph.nodes.size(); index-- > 0;) {
    const GraphNode& node = graph.nodes[index];
    Matrix& gradient = gradients[index];
    if (gradient.size() == 0) {
      continue;
    }
    if (node.kind == NodeKind::kRelu) {
      apply_relu_slopes(tensors[index], node.upper_limit, inactive_slopes, gradient);
    }
    visit(index, gradient);
    if (index > 0) {
      std::ranges::for_each(node.inputs, allocate_gradient);
      propagate_node_gradient(graph, index, tensors, gradients);
    }
    gradient = {};
  }
}

Matrix compute_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                const Matrix& output_gradient) {
  if (is_depthwise(node, input_shape)) {
    Matrix gradients = Matrix::Zero(node.weights.rows(), node.weights.cols());
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      gradients.row(tap) += output_gradient.row(position).cwiseProduct(input.row(source));
    });
    return gradients.transpose();
  }
  Matrix gradients = Matrix::Zero(output_gradient.cols(), node.weights.rows());
  const Index row_count = gradients.rows() / node.group_count;
  visit_patches(node, input_shape, input, [&](Index group, const Eigen::Ref<const Matrix>& patches) {
    add_product(select_group(output_gradient, node, group).transpose(), patches,
                gradients.middleRows(group * row_count, row_count));
  });
  return gradients;
}

}  // namespace twinfer::compiler
