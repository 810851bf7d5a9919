#include "compiler/matrix_product.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "compiler/matrix_product.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::compiler::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<float, 16>;
constexpr size_t kLaneCount = hn::MaxLanes(Tag());
// A register block has two accumulators per row. AVX-512 has 32 registers, and AVX2 has 16.
constexpr size_t kBlockRowCount = kLaneCount == 16 ? 8 : 6;
constexpr size_t kPanelWidth = 2 * kLaneCount;
// A panel of the right operand stays in the L1 cache, and a strip of the left one in the L2 cache.
constexpr size_t kPanelDepth = 256;

// Adds left (row_count x depth) * panel (depth x column_count) to `result`.
HWY_NOINLINE void multiply_block(const float* left, size_t left_stride, const float* panel, size_t depth, float* result,
                                 size_t result_stride, size_t row_count, size_t column_count) {
  const Tag tag;
  hn::Vec<Tag> sums[kBlockRowCount][2];
  const float* rows[kBlockRowCount];
#pragma GCC unroll 8
  for (size_t row = 0; row < kBlockRowCount; ++row) {
    rows[row] = left + HWY_MIN(row, row_count - 1) * left_stride;
    sums[row][0] = sums[row][1] = hn::Zero(tag);
  }
  for (size_t index = 0; index < depth; ++index) {
    const auto low = hn::Load(tag, panel + index * kPanelWidth);
    const auto high = hn::Load(tag, panel + index * kPanelWidth + kLaneCount);
#pragma GCC unroll 8
    for (size_t row = 0; row < kBlockRowCount; ++row) {
      const auto value = hn::Set(tag, rows[row][index]);
      sums[row][0] = hn::MulAdd(value, low, sums[row][0]);
      sums[row][1] = hn::MulAdd(value, high, sums[row][1]);
    }
  }
  if (row_count == kBlockRowCount && column_count == kPanelWidth) {
#pragma GCC unroll 16
    for (size_t index = 0; index < 2 * kBlockRowCount; ++index) {
      float* target = result + index / 2 * result_stride + index % 2 * kLaneCount;
      hn::StoreU(hn::Add(hn::LoadU(tag, target), sums[index / 2][index % 2]), tag, target);
    }
    return;
  }
  HWY_ALIGN float block[kBlockRowCount][kPanelWidth];
#pragma GCC unroll 8
  for (size_t row = 0; row < kBlockRowCount; ++row) {
    hn::Store(sums[row][0], tag, block[row]);
    hn::Store(sums[row][1], tag, block[row] + kLaneCount);
  }
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t column = 0; column < column_count; ++column) {
      result[row * result_stride + column] += block[row][column];
    }
  }
}

// Copies `depth` rows of `width` elements of the right operand, and prefetches those of the next panel.
HWY_INLINE void pack_panel(const float* source, size_t row_step, size_t column_step, size_t depth, size_t width,
                           bool has_next_panel, float* panel) {
  const Tag tag;
  if (width == kPanelWidth && column_step == 1) {
    for (size_t index = 0; index < 2 * depth; ++index) {
      const float* elements = source + index / 2 * row_step + index % 2 * kLaneCount;
      __builtin_prefetch(elements + (has_next_panel ? kPanelWidth : 0), 0, 2);
      hn::Store(hn::LoadU(tag, elements), tag, panel + index * kLaneCount);
    }
    return;
  }
  if (width < kPanelWidth) {
    std::fill_n(panel, depth * kPanelWidth, 0.0F);
  }
  // Each tile reads and writes whole cache lines.
  constexpr size_t kTileDepth = 16;
  for (size_t first_index = 0; first_index < depth; first_index += kTileDepth) {
    for (size_t offset = 0; offset < width; ++offset) {
      for (size_t index = first_index; index < HWY_MIN(first_index + kTileDepth, depth); ++index) {
        panel[index * kPanelWidth + offset] = source[index * row_step + offset * column_step];
      }
    }
  }
}

// Element (i, j) of the right operand is right[i * row_step + j * column_step].
void multiply_matrices(const Eigen::Ref<const Matrix>& left, const float* right, size_t row_step, size_t column_step,
                       Eigen::Ref<Matrix>& result) {
  const size_t row_count = result.rows();
  const size_t column_count = result.cols();
  const size_t total_depth = left.cols();
  HWY_ALIGN float panel[kPanelDepth * kPanelWidth];
  for (size_t first_row = 0; first_row < row_count; first_row += kStripRowCount) {
    const size_t end_row = HWY_MIN(first_row + kStripRowCount, row_count);
    for (size_t first_index = 0; first_index < total_depth; first_index += kPanelDepth) {
      const size_t depth = HWY_MIN(kPanelDepth, total_depth - first_index);
      for (size_t column = 0; column < column_count; column += kPanelWidth) {
        const size_t width = HWY_MIN(kPanelWidth, column_count - column);
        pack_panel(right + first_index * row_step + column * column_step, row_step, column_step, depth, width,
                   column + 2 * kPanelWidth <= column_count, panel);
        for (size_t row = first_row; row < end_row; row += kBlockRowCount) {
          multiply_block(left.data() + row * left.outerStride() + first_index, left.outerStride(), panel, depth,
                         result.data() + row * result.outerStride() + column, result.outerStride(),
                         HWY_MIN(kBlockRowCount, end_row - row), width);
        }
      }
    }
  }
}

}  // namespace twinfer::compiler::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::compiler {

HWY_EXPORT(multiply_matrices);

void add_product(const Eigen::Ref<const Matrix>& left, const Eigen::Ref<const Matrix>& right,
                 Eigen::Ref<Matrix> result) {
  TWINFER_CHECK(left.rows() == result.rows() && left.cols() == right.rows() && right.cols() == result.cols());
  HWY_DYNAMIC_DISPATCH(multiply_matrices)(left, right.data(), right.outerStride(), 1, result);
}

void add_product_with_transpose(const Eigen::Ref<const Matrix>& left, const Eigen::Ref<const Matrix>& right,
                                Eigen::Ref<Matrix> result) {
  TWINFER_CHECK(left.rows() == result.rows() && left.cols() == right.cols() && right.rows() == result.cols());
  HWY_DYNAMIC_DISPATCH(multiply_matrices)(left, right.data(), 1, right.outerStride(), result);
}

}  // namespace twinfer::compiler
#endif
