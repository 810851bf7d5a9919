#include "lattice/short_fractions/word_kernels.h"

#include <algorithm>

#include "base/check.h"
#include "ring/range.h"
#include "ring/word.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "lattice/short_fractions/word_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "lattice/float_operations-inl.h"
#include "ring/word_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::lattice::HWY_NAMESPACE {
namespace {

using ring::HWY_NAMESPACE::multiply_add_words;

// A register block has this many rows and vectors of output channels.
constexpr size_t kBlockRowCount = kVectorSize == kLaneCount ? 8 : 4;
constexpr size_t kBlockVectorCount = kVectorSize == kLaneCount ? 2 : 1;
// The weights of this many terms stay in the first-level cache.
constexpr size_t kBlockTermCount = 128;

// Up to this many bits, AVX2 multiplies the high parts of words in 16-bit lanes.
[[maybe_unused]] constexpr unsigned kSplitProductBits = 48;

// Calls `visit` with the width of the fastest multiplication that has `product_bits`.
template <typename Visitor>
void visit_multiplier([[maybe_unused]] unsigned product_bits, const Visitor& visit) {
#if HWY_TARGET == HWY_AVX3_DL
  if (product_bits <= 52) {
    visit(std::integral_constant<unsigned, 52>());
    return;
  }
#elif HWY_TARGET == HWY_AVX2
  if (product_bits <= kSplitProductBits) {
    visit(std::integral_constant<unsigned, kSplitProductBits>());
    return;
  }
#endif
  visit(std::integral_constant<unsigned, 64>());
}

HWY_INLINE Words load_words(const uint64_t* words) { return hn::LoadU(WordTag(), words); }
HWY_INLINE void store_words(Words values, uint64_t* words) { hn::StoreU(values, WordTag(), words); }

#if HWY_TARGET == HWY_AVX2
// With Highway's types, GCC keeps two copies of each accumulator and spills some.
using Lanes = uint64_t __attribute__((vector_size(32)));
using Halves = uint32_t __attribute__((vector_size(32)));

// One 32-bit multiplication gives both products of a low and a high half. They are combined only at the end.
template <unsigned kProductBits>
struct Accumulator {
  HWY_INLINE void clear_sum() {
    low_products = Lanes{};
    cross_products = Halves{};
  }
  HWY_INLINE void add_product(Words input, Words weights) {
    const hn::Repartition<uint32_t, WordTag> tag;
    const auto input_halves = hn::BitCast(tag, input);
    const auto weight_halves = hn::BitCast(tag, weights);
    low_products += reinterpret_cast<Lanes>(hn::MulEven(input_halves, weight_halves).raw);
    cross_products += reinterpret_cast<Halves>((input_halves * hn::Shuffle2301(weight_halves)).raw);
  }
  HWY_INLINE Words get_sum() const {
    const auto pairs = reinterpret_cast<Lanes>(cross_products);
    return Words{reinterpret_cast<decltype(Words::raw)>(low_products + ((pairs + (pairs >> 32)) << 32))};
  }

  Lanes low_products;
  Halves cross_products;
};
#else
template <unsigned kProductBits>
struct Accumulator {
  HWY_INLINE void clear_sum() { sum = hn::Zero(WordTag()); }
  HWY_INLINE void add_product(Words input, Words weights) {
    sum = multiply_add_words<kProductBits>(input, weights, sum);
  }
  HWY_INLINE Words get_sum() const { return sum; }

