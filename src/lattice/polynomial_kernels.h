// Arithmetic on batches of kLaneCount polynomials, in float64 with fused multiply-add. Each lane belongs to another
// polynomial, so the number-theoretic transform (NTT) needs no shuffles, and every instruction set performs the same
// operations on each value. No branch or address depends on a value.
//
// "Evaluations" are NTT values of magnitude at most half the prime. "Scaled" ones are also divided by the degree.
#pragma once

#include <cstdint>
#include <span>

#include "lattice/parameters.h"

namespace twinfer::lattice {

inline void extract_lane(std::span<const double> batch, size_t lane, double* polynomial) {
  for (size_t index = lane; index < batch.size(); index += kLaneCount) {
    *polynomial++ = batch[index];
  }
}

enum class Scaling { kNone, kDivideByDegree };

// Replaces a batch of coefficients of magnitude at most 2^50 by its evaluations.
void transform_batch(size_t prime_index, Scaling scaling, std::span<double> batch);

// Adds the products of a batch of coefficients, which is overwritten, and one public polynomial. `factors` holds the
// scaled evaluations of each limb, and `sums` one batch per limb. Call reduce_sums() after at most 8 calls.
void accumulate_products(size_t prime_index, std::span<double> batch, std::span<const double> factors,
                         std::span<double> sums);
void reduce_sums(size_t prime_index, std::span<double> sums);

// Takes the sums of both primes, which are overwritten, as a batch x modulo q. Replaces each word of `words`, which is
// random, by round((p / q) (x + error)). The word defines the error.
void round_sums(std::span<double> sums, std::span<uint64_t> words);

// Writes the limbs of the products a_j s. `factors` holds one batch of scaled evaluations per limb, as `limbs` does.
void multiply_by_secret(std::span<const double> factors, std::span<const double> secret, std::span<double> limbs);

// Adds an error to each coefficient of `limbs`, and rounds (2^ring_bits / q) times the sum to
// fraction - mask, where -1/2 <= fraction < 1/2. Each word of `words` is random and defines the error. It is replaced
// by (fraction + 1/2) 2^fraction_bits.
void split_samples(std::span<const double> limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                   std::span<uint32_t> masks);
void split_samples(std::span<const double> limbs, unsigned ring_bits, unsigned fraction_bits, std::span<uint64_t> words,
                   std::span<uint64_t> masks);

struct ProductOperands {
  std::span<const double> key;      // The scaled evaluations of the partner's c_0.
  std::span<const double> digests;  // A batch of scaled evaluations of the partner's D.
  std::span<const double> secret;   // The evaluations of s.
};

// Takes a batch of coefficients u. Overwrites its start with the coefficients of u c_0 - D s at multiples of `stride`,
// a power of two. Their magnitudes are below p.
void subtract_products(const ProductOperands& operands, size_t stride, std::span<double> batch);

}  // namespace twinfer::lattice
