#include "lattice/digest_sum.h"

#include "lattice/bit_stream.h"
#include "lattice/polynomial_kernels.h"
#include "ring/elementwise.h"

namespace twinfer::lattice {
namespace {

constexpr size_t kMaxUnreducedProductCount = 8;

}  // namespace

DigestSum::DigestSum(size_t batch_size)
    : sums_(FloatArray::create_zeroed(kPrimes.size() * kLimbCount * batch_size)), operand_(batch_size) {}

size_t DigestSum::count_bytes(size_t batch_size) {
  return (kPrimes.size() * kLimbCount + 2) * batch_size * sizeof(double);
}

uint64_t DigestSum::compute_checksum() const { return ring::compute_array_checksum(sums_); }

std::span<double> DigestSum::get_sums(size_t prime_index) {
  return std::span(sums_).subspan(prime_index * kLimbCount * operand_.size(), kLimbCount * operand_.size());
}

void DigestSum::add_product(const PolynomialView& polynomial,
                            const std::function<void(std::span<double>)>& fill_batch) {
  unreduced_product_count_ = (unreduced_product_count_ + 1) % kMaxUnreducedProductCount;
  for (size_t prime_index = 0; prime_index < kPrimes.size(); ++prime_index) {
    fill_batch(operand_);
    accumulate_products(prime_index, operand_, polynomial[prime_index], get_sums(prime_index));
    if (unreduced_product_count_ == 0) {
      reduce_sums(prime_index, get_sums(prime_index));
    }
  }
}

SecretArray<int8_t> DigestSum::write_digests(const PolynomialView& key_polynomial, const Sampler& sampler,
                                             size_t sampler_index, MutableBytes message,
                                             const LaneBitCounts& dropped_bits) && {
  SecretArray<int8_t> secrets(operand_.size());
  sampler.sample_secrets(sampler_index, secrets);
  unreduced_product_count_ = kMaxUnreducedProductCount - 1;
  add_product(key_polynomial, [&](std::span<double> batch) { std::ranges::copy(secrets, batch.begin()); });
  SecretArray<uint64_t> words(operand_.size());
  sampler.sample_digest_errors(sampler_index, words);
  round_sums(sums_, words);
  BitWriter writer(message);
  visit_fields(words.size(), message.size(), dropped_bits, [&, values = words.data()](size_t index, unsigned shift) {
    writer.write_field(values[index] >> shift, kPrimeBits - shift);
  });
  return secrets;
}

FloatArray read_digests(size_t batch_size, Bytes message, const LaneBitCounts& dropped_bits) {
  FloatArray batch = FloatArray::create_zeroed(batch_size);
  BitReader reader(message);
  visit_fields(batch_size, message.size(), dropped_bits, [&](size_t index, unsigned shift) {
    // The middle of the values that have the received bits.
    const uint64_t value = (2 * reader.read_field(kPrimeBits - shift) + 1) << shift >> 1;
    batch[index] = static_cast<double>(static_cast<int64_t>(value));
  });
  transform_batch(0, Scaling::kDivideByDegree, batch);
  return batch;
}

uint64_t distribute_lanes(std::span<const double> batch, ring::Range indices, std::vector<FloatArray>& polynomials) {
  uint64_t checksum = 0;
  for (size_t index = indices.begin; index < indices.end; ++index) {
    polynomials[index] = FloatArray(batch.size() / kLaneCount);
    extract_lane(batch, index - indices.begin, polynomials[index].data());
    checksum += ring::compute_array_checksum(polynomials[index]);
  }
  return checksum;
}

}  // namespace twinfer::lattice
