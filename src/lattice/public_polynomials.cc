#include "lattice/public_polynomials.h"

#include <openssl/evp.h>

#include <memory>
#include <string_view>

#include "lattice/bit_stream.h"
#include "lattice/polynomial_kernels.h"
#include "ring/elementwise.h"

namespace twinfer::lattice {
namespace {

Bytes get_text_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }

}  // namespace

void hash_inputs(std::initializer_list<Bytes> inputs, MutableBytes output) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  TWINFER_CHECK(context != nullptr && EVP_DigestInit_ex(context.get(), EVP_shake128(), nullptr) == 1);
  for (const Bytes input : inputs) {
    const uint64_t size = input.size();
    TWINFER_CHECK(EVP_DigestUpdate(context.get(), &size, sizeof(size)) == 1 &&
                  EVP_DigestUpdate(context.get(), input.data(), input.size()) == 1);
  }
  TWINFER_CHECK(EVP_DigestFinalXOF(context.get(), output.data(), output.size()) == 1);
}

PublicSeed derive_public_seed(Bytes leader_nonce, Bytes follower_nonce, const WeightMaskId& mask_id) {
  PublicSeed seed;
  hash_inputs({get_text_bytes("twinfer lattice seed"), leader_nonce, follower_nonce, mask_id.bytes}, seed.bytes);
  return seed;
}

void expand_public_seed(const PublicSeed& seed, size_t batch_index, MutableBytes output) {
  hash_inputs({get_text_bytes("twinfer lattice polynomials"), seed.bytes,
               std::bit_cast<std::array<uint8_t, 8>>(uint64_t{batch_index})},
              output);
}

PublicPolynomials::PublicPolynomials(const Layout& layout, const PublicSeed& seed)
    : degree_(layout.parameters.degree),
      polynomial_count_(layout.polynomial_count),
      seed_(seed),
      batches_(1 + ring::divide_rounding_up(polynomial_count_, kLaneCount)) {}

size_t PublicPolynomials::count_bytes(const Layout& layout) {
  const size_t batch_count = 1 + ring::divide_rounding_up(layout.polynomial_count, kLaneCount);
  return (batch_count * kLaneCount + (1 + layout.polynomial_count) * kPrimes.size()) * kLimbCount *
         layout.parameters.degree * sizeof(double);
}

void PublicPolynomials::expand_batch(size_t batch_index) {
  const size_t lane_count = batch_index == 0 ? 1 : select_batch({0, polynomial_count_}, batch_index - 1).get_size();
  const size_t batch_size = degree_ * kLaneCount;
  Buffer random_bytes(kLimbCount * degree_ * lane_count * kLimbBits / 8);
  expand_public_seed(seed_, batch_index, random_bytes);
  BitReader reader(random_bytes);

  Batch& batch = batches_[batch_index];
  batch.polynomials = FloatArray(lane_count * kPrimes.size() * kLimbCount * degree_);
  batch.interleaved = FloatArray::create_zeroed(kLimbCount * batch_size);
  for (size_t limb = 0; limb < kLimbCount; ++limb) {
    const std::span<double> coefficients = std::span(batch.interleaved).subspan(limb * batch_size, batch_size);
    for (size_t index = 0; index < degree_; ++index) {
      for (size_t lane = 0; lane < lane_count; ++lane) {
        coefficients[index * kLaneCount + lane] =
            static_cast<double>(static_cast<int64_t>(reader.read_field(kLimbBits)) - (int64_t{1} << (kLimbBits - 1)));
      }
    }
    FloatArray copy = FloatArray::copy_from(coefficients);
    const std::array<std::span<double>, kPrimes.size()> residues{coefficients, copy};
    for (size_t prime_index = 0; prime_index < kPrimes.size(); ++prime_index) {
      transform_batch(prime_index, Scaling::kDivideByDegree, residues[prime_index]);
      for (size_t lane = 0; lane < lane_count; ++lane) {
        extract_lane(residues[prime_index], lane,
                     &batch.polynomials[((lane * kPrimes.size() + prime_index) * kLimbCount + limb) * degree_]);
      }
    }
  }
  batch.checksum = batch.compute_checksum();
}

uint64_t PublicPolynomials::Batch::compute_checksum() const {
  return ring::compute_array_checksum(polynomials) + ring::compute_array_checksum(interleaved);
}

bool PublicPolynomials::has_intact_batches() const {
  return std::ranges::all_of(batches_, [](const Batch& batch) { return batch.compute_checksum() == batch.checksum; });
}

PolynomialView PublicPolynomials::get_polynomial(size_t batch_index, size_t lane) const {
  const size_t size = kLimbCount * degree_;
  const double* values = &batches_[batch_index].polynomials[lane * kPrimes.size() * size];
  return {std::span(values, size), std::span(values + size, size)};
}

}  // namespace twinfer::lattice