  Words sum;
};
#endif

// Calls store(row, channel, sums) with the sums over `term_count` terms of get_row(row)[get_offset(term)] * weights.
template <unsigned kProductBits, size_t kRowCount = kBlockRowCount, typename RowGetter, typename OffsetGetter,
          typename Store>
HWY_INLINE void multiply_rows(ring::Range rows, const RowGetter& get_row, const OffsetGetter& get_offset,
                              const uint64_t* weights, size_t term_count, const Store& store) {
  constexpr size_t kCount = kRowCount * kBlockVectorCount;
  for (; rows.get_size() >= kRowCount; rows.begin += kRowCount) {
    const uint64_t* inputs[kRowCount];
#pragma GCC unroll 16
    for (size_t row = 0; row < kRowCount; ++row) {
      inputs[row] = get_row(rows.begin + row);
    }
#pragma GCC unroll 1
    for (size_t channel = 0; channel < kPanelWidth; channel += kBlockVectorCount * kVectorSize) {
      Accumulator<kProductBits> accumulators[kCount];
#pragma GCC unroll 16
      for (size_t index = 0; index < kCount; ++index) {
        accumulators[index].clear_sum();
      }
#pragma GCC unroll kBlockVectorCount
      for (size_t term = 0; term < term_count; ++term) {
        const size_t offset = get_offset(term);
#pragma GCC unroll 16
        for (size_t index = 0; index < kCount; ++index) {
          accumulators[index].add_product(
              broadcast_word(inputs[index / kBlockVectorCount][offset]),
              load_words(weights + term * kPanelWidth + channel + index % kBlockVectorCount * kVectorSize));
        }
      }
#pragma GCC unroll 16
      for (size_t index = 0; index < kCount; ++index) {
        store(rows.begin + index / kBlockVectorCount, channel + index % kBlockVectorCount * kVectorSize,
              accumulators[index].get_sum());
      }
    }
  }
  if constexpr (kRowCount > 1) {
    multiply_rows<kProductBits, kRowCount / 2>(rows, get_row, get_offset, weights, term_count, store);
  }
}

#if HWY_TARGET == HWY_AVX2
// Modulo 2^48, a product is that of the low 32 bits, plus 2^32 times two products of 16 bits. One vpmaddwd gives both
// of those for 8 channels. That takes 13 operations per row and term, where Accumulator takes 17.
class SplitMultiplier {
 public:
  // `weights` outlives the next call.
  HWY_INLINE void load_weights(const uint64_t* weights, size_t term_count) {
    weights_ = weights;
    term_count_ = term_count;
    // Bits 0 to 15 and 32 to 47 of two vectors of weights go to the even and to the odd 32-bit lanes.
    const __m256i to_even = _mm256_broadcastsi128_si256(_mm_setr_epi32(0x05040100, -1, 0x0d0c0908, -1));
    const __m256i to_odd = _mm256_slli_epi64(to_even, 32) | _mm256_set1_epi64x(UINT32_MAX);
    for (size_t index = 0; index < term_count * kPanelWidth; index += 2 * kVectorSize) {
      const __m256i pairs = _mm256_shuffle_epi8(load_words(weights + index).raw, to_even) |
                            _mm256_shuffle_epi8(load_words(weights + index + kVectorSize).raw, to_odd);
      store_words(Words{pairs}, &cross_weights_[index / 2]);
    }
  }

  template <size_t kRowCount = 6, typename RowGetter, typename OffsetGetter, typename Store>
  HWY_INLINE void multiply_rows(ring::Range rows, const RowGetter& get_row, const OffsetGetter& get_offset,
                                const Store& store) const {
    for (; rows.get_size() >= kRowCount; rows.begin += kRowCount) {
      const uint64_t* inputs[kRowCount];
#pragma GCC unroll 6
      for (size_t row = 0; row < kRowCount; ++row) {
        inputs[row] = get_row(rows.begin + row);
      }
      Halves cross_sums[kRowCount][2];
      sum_products<kPanelWidth / 2>(inputs, get_offset, cross_weights_.data(), cross_sums);
#pragma GCC unroll 1
      for (size_t half = 0; half < 2; ++half) {
        Lanes low_sums[kRowCount][2];
        sum_products<kPanelWidth>(inputs, get_offset, weights_ + half * kLaneCount, low_sums);
#pragma GCC unroll 6
        for (size_t row = 0; row < kRowCount; ++row) {
          const auto pairs = reinterpret_cast<Lanes>(cross_sums[row][half]);
          store(rows.begin + row, half * kLaneCount, to_words(low_sums[row][0] + (pairs << 32)));
          store(rows.begin + row, half * kLaneCount + kVectorSize,
                to_words(low_sums[row][1] + (pairs & ~uint64_t{UINT32_MAX})));
        }
      }
    }
    if constexpr (kRowCount > 1) {
      multiply_rows<kRowCount * 2 / 3>(rows, get_row, get_offset, store);
    }
  }

 private:
  static HWY_INLINE Words to_words(Lanes lanes) { return Words{reinterpret_cast<__m256i>(lanes)}; }

