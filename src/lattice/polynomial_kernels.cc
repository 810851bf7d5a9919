#include "lattice/polynomial_kernels.h"

#include <bit>

#include "base/check.h"
#include "lattice/transform_tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "lattice/polynomial_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "lattice/float_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace twinfer::lattice::HWY_NAMESPACE {

static_assert(kLimbBits == 34 && kLimbCount == 3 && kModulusBits == 100, "the shifts below assume these");

class Modulus {
 public:
  explicit Modulus(size_t prime_index)
      : negated_prime_(broadcast_float(-static_cast<double>(kPrimes[prime_index]))),
        reciprocal_(broadcast_float(1 / static_cast<double>(kPrimes[prime_index]))) {}

  // Subtracts the nearest multiple of the prime.
  HWY_INLINE Floats reduce_values(Floats values) const {
    const Floats constant = broadcast_float(kRoundingConstant);
    return multiply_add(multiply_add(values, reciprocal_, constant) - constant, negated_prime_, values);
  }
  // Requires |left| <= 4 * prime and |right| <= prime / 2. The result's magnitude is at most prime / 2 + |left| / 8.
  HWY_INLINE Floats multiply_values(Floats left, Floats right) const {
    const Floats high = left * right;
    return reduce_values(high) + multiply_add(left, right, hn::Neg(high));
  }

 private:
  Floats negated_prime_;
  Floats reciprocal_;
};

// Two levels of butterflies at a time, depth first. `size` is a power of 4 and counts all lanes. Magnitudes stay below
// 2.2 * prime. Calls `finish` with the offset and size of each completed block, while that is in the first-level cache.
template <typename Visitor>
void apply_forward(size_t prime_index, const double* factors, double* batch, size_t offset, size_t size,
                   size_t block_index, const Visitor& finish) {
  const Modulus modulus(prime_index);
  const auto apply_levels = [&](double* values, size_t quarter, size_t index) HWY_ATTR {
    const Floats outer = broadcast_float(factors[index]);
    const Floats lower = broadcast_float(factors[2 * index]);
    const Floats upper = broadcast_float(factors[2 * index + 1]);
    for (double* item = values; item < values + quarter; item += kVectorSize) {
      const Floats first = modulus.reduce_values(load_floats(item));
      const Floats second = load_floats(item + quarter);
      const Floats third = modulus.multiply_values(load_floats(item + 2 * quarter), outer);
      const Floats fourth = modulus.multiply_values(load_floats(item + 3 * quarter), outer);
      const Floats lower_product = modulus.multiply_values(second + fourth, lower);
      const Floats upper_product = modulus.multiply_values(second - fourth, upper);
      store_floats((first + third) + lower_product, item);
      store_floats((first + third) - lower_product, item + quarter);
      store_floats((first - third) + upper_product, item + 2 * quarter);
      store_floats((first - third) - upper_product, item + 3 * quarter);
    }
  };
  if (size > 256 * kLaneCount) {
    apply_levels(batch + offset, size / 4, block_index);
    for (size_t part = 0; part < 4; ++part) {
      apply_forward(prime_index, factors, batch, offset + part * (size / 4), size / 4, 4 * block_index + part, finish);
    }
    return;
  }
  for (size_t block_count = 1, block_size = size; block_size > kLaneCount; block_count *= 4, block_size /= 4) {
    for (size_t block = 0; block < block_count; ++block) {
      apply_levels(batch + offset + block * block_size, block_size / 4, block_index * block_count + block);
    }
  }
  finish(offset, size);
}

template <typename Visitor>
void apply_forward(size_t prime_index, std::span<double> batch, const Visitor& finish) {
  apply_forward(prime_index, get_twiddle_factors(prime_index).forward.data(), batch.data(), 0, batch.size(), 1, finish);
}

