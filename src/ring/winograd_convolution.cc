#include "ring/winograd_convolution.h"

#include <algorithm>
#include <bit>

#include "base/buffer.h"
#include "ring/panel_product.h"
#include "ring/weight_panels.h"
#include "ring/winograd_matrices.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/winograd_convolution.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace twinfer::ring::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, kPanelWidth / 2>;
using Vector = hn::Vec<Tag>;
constexpr size_t kLaneCount = hn::MaxLanes(Tag());
// The tiles that share one transform of the weights. Their transformed inputs stay in the L2 cache.
constexpr size_t kMaxGroupTileCount = 16;
constexpr size_t kSliceWordCount = kSliceDepth * kPanelWidth;
constexpr size_t kCacheLineWordCount = 16;
// Keeps the matrices of consecutive points in different cache sets.
constexpr size_t kMatrixPaddingWords = 16;

// output(i) = sum over k of matrix[i][k] * input(k). Unrolled, so that the coefficients become shifts and additions.
template <auto kMatrix, typename Load, typename Store>
HWY_INLINE void multiply_matrix(const Load& load, const Store& store) {
  constexpr size_t kColumnCount = kMatrix[0].size();
  Vector values[kColumnCount];
#pragma GCC unroll 6
  for (size_t column = 0; column < kColumnCount; ++column) {
    values[column] = load(column);
  }
#pragma GCC unroll 6
  for (size_t row = 0; row < kMatrix.size(); ++row) {
    Vector sum = hn::Zero(Tag());
#pragma GCC unroll 6
    for (size_t column = 0; column < kColumnCount; ++column) {
      sum = hn::Add(sum, hn::Mul(values[column], hn::Set(Tag(), kMatrix[row][column])));
    }
    store(row, sum);
  }
}

// matrix * input * transpose(matrix), with load(row, column) and store(row, column, value).
template <auto kMatrix, typename Load, typename Store>
HWY_INLINE void transform_tile(const Load& load, const Store& store) {
  constexpr size_t kInputSize = kMatrix[0].size();
  Vector columns[kMatrix.size()][kInputSize];
  for (size_t column = 0; column < kInputSize; ++column) {
    multiply_matrix<kMatrix>([&](size_t row) HWY_ATTR { return load(row, column); },
                             [&](size_t row, Vector value) HWY_ATTR { columns[row][column] = value; });
  }
  for (size_t row = 0; row < kMatrix.size(); ++row) {
    multiply_matrix<kMatrix>([&](size_t column) HWY_ATTR { return columns[row][column]; },
                             [&](size_t column, Vector value) HWY_ATTR { store(row, column, value); });
  }
}

// One point's matrices for one slice of input channels.
struct SliceProduct {
  const uint32_t* inputs;   // [tile][kSliceDepth]
  const uint32_t* weights;  // [kSliceDepth][kPanelWidth]
  uint32_t* products;       // [tile][kPanelWidth]
  bool is_accumulating;
};

// With Highway's types, GCC keeps two copies of each accumulator and spills some.
using Lanes = uint32_t __attribute__((vector_size(kLaneCount * sizeof(uint32_t))));

// Unlike compute_panel_product(), this has constant strides, because its loop is too short to amortize any setup.
template <size_t kTileCount>
HWY_INLINE void multiply_tile_block(const SliceProduct& block) {
  constexpr size_t kVectorsPerRow = kPanelWidth / kLaneCount;
  for (size_t vector = 0; vector < kVectorsPerRow; vector += 2) {
    const Lanes* weights = reinterpret_cast<const Lanes*>(block.weights) + vector;
    Lanes* products = reinterpret_cast<Lanes*>(block.products) + vector;
    Lanes sums[2 * kTileCount] = {};
#pragma GCC unroll 1
    for (size_t row = 0; row < kSliceDepth; ++row) {
#pragma GCC unroll 16
      for (size_t index = 0; index < 2 * kTileCount; ++index) {
        sums[index] += block.inputs[index / 2 * kSliceDepth + row] * weights[row * kVectorsPerRow + index % 2];
      }
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < 2 * kTileCount; ++index) {
      Lanes& product = products[index / 2 * kVectorsPerRow + index % 2];
      product = block.is_accumulating ? product + sums[index] : sums[index];
    }
  }
}

// A register block has two accumulators per tile. AVX-512 has 32 registers, and AVX2 has 16.
template <size_t kBlockTileCount = kLaneCount == 16 ? 8 : 4>
HWY_INLINE void multiply_tiles(SliceProduct product, size_t tile_count) {
  for (; tile_count >= kBlockTileCount; tile_count -= kBlockTileCount) {
    multiply_tile_block<kBlockTileCount>(product);
    product.inputs += kBlockTileCount * kSliceDepth;
    product.products += kBlockTileCount * kPanelWidth;
  }
  if constexpr (kBlockTileCount > 1) {
    multiply_tiles<kBlockTileCount / 2>(product, tile_count);
  }
}

