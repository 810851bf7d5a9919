// The first-order effect of rounding on the scores, from one backward pass per scan.
#pragma once

#include <map>

#include "compiler/calibration.h"
#include "compiler/score_sampling.h"
#include "compiler/spline_sensitivity.h"
#include "compiler/threshold_sensitivity.h"
#include "compiler/weight_rounding.h"

namespace twinfer::compiler {

// A 3x3 convolution of 512 channels has one block.
inline constexpr Eigen::Index kMaxHessianBlockSize = 4608;

struct Sensitivity {
  std::vector<ScoreSample> scores;  // One per scan.
  // For the input, each node with its own scale and each output, indexed by node: the squared gradients by its
  // accumulator, summed over the positions. One row per scan, and one column per channel, or one for all of a grouped
  // tensor.
  std::vector<DoubleMatrix> squared_gradients;
  std::map<NodeIndex, WeightHessian> hessians;     // Of the convolutions.
  std::map<NodeIndex, SplineSensitivity> splines;  // Of the functions.
  std::map<NodeIndex, ThresholdSensitivity> thresholds;
  // The last scans repeat the first validation scans at the decision boundaries. For each, by node: the gradient by the
  // input of each decision node that depends on no other one.
  std::vector<std::map<NodeIndex, Matrix>> decision_gradients;

  // Of each scan's score.
  Eigen::RowVectorXd get_importances() const;
  // Weighted by the scores' importance.
  ChannelVector compute_mean_squared_gradients(NodeIndex index) const;
};

// The Hessians leave out the first `validation_count` inputs, on which the predicted errors can then be checked. The
// result refers to `graph`, and does not depend on the thread count. Fails if a gradient is not finite.
Result<Sensitivity> measure_sensitivity(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                        const Ranges& ranges, const CalibrationInputs& inputs, size_t validation_count,
                                        Eigen::Index max_block_size = kMaxHessianBlockSize);

}  // namespace twinfer::compiler
