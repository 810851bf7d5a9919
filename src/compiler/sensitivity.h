// The first-order effect of rounding on the scores, from one backward pass per scan.
#pragma once

#include <map>

#include "compiler/calibration.h"
#include "compiler/score_sampling.h"
#include "compiler/spline_fitting.h"
#include "compiler/weight_rounding.h"

namespace twinfer::compiler {

struct Sensitivity {
  std::vector<ScoreSample> scores;  // One per scan.
  // For the input, each node with its own scale and each output, indexed by node: the squared gradients by its
  // accumulator, summed over the positions. One row per scan, and one column per channel.
  std::vector<DoubleMatrix> squared_gradients;
  std::map<NodeIndex, WeightHessian> hessians;  // Of the convolutions.
  // Of the functions: SplineErrorMeter::measure_scan(), with one row per scan.
  std::map<NodeIndex, DoubleMatrix> spline_errors;

  // The mean of one row per scan, weighted by the scores' importance.
  ChannelVector average_scans(const DoubleMatrix& rows) const;
  ChannelVector compute_mean_squared_gradients(NodeIndex index) const {
    return average_scans(squared_gradients[index]);
  }
  SplineErrors compute_spline_errors(NodeIndex index) const { return {average_scans(spline_errors.at(index))}; }
};

// The Hessians leave out the first `validation_count` inputs, on which the predicted errors can then be checked. The
// result refers to `graph`, and does not depend on the thread count. Fails if a gradient is not finite.
Result<Sensitivity> measure_sensitivity(const Graph& graph, std::span<const model::OutputDescription> outputs,
                                        const Ranges& ranges, const CalibrationInputs& inputs, size_t validation_count);

}  // namespace twinfer::compiler