  // The low products if Sum is Lanes, and otherwise the cross products. If it is inlined, GCC spills the sums.
  template <size_t kTermStride, typename Sum, size_t kRowCount, typename OffsetGetter>
  HWY_NOINLINE void sum_products(const uint64_t* const (&inputs)[kRowCount], const OffsetGetter& get_offset,
                                 const uint64_t* weights, Sum (&results)[kRowCount][2]) const {
    constexpr bool kIsLow = std::is_same_v<Sum, Lanes>;
    Sum sums[kRowCount][2] = {};
#pragma GCC unroll 2
    for (size_t term = 0; term < term_count_; ++term) {
      const size_t offset = get_offset(term);
      const __m256i factors[2] = {load_words(weights + term * kTermStride).raw,
                                  load_words(weights + term * kTermStride + kVectorSize).raw};
#pragma GCC unroll 6
      for (size_t row = 0; row < kRowCount; ++row) {
        __m256i input = broadcast_word(inputs[row][offset]).raw;
        if constexpr (!kIsLow) {
          input = _mm256_shuffle_epi8(input, _mm256_set1_epi32(0x01000504));
        }
#pragma GCC unroll 2
        for (size_t index = 0; index < 2; ++index) {
          sums[row][index] += reinterpret_cast<Sum>(kIsLow ? _mm256_mul_epu32(input, factors[index])
                                                           : _mm256_madd_epi16(input, factors[index]));
          asm("" : "+x"(sums[row][index]));  // GCC would compute all products first, and spill them.
        }
      }
    }
#pragma GCC unroll 12
    for (size_t index = 0; index < 2 * kRowCount; ++index) {
      results[index / 2][index % 2] = sums[index / 2][index % 2];
    }
  }

  const uint64_t* weights_ = nullptr;
  size_t term_count_ = 0;
  ring::WideRingArray cross_weights_{kBlockTermCount * kPanelWidth / 2};
};
#endif

// Multiplies rows of inputs by the weights of at most kBlockTermCount terms.
template <unsigned kProductBits>
struct Multiplier {
  HWY_INLINE void load_weights(const uint64_t* new_weights, size_t new_term_count) {
    weights = new_weights;
    term_count = new_term_count;
  }
  template <typename RowGetter, typename OffsetGetter, typename Store>
  HWY_INLINE void multiply_rows(ring::Range rows, const RowGetter& get_row, const OffsetGetter& get_offset,
                                const Store& store) const {
    HWY_NAMESPACE::multiply_rows<kProductBits>(rows, get_row, get_offset, weights, term_count, store);
  }

