// Winograd's F(m, 3) over the integers, for m outputs y, 3 weights g and m + 2 inputs d:
//   2 * y = output_matrix * (scales . (weight_matrix * g) . (input_matrix * d)) modulo 2^32.
//
// Interpolation divides by the differences of the evaluation points. Odd divisors have inverses modulo 2^32. The points
// are chosen so that each is congruent to at most one other modulo 2, and to none modulo 4, which leaves one factor of
// two per axis. The usual points 0, 1, -1, 2, -2 and infinity would leave three.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace twinfer::ring {

template <size_t kRowCount, size_t kColumnCount>
using Matrix = std::array<std::array<uint32_t, kColumnCount>, kRowCount>;

template <size_t kTileSize>
struct WinogradMatrices {
  static constexpr size_t kPointCount = kTileSize + 2;

  Matrix<kPointCount, kPointCount> input_matrix{};
  Matrix<kPointCount, 3> weight_matrix{};
  Matrix<kTileSize, kPointCount> output_matrix{};
  std::array<uint32_t, kPointCount> scales{};
};

namespace internal {

struct Fraction {
  int32_t numerator;
  int32_t denominator;
};

// F(2, 3) uses the first four.
inline constexpr std::array<Fraction, 6> kPoints{{{0, 1}, {1, 1}, {-1, 1}, {1, 0}, {2, 1}, {1, 2}}};

// point^exponent, scaled by denominator^degree.
constexpr uint32_t evaluate_monomial(Fraction point, size_t exponent, size_t degree) {
  uint32_t value = 1;
  for (size_t index = 0; index < degree; ++index) {
    value *= static_cast<uint32_t>(index < exponent ? point.numerator : point.denominator);
  }
  return value;
}

// 2 / divisor modulo 2^32, by Newton's iteration. `divisor` is not a multiple of 4.
constexpr uint32_t divide_two(int32_t divisor) {
  const bool is_even = divisor % 2 == 0;
  const auto odd_part = static_cast<uint32_t>(is_even ? divisor / 2 : divisor);
  uint32_t inverse = odd_part;
  for (int iteration = 0; iteration < 4; ++iteration) {
    inverse *= 2 - odd_part * inverse;
  }
  return is_even ? inverse : 2 * inverse;
}

}  // namespace internal

template <size_t kTileSize>
constexpr WinogradMatrices<kTileSize> create_winograd_matrices() {
  WinogradMatrices<kTileSize> matrices;
  for (size_t index = 0; index < matrices.kPointCount; ++index) {
    const internal::Fraction point = internal::kPoints[index];
    // The polynomial that vanishes at all other points, and its value at this one.
    auto& polynomial = matrices.input_matrix[index];
    polynomial[0] = 1;
    int32_t value = 1;
    for (size_t other_index = 0; other_index < matrices.kPointCount; ++other_index) {
      const auto [numerator, denominator] = internal::kPoints[other_index];
      if (other_index != index) {
        for (size_t degree = polynomial.size(); degree-- > 0;) {
          polynomial[degree] = (degree > 0 ? denominator * polynomial[degree - 1] : 0) - numerator * polynomial[degree];
        }
        value *= denominator * point.numerator - numerator * point.denominator;
      }
    }
    for (size_t tap = 0; tap < 3; ++tap) {
      matrices.weight_matrix[index][tap] = internal::evaluate_monomial(point, tap, 2);
    }
    matrices.scales[index] = internal::divide_two(value);
    for (size_t output = 0; output < kTileSize; ++output) {
      matrices.output_matrix[output][index] = internal::evaluate_monomial(point, output, kTileSize - 1);
    }
  }
  return matrices;
}

}  // namespace twinfer::ring
