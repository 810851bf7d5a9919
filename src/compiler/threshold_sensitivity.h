// The first-order effect of rounding a threshold. It shifts all active elements of its channel alike, so the next bias
// cancels the mean shift, and the rest counts toward the precision of the input. See journal/threshold-gates.md.
#pragma once

#include "compiler/weight_rounding.h"

namespace twinfer::compiler {

class ThresholdSensitivity {
 public:
  ThresholdSensitivity(Eigen::Index channel_count, size_t scan_count)
      : result_sums_(DoubleMatrix::Zero(static_cast<Eigen::Index>(scan_count), channel_count)),
        input_sums_(result_sums_) {}

  // The score's gradients by the node's result and by its input. Thread-safe for different scans.
  void add_result_gradient(size_t scan, const Matrix& gradient);
  void add_input_gradient(size_t scan, const Matrix& gradient);
  // Call once, after all scans, for the kThreshold node `index`. Adds to Sensitivity::squared_gradients.
  void finish_scans(const Graph& graph, NodeIndex index, const Eigen::RowVectorXd& scan_weights,
                    std::vector<DoubleMatrix>& squared_gradients);

  // The fraction of each channel's elements that count as active, chosen for the least score variance.
  const ChannelVector& get_active_fractions() const { return active_fractions_; }

 private:
  // Summed over the positions. One row per scan.
  DoubleMatrix result_sums_;
  DoubleMatrix input_sums_;
  ChannelVector active_fractions_;
};

}  // namespace twinfer::compiler
