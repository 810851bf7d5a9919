#include "lattice/panel_kernels.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>

#include "lattice/layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "lattice/panel_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "lattice/float_operations-inl.h"
#include "ring/word_product-inl.h"

#ifndef TWINFER_LATTICE_PANEL_KERNELS_ONCE
#define TWINFER_LATTICE_PANEL_KERNELS_ONCE
namespace twinfer::lattice {

// Highway 1.0 dispatches no template, so each target returns its instantiations.
template <typename Word>
struct PanelKernels {
  void (*convolve_fractions)(const PanelProduct<Word>&, const double*, uint64_t*);
  void (*convolve_integers)(const PanelProduct<Word>&, const Word*, uint64_t*);
  void (*add_scaled_batch)(const PanelProduct<Word>&, const double*, double, uint64_t*);
};
using AllPanelKernels = std::tuple<const PanelKernels<uint32_t>*, const PanelKernels<uint64_t>*>;

}  // namespace twinfer::lattice
#endif

HWY_BEFORE_NAMESPACE();
namespace twinfer::lattice::HWY_NAMESPACE {

// With two vectors per pixel, the accumulators and the operands fit in the registers.
constexpr size_t kBlockPixelCount = kVectorSize == 4 ? 6 : 7;

template <typename Word>
struct FractionArithmetic {
  static constexpr unsigned kFixedPointBits = get_fixed_point_bits(ring::kWordBits<Word>);
  using Value = double;
  using Tag = FloatTag;

  static HWY_INLINE Floats add_product(Floats left, Floats right, Floats sum) { return multiply_add(left, right, sum); }
  static HWY_INLINE void add_to_sums(Floats values, uint64_t* sums) {
    const Floats integers = round_floats(values);
    add_words(hn::ShiftLeft<kFixedPointBits>(round_to_words(values)) +
                  round_to_words((values - integers) * broadcast_float(uint64_t{1} << kFixedPointBits)),
              sums);
  }
};

template <typename Word>
struct IntegerArithmetic {
  static constexpr unsigned kInputFractionBits = ring::kWordBits<Word> == 32 ? 0 : kExactFractionBits;
  // A product's higher bits are shifted out.
  static constexpr unsigned kShift = get_fixed_point_bits(ring::kWordBits<Word>) - kInputFractionBits;
  using Value = Word;
  using Tag = hn::CappedTag<Word, kPanelWidth>;
  using Vector = hn::Vec<Tag>;

