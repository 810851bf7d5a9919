#include "lattice/short_fractions/short_polynomials.h"

#include "ring/elementwise.h"

namespace twinfer::lattice {
namespace {

constexpr unsigned kSampleLimbBits = 32;
constexpr unsigned kSampleLimbCount = kShortModulusBits / kSampleLimbBits;

// The padding keeps the polynomials in different cache sets.
size_t count_polynomial_words(size_t degree) { return 2 * degree + 24; }

}  // namespace

ShortPolynomials::ShortPolynomials(const Layout& layout, const PublicSeed& seed)
    : degree_(layout.parameters.degree),
      polynomial_count_(layout.polynomial_count),
      seed_(seed),
      coefficients_(find_coefficients(polynomial_count_)),
      batches_(1 + ring::divide_rounding_up(polynomial_count_, kLaneCount)) {}

size_t ShortPolynomials::count_bytes(const Layout& layout) {
  const size_t degree = layout.parameters.degree;
  const size_t lane_count = 1 + ring::divide_rounding_up(layout.polynomial_count, kLaneCount) * kLaneCount;
  return (layout.polynomial_count * (count_polynomial_words(degree) + kDigestLimbCount * degree) +
          lane_count * kSampleLimbCount * degree) *
         sizeof(uint64_t);
}

size_t ShortPolynomials::find_coefficients(size_t polynomial_index) const {
  return polynomial_index * count_polynomial_words(degree_);
}

ring::Range ShortPolynomials::get_polynomial_indices(size_t batch_index) const {
  return batch_index == 0 ? ring::Range{} : select_batch({0, polynomial_count_}, batch_index - 1);
}

void ShortPolynomials::expand_batch(size_t batch_index) {
  const size_t batch_size = degree_ * kLaneCount;
  ring::WideRingArray words(batch_size);
  expand_public_seed(seed_, batch_index, {reinterpret_cast<uint8_t*>(words.data()), batch_size * sizeof(uint64_t)});
  const double scale = 2 / static_cast<double>(degree_);
  FloatArray spectra(batch_size);

  Batch& batch = batches_[batch_index];
  batch.sample_limbs = FloatArray(kSampleLimbCount * (batch_index == 0 ? degree_ : batch_size));
  for (unsigned limb = 0; limb < kSampleLimbCount; ++limb) {
    transform_limbs(words, {limb * kSampleLimbBits, kSampleLimbBits}, scale, spectra);
    if (batch_index == 0) {
      extract_lane(spectra, 0, &batch.sample_limbs[limb * degree_]);
    } else {
      std::ranges::copy(spectra, &batch.sample_limbs[limb * batch_size]);
    }
  }

  const ring::Range indices = get_polynomial_indices(batch_index);
  batch.digest_limbs = FloatArray(indices.get_size() * kDigestLimbCount * degree_);
  for (unsigned limb = 0; limb < kDigestLimbCount && batch_index > 0; ++limb) {
    transform_limbs(words, {limb * kDigestLimbBits, kDigestLimbBits}, scale, spectra);
    for (size_t lane = 0; lane < indices.get_size(); ++lane) {
      extract_lane(spectra, lane, &batch.digest_limbs[(lane * kDigestLimbCount + limb) * degree_]);
    }
  }
  for (size_t lane = 0; lane < indices.get_size(); ++lane) {
    uint64_t* coefficients = &coefficients_[find_coefficients(indices.begin + lane)];
    for (size_t index = 0; index < degree_; ++index) {
      coefficients[index] = words[index * kLaneCount + lane];
      coefficients[degree_ + index] = -coefficients[index];
    }
    std::fill(coefficients + 2 * degree_, coefficients + count_polynomial_words(degree_), 0);
  }
  batch.checksum = compute_checksum(batch_index);
}

uint64_t ShortPolynomials::compute_checksum(size_t batch_index) const {
  const ring::Range indices = get_polynomial_indices(batch_index);
  return ring::compute_checksum(
             get_coefficients().subspan(find_coefficients(indices.begin), find_coefficients(indices.get_size()))) +
         ring::compute_array_checksum(batches_[batch_index].digest_limbs) +
         ring::compute_array_checksum(batches_[batch_index].sample_limbs);
}

bool ShortPolynomials::has_intact_batches() const {
  for (size_t index = 0; index < batches_.size(); ++index) {
    if (compute_checksum(index) != batches_[index].checksum) {
      return false;
    }
  }
  return true;
}

std::span<const double> ShortPolynomials::get_digest_limb(size_t polynomial_index, size_t limb_index) const {
  return std::span(batches_[1 + polynomial_index / kLaneCount].digest_limbs)
      .subspan((polynomial_index % kLaneCount * kDigestLimbCount + limb_index) * degree_, degree_);
}

void ShortPolynomials::add_key_products(std::span<const double> secret_spectra, std::span<uint64_t> words) const {
  FloatArray scratch(words.size());
  for (unsigned limb = 0; limb < kSampleLimbCount; ++limb) {
    add_products(secret_spectra, std::span(batches_[0].sample_limbs).subspan(limb * degree_, degree_), scratch,
                 {.words = words.data(), .shift = limb * kSampleLimbBits});
  }
}

void ShortPolynomials::add_sample_products(size_t batch_index, std::span<const double> secret_spectrum,
                                           std::span<uint64_t> words) const {
  FloatArray scratch(words.size());
  for (unsigned limb = 0; limb < kSampleLimbCount; ++limb) {
    add_products(std::span(batches_[batch_index].sample_limbs).subspan(limb * words.size(), words.size()),
                 secret_spectrum, scratch, {.words = words.data(), .shift = limb * kSampleLimbBits});
  }
}

}  // namespace twinfer::lattice
