#include "imaging/row_kernels.h"

#include <algorithm>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "imaging/row_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::imaging::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Computes `kVectorCount` vectors at a time from `column` on. Returns the first column that remains.
template <size_t kVectorCount, typename Tag>
HWY_INLINE size_t sum_weighted_vectors(Tag tag, const uint8_t* first_row, size_t row_stride,
                                       std::span<const int32_t> coefficients, std::span<uint8_t> output,
                                       size_t column) {
  const hn::Rebind<uint8_t, Tag> byte_tag;
  const size_t lane_count = hn::Lanes(tag);
  for (; column + kVectorCount * lane_count <= output.size(); column += kVectorCount * lane_count) {
    hn::Vec<Tag> sums[kVectorCount];
    for (auto& sum : sums) {
      sum = hn::Set(tag, 1 << (kCoefficientFractionBits - 1));
    }
    for (size_t row = 0; row < coefficients.size(); ++row) {
      for (size_t index = 0; index < kVectorCount; ++index) {
        const auto samples = hn::LoadU(byte_tag, first_row + row * row_stride + column + index * lane_count);
        sums[index] = hn::Add(sums[index], hn::Mul(hn::PromoteTo(tag, samples), hn::Set(tag, coefficients[row])));
      }
    }
    for (size_t index = 0; index < kVectorCount; ++index) {
      hn::StoreU(hn::DemoteTo(byte_tag, hn::ShiftRight<kCoefficientFractionBits>(sums[index])), byte_tag,
                 &output[column + index * lane_count]);
    }
  }
  return column;
}

void sum_weighted_rows(const uint8_t* first_row, size_t row_stride, std::span<const int32_t> coefficients,
                       std::span<uint8_t> output) {
  const hn::ScalableTag<int32_t> tag;
  size_t column = sum_weighted_vectors<4>(tag, first_row, row_stride, coefficients, output, 0);
  column = sum_weighted_vectors<1>(tag, first_row, row_stride, coefficients, output, column);
  sum_weighted_vectors<1>(hn::CappedTag<int32_t, 1>(), first_row, row_stride, coefficients, output, column);
}

// The compiler vectorises the loops of the next two functions for each target.
void average_windows(const uint8_t* first_row, uint32_t factor, size_t channel_count, std::span<uint16_t> column_sums,
                     std::span<uint8_t> means) {
  uint16_t* HWY_RESTRICT sums = column_sums.data();
  const size_t row_size = column_sums.size();
  std::copy_n(first_row, row_size, sums);
  for (size_t row = 1; row < factor; ++row) {
    for (size_t index = 0; index < row_size; ++index) {
      sums[index] += first_row[row * row_size + index];
    }
  }
  const uint32_t reciprocal = (1U << 20) / (factor * factor);
  std::array<uint16_t, 512> window_sums{};
  for (size_t start = 0; start < means.size(); start += window_sums.size()) {
    const size_t count = std::min(window_sums.size(), means.size() - start);
    window_sums.fill(0);
    for (size_t column = 0; column < factor; ++column) {
      for (size_t index = 0; index < count; ++index) {
        window_sums[index] += sums[start + column * channel_count + index];
      }
    }
    for (size_t index = 0; index < count; ++index) {
      means[start + index] = (window_sums[index] * reciprocal + (1U << 19)) >> 20;
    }
  }
}

void tint_planes(std::array<const float*, 4> level_rows, std::array<float, 4> weights, std::array<uint8_t, 3> colour,
                 size_t width, RowPlanes planes) {
  constexpr int kMaxOpacity = 128;  // Of 256. Its product with a difference of samples fits into 16 bits.
  std::array<int16_t, 512> opacities{};
  for (size_t start = 0; start < width; start += opacities.size()) {
    const size_t count = std::min(opacities.size(), width - start);
    for (size_t index = 0; index < count; ++index) {
      const size_t column = start + index;
      const float level = weights[0] * level_rows[0][column] + weights[1] * level_rows[1][column] +
                          weights[2] * level_rows[2][column] + weights[3] * level_rows[3][column];
      opacities[index] =
          static_cast<int16_t>(std::clamp(static_cast<int>(kMaxOpacity * (2 * level - 1)), 0, int{kMaxOpacity}));
    }
    for (size_t channel = 0; channel < planes.size(); ++channel) {
      uint8_t* samples = planes[channel] + start;
      const uint8_t tint = colour[channel];
      for (size_t index = 0; index < count; ++index) {
        samples[index] += static_cast<int16_t>(opacities[index] * (tint - samples[index])) / 256;
      }
    }
  }
}

