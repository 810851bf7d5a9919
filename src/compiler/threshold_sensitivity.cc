#include "compiler/threshold_sensitivity.h"

namespace twinfer::compiler {
namespace {

// `variances` has the channels of node `index`, which is an activation, or concatenates or pools some.
void add_source_variances(const Graph& graph, NodeIndex index, const DoubleMatrix& variances,
                          std::vector<DoubleMatrix>& squared_gradients) {
  if (graph.nodes[index].has_own_scale()) {
    squared_gradients[index] += variances;
    return;
  }
  for (Eigen::Index first_channel = 0; const NodeIndex input : graph.nodes[index].inputs) {
    const Eigen::Index channel_count = graph.nodes[input].shape.channel_count;
    add_source_variances(graph, input, variances.middleCols(first_channel, channel_count), squared_gradients);
    first_channel += channel_count;
  }
}

}  // namespace

void ThresholdSensitivity::add_result_gradient(size_t scan, const Matrix& gradient) {
  result_sums_.row(static_cast<Eigen::Index>(scan)) = gradient.cast<double>().colwise().sum();
}

void ThresholdSensitivity::add_input_gradient(size_t scan, const Matrix& gradient) {
  input_sums_.row(static_cast<Eigen::Index>(scan)) = gradient.cast<double>().colwise().sum();
}

// A threshold's error d changes a scan's score by d * (input sum - active fraction * result sum).
void ThresholdSensitivity::finish_scans(const Graph& graph, NodeIndex index, const Eigen::RowVectorXd& scan_weights,
                                        std::vector<DoubleMatrix>& squared_gradients) {
  const ChannelVector products = (scan_weights * input_sums_.cwiseProduct(result_sums_)).eval();
  const ChannelVector squares = (scan_weights * result_sums_.cwiseAbs2()).eval();
  active_fractions_ = (products / squares.max(std::numeric_limits<double>::min())).max(0).min(1);
  add_source_variances(graph, graph.nodes[index].inputs[0],
                       (input_sums_.array() - result_sums_.array().rowwise() * active_fractions_).square(),
                       squared_gradients);
  result_sums_ = input_sums_ = {};
}

}  // namespace twinfer::compiler
