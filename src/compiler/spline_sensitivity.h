// The first-order effect of a spline's errors on the scores (journal/smooth-activations.md). All elements share one
// table, so their errors are not independent: in a nearly constant channel, they are all equal.
#pragma once

#include "compiler/weight_rounding.h"

namespace twinfer::compiler {

// Variances of a score, as a mean over the scans.
struct SplineErrors {
  // A table covers all of ActivationFunction::get_table_end(), or a half or a quarter of it.
  static constexpr int kWindowCount = 3;
  static constexpr int kMinIndexBits = 3;
  static constexpr int kIndexBitsCount = model::kMaxSplineIndexBits + 1 - kMinIndexBits;

  // From the curvature within the segments, and from the part of the function beyond the window.
  ChannelVector table_variances;
  // From rounding the result, relative to the variance of a uniform error of one step.
  double rounding_gain = 0;

  double get_table_variance(int halving_count, int index_bits) const {
    return table_variances[halving_count * kIndexBitsCount + index_bits - kMinIndexBits];
  }
};

class SplineSensitivity {
 public:
  // For the kFunction node `index`. `graph` must outlive the object.
  SplineSensitivity(const Graph& graph, NodeIndex index, size_t scan_count);

  // `gradient` is the score's gradient by the node's result. Thread-safe for different scans.
  void add_scan(size_t scan, const Matrix& input, const Matrix& gradient);
  // Call once, after all scans, with the weight of each.
  void finish_scans(const Eigen::RowVectorXd& scan_weights);

  const SplineErrors& get_errors() const { return errors_; }

  // The mean of (the result of `spline` - the function) in each channel, if the scale of both is `step`. Empty unless
  // only convolutions read the node, whose biases must then cancel it: get_errors() assumes that.
  ChannelVector compute_mean_errors(const model::Spline& spline, double step) const;

 private:
  double get_first_input() const { return function_.is_rectifier() ? -function_.get_table_end() : 0; }
  double get_bin_width() const;
  // Sums `bin_values`, with one row per scan or channel, over each part of the errors that has one common factor.
  DoubleMatrix sum_error_terms(const Matrix& bin_values) const;
  // The fraction of the inputs in each bin, with one row for each channel from `first_channel` on.
  Matrix get_input_distributions(Eigen::Index first_channel) const;

  const ActivationFunction& function_;
  Matrix bin_errors_;  // One row per bin, and one column per table, with a last one for the mirror's error per step.
  // One row per scan.
  DoubleMatrix error_terms_;
  Matrix channel_gradients_;
  Eigen::VectorXd squared_gradients_;
  // One row per channel and one column per bin. Empty if no bias cancels the mean errors.
  Eigen::Matrix<uint16_t, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor> input_counts_;
  SplineErrors errors_;
};

}  // namespace twinfer::compiler
