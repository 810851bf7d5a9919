// The loops that dominate a calibration beside its matrix products, on the CPU's best instruction set.
#pragma once

#include <cstddef>
#include <span>

namespace twinfer::compiler {

// The samples of an ActivationFunction: at equal distances from 0, with the last one repeated.
struct FunctionTable {
  std::span<const float> residuals;
  float segments_per_unit = 0;
  bool is_rectifier = false;
};

void interpolate_values(const FunctionTable& table, std::span<const float> inputs, std::span<float> values);
void interpolate_slopes(const FunctionTable& table, std::span<const float> inputs, std::span<float> slopes);

// sums[i] += left[i] * right[i], for each i below `count`.
void add_elementwise_products(const float* left, const float* right, size_t count, float* sums);

// `rows` has peaks.size() columns. Raises each peak to the largest magnitude in its column, and returns whether all
// elements are finite.
bool raise_column_peaks(std::span<const float> rows, std::span<float> peaks);

}  // namespace twinfer::compiler
