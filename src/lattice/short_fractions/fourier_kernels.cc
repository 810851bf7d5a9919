#include "lattice/short_fractions/fourier_kernels.h"

#include "ring/elementwise.h"

#include <bit>
#include <complex>
#include <numbers>
#include <numeric>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "lattice/short_fractions/fourier_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "lattice/float_operations-inl.h"

#ifndef TWINFER_LATTICE_FOURIER_KERNELS_ONCE
#define TWINFER_LATTICE_FOURIER_KERNELS_ONCE
namespace twinfer::lattice {
namespace {

// The float64 values of one complex value of all lanes.
constexpr size_t kSlotSize = 2 * kLaneCount;
// Blocks up to this size are transformed level by level, in the first-level cache.
constexpr size_t kLeafSize = 64 * kSlotSize;

// Block n is a residue modulo X^m - r. Its root is a square root of r, which is the r of block 2n and the -r of block
// 2n + 1. Block 1 has r = i. Returns the real and the imaginary part of each root.
const double* get_roots() {
  static const auto kRoots = [] {
    std::array<long double, kMaxDegree / 2> angles{0, 0.25};
    std::array<double, kMaxDegree> roots{};
    for (size_t index = 1; index < angles.size(); ++index) {
      angles[index] = index == 1 ? angles[1] : (angles[index / 2] + static_cast<long double>(index % 2)) / 2;
      const std::complex<long double> root = std::polar(1.0L, std::numbers::pi_v<long double> * angles[index]);
      roots[2 * index] = static_cast<double>(root.real());
      roots[2 * index + 1] = static_cast<double>(root.imag());
    }
    return roots;
  }();
  return kRoots.data();
}

}  // namespace

uint64_t compute_root_checksum() { return ring::compute_array_checksum(std::span(get_roots(), kMaxDegree)); }

}  // namespace twinfer::lattice
#endif

HWY_BEFORE_NAMESPACE();
namespace twinfer::lattice::HWY_NAMESPACE {
namespace {

struct Complex {
  Floats real;
  Floats imaginary;
};

HWY_INLINE Complex load_complex(const double* values) {
  return {load_floats(values), load_floats(values + kLaneCount)};
}
HWY_INLINE Complex broadcast_complex(const double* values, size_t index) {
  return {broadcast_float(values[2 * index]), broadcast_float(values[2 * index + 1])};
}
HWY_INLINE void store_complex(const Complex& value, double* output) {
  store_floats(value.real, output);
  store_floats(value.imaginary, output + kLaneCount);
}
HWY_INLINE Complex multiply_by_i(const Complex& value) { return {hn::Neg(value.imaginary), value.real}; }

HWY_INLINE Complex multiply_complex(const Complex& left, const Complex& right) {
  return {subtract_product(left.imaginary, right.imaginary, left.real * right.real),
          multiply_add(left.imaginary, right.real, left.real * right.imaginary)};
}

HWY_INLINE Complex multiply_add_complex(const Complex& left, const Complex& right, const Complex& addend) {
  return {subtract_product(left.imaginary, right.imaginary, multiply_add(left.real, right.real, addend.real)),
          multiply_add(left.imaginary, right.real, multiply_add(left.real, right.imaginary, addend.imaginary))};
}

// (first + root * second, first - root * second), in six operations.
HWY_INLINE void split_pair(Complex& first, Complex& second, const Complex& root) {
  const Complex sum = multiply_add_complex(second, root, first);
  const Floats two = broadcast_float(2);
  second = {multiply_subtract(two, first.real, sum.real), multiply_subtract(two, first.imaginary, sum.imaginary)};
  first = sum;
}

// Twice the inverse of split_pair().
HWY_INLINE void join_pair(Complex& first, Complex& second, const Complex& root) {
  const Complex difference{first.real - second.real, first.imaginary - second.imaginary};
  first = {first.real + second.real, first.imaginary + second.imaginary};
  second = multiply_complex(difference, {root.real, hn::Neg(root.imaginary)});
}

// Calls `visit` with the offset of each vector of real parts in `size` values.
template <typename Visitor>
HWY_INLINE void visit_vectors(size_t first, size_t size, const Visitor& visit) {
  for (size_t slot = first; slot < first + size; slot += kSlotSize) {
    for (size_t lane = 0; lane < kLaneCount; lane += kVectorSize) {
      visit(slot + lane);
    }
  }
}

// Values that the caller reads after a transform. They come from memory during its butterflies.
struct Prefetcher {
  HWY_INLINE void prefetch_slot() {
    if (position < end) {
      prefetch_element(position, 0);
      prefetch_element(position, kLaneCount);
      position += kSlotSize;
    }
  }

