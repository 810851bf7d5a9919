// Products of batches of kLaneCount polynomials modulo X^degree + 1 and 2^64, by a complex FFT in float64. Every
// instruction set performs the same operations on each value, and no branch or address depends on a value.
//
// Coefficients j and j + degree / 2 are the real and the imaginary part of coefficient j of a polynomial modulo
// X^(degree / 2) - i. A batch of spectra has the size of a batch of coefficients. It holds the real parts of all lanes'
// first value, then their imaginary parts, and so on. One factor of each product must be divided by degree / 2.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "lattice/polynomial_kernels.h"

namespace twinfer::lattice {

// A signed digit of a 64-bit word, in base 2^bit_count. It is at most 2^(bit_count - 1) in magnitude.
struct Limb {
  unsigned shift = 0;
  unsigned bit_count = 0;
};

void transform_secrets(std::span<const int8_t> coefficients, std::span<double> spectra);
// Transforms `scale` times a limb of each word.
void transform_limbs(std::span<const uint64_t> words, Limb limb, double scale, std::span<double> spectra);

// Adds the product of each of `spectra` and the single spectrum `factor` to `sums`.
void accumulate_spectra(std::span<const double> spectra, std::span<const double> factor, std::span<double> sums);

// Adds 2^shift times the nearest integer of each coefficient to words[coefficient * word_stride + lane].
struct WordSums {
  uint64_t* words = nullptr;
  size_t word_stride = kLaneCount;
  unsigned shift = 0;
};
// Overwrites `spectra`.
void add_coefficients(std::span<double> spectra, const WordSums& sums);
// Of the products of `spectra` and `factor`. The result is exact for a ternary polynomial times limbs of 32 bits: by
// Percival's bound (Mathematics of Computation 72, 2003), each error is below 2^31 * degree * 2^-45.
void add_products(std::span<const double> spectra, std::span<const double> factor, std::span<double> scratch,
                  const WordSums& sums);

// Replaces each random word by the error that it defines.
void convert_to_errors(std::span<uint64_t> words);
// Rounds each sample as split_samples() does.
void split_words(unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words, std::span<uint32_t> masks);

// The complex values that hold the coefficients at multiples of `stride`, a power of two.
constexpr size_t count_strided_values(size_t degree, size_t stride) { return std::max<size_t>(1, degree / 2 / stride); }
// Overwrites the start of `batch` with those coefficients of u c - D s. The first half are the real parts. Returns the
// ring::compute_array_checksum() of the D that it has read.
uint64_t subtract_spectra(std::span<const int8_t> blinding_secrets, const ProductOperands& operands, size_t stride,
                          std::span<double> batch);

uint64_t compute_root_checksum();

}  // namespace twinfer::lattice