// `size` is a power of 2. Magnitudes stay below the prime. The result is not divided by the degree.
void apply_inverse(size_t prime_index, const double* factors, double* batch, size_t size, size_t block_index) {
  const Modulus modulus(prime_index);
  const auto apply_levels = [&](double* values, size_t quarter, size_t index) HWY_ATTR {
    const Floats outer = broadcast_float(factors[index]);
    const Floats lower = broadcast_float(factors[2 * index]);
    const Floats upper = broadcast_float(factors[2 * index + 1]);
    for (double* item = values; item < values + quarter; item += kVectorSize) {
      const Floats first = load_floats(item);
      const Floats second = load_floats(item + quarter);
      const Floats third = load_floats(item + 2 * quarter);
      const Floats fourth = load_floats(item + 3 * quarter);
      const Floats lower_product = modulus.multiply_values(first - second, lower);
      const Floats upper_product = modulus.multiply_values(third - fourth, upper);
      store_floats(modulus.reduce_values((first + second) + (third + fourth)), item);
      store_floats(modulus.reduce_values(lower_product + upper_product), item + quarter);
      store_floats(modulus.multiply_values((first + second) - (third + fourth), outer), item + 2 * quarter);
      store_floats(modulus.multiply_values(lower_product - upper_product, outer), item + 3 * quarter);
    }
  };
  if (size > 256 * kLaneCount) {
    for (size_t part = 0; part < 4; ++part) {
      apply_inverse(prime_index, factors, batch + part * (size / 4), size / 4, 4 * block_index + part);
    }
    apply_levels(batch, size / 4, block_index);
    return;
  }
  size_t block_count = size / kLaneCount;
  if (std::countr_zero(block_count) % 2 == 1) {
    block_count /= 2;
    for (size_t block = 0; block < block_count; ++block) {
      const Floats factor = broadcast_float(factors[block_index * block_count + block]);
      double* values = batch + 2 * kLaneCount * block;
      for (double* item = values; item < values + kLaneCount; item += kVectorSize) {
        const Floats first = load_floats(item);
        const Floats second = load_floats(item + kLaneCount);
        store_floats(modulus.reduce_values(first + second), item);
        store_floats(modulus.multiply_values(first - second, factor), item + kLaneCount);
      }
    }
  }
  while ((block_count /= 4) > 0) {
    const size_t block_size = size / block_count;
    for (size_t block = 0; block < block_count; ++block) {
      apply_levels(batch + block * block_size, block_size / 4, block_index * block_count + block);
    }
  }
}

void apply_inverse(size_t prime_index, std::span<double> batch) {
  apply_inverse(prime_index, get_twiddle_factors(prime_index).inverse.data(), batch.data(), batch.size(), 1);
}

// Returns the low kLimbBits bits of a signed sum, and replaces the sum by the rest.
HWY_INLINE Words extract_digit(Words& sum) {
  const Words digit = sum & broadcast_word((uint64_t{1} << kLimbBits) - 1);
  sum = hn::BitCast(WordTag(), hn::ShiftRight<kLimbBits>(hn::BitCast(IntegerTag(), sum)));
  return digit;
}

void transform_batch_on_target(size_t prime_index, double scale, std::span<double> batch) {
  const Modulus modulus(prime_index);
  apply_forward(prime_index, batch, [&](size_t offset, size_t size) HWY_ATTR {
    for (double* item = &batch[offset]; item < &batch[offset] + size; item += kVectorSize) {
      store_floats(modulus.reduce_values(modulus.multiply_values(load_floats(item), broadcast_float(scale))), item);
    }
  });
}

void accumulate_products_on_target(size_t prime_index, std::span<double> batch, const double* factors, double* sums) {
  apply_forward(prime_index, batch, [=](size_t offset, size_t size) HWY_ATTR {
    const Modulus modulus(prime_index);
    for (size_t limb = 0; limb < kLimbCount; ++limb) {
      const double* limb_factors = factors + limb * batch.size() / kLaneCount;
      double* limb_sums = sums + limb * batch.size();
      for (size_t index = offset; index < offset + size; index += kVectorSize) {
        const Floats product =
            modulus.multiply_values(load_floats(&batch[index]), broadcast_float(limb_factors[index / kLaneCount]));
        store_floats(load_floats(limb_sums + index) + product, limb_sums + index);
      }
    }
  });
}

void reduce_sums_on_target(size_t prime_index, std::span<double> sums) {
  const Modulus modulus(prime_index);
  for (size_t index = 0; index < sums.size(); index += kVectorSize) {
    store_floats(modulus.reduce_values(load_floats(&sums[index])), &sums[index]);
  }
}

