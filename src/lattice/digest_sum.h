// A batch of digests D = round((p / q) (sum_j w_j a_j + u a_0 + e')), and its message. A tile's key c_0 is the digest
// without weights whose u is the tile's secret s.
#pragma once

#include <functional>
#include <span>

#include "base/buffer.h"
#include "lattice/public_polynomials.h"
#include "lattice/sampler.h"

namespace twinfer::lattice {

// Calls `visit` with the batch index and the dropped bits of each field of a message, in order.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_fields(size_t batch_size, size_t message_byte_count,
                                                const LaneBitCounts& dropped_bits, const Visitor& visit) {
  size_t lane_count = 0;
  for (size_t bit_count = 0; bit_count < message_byte_count * 8; ++lane_count) {
    bit_count += (kPrimeBits - dropped_bits.at(lane_count)) * (batch_size / kLaneCount);
  }
  for (size_t first = 0; first < batch_size; first += kLaneCount) {
    for (size_t lane = 0; lane < lane_count; ++lane) {
      visit(first + lane, dropped_bits[lane]);
    }
  }
}

class DigestSum {
 public:
  explicit DigestSum(size_t batch_size);

  static size_t count_bytes(size_t batch_size);

  // Adds the product of a batch of coefficients and one public polynomial. `fill_batch` writes the coefficients.
  void add_product(const PolynomialView& polynomial, const std::function<void(std::span<double>)>& fill_batch);

  // Draws u and e' from the streams `sampler_index`, writes as many digests as `message` holds, and returns u.
  // `key_polynomial` is a_0. Each lane's coefficients lack their `dropped_bits` low bits.
  SecretArray<int8_t> write_digests(const PolynomialView& key_polynomial, const Sampler& sampler, size_t sampler_index,
                                    MutableBytes message, const LaneBitCounts& dropped_bits = {}) &&;

  uint64_t compute_checksum() const;

 private:
  std::span<double> get_sums(size_t prime_index);

  FloatArray sums_;  // By prime and limb.
  FloatArray operand_;
  size_t unreduced_product_count_ = 0;
};

// Returns the scaled evaluations of the digests in `message`, whose bytes may be arbitrary. Other lanes are zero.
FloatArray read_digests(size_t batch_size, Bytes message, const LaneBitCounts& dropped_bits = {});

// Copies the first lanes of `batch` to new arrays, at `indices` of `polynomials`. Returns their checksum.
uint64_t distribute_lanes(std::span<const double> batch, ring::Range indices, std::vector<FloatArray>& polynomials);

}  // namespace twinfer::lattice
