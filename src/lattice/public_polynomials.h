// The uniform polynomials a_0, a_1, ... that all openings of one weight mask share.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "lattice/layout.h"

namespace twinfer::lattice {

using FloatArray = SecretArray<double>;

// For each prime, the scaled evaluations of a polynomial's limbs, one after another.
using PolynomialView = std::array<std::span<const double>, kPrimes.size()>;

struct PublicSeed {
  std::array<uint8_t, 32> bytes{};
};

// A hash of both servers' fresh nonces, so that neither can choose polynomials with a trapdoor.
PublicSeed derive_public_seed(Bytes leader_nonce, Bytes follower_nonce, const WeightMaskId& mask_id);

// The random bytes of one batch of polynomials.
void expand_public_seed(const PublicSeed& seed, size_t batch_index, MutableBytes output);

// SHAKE-128 of the inputs, each preceded by its length.
void hash_inputs(std::initializer_list<Bytes> inputs, MutableBytes output);

// Holds the scaled evaluations of each limb. Batch 0 is a_0, and batch 1 + i holds the openings' polynomials from
// i * kLaneCount on. Different batches may be expanded concurrently.
class PublicPolynomials {
 public:
  PublicPolynomials(const Layout& layout, const PublicSeed& seed);

  static size_t count_bytes(const Layout& layout);

  void expand_batch(size_t batch_index);
  // Whether the expanded batches still have their checksums.
  bool has_intact_batches() const;

  PolynomialView get_polynomial(size_t batch_index, size_t lane) const;
  // One batch per limb, for the first prime.
  std::span<const double> get_batch(size_t batch_index) const { return batches_[batch_index].interleaved; }

 private:
  struct Batch {
    FloatArray polynomials;  // By lane, prime and limb.
    FloatArray interleaved;
    uint64_t checksum = 0;

    uint64_t compute_checksum() const;
  };

  size_t degree_;
  size_t polynomial_count_;
  PublicSeed seed_;
  std::vector<Batch> batches_;
};

}  // namespace twinfer::lattice
