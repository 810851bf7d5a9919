// A backward pass follows one score of one scan. The scores are drawn so that a weighted mean over the scans
// estimates the fraction of scans on which any score misses the tolerance (importance sampling of the union bound).
#pragma once

#include <random>
#include <span>

#include "compiler/graph.h"

namespace twinfer::compiler {

// The smallest assumed ratio of the real errors to the first-order prediction.
inline constexpr double kMinErrorFactor = 1.2;

struct ScoreSample {
  // To first order, the score's error is slope * (direction . the errors of all logits).
  Eigen::VectorXd direction;
  double slope = 0;
  double weight = 0;
  // The same for this scan if the score were at its decision boundary. Calibration scans need not have one there, for
  // example for a rare finding.
  double boundary_slope = 0;
  double boundary_weight = 0;
  // The gradients assume a channel to be active that is not, so no measured error can lower their prediction.
  bool has_activated_channel = false;

  // The sample's term of the miss rate, for a Gaussian error with this `deviation` along `direction`.
  double compute_miss_rate(double deviation, double tolerance) const;
  // Its weight in the mean variance of the scores.
  double get_importance() const { return weight * slope * slope + boundary_weight * boundary_slope * boundary_slope; }
};

// The mean of the samples' terms. `deviations` has one element for each, and `error_factor` is the ratio of the real
// errors to those.
double compute_miss_rate(std::span<const ScoreSample> samples, const Eigen::VectorXd& deviations, double error_factor,
                         double tolerance);

// `logits` has the elements of all outputs, and `outputs` describes those of `graph`. Consecutive values of
// `draw_index` take the outputs in turn, so that the layers of each get a gradient.
ScoreSample draw_score(const Graph& graph, std::span<const model::OutputDescription> outputs,
                       const std::vector<double>& logits, size_t draw_index, std::mt19937& generator);

}  // namespace twinfer::compiler