void round_sums_on_target(std::span<double> sums, std::span<uint64_t> words) {
  const size_t size = words.size();
  for (size_t batch = 0; batch < kPrimes.size() * kLimbCount; ++batch) {
    apply_inverse(batch / kLimbCount, sums.subspan(batch * size, size));
  }
  // The first prime is 2^50 - 2^14 + 1.
  constexpr int kPrimeGapBits = 14;
  static_assert(kPrimes[0] == (uint64_t{1} << kPrimeBits) - (uint64_t{1} << kPrimeGapBits) + 1);
  const Modulus low_modulus(0);
  const Modulus high_modulus(1);
  const Floats prime = broadcast_float(static_cast<double>(kPrimes[0]));
  const Floats inverse_prime = broadcast_float(invert_residue(1, kPrimes[0]));
  for (size_t index = 0; index < size; index += kVectorSize) {
    Words sum = sample_errors(&words[index]);
    std::array<Words, kLimbCount> digits;
    for (size_t limb = 0; limb < kLimbCount; ++limb) {
      // The limb is low + high * p. That is its exact value, since its magnitude is below 2^95: a sum has at most 2^28
      // terms of 32-bit weights, and the noise budget allows at most 2^(96 - 2 * ring_bits) terms of wider ones.
      const Floats low = low_modulus.reduce_values(load_floats(&sums[limb * size + index]));
      const Words high = round_to_words(high_modulus.reduce_values(
          high_modulus.multiply_values(load_floats(&sums[(kLimbCount + limb) * size + index]) - low, inverse_prime)));
      sum = sum + round_to_words(low) + high - hn::ShiftLeft<kPrimeGapBits>(high);
      digits[limb] = extract_digit(sum);
      sum = sum + hn::ShiftLeft<kPrimeBits - kLimbBits>(high);
    }
    const Floats high = convert_to_floats(digits[2] & broadcast_word(UINT32_MAX)) * broadcast_float(0x1p-32);
    const Floats low = convert_to_floats(digits[1]) * broadcast_float(0x1p-66) +
                       convert_to_floats(digits[0]) * broadcast_float(0x1p-100);
    const Floats rounded = round_floats(high * prime);
    const Floats remainder = multiply_add(low, prime, multiply_add(high, prime, hn::Neg(rounded)));
    hn::StoreU(round_to_words(rounded) + round_to_words(remainder), WordTag(), &words[index]);
  }
}

void multiply_by_secret_on_target(const double* factors, std::span<const double> secret, std::span<double> limbs) {
  const Modulus modulus(0);
  const size_t size = secret.size() * kLaneCount;
  for (size_t limb = 0; limb < kLimbCount; ++limb, factors += size) {
    const std::span<double> batch = limbs.subspan(limb * size, size);
    for (size_t index = 0; index < size; index += kVectorSize) {
      prefetch_ahead(factors + index);
      store_floats(modulus.multiply_values(load_floats(factors + index), broadcast_float(secret[index / kLaneCount])),
                   &batch[index]);
    }
    apply_inverse(0, batch);
  }
}

template <typename Word>
HWY_INLINE void split_samples_to_words(const double* limbs, unsigned ring_bits, unsigned fraction_bits,
                                       std::span<uint64_t> words, Word* masks) {
  // Adding 1/2 centres the fraction, and adding half of its last bit rounds it.
  std::array<uint64_t, kLimbCount> offsets{};
  for (const unsigned bit : {kModulusBits - ring_bits - 1, kModulusBits - ring_bits - fraction_bits - 1}) {
    offsets[bit / kLimbBits] += uint64_t{1} << (bit % kLimbBits);
  }
  const Modulus modulus(0);
  const auto ring_shift = static_cast<int>(ring_bits);
  const hn::Rebind<Word, FloatTag> mask_tag;
  for (size_t index = 0; index < words.size(); index += kVectorSize) {
    Words sum = sample_errors(&words[index]);
    std::array<Words, kLimbCount> digits;
    for (size_t limb = 0; limb < kLimbCount; ++limb) {
      sum = sum + broadcast_word(offsets[limb]) +
            round_to_words(modulus.reduce_values(load_floats(limbs + limb * words.size() + index)));
      digits[limb] = extract_digit(sum);
    }
    const Words first_word = hn::ShiftLeft<32>(digits[2]) | hn::ShiftRight<2>(digits[1]);
    const Words second_word = hn::ShiftLeft<62>(digits[1]) | hn::ShiftLeft<28>(digits[0]);
    const Words fraction = hn::ShiftLeftSame(first_word, ring_shift) | hn::ShiftRightSame(second_word, 64 - ring_shift);
    hn::StoreU(hn::ShiftRightSame(fraction, 64 - static_cast<int>(fraction_bits)), WordTag(), &words[index]);
    const Words mask = hn::Zero(WordTag()) - hn::ShiftRightSame(first_word, 64 - ring_shift);
    if constexpr (sizeof(Word) == sizeof(uint64_t)) {
      hn::StoreU(mask, mask_tag, masks + index);
    } else {
      hn::StoreU(hn::TruncateTo(mask_tag, mask), mask_tag, masks + index);
    }
  }
}

void split_narrow_samples(const double* limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                          uint32_t* masks) {
  split_samples_to_words(limbs, ring_bits, fraction_bits, words, masks);
}

void split_wide_samples(const double* limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                        uint64_t* masks) {
  split_samples_to_words(limbs, ring_bits, fraction_bits, words, masks);
}