  const double* position = nullptr;
  const double* end = nullptr;
};

// Two levels of butterflies on one block. Returns what remains of `prefetcher`.
template <bool kIsForward>
HWY_INLINE Prefetcher apply_levels(const double* roots, double* block, size_t size, size_t block_index,
                                   Prefetcher prefetcher = {}) {
  const size_t quarter = size / 4;
  const Complex outer = broadcast_complex(roots, block_index);
  const Complex lower = broadcast_complex(roots, 2 * block_index);
  const Complex upper = multiply_by_i(lower);
  visit_vectors(0, quarter, [&](size_t offset) HWY_ATTR {
    if (offset % kSlotSize == 0) {
      prefetcher.prefetch_slot();
    }
    double* item = block + offset;
    Complex first = load_complex(item);
    Complex second = load_complex(item + quarter);
    Complex third = load_complex(item + 2 * quarter);
    Complex fourth = load_complex(item + 3 * quarter);
    if constexpr (kIsForward) {
      split_pair(first, third, outer);
      split_pair(second, fourth, outer);
      split_pair(first, second, lower);
      split_pair(third, fourth, upper);
    } else {
      join_pair(first, second, lower);
      join_pair(third, fourth, upper);
      join_pair(first, third, outer);
      join_pair(second, fourth, outer);
    }
    store_complex(first, item);
    store_complex(second, item + quarter);
    store_complex(third, item + 2 * quarter);
    store_complex(fourth, item + 3 * quarter);
  });
  return prefetcher;
}

// Depth first. Calls `finish` with the offset and size of each completed leaf.
template <typename Visitor>
void split_block(const double* roots, double* batch, size_t offset, size_t size, size_t block_index,
                 Prefetcher& prefetcher, const Visitor& finish) {
  if (size > kLeafSize) {
    prefetcher = apply_levels<true>(roots, batch + offset, size, block_index, prefetcher);
    for (size_t part = 0; part < 4; ++part) {
      split_block(roots, batch, offset + part * (size / 4), size / 4, 4 * block_index + part, prefetcher, finish);
    }
    return;
  }
  for (size_t block_count = 1, block_size = size; block_size > kSlotSize; block_count *= 4, block_size /= 4) {
    for (size_t block = 0; block < block_count; ++block) {
      prefetcher = apply_levels<true>(roots, batch + offset + block * block_size, block_size,
                                      block_index * block_count + block, prefetcher);
    }
  }
  finish(offset, size);
}

// `load` returns the coefficients from an index of the batch on.
template <typename Loader, typename Visitor>
void transform_forward(const Loader& load, std::span<double> batch, const Visitor& finish, Prefetcher prefetcher = {}) {
  const double* roots = get_roots();
  const size_t half = batch.size() / 2;
  double* values = batch.data();
  const Complex root = broadcast_complex(roots, 1);
  visit_vectors(0, half, [&](size_t offset) HWY_ATTR {
    const size_t index = offset / kSlotSize * kLaneCount + offset % kSlotSize;
    Complex first{load(index), load(index + half)};
    Complex second{load(index + half / 2), load(index + half / 2 + half)};
    split_pair(first, second, root);
    store_complex(first, values + offset);
    store_complex(second, values + offset + half);
  });
  split_block(roots, values, 0, half, 2, prefetcher, finish);
  split_block(roots, values, half, half, 3, prefetcher, finish);
}

// `size` is a power of two. Calls `prepare` with the offset and size of each leaf before it is read.
template <typename Visitor>
void join_block(const double* roots, double* batch, size_t offset, size_t size, size_t block_index,
                const Visitor& prepare) {
  if (size > 2 * kLeafSize) {
    for (size_t part = 0; part < 4; ++part) {
      join_block(roots, batch, offset + part * (size / 4), size / 4, 4 * block_index + part, prepare);
    }
    apply_levels<false>(roots, batch + offset, size, block_index);
    return;
  }
  prepare(offset, size);
  size_t block_count = size / kSlotSize;
  if (std::countr_zero(block_count) % 2 == 1) {
    block_count /= 2;
    for (size_t block = 0; block < block_count; ++block) {
      const Complex root = broadcast_complex(roots, block_index * block_count + block);
      visit_vectors(offset + 2 * kSlotSize * block, kSlotSize, [&](size_t index) HWY_ATTR {
        Complex first = load_complex(batch + index);
        Complex second = load_complex(batch + index + kSlotSize);
        join_pair(first, second, root);
        store_complex(first, batch + index);
        store_complex(second, batch + index + kSlotSize);
      });
    }
  }
  while ((block_count /= 4) > 0) {
    const size_t block_size = size / block_count;
    for (size_t block = 0; block < block_count; ++block) {
      apply_levels<false>(roots, batch + offset + block * block_size, block_size, block_index * block_count + block);
    }
  }
}

template <typename Visitor>
void add_inverse(std::span<double> spectra, const WordSums& sums, const Visitor& prepare) {
  const double* values = spectra.data();
  join_block(get_roots(), spectra.data(), 0, spectra.size(), 1, prepare);
  const auto [words, stride, shift] = sums;
  for (size_t part = 0; part < 2; ++part) {
    uint64_t* first = words + part * spectra.size() / kSlotSize * stride;
    visit_vectors(0, spectra.size(), [=, stride = stride, shift = static_cast<int>(shift)](size_t offset) HWY_ATTR {
      add_words(hn::ShiftLeftSame(round_to_words(load_floats(values + offset + part * kLaneCount)), shift),
                first + offset / kSlotSize * stride + offset % kSlotSize);
    });
  }
}

HWY_INLINE Floats load_secrets(const int8_t* values) {
  const hn::Rebind<int32_t, FloatTag> tag;
  return hn::PromoteTo(FloatTag(), hn::PromoteTo(tag, hn::LoadU(hn::Rebind<int8_t, FloatTag>(), values)));
}

constexpr auto kIgnoreLeaf = [](size_t, size_t) {};

}  // namespace

void transform_secrets_on_target(const int8_t* coefficients, std::span<double> spectra) {
  transform_forward([=](size_t index) HWY_ATTR { return load_secrets(coefficients + index); }, spectra, kIgnoreLeaf);
}

void transform_limbs_on_target(const uint64_t* words, Limb limb, double scale, std::span<double> spectra) {
  // With half of each limb up to this one added, the unsigned digit exceeds the signed one by `half`.
  const uint64_t half = uint64_t{1} << (limb.bit_count - 1);
  uint64_t offset = 0;
  for (unsigned shift = limb.shift % limb.bit_count; shift <= limb.shift; shift += limb.bit_count) {
    offset += half << shift;
  }
  const auto load_limbs = [=](size_t index) HWY_ATTR {
    const Words digits =
        hn::ShiftRightSame(hn::LoadU(WordTag(), words + index) + broadcast_word(offset), static_cast<int>(limb.shift));
    return convert_to_floats((digits & broadcast_word(2 * half - 1)) - broadcast_word(half)) * broadcast_float(scale);
  };
  transform_forward(load_limbs, spectra, kIgnoreLeaf);
}

void accumulate_spectra_on_target(std::span<const double> spectra, const double* factor, double* sums) {
  visit_vectors(0, spectra.size(), [=](size_t offset) HWY_ATTR {
    store_complex(multiply_add_complex(load_complex(&spectra[offset]), broadcast_complex(factor, offset / kSlotSize),
                                       load_complex(sums + offset)),
                  sums + offset);
  });
}

void add_coefficients_on_target(std::span<double> spectra, const WordSums& sums) {
  add_inverse(spectra, sums, kIgnoreLeaf);
}

void add_products_on_target(const double* spectra, const double* factor, std::span<double> scratch,
                            const WordSums& sums) {
  add_inverse(scratch, sums, [=](size_t first, size_t size) HWY_ATTR {
    visit_vectors(first, size, [=](size_t offset) HWY_ATTR {
      prefetch_ahead(spectra + offset);
      prefetch_ahead(spectra + offset + kLaneCount);
      store_complex(multiply_complex(load_complex(spectra + offset), broadcast_complex(factor, offset / kSlotSize)),
                    &scratch[offset]);
    });
  });
}

void convert_to_errors_on_target(std::span<uint64_t> words) {
  for (size_t index = 0; index < words.size(); index += kVectorSize) {
    hn::StoreU(sample_errors(&words[index]), WordTag(), &words[index]);
  }
}

void split_words_on_target(int ring_bits, int fraction_bits, std::span<uint64_t> words, uint32_t* masks) {
  // Adding 1/2 centres the fraction, and adding half of its last bit rounds it.
  const uint64_t half = uint64_t{1} << (63 - ring_bits);
  const hn::Rebind<uint32_t, FloatTag> mask_tag;
  for (size_t index = 0; index < words.size(); index += kVectorSize) {
    const Words sample = hn::LoadU(WordTag(), &words[index]) + broadcast_word(half + (half >> fraction_bits));
    hn::StoreU(hn::ShiftRightSame(hn::ShiftLeftSame(sample, ring_bits), 64 - fraction_bits), WordTag(), &words[index]);
    hn::StoreU(hn::TruncateTo(mask_tag, hn::Zero(WordTag()) - hn::ShiftRightSame(sample, 64 - ring_bits)), mask_tag,
               masks + index);
  }
}

uint64_t subtract_spectra_on_target(const int8_t* secrets, const ProductOperands& operands, size_t stride,
                                    std::span<double> batch) {
  // The sum of `stride` consecutive values is a value of the polynomial of every stride-th coefficient. Each sum
  // overwrites a value that has been read.
  const double* digests = operands.digests.data();
  const double* key = operands.key.data();
  const double* secret = operands.secret.data();
  double* values = batch.data();
  std::array<uint64_t, kVectorSize> checksums{};
  const auto multiply_leaf = [=, &checksums](size_t first, size_t size) HWY_ATTR {
    Words checksum = hn::Zero(WordTag());
    const size_t run_size = std::min(size, stride * kSlotSize);
    for (size_t run = first; run < first + size; run += run_size) {
      for (size_t lane = 0; lane < kLaneCount; lane += kVectorSize) {
        double* output = values + (run / kSlotSize >> std::countr_zero(stride)) * kSlotSize + lane;
        const bool is_continued = (run & (stride * kSlotSize - 1)) != 0;
        Complex sum = is_continued ? load_complex(output) : Complex{hn::Zero(FloatTag()), hn::Zero(FloatTag())};
        for (size_t slot = run; slot < run + run_size; slot += kSlotSize) {
          const Complex digest = load_complex(digests + slot + lane);
          checksum = checksum + (hn::BitCast(WordTag(), digest.real) + hn::BitCast(WordTag(), digest.imaginary));
          const Complex factor = broadcast_complex(secret, slot / kSlotSize);
          const Complex term = multiply_add_complex(
              digest, {hn::Neg(factor.real), hn::Neg(factor.imaginary)},
              multiply_complex(load_complex(values + slot + lane), broadcast_complex(key, slot / kSlotSize)));
          sum = {sum.real + term.real, sum.imaginary + term.imaginary};
        }
        store_complex(sum, output);
      }
    }
    add_words(checksum, checksums.data());
  };
  transform_forward([=](size_t index) HWY_ATTR { return load_secrets(secrets + index); }, batch, multiply_leaf,
                    {digests, digests + batch.size()});
  join_block(get_roots(), values, 0, batch.size() / stride, 1, kIgnoreLeaf);
  return std::reduce(checksums.begin(), checksums.end());
}

}  // namespace twinfer::lattice::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::lattice {

