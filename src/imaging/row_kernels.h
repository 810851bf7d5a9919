// The loops over all pixels of a resize, a preview and an overlay. Every instruction set gives the same bits.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace twinfer::imaging {

inline constexpr int kCoefficientFractionBits = 22;

// The rounded and clamped sum of rows that are `row_stride` apart, each times its fixed-point coefficient.
void sum_weighted_rows(const uint8_t* first_row, size_t row_stride, std::span<const int32_t> coefficients,
                       std::span<uint8_t> output);

// `means[index]` is the mean of `factor` x `factor` samples from `first_row[index]` on, in columns that are
// `channel_count` apart. `factor` is at most 16, and `column_sums` is scratch space with the size of a row.
void average_windows(const uint8_t* first_row, uint32_t factor, size_t channel_count, std::span<uint16_t> column_sums,
                     std::span<uint8_t> means);

// The red, green and blue samples of one row.
using RowPlanes = std::array<uint8_t*, 3>;

// A pixel's level is the weighted sum of `level_rows`. It gets none of `colour` up to 0.5, and half from 1 on, so that
// the anatomy stays visible. Without a branch, so that the time does not depend on the levels.
void tint_planes(std::array<const float*, 4> level_rows, std::array<float, 4> weights, std::array<uint8_t, 3> colour,
                 size_t width, RowPlanes planes);

void interleave_row_planes(RowPlanes planes, size_t width, uint8_t* destination);

// `destination` gets `column_count` rows of `row_count` bytes.
void transpose_bytes(const uint8_t* source, size_t source_stride, size_t row_count, size_t column_count,
                     uint8_t* destination, size_t destination_stride);

}  // namespace twinfer::imaging