void subtract_products_on_target(const ProductOperands& operands, size_t stride, std::span<double> batch) {
  // Adding `stride` consecutive evaluations gives an evaluation of the polynomial of every stride-th coefficient. Each
  // sum overwrites an evaluation that has been read.
  const size_t sum_mask = stride - 1;
  const int stride_bits = std::countr_zero(stride);
  apply_forward(0, batch, [=](size_t offset, size_t size) HWY_ATTR {
    const Modulus modulus(0);
    for (size_t slot = offset / kLaneCount; slot < (offset + size) / kLaneCount; ++slot) {
      prefetch_ahead(&operands.digests[slot * kLaneCount]);
      const Floats key = broadcast_float(operands.key[slot]);
      const Floats secret = broadcast_float(operands.secret[slot]);
      for (size_t lane = 0; lane < kLaneCount; lane += kVectorSize) {
        const size_t index = slot * kLaneCount + lane;
        double* sum = &batch[(slot >> stride_bits) * kLaneCount + lane];
        const Floats term =
            modulus.reduce_values(modulus.multiply_values(load_floats(&batch[index]), key) -
                                  modulus.multiply_values(load_floats(&operands.digests[index]), secret));
        // A sum of 8 reduced terms and a reduced sum is still exact.
        const Floats total = (slot & sum_mask) == 0 ? term : term + load_floats(sum);
        const bool needs_reduction = stride > 1 && ((slot + 1) & sum_mask & 7) == 0;
        store_floats(needs_reduction ? modulus.reduce_values(total) : total, sum);
      }
    }
  });
  apply_inverse(0, batch.first(batch.size() / stride));
}

}  // namespace twinfer::lattice::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace twinfer::lattice {

HWY_EXPORT(transform_batch_on_target);
HWY_EXPORT(accumulate_products_on_target);
HWY_EXPORT(reduce_sums_on_target);
HWY_EXPORT(round_sums_on_target);
HWY_EXPORT(multiply_by_secret_on_target);
HWY_EXPORT(split_narrow_samples);
HWY_EXPORT(split_wide_samples);
HWY_EXPORT(subtract_products_on_target);

void transform_batch(size_t prime_index, Scaling scaling, std::span<double> batch) {
  const double scale = scaling == Scaling::kNone ? 1 : invert_residue(prime_index, batch.size() / kLaneCount);
  HWY_DYNAMIC_DISPATCH(transform_batch_on_target)(prime_index, scale, batch);
}

void accumulate_products(size_t prime_index, std::span<double> batch, std::span<const double> factors,
                         std::span<double> sums) {
  TWINFER_CHECK(sums.size() == kLimbCount * batch.size() && factors.size() * kLaneCount == sums.size());
  HWY_DYNAMIC_DISPATCH(accumulate_products_on_target)(prime_index, batch, factors.data(), sums.data());
}

void reduce_sums(size_t prime_index, std::span<double> sums) {
  HWY_DYNAMIC_DISPATCH(reduce_sums_on_target)(prime_index, sums);
}

void round_sums(std::span<double> sums, std::span<uint64_t> words) {
  TWINFER_CHECK(sums.size() == kPrimes.size() * kLimbCount * words.size());
  HWY_DYNAMIC_DISPATCH(round_sums_on_target)(sums, words);
}

void multiply_by_secret(std::span<const double> factors, std::span<const double> secret, std::span<double> limbs) {
  TWINFER_CHECK(factors.size() == limbs.size() && limbs.size() == kLimbCount * kLaneCount * secret.size());
  HWY_DYNAMIC_DISPATCH(multiply_by_secret_on_target)(factors.data(), secret, limbs);
}

void split_samples(std::span<const double> limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                   std::span<uint32_t> masks) {
  TWINFER_CHECK(limbs.size() == kLimbCount * words.size() && masks.size() == words.size());
  HWY_DYNAMIC_DISPATCH(split_narrow_samples)(limbs.data(), ring_bits, fraction_bits, words, masks.data());
}

void split_samples(std::span<const double> limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                   std::span<uint64_t> masks) {
  TWINFER_CHECK(limbs.size() == kLimbCount * words.size() && masks.size() == words.size());
  HWY_DYNAMIC_DISPATCH(split_wide_samples)(limbs.data(), ring_bits, fraction_bits, words, masks.data());
}

void subtract_products(const ProductOperands& operands, size_t stride, std::span<double> batch) {
  TWINFER_CHECK(operands.digests.size() == batch.size() && operands.key.size() * kLaneCount == batch.size() &&
                operands.secret.size() == operands.key.size());
  HWY_DYNAMIC_DISPATCH(subtract_products_on_target)(operands, stride, batch);
}

}  // namespace twinfer::lattice
#endif