HWY_EXPORT(transform_secrets_on_target);
HWY_EXPORT(transform_limbs_on_target);
HWY_EXPORT(accumulate_spectra_on_target);
HWY_EXPORT(add_coefficients_on_target);
HWY_EXPORT(add_products_on_target);
HWY_EXPORT(convert_to_errors_on_target);
HWY_EXPORT(split_words_on_target);
HWY_EXPORT(subtract_spectra_on_target);

void transform_secrets(std::span<const int8_t> coefficients, std::span<double> spectra) {
  TWINFER_CHECK(coefficients.size() == spectra.size());
  HWY_DYNAMIC_DISPATCH(transform_secrets_on_target)(coefficients.data(), spectra);
}

void transform_limbs(std::span<const uint64_t> words, Limb limb, double scale, std::span<double> spectra) {
  TWINFER_CHECK(words.size() == spectra.size());
  HWY_DYNAMIC_DISPATCH(transform_limbs_on_target)(words.data(), limb, scale, spectra);
}

void accumulate_spectra(std::span<const double> spectra, std::span<const double> factor, std::span<double> sums) {
  TWINFER_CHECK(sums.size() == spectra.size() && factor.size() * kLaneCount == spectra.size());
  HWY_DYNAMIC_DISPATCH(accumulate_spectra_on_target)(spectra, factor.data(), sums.data());
}