template <size_t kTileSize>
class RegionKernel {
 public:
  RegionKernel(const ConvolutionShape& shape, const OutputRegion& region)
      : shape_(shape),
        region_(region),
        input_rows_(get_input_rows(shape.window.rows, shape.input.height, region.rows)),
        depth_(shape.input.channel_count),
        tiles_per_row_(divide_rounding_up(shape.output.width, kTileSize)),
        tile_count_(divide_rounding_up(region.rows.get_size(), kTileSize) * tiles_per_row_),
        group_size_(std::min(tile_count_, kMaxGroupTileCount)),
        input_stride_(group_size_ * kSliceDepth + kMatrixPaddingWords),
        product_stride_(group_size_ * kPanelWidth + kMatrixPaddingWords),
        zeros_(RingArray::create_zeroed(depth_)),
        inputs_(depth_ / kSliceDepth * kSize * kSize * input_stride_),
        weights_(kSize * kWeightStride),
        products_(kSize * kSize * product_stride_) {}

  void accumulate_tiles(const uint32_t* weights, const uint32_t* input, uint32_t* output) {
    for (size_t first_tile = 0; first_tile < tile_count_; first_tile += kMaxGroupTileCount) {
      group_size_ = std::min(kMaxGroupTileCount, tile_count_ - first_tile);
      for (size_t index = 0; index < group_size_; ++index) {
        transform_input(input, first_tile + index, &inputs_[index * kSliceDepth]);
      }
      for (size_t channel = region_.channels.begin; channel < region_.channels.end; channel += kPanelWidth) {
        for (size_t slice = 0; slice < depth_ / kSliceDepth; ++slice) {
          multiply_slice<0>(weights + (channel * depth_ + slice * kSliceWordCount) * kTapCount, slice);
        }
        for (size_t index = 0; index < group_size_; ++index) {
          transform_output(&products_[index * kPanelWidth], first_tile + index, output + channel);
        }
      }
    }
  }

 private:
  static constexpr auto kMatrices = create_winograd_matrices<kTileSize>();
  static constexpr size_t kSize = kMatrices.kPointCount;
  static constexpr size_t kTapCount = 9;
  static constexpr size_t kWeightStride = kSliceWordCount + kMatrixPaddingWords;

  // Adds the products of one slice of input channels, for the rows of points from kPointRow on.
  template <size_t kPointRow>
  void multiply_slice(const uint32_t* weights, size_t slice) {
    transform_weights<kPointRow>(weights);
    for (size_t column = 0; column < kSize; ++column) {
      const size_t point = kPointRow * kSize + column;
      prefetch_next_slice(weights, point);
      multiply_tiles({&inputs_[(slice * kSize * kSize + point) * input_stride_], &weights_[column * kWeightStride],
                      &products_[point * product_stride_], slice > 0},
                     group_size_);
    }
    if constexpr (kPointRow + 1 < kSize) {
      multiply_slice<kPointRow + 1>(weights, slice);
    }
  }

  // Each point fetches an equal part, so that memory is never idle. The last slice's successor is past the weights.
  HWY_INLINE static void prefetch_next_slice(const uint32_t* weights, size_t point) {
    constexpr size_t kWordsPerPoint = kTapCount * kSliceWordCount / (kSize * kSize);
    const auto address = reinterpret_cast<uintptr_t>(weights + point * kWordsPerPoint);
    for (size_t word = 0; word < kWordsPerPoint; word += kCacheLineWordCount) {
      __builtin_prefetch(std::bit_cast<const void*>(address + (kTapCount * kSliceWordCount + word) * sizeof(uint32_t)),
                         0, 2);
    }
  }

  template <size_t kPointRow>
  void transform_weights(const uint32_t* HWY_RESTRICT weights) {
    uint32_t* HWY_RESTRICT transformed = weights_.data();
    for (size_t index = 0; index < kSliceWordCount; index += kLaneCount) {
      Vector row[3];
#pragma GCC unroll 3
      for (size_t x = 0; x < 3; ++x) {
        multiply_matrix<Matrix<1, 3>{kMatrices.weight_matrix[kPointRow]}>(
            [&](size_t y) HWY_ATTR { return hn::Load(Tag(), weights + (y * 3 + x) * kSliceWordCount + index); },
            [&](size_t, Vector value) HWY_ATTR { row[x] = value; });
      }
      multiply_matrix<kMatrices.weight_matrix>(
          [&](size_t x) HWY_ATTR { return row[x]; },
          [&](size_t x, Vector value) HWY_ATTR { hn::Store(value, Tag(), transformed + x * kWeightStride + index); });
    }
  }