  const uint64_t* weights = nullptr;
  size_t term_count = 0;
};
#if HWY_TARGET == HWY_AVX2
template <>
struct Multiplier<kSplitProductBits> : SplitMultiplier {};
#endif

template <unsigned kProductBits>
void convolve_directly(const WordProduct& product, std::span<const size_t> input_offsets, uint64_t* sums) {
  const uint64_t mask = ring::get_ring_mask<uint64_t>(product.product_bits);
  Multiplier<kProductBits> multiplier;
  for (size_t first = 0; first < input_offsets.size(); first += kBlockTermCount) {
    multiplier.load_weights(product.weights + first * kPanelWidth,
                            std::min(kBlockTermCount, input_offsets.size() - first));
    multiplier.multiply_rows(
        {0, product.window_origins.size()},
        [=](size_t row) { return product.input + product.window_origins[row] * product.input_pixel_size; },
        [offsets = &input_offsets[first]](size_t term) { return offsets[term]; },
        [=](size_t row, size_t channel, Words values) HWY_ATTR {
          add_words(hn::ShiftLeftSame(values & broadcast_word(mask), static_cast<int>(product.shift)),
                    sums + product.output_pixels[row] * kPanelWidth + channel);
        });
  }
}

// Winograd's F(4, 3) at the points 0, 1, -1, infinity, 2 and 1/2 of ring/winograd_matrices.h, with common terms shared.
constexpr size_t kPointCount = kWinogradTileSize + 2;
using Points = std::array<Words, kPointCount>;

HWY_INLINE Points evaluate_inputs(const Points& inputs) {
  const Words first = inputs[2] - inputs[0];
  const Words second = inputs[3] - inputs[1];
  const Words third = inputs[4] - inputs[2];
  const Words fourth = inputs[5] - inputs[3];
  const Words at_two = third + third - second;
  const Words at_half = third - (second + second);
  const Words inner_sum = inputs[2] + inputs[3];
  const Words inner_difference = inputs[2] - inputs[3];
  return {hn::ShiftLeft<1>(first - (second + second)) + at_two,
          hn::ShiftLeft<1>(inputs[1] + inputs[4] - inner_sum) - inner_sum,
          hn::ShiftLeft<1>(inputs[4] - inputs[1]) + hn::ShiftLeft<3>(inner_difference) - inner_difference,
          hn::ShiftLeft<1>(fourth - (third + third)) - at_half,
          at_two,
          at_half};
}

HWY_INLINE Points evaluate_weights(const std::array<Words, 3>& weights) {
  const Words outer_sum = weights[0] + weights[2];
  const Words middle = weights[1] + weights[1];
  return {weights[0],
          outer_sum + weights[1],
          outer_sum - weights[1],
          weights[2],
          weights[0] + middle + hn::ShiftLeft<2>(weights[2]),
          hn::ShiftLeft<2>(weights[0]) + middle + weights[2]};
}

// 18 times the outputs.
HWY_INLINE std::array<Words, kWinogradTileSize> interpolate_outputs(const Points& products) {
  const auto scale_point = [&](size_t index) HWY_ATTR { return hn::ShiftLeft<3>(products[index]) + products[index]; };
  const Words even = products[2] - scale_point(1);
  const Words odd = products[2] + scale_point(1);
  return {even - scale_point(0) + products[4] + hn::ShiftLeft<3>(products[5]),
          hn::ShiftLeft<1>(products[4]) + hn::ShiftLeft<2>(products[5]) - odd,
          even + hn::ShiftLeft<2>(products[4]) + hn::ShiftLeft<1>(products[5]),
          scale_point(3) + hn::ShiftLeft<3>(products[4]) + products[5] - odd};
}

// Applies `transform` to each column of load(row, column), and then to each row.
template <size_t kInputSize, size_t kOutputSize, typename Transform, typename Load, typename Store>
HWY_INLINE void transform_square(const Transform& transform, const Load& load, const Store& store) {
  std::array<std::array<Words, kInputSize>, kOutputSize> rows;
#pragma GCC unroll 6
  for (size_t column = 0; column < kInputSize; ++column) {
    std::array<Words, kInputSize> inputs;
#pragma GCC unroll 6
    for (size_t row = 0; row < kInputSize; ++row) {
      inputs[row] = load(row, column);
    }
    const std::array<Words, kOutputSize> outputs = transform(inputs);
#pragma GCC unroll 6
    for (size_t row = 0; row < kOutputSize; ++row) {
      rows[row][column] = outputs[row];
    }
  }
#pragma GCC unroll 6
  for (size_t row = 0; row < kOutputSize; ++row) {
    const std::array<Words, kOutputSize> outputs = transform(rows[row]);
#pragma GCC unroll 6
    for (size_t column = 0; column < kOutputSize; ++column) {
      store(row, column, outputs[column]);
    }
  }
}

class WinogradKernel {
 public:
  WinogradKernel(const WordProduct& product, const DenseWindow& window)
      : product_(product),
        window_(window),
        row_count_(product.window_origins.size() / window.output_column_count),
        tiles_per_row_(ring::divide_rounding_up(window.output_column_count, kWinogradTileSize)),
        tile_count_(ring::divide_rounding_up(row_count_, kWinogradTileSize) * tiles_per_row_),
        group_size_(std::min(tile_count_, kMaxGroupSize)),
        input_stride_(group_size_ * kSliceDepth + kPaddingWordCount),
        product_stride_(group_size_ * kPanelWidth + kPaddingWordCount),
        inputs_(kPointCount * kPointCount * input_stride_),
        weights_(kPointCount * kPointCount * kWeightStride),
        products_(kPointCount * kPointCount * product_stride_) {}

  template <unsigned kProductBits>
  void add_outputs(uint64_t* sums) {
    Multiplier<kProductBits> multiplier;
    for (size_t first_tile = 0; first_tile < tile_count_; first_tile += group_size_) {
      const size_t tile_count = std::min(group_size_, tile_count_ - first_tile);
      for (size_t channel = 0; channel < window_.channels.get_size(); channel += kSliceDepth) {
        const ring::Range channels{channel, std::min(channel + kSliceDepth, window_.channels.get_size())};
        transform_weights(channels);
        for (size_t first = channels.begin; first < channels.end; first += kLaneCount) {
          transform_inputs({first_tile, first_tile + tile_count}, first, &inputs_[first - channels.begin]);
        }
        multiply_slice(multiplier, tile_count, channels);
      }
      for (size_t index = 0; index < tile_count; ++index) {
        transform_output(first_tile + index, &products_[index * kPanelWidth], sums);
      }
    }
  }