void add_coefficients(std::span<double> spectra, const WordSums& sums) {
  HWY_DYNAMIC_DISPATCH(add_coefficients_on_target)(spectra, sums);
}

void add_products(std::span<const double> spectra, std::span<const double> factor, std::span<double> scratch,
                  const WordSums& sums) {
  TWINFER_CHECK(scratch.size() == spectra.size() && factor.size() * kLaneCount == spectra.size());
  HWY_DYNAMIC_DISPATCH(add_products_on_target)(spectra.data(), factor.data(), scratch, sums);
}

void convert_to_errors(std::span<uint64_t> words) { HWY_DYNAMIC_DISPATCH(convert_to_errors_on_target)(words); }

void split_words(unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words, std::span<uint32_t> masks) {
  TWINFER_CHECK(masks.size() == words.size() && ring_bits + fraction_bits < 64);
  HWY_DYNAMIC_DISPATCH(split_words_on_target)
  (static_cast<int>(ring_bits), static_cast<int>(fraction_bits), words, masks.data());
}

uint64_t subtract_spectra(std::span<const int8_t> blinding_secrets, const ProductOperands& operands, size_t stride,
                          std::span<double> batch) {
  TWINFER_CHECK(blinding_secrets.size() == batch.size() && operands.digests.size() == batch.size() &&
                operands.key.size() * kLaneCount == batch.size() && operands.secret.size() == operands.key.size());
  return HWY_DYNAMIC_DISPATCH(subtract_spectra_on_target)(blinding_secrets.data(), operands,
                                                          std::min(stride, batch.size() / kSlotSize), batch);
}

}  // namespace twinfer::lattice
#endif