  size_t get_first_row(size_t tile) const { return region_.rows.begin + tile / tiles_per_row_ * kTileSize; }
  size_t get_first_column(size_t tile) const { return tile % tiles_per_row_ * kTileSize; }

  void transform_input(const uint32_t* input, size_t tile, uint32_t* transformed) const {
    // An index in the padding before the input wraps around to a large value.
    const size_t first_row = get_first_row(tile) - shape_.window.rows.pad_begin;
    const size_t first_column = get_first_column(tile) - shape_.window.columns.pad_begin;
    const uint32_t* pixels[kSize][kSize];
    for (size_t y = 0; y < kSize; ++y) {
      for (size_t x = 0; x < kSize; ++x) {
        const bool is_inside = first_row + y < input_rows_.end && first_column + x < shape_.input.width;
        pixels[y][x] =
            is_inside ? input + ((first_row + y) * shape_.input.width + first_column + x) * depth_ : zeros_.data();
      }
    }
    const size_t stride = input_stride_;
    for (size_t channel = 0; channel < depth_; channel += kLaneCount) {
      uint32_t* slice = transformed + channel / kSliceDepth * kSize * kSize * stride + channel % kSliceDepth;
      transform_tile<kMatrices.input_matrix>(
          [&](size_t y, size_t x) HWY_ATTR { return hn::LoadU(Tag(), pixels[y][x] + channel); },
          [&](size_t y, size_t x, Vector value)
              HWY_ATTR { hn::Store(value, Tag(), slice + (y * kSize + x) * stride); });
    }
  }

  void transform_output(const uint32_t* products, size_t tile, uint32_t* output) const {
    const size_t row_count = region_.rows.end - get_first_row(tile);
    const size_t width = shape_.output.width;
    const size_t column_count = width - get_first_column(tile);
    const size_t channel_count = shape_.output.channel_count;
    const size_t stride = product_stride_;
    output += (get_first_row(tile) * width + get_first_column(tile)) * channel_count;
    for (size_t channel = 0; channel < kPanelWidth; channel += kLaneCount) {
      transform_tile<kMatrices.output_matrix>(
          [&](size_t y, size_t x) HWY_ATTR {
            return hn::Mul(hn::Load(Tag(), products + (y * kSize + x) * stride + channel),
                           hn::Set(Tag(), kMatrices.scales[y] * kMatrices.scales[x]));
          },
          [&](size_t y, size_t x, Vector value) HWY_ATTR {
            if (y < row_count && x < column_count) {
              uint32_t* sum = output + (y * width + x) * channel_count + channel;
              hn::StoreU(hn::Add(hn::LoadU(Tag(), sum), hn::ShiftRight<2>(value)), Tag(), sum);
            }
          });
    }
  }

  const ConvolutionShape& shape_;
  const OutputRegion& region_;
  const Range input_rows_;
  const size_t depth_;
  const size_t tiles_per_row_;
  const size_t tile_count_;
  size_t group_size_;  // The tiles of the current group.
  const size_t input_stride_;
  const size_t product_stride_;
  const RingArray zeros_;
  RingArray inputs_;    // [slice][point][tile][input channel within the slice]
  RingArray weights_;   // [point within the row][input channel within the slice][channel within the panel]
  RingArray products_;  // [point][tile][channel within the panel]
};

void accumulate_region_tiles(const ConvolutionShape& shape, size_t tile_size, const uint32_t* weights,
                             const uint32_t* input, uint32_t* output, const OutputRegion& region) {
  if (tile_size == 4) {
    RegionKernel<4>(shape, region).accumulate_tiles(weights, input, output);
  } else {
    RegionKernel<2>(shape, region).accumulate_tiles(weights, input, output);
  }
}

}  // namespace twinfer::ring::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(accumulate_region_tiles);

bool supports_winograd(const ConvolutionShape& shape) {
  const auto is_dense = [](const WindowAxis& axis) { return axis.size == 3 && axis.stride == 1 && axis.dilation == 1; };
  return is_dense(shape.window.rows) && is_dense(shape.window.columns) && shape.group_count == 1 &&
         shape.input.channel_count % (kPanelWidth / 2) == 0 && shape.output.channel_count % kPanelWidth == 0;
}

void accumulate_winograd(const ConvolutionShape& shape, size_t tile_size, const uint32_t* prepared_weights,
                         const uint32_t* input, uint32_t* output, const OutputRegion& region) {
  HWY_DYNAMIC_DISPATCH(accumulate_region_tiles)(shape, tile_size, prepared_weights, input, output, region);
}

}  // namespace twinfer::ring
#endif
