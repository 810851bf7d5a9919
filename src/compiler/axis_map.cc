#include "compiler/axis_map.h"

#include <algorithm>
#include <cmath>

namespace twinfer::compiler {

bool AxisMap::reads_zero() const { return std::ranges::count(samples, kZeroIndex, &Sample::nearer_index) > 0; }

AxisMap create_selection_map(std::span<const int64_t> indices, double offset, double step) {
  AxisMap map{.offset = offset, .step = step};
  for (const int64_t index : indices) {
    map.samples.push_back({static_cast<int32_t>(index)});
  }
  return map;
}

AxisMap create_interpolation_map(std::span<const double> positions, double offset, double step) {
  constexpr uint32_t kMaxDivisor = 4096;
  constexpr double kMaxWeightError = 1e-6;
  AxisMap map{.offset = offset, .step = step};
  const auto has_exact_weight = [&](double position) {
    return std::abs(position - std::rint(position * map.divisor) / map.divisor) <= kMaxWeightError;
  };
  while (map.divisor < kMaxDivisor && !std::ranges::all_of(positions, has_exact_weight)) {
    ++map.divisor;
  }
  for (const double position : positions) {
    const auto nearer_index = static_cast<int32_t>(std::lround(position));
    const double distance = position - nearer_index;
    const auto weight = static_cast<uint32_t>(std::lround(std::abs(distance) * map.divisor));
    map.samples.push_back({nearer_index, nearer_index + (weight == 0 ? 0 : distance > 0 ? 1 : -1), weight});
  }
  return map;
}

// Each bit of the weights has a term, which selects the farther input where the bit is set.
std::vector<SelectionTerm> list_selection_terms(const AxisMap& map, uint32_t input_size) {
  std::vector<SelectionTerm> terms(1, {static_cast<int32_t>(map.divisor)});
  for (uint32_t index = 0; index < map.get_output_size(input_size); ++index) {
    terms[0].indices.push_back(map.get_sample(index).nearer_index);
  }
  for (int32_t bit = 1; 2 * static_cast<uint32_t>(bit) <= map.divisor; bit *= 2) {
    SelectionTerm term{bit};
    for (const AxisMap::Sample& sample : map.samples) {
      term.indices.push_back((sample.weight & bit) != 0 ? sample.farther_index : sample.nearer_index);
    }
    if (term.indices != terms[0].indices) {
      terms[0].multiplier -= bit;
      terms.push_back(std::move(term));
    }
  }
  return terms;
}

}  // namespace twinfer::compiler