 private:
  static constexpr size_t kTapCount = 9;
  // These tiles share one transform of the weights, and all matrices of one slice of channels stay in the L2 cache.
  static constexpr size_t kMaxGroupSize = 32;
  static constexpr size_t kSliceDepth = 16;
  // Keeps the matrices of consecutive points in different cache sets.
  static constexpr size_t kPaddingWordCount = 8;
  static constexpr size_t kWeightStride = kSliceDepth * kPanelWidth + kPaddingWordCount;
  static constexpr uint64_t kInverseOf81 = 0x2C3F35BA781948B1;
  static_assert(kInverseOf81 * 18 * 18 == 1 << kWinogradExtraBits);

  // The tile's first element of WordProduct::window_origins.
  size_t get_first_output(size_t tile) const {
    return (tile / tiles_per_row_ * window_.output_column_count + tile % tiles_per_row_) * kWinogradTileSize;
  }

  HWY_NOINLINE void transform_weights(ring::Range channels) {
    const uint64_t* weights = product_.weights + channels.begin * kPanelWidth;
    const size_t tap_size = window_.channels.get_size() * kPanelWidth;
    uint64_t* output = weights_.data();
    for (size_t index = 0; index < channels.get_size() * kPanelWidth; index += kVectorSize) {
      transform_square<3, kPointCount>(
          evaluate_weights,
          [=](size_t y, size_t x) HWY_ATTR { return load_words(weights + (y * 3 + x) * tap_size + index); },
          [=](size_t y, size_t x, Words values)
              HWY_ATTR { store_words(values, output + (y * kPointCount + x) * kWeightStride + index); });
    }
  }

  // Of the kLaneCount channels from `first_channel` on.
  HWY_NOINLINE void transform_inputs(ring::Range tiles, size_t first_channel, uint64_t* output) const {
    const size_t slice_size = window_.input_pixel_count * kLaneCount;
    const uint64_t* slice = product_.input + (window_.channels.begin + first_channel) * window_.input_pixel_count;
    const size_t row_size = window_.input_row_size * kLaneCount;
    const auto transform_tile = [&](const auto& find_input) HWY_ATTR {
      for (size_t lane = 0; lane < kLaneCount; lane += kVectorSize) {
        transform_square<kPointCount, kPointCount>(
            evaluate_inputs, [&](size_t y, size_t x) HWY_ATTR { return load_words(slice + find_input(y, x) + lane); },
            [=, stride = input_stride_](size_t y, size_t x, Words values)
                HWY_ATTR { store_words(values, output + (y * kPointCount + x) * stride + lane); });
      }
    };
    for (size_t tile = tiles.begin; tile < tiles.end; ++tile, output += kSliceDepth) {
      const size_t origin = product_.window_origins[get_first_output(tile)] * kLaneCount;
      const auto find_input = [=](size_t y, size_t x) { return origin + y * row_size + x * kLaneCount; };
      if (find_input(kPointCount - 1, kPointCount - 1) < slice_size) {
        transform_tile(find_input);
      } else {
        // Only unused outputs depend on a pixel outside their windows, so any value may take its position.
        transform_tile([&](size_t y, size_t x) { return std::min(find_input(y, x), slice_size - kLaneCount); });
      }
    }
  }

  template <unsigned kProductBits>
  HWY_NOINLINE void multiply_slice(Multiplier<kProductBits>& multiplier, size_t tile_count, ring::Range channels) {
    for (size_t point = 0; point < kPointCount * kPointCount; ++point) {
      prefetch_next_slice(point, channels.end);
      const uint64_t* inputs = &inputs_[point * input_stride_];
      uint64_t* products = &products_[point * product_stride_];
      multiplier.load_weights(&weights_[point * kWeightStride], channels.get_size());
      multiplier.multiply_rows(
          {0, tile_count}, [=](size_t tile) { return inputs + tile * kSliceDepth; }, [](size_t term) { return term; },
          [=](size_t tile, size_t channel, Words values) HWY_ATTR {
            uint64_t* output = products + tile * kPanelWidth + channel;
            store_words(channels.begin == 0 ? values : values + load_words(output), output);
          });
    }
  }