void interleave_row_planes(RowPlanes planes, size_t width, uint8_t* destination) {
  size_t column = 0;
  for (const hn::ScalableTag<uint8_t> tag; column + hn::Lanes(tag) <= width; column += hn::Lanes(tag)) {
    hn::StoreInterleaved3(hn::LoadU(tag, planes[0] + column), hn::LoadU(tag, planes[1] + column),
                          hn::LoadU(tag, planes[2] + column), tag, destination + 3 * column);
  }
  for (size_t index = 3 * column; index < 3 * width; ++index) {
    destination[index] = planes[index % 3][index / 3];
  }
}

}  // namespace twinfer::imaging::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::imaging {
namespace {

constexpr size_t kTileSize = 16;

// Four perfect shuffles of the rows. Every CPU has these instructions.
void transpose_tile(const uint8_t* source, size_t source_stride, uint8_t* destination, size_t destination_stride) {
  using Row = uint8_t __attribute__((vector_size(kTileSize)));
  Row rows[5][kTileSize];
#pragma GCC unroll 16
  for (size_t index = 0; index < kTileSize; ++index) {
    std::memcpy(&rows[0][index], source + index * source_stride, kTileSize);
  }
#pragma GCC unroll 32
  for (size_t step = 0; step < 4 * kTileSize / 2; ++step) {
    const size_t round = step / (kTileSize / 2);
    const size_t index = step % (kTileSize / 2);
    const Row upper = rows[round][index];
    const Row lower = rows[round][index + kTileSize / 2];
    rows[round + 1][2 * index] =
        __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    rows[round + 1][2 * index + 1] =
        __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
#pragma GCC unroll 16
  for (size_t index = 0; index < kTileSize; ++index) {
    std::memcpy(destination + index * destination_stride, &rows[4][index], kTileSize);
  }
}

}  // namespace

HWY_EXPORT(sum_weighted_rows);
HWY_EXPORT(average_windows);
HWY_EXPORT(tint_planes);
HWY_EXPORT(interleave_row_planes);

void sum_weighted_rows(const uint8_t* first_row, size_t row_stride, std::span<const int32_t> coefficients,
                       std::span<uint8_t> output) {
  HWY_DYNAMIC_DISPATCH(sum_weighted_rows)(first_row, row_stride, coefficients, output);
}

void average_windows(const uint8_t* first_row, uint32_t factor, size_t channel_count, std::span<uint16_t> column_sums,
                     std::span<uint8_t> means) {
  HWY_DYNAMIC_DISPATCH(average_windows)(first_row, factor, channel_count, column_sums, means);
}

void tint_planes(std::array<const float*, 4> level_rows, std::array<float, 4> weights, std::array<uint8_t, 3> colour,
                 size_t width, RowPlanes planes) {
  HWY_DYNAMIC_DISPATCH(tint_planes)(level_rows, weights, colour, width, planes);
}

void interleave_row_planes(RowPlanes planes, size_t width, uint8_t* destination) {
  HWY_DYNAMIC_DISPATCH(interleave_row_planes)(planes, width, destination);
}

// The last tile of each axis overlaps the one before it.
void transpose_bytes(const uint8_t* source, size_t source_stride, size_t row_count, size_t column_count,
                     uint8_t* destination, size_t destination_stride) {
  const size_t step = std::min(row_count, column_count) < kTileSize ? 1 : kTileSize;
  for (size_t next_row = 0; next_row < row_count; next_row += step) {
    for (size_t next_column = 0; next_column < column_count; next_column += step) {
      const size_t row = std::min(next_row, row_count - step);
      const size_t column = std::min(next_column, column_count - step);
      const uint8_t* from = source + row * source_stride + column;
      uint8_t* to = destination + column * destination_stride + row;
      if (step == 1) {
        *to = *from;
      } else {
        transpose_tile(from, source_stride, to, destination_stride);
      }
    }
  }
}

}  // namespace twinfer::imaging
#endif
