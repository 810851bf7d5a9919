// A public linear map along the rows or the columns of an image, in which each output mixes at most two inputs.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace twinfer::compiler {

struct AxisMap {
  static constexpr int32_t kZeroIndex = -1;

  // (1 - weight / divisor) * input[nearer_index] + weight / divisor * input[farther_index]. kZeroIndex reads 0.
  struct Sample {
    int32_t nearer_index = 0;
    int32_t farther_index = 0;
    uint32_t weight = 0;  // At most half the divisor.
  };

  std::vector<Sample> samples;  // One per output. Empty: the identity.
  uint32_t divisor = 1;
  // Output i shows the image at the input position offset + i * step. A step of 0 repeats one position.
  double offset = 0;
  double step = 1;
  bool is_resize = false;  // The outputs cover the same part of the image as the inputs.

  uint32_t get_output_size(uint32_t input_size) const { return samples.empty() ? input_size : samples.size(); }
  Sample get_sample(uint32_t index) const {
    return samples.empty() ? Sample{static_cast<int32_t>(index)} : samples[index];
  }
  bool reads_zero() const;
};

// Output i is input[indices[i]].
AxisMap create_selection_map(std::span<const int64_t> indices, double offset, double step);

// Interpolates linearly at `positions`, which are within the input. The weights are exact if they have a common
// denominator of at most 4,096.
AxisMap create_interpolation_map(std::span<const double> positions, double offset, double step);

// One summand of an AxisMap times its divisor: output i is multiplier * input[indices[i]].
struct SelectionTerm {
  int32_t multiplier = 0;
  std::vector<int32_t> indices;
};

// The multipliers are positive, and their sum is the divisor.
std::vector<SelectionTerm> list_selection_terms(const AxisMap& map, uint32_t input_size);

}  // namespace twinfer::compiler
