// Mistakes that leave every triple with short fractions exact.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "lattice/bit_stream.h"
#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "lattice/testing/reference_polynomials.h"
#include "ring/testing/targets.h"

namespace twinfer::lattice::testing {
namespace {

using twinfer::testing::SeededRandom;

std::shared_ptr<const TripleScheme> create_short_scheme(const Network& network, const Parameters& parameters,
                                                        unsigned fraction_bits = 20) {
  return modify_precision(*declare_norms(network, 10).create_scheme(parameters),
                          [=](Precision& precision) { precision = {.fraction_bits = fraction_bits}; });
}

void clear_weights(size_t /*layer_index*/, size_t /*first_index*/, std::span<uint64_t> words) {
  std::ranges::fill(words, 0);
}

// From its definition.
Polynomial expand_polynomial(size_t degree, size_t batch_index, size_t lane) {
  std::vector<uint64_t> words(degree * kLaneCount);
  expand_public_seed({}, batch_index, {reinterpret_cast<uint8_t*>(words.data()), words.size() * sizeof(uint64_t)});
  Polynomial polynomial;
  for (size_t index = lane; index < words.size(); index += kLaneCount) {
    polynomial.push_back(words[index]);
  }
  return polynomial;
}

uint64_t round_to_top_bits(Coefficient value, unsigned bit_count) {
  return (static_cast<uint64_t>(value) + (uint64_t{1} << (63 - bit_count))) >> (64 - bit_count);
}

// Both servers may publish one version to several pairs, so the same W_i is digested many times.
TEST(ShortSecrecyTest, NoDigestOrKeyRepeatsForTheSameWeights) {
  Network network = create_single_layer({19, 19, 20}, 20, create_window(5, 1, 2), 24);
  network.add_layer({0, network.add_opening({19, 19, 3}), 0}, 9, {}, 20);
  const auto scheme = create_short_scheme(network, kSmallParameters);
  SeededRandom random(1);
  std::vector<std::vector<uint64_t>> polynomials;
  for (size_t load_index = 0; load_index < 2; ++load_index) {
    ShortLocalParty party(scheme, {}, random);
    std::ranges::move(parse_digests(*scheme, scheme->mask_schedule, party.write_digests(clear_weights)),
                      std::back_inserter(polynomials));
    for (size_t bundle_index = 0; bundle_index < 2; ++bundle_index) {
      std::ranges::move(parse_digests(*scheme, scheme->bundle_schedule, party.write_bundle(random)),
                        std::back_inserter(polynomials));
    }
  }
  // Errors change only the last bit.
  std::set<std::pair<uint64_t, uint64_t>> prefixes;
  for (const std::vector<uint64_t>& polynomial : polynomials) {
    prefixes.emplace(polynomial[0] >> 20, polynomial[1] >> 20);
  }
  EXPECT_GT(polynomials.size(), 2 * (20 + 3 * 9) + 4 * scheme->layout.key_count);
  EXPECT_EQ(prefixes.size(), polynomials.size());
}

// An error changes a coefficient of 50 bits with probability 2^-13.
TEST(ShortSecrecyTest, AShortDigestHasItsWeightsSecretAndErrors) {
  constexpr size_t kDegree = 16;
  constexpr size_t kChannelCount = 4096;
  const Network network = create_single_layer({4, 4, 1}, kChannelCount, {}, 32);
  const auto scheme = create_short_scheme(network, {.degree = kDegree, .task_duration_ns = 1'000'000});
  SeededRandom weight_random(2);
  const auto weights = generate_weights<uint64_t>(network, WeightKind::kUniform, weight_random);
  std::array<SeededRandom, 2> randoms{SeededRandom(1), SeededRandom(1)};
  ShortLocalParty party(scheme, {}, randoms[0]);
  const Sampler sampler(randoms[1]);
  const auto digests =
      parse_digests(*scheme, scheme->mask_schedule, party.write_digests(create_weight_source(weights)));
  const std::array polynomials{expand_polynomial(kDegree, 0, 0), expand_polynomial(kDegree, 1, 0)};
  size_t changed_count = 0;
  for (size_t channel = 0; channel < kChannelCount; ++channel) {
    std::array<int8_t, kDegree * kLaneCount> secrets{};
    std::array<uint64_t, kDegree * kLaneCount> words{};
    sampler.sample_secrets(channel / kLaneCount, secrets);
    sampler.sample_digest_errors(channel / kLaneCount, words);
    const Polynomial product = multiply_polynomials(polynomials[0], select_lane(secrets, channel % kLaneCount));
    for (size_t index = 0; index < kDegree; ++index) {
      const Coefficient sum = product[index] + weights[0][channel] * polynomials[1][index];
      const auto error = static_cast<Coefficient>(get_error(words[index * kLaneCount + channel % kLaneCount]));
      ASSERT_EQ(digests[channel][index], round_to_top_bits(sum + error, kPrimeBits));
      changed_count += digests[channel][index] != round_to_top_bits(sum, kPrimeBits) ? 1 : 0;
    }
  }
  EXPECT_GT(changed_count, 2U);
}

// With 62 of the 64 bits, the mask and the fraction show whether a sample is exactly a_j s + e.
TEST(ShortSecrecyTest, AShortSampleIsExactAndHasItsError) {
  constexpr unsigned kRingBits = 32;
  constexpr unsigned kFractionBits = 30;
  const auto scheme =
      create_short_scheme(create_single_layer({64, 64, 1}, 1, {}, kRingBits), kStandardParameters, kFractionBits);
  SeededRandom sampler_random(2);
  const Sampler sampler(sampler_random);
  std::vector<int8_t> secrets(kMaxDegree * kLaneCount);
  std::vector<uint64_t> words(secrets.size());
  sampler.sample_secrets(0, secrets);
  sampler.sample_tile_errors(0, 0, words);
  const Polynomial product = multiply_polynomials(expand_polynomial(kMaxDegree, 1, 0), select_lane(secrets, 0));
  ring::testing::for_each_target([&] {
    SeededRandom random(1);
    SeededRandom bundle_random(2);
    ShortLocalParty party(scheme, {}, random);
    party.write_digests(clear_weights);
    const Transcript transcript = party.write_bundle(bundle_random);
    BitReader reader(Bytes(transcript).subspan(scheme->bundle_schedule.steps[0].message_byte_count));
    for (size_t index = 0; index < kMaxDegree; ++index) {
      const Coefficient sample = product[index] + static_cast<Coefficient>(get_error(words[index * kLaneCount]));
      const uint64_t integer_part = -party.get_bundle().get_input_mask(0)[index];
      ASSERT_EQ(integer_part << kFractionBits | reader.read_field(kFractionBits),
                round_to_top_bits(sample + (uint64_t{1} << (63 - kRingBits)), kRingBits + kFractionBits));
    }
  });
}

// The equal signs make one coefficient of each limb's product as large as it can be.
TEST(FourierKernelsTest, ProductsOfTheLargestLimbsAreExact) {
  const std::vector<int8_t> secrets(kMaxDegree * kLaneCount, 1);
  const std::vector<uint64_t> words(secrets.size(), uint64_t{1} << 31);
  ring::testing::for_each_target([&] {
    std::array<std::vector<double>, 3> spectra;
    spectra.fill(std::vector<double>(words.size()));
    transform_secrets(secrets, spectra[0]);
    std::vector<double> secret(kMaxDegree);
    extract_lane(spectra[0], 0, secret.data());
    transform_limbs(words, {0, 32}, 2.0 / kMaxDegree, spectra[1]);
    std::vector<uint64_t> product(words.size());
    add_products(spectra[1], secret, spectra[2], {product.data()});
    for (size_t index = 0; index < kMaxDegree; ++index) {
      ASSERT_EQ(product[index * kLaneCount], (kMaxDegree - 2 * (index + 1)) << 31);
    }
  });
}

// noise.cc assumes a deviation of 2^-51 times the root of the degree.
TEST(FourierKernelsTest, TheErrorOfAPartysProductsIsWithinItsBudget) {
  constexpr Limb kTopBits{14, 50};
  SeededRandom random(1);
  const Sampler sampler(random);
  std::array<std::vector<int8_t>, 2> secrets;
  std::array<std::vector<double>, 4> spectra;  // Of c, D, and of u and s.
  Polynomial expected(kMaxDegree);
  for (const size_t index : {0, 1}) {
    std::vector<uint64_t> words(kMaxDegree * kLaneCount);
    sampler.sample_digest_errors(index, words);
    Polynomial polynomial;
    for (size_t word_index = 0; word_index < words.size(); word_index += kLaneCount) {
      polynomial.push_back(words[word_index] &= ~uint64_t{0} << kTopBits.shift);
    }
    secrets[index].resize(words.size());
    sampler.sample_secrets(index, secrets[index]);
    spectra[index].resize(words.size());
    spectra[2 + index].resize(words.size());
    transform_limbs(words, kTopBits, 0x1p-49 / kMaxDegree, spectra[index]);
    transform_secrets(secrets[index], spectra[2 + index]);
    std::ranges::transform(multiply_polynomials(polynomial, select_lane(secrets[index], 0)), expected, expected.begin(),
                           [&](Coefficient term, Coefficient sum) { return index == 0 ? term : sum - term; });
  }
  std::array<std::vector<double>, 2> factors{std::vector<double>(kMaxDegree), std::vector<double>(kMaxDegree)};
  extract_lane(spectra[0], 0, factors[0].data());
  extract_lane(spectra[3], 0, factors[1].data());
  subtract_spectra(secrets[0], {factors[0], spectra[1], factors[1]}, 1, spectra[2]);
  double square_sum = 0;
  for (size_t index = 0; index < kMaxDegree / 2; ++index) {
    const double error = std::remainder(spectra[2][2 * index * kLaneCount], 1) -
                         std::ldexp(static_cast<double>(static_cast<int64_t>(expected[index])), -64);
    square_sum += std::pow(std::remainder(error, 1), 2);
  }
  EXPECT_LT(std::sqrt(square_sum / (kMaxDegree / 2.0)), 0x1p-45);
  EXPECT_GT(square_sum, 0);
}

}  // namespace
}  // namespace twinfer::lattice::testing
