#include "compiler/operations/convolution.h"

#include "compiler/float_kernels.h"
#include "compiler/matrix_product.h"
#include "compiler/operations/windows.h"

namespace twinfer::compiler {
namespace {

using Eigen::Index;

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

// Calls `function(first_position, position_count)` for strips of the output, whose patches stay in the cache.
template <typename Function>
void visit_strips(const GraphNode& node, Function function) {
  for (Index first = 0; first < node.get_position_count(); first += kStripRowCount) {
    function(first, std::min<Index>(kStripRowCount, node.get_position_count() - first));
  }
}

// Calls `function(group, first_position, patches)` with one row per output position, whose columns match the weights'
// rows (im2col).
template <typename Function>
void visit_patches(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input, Function function) {
  Matrix patches;
  for (Index group = 0; group < node.group_count; ++group) {
    const auto channels = select_group(input, node, group);
    if (is_matrix_product(node, input_shape)) {
      function(group, 0, channels);
      continue;
    }
    visit_strips(node, [&](Index first, Index count) {
      patches.setZero(count, node.weights.rows());
      visit_taps(node, input_shape, first, first + count, [&](Index position, Index tap, Index source) {
        patches.row(position - first).segment(tap * channels.cols(), channels.cols()) = channels.row(source);
      });
      function(group, first, patches);
    });
  }
}

void add_row_product(const Matrix& left, Index left_row, const Matrix& right, Index right_row, Matrix& sums,
                     Index row) {
  add_elementwise_products(left.row(left_row).data(), right.row(right_row).data(), sums.cols(), sums.row(row).data());
}

bool is_depthwise(const GraphNode& node, const ring::Shape& input_shape) {
  return node.group_count == input_shape.channel_count && node.group_count == node.shape.channel_count;
}

void propagate_convolution_gradient(const GraphNode& node, const ring::Shape& input_shape, const Matrix& gradient,
                                    Matrix& input_gradient) {
  if (is_depthwise(node, input_shape)) {
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      add_row_product(gradient, position, node.weights, tap, input_gradient, source);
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
    Matrix patches;
    visit_strips(node, [&](Index first, Index count) {
      patches.setZero(count, node.weights.rows());
      add_product_with_transpose(select_group(gradient, node, group).middleRows(first, count),
                                 select_group(node.weights, node, group), patches);
      visit_taps(node, input_shape, first, first + count, [&](Index position, Index tap, Index source) {
        channels.row(source) += patches.row(position - first).segment(tap * channels.cols(), channels.cols());
      });
    });
  }
}

class ConvolutionOperation final : public FloatOperation {
 public:
  Matrix evaluate_node(const NodeContext& context) const override {
    return evaluate_convolution(context.node, context.get_input_shape(), context.get_input());
  }

  void propagate_gradient(const NodeContext& context, const Matrix& gradient,
                          std::vector<Matrix>& gradients) const override {
    propagate_convolution_gradient(context.node, context.get_input_shape(), gradient,
                                   gradients[context.node.inputs[0]]);
  }

  ChannelIntervals compute_intervals(const IntervalContext& context) const override {
    const GraphNode& node = context.node;
    const ChannelIntervals& input = context.get_input();
    const Matrix& positive = context.weight_sums.positive;
    const Matrix& negative = context.weight_sums.negative;
    ChannelIntervals result{node.bias.colwise().minCoeff().cast<double>(),
                            node.bias.colwise().maxCoeff().cast<double>()};
    const Eigen::Index output_count = positive.cols() / node.group_count;
    for (Eigen::Index channel = 0; channel < input.minima.size(); ++channel) {
      const Eigen::Index first_output = channel / positive.rows() * output_count;
      const auto select_weights = [&](const Matrix& sums) {
        return sums.row(channel % positive.rows()).segment(first_output, output_count).array().cast<double>();
      };
      result.minima.segment(first_output, output_count) +=
          select_weights(positive) * input.minima[channel] + select_weights(negative) * input.maxima[channel];
      result.maxima.segment(first_output, output_count) +=
          select_weights(positive) * input.maxima[channel] + select_weights(negative) * input.minima[channel];
    }
    return result;
  }
};

}  // namespace

const FloatOperation& get_convolution_operation() {
  static const ConvolutionOperation kOperation;
  return kOperation;
}

Matrix evaluate_convolution(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input) {
  // Eigen's replicate() divides for each element.
  Matrix output(node.get_position_count(), node.bias.cols());
  for (Index position = 0; position < output.rows(); ++position) {
    output.row(position) = node.bias.row(position % node.bias.rows());
  }
  if (is_depthwise(node, input_shape)) {
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      add_row_product(input, source, node.weights, tap, output, position);
    });
    return output;
  }
  visit_patches(node, input_shape, input, [&](Index group, Index first, const Eigen::Ref<const Matrix>& patches) {
    add_product(patches, select_group(node.weights, node, group),
                select_group(output, node, group).middleRows(first, patches.rows()));
  });
  return output;
}

Matrix compute_weight_gradients(const GraphNode& node, const ring::Shape& input_shape, const Matrix& input,
                                const Matrix& output_gradient) {
  if (is_depthwise(node, input_shape)) {
    Matrix gradients = Matrix::Zero(node.weights.rows(), node.weights.cols());
    visit_taps(node, input_shape, [&](Index position, Index tap, Index source) {
      add_row_product(output_gradient, position, input, source, gradients, tap);
    });
    return gradients.transpose();
  }
  Matrix gradients = Matrix::Zero(output_gradient.cols(), node.weights.rows());
  const Index row_count = gradients.rows() / node.group_count;
  visit_patches(node, input_shape, input, [&](Index group, Index first, const Eigen::Ref<const Matrix>& patches) {
    add_product(select_group(output_gradient, node, group).middleRows(first, patches.rows()).transpose(), patches,
                gradients.middleRows(group * row_count, row_count));
  });
  return gradients;
}

WeightSums sum_weights(const GraphNode& node) {
  const Index group_size = node.weights.rows() / node.get_tap_count();
  WeightSums sums{Matrix::Zero(group_size, node.weights.cols()), Matrix::Zero(group_size, node.weights.cols())};
  for (Index row = 0; row < node.weights.rows(); row += group_size) {
    sums.positive += node.weights.middleRows(row, group_size).cwiseMax(0);
    sums.negative += node.weights.middleRows(row, group_size).cwiseMin(0);
  }
  return sums;
}

}  // namespace twinfer::compiler
