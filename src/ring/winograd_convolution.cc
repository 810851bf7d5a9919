#include "ring/winograd_convolution.h"

#include <algorithm>

#include "ring/panel_product.h"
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
// The tiles that share one pass over the weights. Their transformed inputs stay in the L2 cache.
constexpr size_t kMaxGroupTileCount = 16;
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

// The layout is [panel][point][input channel][channel within the panel].
template <size_t kTileSize>
void transform_weights(const ConvolutionShape& shape, const uint32_t* weights, uint32_t* prepared) {
  constexpr auto kMatrices = create_winograd_matrices<kTileSize>();
  constexpr size_t kSize = kMatrices.kPointCount;
  const size_t depth = shape.input.channel_count;
  const size_t width = shape.output.channel_count;
  for (size_t row = 0; row < depth; ++row) {
    for (size_t channel = 0; channel < width; channel += kLaneCount) {
      const uint32_t* source = weights + row * width + channel;
      uint32_t* destination =
          prepared + (channel / kPanelWidth * kSize * kSize * depth + row) * kPanelWidth + channel % kPanelWidth;
      transform_tile<kMatrices.weight_matrix>(
          [&](size_t y, size_t x) HWY_ATTR { return hn::LoadU(Tag(), source + (y * 3 + x) * depth * width); },
          [&](size_t y, size_t x, Vector value)
              HWY_ATTR { hn::Store(value, Tag(), destination + (y * kSize + x) * depth * kPanelWidth); });
    }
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
        input_stride_(kMaxGroupTileCount * depth_ + kMatrixPaddingWords),
        zeros_(RingArray::create_zeroed(depth_)),
        inputs_(kSize * kSize * input_stride_),
        products_(kSize * kSize * kProductStride) {}

  void accumulate_tiles(const uint32_t* weights, const uint32_t* input, uint32_t* output) {
    const size_t tile_count = divide_rounding_up(region_.rows.get_size(), kTileSize) * tiles_per_row_;
    std::array<PixelOffsets, kMaxGroupTileCount> offsets;
    for (size_t index = 0; index < offsets.size(); ++index) {
      offsets[index] = {index * depth_, index * kPanelWidth};
    }
    const Segment segment{.length = depth_};
    for (size_t first_tile = 0; first_tile < tile_count; first_tile += kMaxGroupTileCount) {
      const size_t group_size = std::min(kMaxGroupTileCount, tile_count - first_tile);
      for (size_t index = 0; index < group_size; ++index) {
        transform_input(input, first_tile + index, &inputs_[index * depth_]);
      }
      for (size_t channel = region_.channels.begin; channel < region_.channels.end; channel += kPanelWidth) {
        for (size_t point = 0; point < kSize * kSize; ++point) {
          compute_panel_product({.input = &inputs_[point * input_stride_],
                                 .panel = weights + (channel * kSize * kSize + point * kPanelWidth) * depth_,
                                 .output = &products_[point * kProductStride],
                                 .segments = {&segment, 1},
                                 .pixels = std::span(offsets).first(group_size),
                                 .is_accumulating = false,
                                 .prefetch_distance = depth_ * kPanelWidth});
        }
        for (size_t index = 0; index < group_size; ++index) {
          transform_output(&products_[index * kPanelWidth], first_tile + index, output + channel);
        }
      }
    }
  }

 private:
  static constexpr auto kMatrices = create_winograd_matrices<kTileSize>();
  static constexpr size_t kSize = kMatrices.kPointCount;
  static constexpr size_t kProductStride = kMaxGroupTileCount * kPanelWidth + kMatrixPaddingWords;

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
      transform_tile<kMatrices.input_matrix>(
          [&](size_t y, size_t x) HWY_ATTR { return hn::LoadU(Tag(), pixels[y][x] + channel); },
          [&](size_t y, size_t x, Vector value)
              HWY_ATTR { hn::Store(value, Tag(), transformed + (y * kSize + x) * stride + channel); });
    }
  }

  void transform_output(const uint32_t* products, size_t tile, uint32_t* output) const {
    const size_t row_count = region_.rows.end - get_first_row(tile);
    const size_t width = shape_.output.width;
    const size_t column_count = width - get_first_column(tile);
    const size_t channel_count = shape_.output.channel_count;
    output += (get_first_row(tile) * width + get_first_column(tile)) * channel_count;
    for (size_t channel = 0; channel < kPanelWidth; channel += kLaneCount) {
      transform_tile<kMatrices.output_matrix>(
          [&](size_t y, size_t x)
              HWY_ATTR { return hn::Load(Tag(), products + (y * kSize + x) * kProductStride + channel); },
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
  const size_t input_stride_;
  const RingArray zeros_;
  RingArray inputs_;    // [point][tile][input channel]
  RingArray products_;  // [point][tile][channel within the panel]
};

void transform_all_weights(const ConvolutionShape& shape, size_t tile_size, const uint32_t* weights,
                           uint32_t* prepared) {
  (tile_size == 4 ? transform_weights<4> : transform_weights<2>)(shape, weights, prepared);
}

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

HWY_EXPORT(transform_all_weights);
HWY_EXPORT(accumulate_region_tiles);

bool supports_winograd(const ConvolutionShape& shape) {
  const auto is_dense = [](const WindowAxis& axis) { return axis.size == 3 && axis.stride == 1 && axis.dilation == 1; };
  return is_dense(shape.window.rows) && is_dense(shape.window.columns) && shape.group_count == 1 &&
         shape.input.channel_count % (kPanelWidth / 2) == 0 && shape.output.channel_count % kPanelWidth == 0;
}

size_t count_winograd_weights(const ConvolutionShape& shape, size_t tile_size) {
  return (tile_size + 2) * (tile_size + 2) * shape.input.channel_count * shape.output.channel_count;
}

RingArray prepare_winograd_weights(const ConvolutionShape& shape, size_t tile_size, std::span<const uint32_t> weights) {
  RingArray prepared(count_winograd_weights(shape, tile_size));
  HWY_DYNAMIC_DISPATCH(transform_all_weights)(shape, tile_size, weights.data(), prepared.data());
  return prepared;
}

void accumulate_winograd(const ConvolutionShape& shape, size_t tile_size, const uint32_t* prepared_weights,
                         const uint32_t* input, uint32_t* output, const OutputRegion& region) {
  HWY_DYNAMIC_DISPATCH(accumulate_region_tiles)(shape, tile_size, prepared_weights, input, output, region);
}

}  // namespace twinfer::ring
#endif
