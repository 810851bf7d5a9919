#include "compiler/activation_function.h"

#include <algorithm>
#include <cmath>

#include "compiler/float_kernels.h"

namespace twinfer::compiler {

ActivationFunction::ActivationFunction(Form form, double width, const ScalarFunction& compute_residual)
    : form_(form), width_(width), segments_per_unit_(static_cast<float>(kSegmentCount / get_table_end())) {
  for (int index = 0; index <= kSegmentCount; ++index) {
    residuals_.push_back(static_cast<float>(compute_residual(index * get_table_end() / kSegmentCount)));
  }
  (is_rectifier() ? residuals_.back() : residuals_.front()) = 0;
  residuals_.push_back(residuals_.back());
  min_residual_ = std::ranges::min(residuals_);
  max_residual_ = std::ranges::max(residuals_);
}

double ActivationFunction::evaluate_residual(double value) const {
  const double position = std::clamp<double>(value * segments_per_unit_, 0, kSegmentCount);
  const auto index = static_cast<size_t>(position);
  return std::lerp<double>(residuals_[index], residuals_[index + 1], position - static_cast<double>(index));
}

void ActivationFunction::compute_values(std::span<const float> inputs, std::span<float> outputs) const {
  interpolate_values({residuals_, segments_per_unit_, is_rectifier()}, inputs, outputs);
}

void ActivationFunction::compute_slopes(std::span<const float> inputs, std::span<float> slopes) const {
  interpolate_slopes({residuals_, segments_per_unit_, is_rectifier()}, inputs, slopes);
}

}  // namespace twinfer::compiler
