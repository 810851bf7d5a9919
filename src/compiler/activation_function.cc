#include "compiler/activation_function.h"

#include <algorithm>
#include <cmath>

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

float ActivationFunction::locate_input(float value) const {
  // In this order, NaN gives an index too.
  return std::min<float>(kSegmentCount,
                         std::max(0.0F, (is_rectifier() ? std::abs(value) : value) * segments_per_unit_));
}

double ActivationFunction::evaluate_residual(double value) const {
  const double position = std::clamp<double>(value * segments_per_unit_, 0, kSegmentCount);
  const auto index = static_cast<size_t>(position);
  return std::lerp<double>(residuals_[index], residuals_[index + 1], position - static_cast<double>(index));
}

void ActivationFunction::compute_values(std::span<const float> inputs, std::span<float> outputs) const {
  const float rectifier_factor = is_rectifier() ? 1 : 0;
  for (size_t element = 0; element < inputs.size(); ++element) {
    const float position = locate_input(inputs[element]);
    const auto index = static_cast<int>(position);
    outputs[element] = rectifier_factor * std::max(inputs[element], 0.0F) + residuals_[index] +
                       (residuals_[index + 1] - residuals_[index]) * (position - static_cast<float>(index));
  }
}

void ActivationFunction::compute_slopes(std::span<const float> inputs, std::span<float> slopes) const {
  for (size_t element = 0; element < inputs.size(); ++element) {
    const auto index = static_cast<int>(locate_input(inputs[element]));
    const float slope = (residuals_[index + 1] - residuals_[index]) * segments_per_unit_;
    const auto is_positive = static_cast<float>(inputs[element] >= 0);
    slopes[element] = is_rectifier() ? is_positive * (1 + 2 * slope) - slope : is_positive * slope;
  }
}

}  // namespace twinfer::compiler