  // Each point fetches an equal part of the weights, which come from memory.
  HWY_INLINE void prefetch_next_slice(size_t point, size_t first_channel) const {
    constexpr size_t kPointsPerTap = kPointCount * kPointCount / kTapCount;
    constexpr size_t kWordCount = kSliceDepth * kPanelWidth / kPointsPerTap;
    const size_t first_index = (point / kPointsPerTap * window_.channels.get_size() + first_channel) * kPanelWidth +
                               point % kPointsPerTap * kWordCount;
    for (size_t index = 0; index < kWordCount; index += kLaneCount) {
      prefetch_element(product_.weights, first_index + index);
    }
  }

  HWY_NOINLINE void transform_output(size_t tile, const uint64_t* products, uint64_t* sums) const {
    const size_t width = window_.output_column_count;
    const size_t row_count = row_count_ - tile / tiles_per_row_ * kWinogradTileSize;
    const size_t column_count = width - tile % tiles_per_row_ * kWinogradTileSize;
    const uint32_t* pixels = &product_.output_pixels[get_first_output(tile)];
    const uint64_t mask = ring::get_ring_mask<uint64_t>(product_.product_bits + kWinogradExtraBits);
    const auto shift = static_cast<int>(product_.shift - kWinogradExtraBits);
    for (size_t channel = 0; channel < kPanelWidth; channel += kVectorSize) {
      transform_square<kPointCount, kWinogradTileSize>(
          interpolate_outputs,
          [=, stride = product_stride_](size_t y, size_t x)
              HWY_ATTR { return load_words(products + (y * kPointCount + x) * stride + channel); },
          [=](size_t y, size_t x, Words values) HWY_ATTR {
            if (y < row_count && x < column_count) {
              const Words output = multiply_add_words<64>(values, broadcast_word(kInverseOf81), hn::Zero(WordTag()));
              add_words(hn::ShiftLeftSame(output & broadcast_word(mask), shift),
                        sums + pixels[y * width + x] * kPanelWidth + channel);
            }
          });
    }
  }

  const WordProduct& product_;
  const DenseWindow& window_;
  size_t row_count_;
  size_t tiles_per_row_;
  size_t tile_count_;
  size_t group_size_;
  size_t input_stride_;
  size_t product_stride_;
  ring::WideRingArray inputs_;    // By point, tile and input channel.
  ring::WideRingArray weights_;   // By point, input channel and output channel.
  ring::WideRingArray products_;  // By point, tile and output channel.
};

}  // namespace

void convolve_words_on_target(const WordProduct& product, std::span<const size_t> input_offsets, uint64_t* sums) {
  visit_multiplier(product.product_bits,
                   [&](auto bits) { convolve_directly<decltype(bits)::value>(product, input_offsets, sums); });
}

void convolve_dense_window_on_target(const WordProduct& product, const DenseWindow& window, uint64_t* sums) {
  WinogradKernel kernel(product, window);
  visit_multiplier(product.product_bits + kWinogradExtraBits,
                   [&](auto bits) { kernel.add_outputs<decltype(bits)::value>(sums); });
}

}  // namespace twinfer::lattice::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::lattice {

HWY_EXPORT(convolve_words_on_target);
HWY_EXPORT(convolve_dense_window_on_target);

void convolve_words(const WordProduct& product, std::span<const size_t> input_offsets, uint64_t* sums) {
  HWY_DYNAMIC_DISPATCH(convolve_words_on_target)(product, input_offsets, sums);
}

void convolve_dense_window(const WordProduct& product, const DenseWindow& window, uint64_t* sums) {
  TWINFER_CHECK(product.product_bits + kWinogradExtraBits <= 64 && product.shift >= kWinogradExtraBits &&
                (window.channels.begin | window.channels.end) % kLaneCount == 0 &&
                product.input_pixel_size == kLaneCount &&
                product.window_origins.size() % window.output_column_count == 0);
  HWY_DYNAMIC_DISPATCH(convolve_dense_window_on_target)(product, window, sums);
}

}  // namespace twinfer::lattice
#endif
