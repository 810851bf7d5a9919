// The uniform polynomials a_0, a_1, ... modulo 2^64, in the forms that digests, keys and samples need.
#pragma once

#include "lattice/public_polynomials.h"
#include "lattice/short_fractions/fourier_kernels.h"

namespace twinfer::lattice {

// Both factors of a digest's FFT have limbs of this size.
inline constexpr unsigned kDigestLimbBits = 16;
inline constexpr size_t kDigestLimbCount = kShortModulusBits / kDigestLimbBits;

// The batches are those of PublicPolynomials. Different ones may be expanded concurrently.
class ShortPolynomials {
 public:
  ShortPolynomials(const Layout& layout, const PublicSeed& seed);

  static size_t count_bytes(const Layout& layout);

  void expand_batch(size_t batch_index);
  // Requires that every batch is expanded.
  bool has_intact_batches() const;
  size_t get_degree() const { return degree_; }

  // Each of the openings' polynomials has its coefficients from find_coefficients() on, followed by their negations.
  // So X^-n times the polynomial starts n words later.
  std::span<const uint64_t> get_coefficients() const { return coefficients_; }
  size_t find_coefficients(size_t polynomial_index) const;
  // The scaled spectrum of a limb of one of the openings' polynomials.
  std::span<const double> get_digest_limb(size_t polynomial_index, size_t limb_index) const;

  // These add exact products to a batch of words: a_0 times a batch of secrets, and a batch times one secret.
  void add_key_products(std::span<const double> secret_spectra, std::span<uint64_t> words) const;
  void add_sample_products(size_t batch_index, std::span<const double> secret_spectrum,
                           std::span<uint64_t> words) const;

 private:
  struct Batch {
    FloatArray digest_limbs;  // By lane and limb.
    FloatArray sample_limbs;  // By limb: a batch of spectra, or only that of a_0.
    uint64_t checksum = 0;
  };

  ring::Range get_polynomial_indices(size_t batch_index) const;
  uint64_t compute_checksum(size_t batch_index) const;

  size_t degree_;
  size_t polynomial_count_;
  PublicSeed seed_;
  ring::WideRingArray coefficients_;
  std::vector<Batch> batches_;
};

}  // namespace twinfer::lattice
