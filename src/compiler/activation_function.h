// Continuous functions of one value, in the two forms that a model::Spline computes (journal/smooth-activations.md).
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>
#include <vector>

namespace twinfer::compiler {

using ScalarFunction = std::function<double(double)>;

inline double compute_softplus(double value) { return std::max(value, 0.0) + std::log1p(std::exp(-std::abs(value))); }

class ActivationFunction {
 public:
  enum class Form {
    kRectifier,   // max(x, 0) + residual(|x|). The residual is negligible beyond the width, and 0 beyond twice that.
    kSaturating,  // residual(x). It is 0 below 0, and constant above the width.
  };

  static constexpr int kSegmentCount = 1 << 14;

  ActivationFunction(Form form, double width, const ScalarFunction& compute_residual);

  bool is_rectifier() const { return form_ == Form::kRectifier; }
  double get_width() const { return width_; }
  // The residual varies only from 0 to this value.
  double get_table_end() const { return is_rectifier() ? 2 * width_ : width_; }
  float get_min_residual() const { return min_residual_; }
  float get_max_residual() const { return max_residual_; }

  double evaluate_residual(double value) const;
  void compute_values(std::span<const float> inputs, std::span<float> outputs) const;
  void compute_slopes(std::span<const float> inputs, std::span<float> slopes) const;

 private:
  Form form_;
  double width_;
  float segments_per_unit_;
  // At equal distances, with the last one repeated. Interpolation is as exact as float32, and far faster than exp().
  std::vector<float> residuals_;
  float min_residual_ = 0;
  float max_residual_ = 0;
};

}  // namespace twinfer::compiler