  static HWY_INLINE Vector add_product(Vector left, Vector right, Vector sum) {
    return ring::HWY_NAMESPACE::multiply_add_words<64 - kShift>(left, right, sum);
  }
  static HWY_INLINE void add_to_sums(Vector values, uint64_t* sums) {
    std::array<Word, hn::MaxLanes(Tag())> lanes;
    hn::StoreU(values, Tag(), lanes.data());
    for (size_t lane = 0; lane < lanes.size(); ++lane) {
      sums[lane] += uint64_t{lanes[lane]} << kShift;
    }
  }
};

// Consecutive terms of a product.
template <typename Value>
struct TermBlock {
  size_t term_count = 0;
  std::array<uint32_t, kMaxBlockTermCount> input_offsets;
  alignas(64) std::array<Value, kMaxBlockTermCount * kPanelWidth> weights;
};

// Computes the outputs from `first_index` on. Where fewer than kPixelCount remain, it repeats the last.
template <typename Arithmetic, size_t kPixelCount, typename Word, typename Value>
HWY_NOINLINE void accumulate_pixels(const PanelProduct<Word>& product, const TermBlock<Value>& block,
                                    size_t first_index, const Value* input, uint64_t* sums) {
  const typename Arithmetic::Tag tag;
  using Vector = hn::Vec<decltype(tag)>;
  constexpr size_t kSize = hn::MaxLanes(decltype(tag)());
  constexpr size_t kVectorCount = std::min<size_t>(2, kPanelWidth / kSize);
  const size_t pixel_count = std::min(kPixelCount, product.window_origins.size() - first_index);
  std::array<const Value*, kPixelCount> windows;
  for (size_t pixel = 0; pixel < kPixelCount; ++pixel) {
    windows[pixel] =
        input + product.window_origins[first_index + std::min(pixel, pixel_count - 1)] * product.input_pixel_size;
  }
  for (size_t channel = 0; channel < kPanelWidth; channel += kVectorCount * kSize) {
    std::array<Vector, kPixelCount * kVectorCount> accumulators;
#pragma GCC unroll 16
    for (size_t index = 0; index < accumulators.size(); ++index) {
      accumulators[index] = hn::Zero(tag);
    }
    for (size_t term = 0; term < block.term_count; ++term) {
      const size_t input_offset = block.input_offsets[term];
      const Value* weights = &block.weights[term * kPanelWidth + channel];
#pragma GCC unroll 16
      for (size_t index = 0; index < accumulators.size(); ++index) {
        accumulators[index] =
            Arithmetic::add_product(hn::Set(tag, windows[index / kVectorCount][input_offset]),
                                    hn::Load(tag, weights + index % kVectorCount * kSize), accumulators[index]);
      }
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < accumulators.size(); ++index) {
      if (index / kVectorCount < pixel_count) {
        const size_t pixel = product.output_pixels[first_index + index / kVectorCount];
        Arithmetic::add_to_sums(accumulators[index],
                                sums + pixel * kPanelWidth + channel + index % kVectorCount * kSize);
      }
    }
  }
}

template <typename Arithmetic, typename Word, typename Value>
void convolve_panel(const PanelProduct<Word>& product, const Value* input, uint64_t* sums) {
  const size_t term_count = product.tap_offsets.size() * product.channel_count;
  TermBlock<Value> block;
  size_t tap = 0;
  size_t channel = 0;
  for (size_t first_term = 0; first_term < term_count; first_term += block.term_count) {
    block.term_count = std::min(product.block_term_count, term_count - first_term);
    for (size_t term = 0; term < block.term_count; ++term) {
      block.input_offsets[term] = static_cast<uint32_t>(product.tap_offsets[tap] * product.input_pixel_size + channel);
      if (++channel == product.channel_count) {
        channel = 0;
        ++tap;
      }
    }
    const auto* weights = product.weights + first_term * kPanelWidth;
    for (size_t index = 0; index < block.term_count * kPanelWidth; ++index) {
      block.weights[index] = static_cast<Value>(weights[index]);
    }
    for (size_t index = 0; index < product.window_origins.size(); index += kBlockPixelCount) {
      if (index + 1 == product.window_origins.size()) {
        accumulate_pixels<Arithmetic, 1>(product, block, index, input, sums);
      } else {
        accumulate_pixels<Arithmetic, kBlockPixelCount>(product, block, index, input, sums);
      }
    }
  }
  explicit_bzero(block.weights.data(), std::min(term_count, kMaxBlockTermCount) * kPanelWidth * sizeof(Value));
}

template <typename Word>
void add_scaled_batch_of_word(const PanelProduct<Word>& product, const double* batch, double scale, uint64_t* sums) {
  for (size_t index = 0; index < product.window_origins.size(); ++index) {
    for (size_t lane = 0; lane < kLaneCount; lane += kVectorSize) {
      FractionArithmetic<Word>::add_to_sums(
          load_floats(batch + product.window_origins[index] * kLaneCount + lane) * broadcast_float(scale),
          sums + product.output_pixels[index] * kPanelWidth + lane);
    }
  }
}

template <typename Word>
constexpr PanelKernels<Word> kKernels = {convolve_panel<FractionArithmetic<Word>>,
                                         convolve_panel<IntegerArithmetic<Word>>, add_scaled_batch_of_word<Word>};

AllPanelKernels list_panel_kernels() { return {&kKernels<uint32_t>, &kKernels<uint64_t>}; }

}  // namespace twinfer::lattice::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::lattice {

HWY_EXPORT(list_panel_kernels);

namespace {

template <typename Word>
const PanelKernels<Word>& get_kernels() {
  return *std::get<const PanelKernels<Word>*>(HWY_DYNAMIC_DISPATCH(list_panel_kernels)());
}

}  // namespace

template <ring::RingWord Word>
void convolve_fractions(const PanelProduct<Word>& product, const double* input, uint64_t* sums) {
  get_kernels<Word>().convolve_fractions(product, input, sums);
}

template <ring::RingWord Word>
void convolve_integers(const PanelProduct<Word>& product, const Word* input, uint64_t* sums) {
  get_kernels<Word>().convolve_integers(product, input, sums);
}

template <ring::RingWord Word>
void add_scaled_batch(const PanelProduct<Word>& product, const double* batch, double scale, uint64_t* sums) {
  get_kernels<Word>().add_scaled_batch(product, batch, scale, sums);
}

template void convolve_fractions(const PanelProduct<uint32_t>&, const double*, uint64_t*);
template void convolve_integers(const PanelProduct<uint32_t>&, const uint32_t*, uint64_t*);
template void add_scaled_batch(const PanelProduct<uint32_t>&, const double*, double, uint64_t*);
template void convolve_fractions(const PanelProduct<uint64_t>&, const double*, uint64_t*);
template void convolve_integers(const PanelProduct<uint64_t>&, const uint64_t*, uint64_t*);
template void add_scaled_batch(const PanelProduct<uint64_t>&, const double*, double, uint64_t*);

}  // namespace twinfer::lattice
#endif
