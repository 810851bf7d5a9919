// Mistakes that leave every triple exact.
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "base/testing/failed_check.h"
#include "lattice/bit_stream.h"
#include "lattice/polynomial_kernels.h"
#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "lattice/testing/reference_polynomials.h"
#include "ring/testing/targets.h"

namespace twinfer::lattice::testing {
namespace {

using twinfer::testing::SeededRandom;

// The keys then have the format of digests, in which zero bytes are the polynomial 0.
std::shared_ptr<const TripleScheme> create_scheme_with_whole_keys(const Network& network,
                                                                  const Parameters& parameters) {
  return modify_precision(*network.create_scheme(parameters),
                          [](Precision& precision) { precision.dropped_key_bits = 0; });
}

// A party that has written its digests.
struct Writer {
  Writer(const Network& network, const Parameters& parameters, uint64_t seed)
      : Writer(network, network.create_scheme(parameters), seed) {}
  Writer(const Network& network, std::shared_ptr<const TripleScheme> network_scheme, uint64_t seed)
      : scheme(std::move(network_scheme)),
        random(seed),
        weights(generate_weights(network, WeightKind::kUniform, random)),
        party(scheme, {}, random),
        digests(party.write_digests(create_weight_source(weights))) {}

  std::shared_ptr<const TripleScheme> scheme;
  SeededRandom random;
  Tensors weights;
  LocalParty party;
  Transcript digests;
};

// Several tiles, openings, parts of a concatenation, parts of a window, and panels.
Network create_mixed_network() {
  Network network = create_single_layer({19, 19, 20}, 20, create_window(5, 1, 2), 24);
  network.add_layer({0, network.add_opening({19, 19, 3}), 0}, 9, {}, 20);
  return network;
}

// Counts the coefficients of `digest` that are not the rounding of `expected`. Errors and the kernel's float64
// arithmetic move one in about 2^33.
size_t count_differences(const std::vector<uint64_t>& digest, const Polynomial& expected) {
  size_t count = 0;
  for (size_t index = 0; index < expected.size(); ++index) {
    count += digest.at(index) != switch_modulus(expected[index]) ? 1 : 0;
  }
  return count;
}

TEST(SecrecyTest, MessagesDoNotDependOnReceivedBytes) {
  const auto list_messages = [](uint64_t partner_seed) {
    Writer writer(create_mixed_network(), kSmallParameters, 1);
    SeededRandom partner_random(partner_seed);
    const auto generate_bytes = [&](size_t byte_count) {
      Transcript bytes(byte_count, 0xff);
      partner_random.fill_bytes(std::span(bytes).first(partner_seed == 0 ? 0 : byte_count));
      return bytes;
    };
    writer.party.read_digests(generate_bytes(writer.digests.size()));
    std::vector<Transcript> messages;
    while (messages.size() < 2) {
      messages.push_back(writer.party.write_bundle(writer.random));
      writer.party.read_bundle(generate_bytes(messages.back().size()), true);
    }
    return messages;
  };
  EXPECT_TRUE(list_messages(0) == list_messages(1));
}

TEST(SecrecyTest, NoWriteTaskWaitsForAReceivedValue) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto scheme = create_random_network(seed).create_scheme(kSmallParameters);
    for (const Schedule* schedule : {&scheme->mask_schedule, &scheme->bundle_schedule}) {
      for (const Task& task : schedule->tasks) {
        for (const uint32_t index : task.dependencies) {
          ASSERT_TRUE(task.kind != TaskKind::kWrite || schedule->tasks[index].kind == TaskKind::kWrite);
        }
      }
    }
  }
}

// Why no guard bit may be sent unmasked. supply/two_party_source/triple_jobs_test.cc checks the bits that are sent.
TEST(SecrecyTest, ACraftedDigestTurnsGuardBitsIntoMaskBits) {
  const Network network = create_single_layer({64, 64, 1}, 1, {}, 25);
  Writer writer(network, create_scheme_with_whole_keys(network, kStandardParameters), 1);
  writer.party.read_digests(craft_digest(writer.party.get_mask(), 7));
  Transcript received(writer.party.write_bundle(writer.random).size());
  const LocalTriples triples = writer.party.read_bundle(received, false);
  // Zero bytes are the fraction -1/2, and half an odd weight inverts every guard bit.
  size_t equal_count = 0;
  for (size_t index = 0; index < triples.masks[0].size(); ++index) {
    equal_count += ((triples.masks[0][index] >> 7 ^ writer.weights[0][0]) & 1) == triples.guard_bits[0][index] ? 1 : 0;
  }
  EXPECT_GT(equal_count, triples.masks[0].size() * 99 / 100);
}

TEST(SecrecyTest, EveryDigestAndKeyHasItsOwnSecret) {
  const auto scheme = create_scheme_with_whole_keys(create_mixed_network(), kSmallParameters);
  SeededRandom random(1);
  // Without weights, two digests or keys are equal if their secrets are.
  std::set<std::vector<uint64_t>> polynomials;
  size_t count = 0;
  const auto add_polynomials = [&](const Schedule& schedule, const Transcript& transcript) {
    for (const std::vector<uint64_t>& polynomial : parse_digests(*scheme, schedule, transcript)) {
      polynomials.insert(polynomial);
      ++count;
    }
  };
  for (size_t mask_index = 0; mask_index < 2; ++mask_index) {
    LocalParty party(scheme, {}, random);
    add_polynomials(scheme->mask_schedule, party.write_digests([](size_t, size_t, std::span<uint32_t> words) {
      std::ranges::fill(words, 0);
    }));
    // Each bundle is dropped before the next one starts.
    for (size_t bundle_index = 0; bundle_index < 3; ++bundle_index) {
      add_polynomials(scheme->bundle_schedule, party.write_bundle(random));
    }
  }
  EXPECT_GT(scheme->layout.key_count, kLaneCount);
  EXPECT_GT(count, 2 * (20 + 3 * 9) + 6 * scheme->layout.key_count);
  EXPECT_EQ(polynomials.size(), count);
}

TEST(SecrecyDeathTest, ADigestCannotBeWrittenTwice) {
  const Network network = create_single_layer({1, 1, 1}, 1, {}, 8);
  Writer writer(network, kSmallParameters, 1);
  TWINFER_EXPECT_FAILED_CHECK(writer.party.write_digests(create_weight_source(writer.weights)), "blinding_secrets");
}

TEST(SecrecyTest, ADigestHasTheWeightsAndTheBlindingTerm) {
  const Writer writer(create_single_layer({8, 8, 1}, 3, {}, 32), kSmallParameters, 1);
  const MaskWriter& mask = writer.party.get_mask();
  const auto digests = parse_digests(*writer.scheme, writer.scheme->mask_schedule, writer.digests);
  for (size_t channel = 0; channel < 3; ++channel) {
    const Polynomial secret = select_lane(mask.get_blinding_secrets(0, 0), channel);
    EXPECT_GT(std::ranges::count(secret, 1), 5);
    Polynomial expected = multiply_polynomials(get_public_polynomial(mask, 0, 0), secret);
    const auto weight = static_cast<Coefficient>(static_cast<int32_t>(writer.weights[0][channel]));
    std::ranges::transform(expected, get_public_polynomial(mask, 1, 0), expected.begin(),
                           [&](Coefficient sum, Coefficient value) { return sum + weight * value; });
    EXPECT_EQ(count_differences(digests[channel], expected), 0U);
  }
}

// An error changes a digest's coefficient with probability 2^-48, so this test puts the sums at a rounding boundary.
TEST(SecrecyTest, ADigestHasItsError) {
  constexpr size_t kDegree = 16;
  constexpr size_t kBatchSize = kDegree * kLaneCount;
  SeededRandom random(1);
  const Sampler sampler(random);
  std::vector<uint64_t> words(kBatchSize);
  sampler.sample_digest_errors(0, words);
  // The digests of the constant polynomial `value` times weights that are all 1, with a_0 = 0.
  const auto compute_digests = [&](Coefficient value) {
    std::array<std::vector<double>, 2> limbs;
    for (size_t index = 0; index < 2 * kLimbCount; ++index) {
      std::vector<double> batch(kBatchSize);
      batch[0] = get_limb(value, index % kLimbCount);
      transform_batch(index / kLimbCount, Scaling::kDivideByDegree, batch);
      limbs[index / kLimbCount].insert(limbs[index / kLimbCount].end(), kDegree, batch[0]);
    }
    DigestSum sum(kBatchSize);
    sum.add_product({limbs[0], limbs[1]}, [](std::span<double> batch) { std::ranges::fill(batch, 1); });
    const std::vector<double> zeros(kLimbCount * kDegree);
    Transcript message(kBatchSize * kPrimeBits / 8);
    std::move(sum).write_digests({zeros, zeros}, sampler, 0, message);
    BitReader reader(message);
    std::vector<uint64_t> digests(kBatchSize);
    std::ranges::generate(digests, [&] { return reader.read_field(kPrimeBits); });
    return digests;
  };
  ring::testing::for_each_target([&] {
    // The smallest value whose first coefficient rounds to 1.
    uint64_t boundary = 0;
    for (uint64_t step = uint64_t{1} << kPrimeBits; step > 0; step /= 2) {
      boundary += compute_digests(boundary + step + kMaxError)[0] == 0 ? step : 0;
    }
    const std::vector<uint64_t> digests = compute_digests(boundary + kMaxError + 1);
    for (size_t index = 0; index < kBatchSize; ++index) {
      EXPECT_EQ(digests[index], get_error(words[index]) >= get_error(words[0]) ? 1U : 0U) << "index " << index;
    }
  });
}

// An error changes a fraction with probability 2^-15 at the largest precision, and 2^-38 at a typical one.
TEST(SecrecyTest, KeysAndFractionsHaveTheirSecretAndErrors) {
  constexpr size_t kDegree = 16;
  constexpr size_t kChannelCount = 128;
  constexpr unsigned kRingBits = 32;
  constexpr unsigned kFractionBits = 51;
  constexpr unsigned kDroppedBits = kModulusBits - kRingBits - kFractionBits;
  const Network network = create_single_layer({kDegree, 256, kChannelCount}, 1, {}, kRingBits);
  const auto scheme = modify_precision(*network.create_scheme({.degree = kDegree, .task_duration_ns = 1'000'000}),
                                       [](Precision& precision) {
                                         precision.fraction_bits = kFractionBits;
                                         precision.dropped_key_bits = 0;
                                       });
  SeededRandom random(1);
  LocalParty party(scheme, {}, random);
  party.write_digests([](size_t, size_t, std::span<uint32_t> words) { std::ranges::fill(words, 0); });
  std::array<SeededRandom, 2> bundle_randoms{SeededRandom(2), SeededRandom(2)};
  const Transcript transcript = party.write_bundle(bundle_randoms[0]);
  const Sampler sampler(bundle_randoms[1]);

  const auto keys = parse_digests(*scheme, scheme->bundle_schedule, transcript);
  std::vector<Polynomial> secrets;
  for (std::array<int8_t, kDegree * kLaneCount> batch{}; secrets.size() < keys.size();) {
    sampler.sample_secrets(secrets.size() / kLaneCount, batch);
    secrets.push_back(select_lane(batch, secrets.size() % kLaneCount));
    ASSERT_EQ(count_differences(keys[secrets.size() - 1],
                                multiply_polynomials(get_public_polynomial(party.get_mask(), 0, 0), secrets.back())),
              0U);
  }
  std::vector<Polynomial> polynomials;
  while (polynomials.size() < kChannelCount) {
    polynomials.push_back(
        get_public_polynomial(party.get_mask(), 1 + polynomials.size() / kLaneCount, polynomials.size() % kLaneCount));
  }
  size_t changed_count = 0;
  Bytes message = transcript;
  for (const Step& step : scheme->bundle_schedule.steps) {
    BitReader reader(message);
    message = message.subspan(step.message_byte_count);
    if (step.kind != StepKind::kExchangeSamples) {
      continue;
    }
    std::array<uint64_t, kDegree * kLaneCount> words{};
    sampler.sample_tile_errors(step.part_index, step.range.begin, words);
    std::array<Polynomial, kLaneCount> products;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      products[lane] =
          multiply_polynomials(polynomials[step.range.begin * kLaneCount + lane], secrets[step.part_index]);
    }
    const auto round_sample = [](Coefficient value) {
      const auto bits = static_cast<uint64_t>((value + (Coefficient{1} << (kDroppedBits - 1))) >> kDroppedBits);
      return (bits + (uint64_t{1} << (kFractionBits - 1))) % (uint64_t{1} << kFractionBits);
    };
    for (size_t index = 0; index < words.size(); ++index) {
      const Coefficient product = products[index % kLaneCount][index / kLaneCount];
      const uint64_t fraction = reader.read_field(kFractionBits);
      ASSERT_EQ(fraction, round_sample(product + static_cast<Coefficient>(get_error(words[index]))));
      changed_count += fraction != round_sample(product) ? 1 : 0;
    }
  }
  EXPECT_GT(changed_count, 2U);
}

// Expects each count within 6 deviations of its mean.
void expect_distribution(const std::map<int, size_t>& counts, size_t total_count,
                         const std::function<double(int)>& get_probability) {
  for (const auto& [value, count] : counts) {
    const double mean = static_cast<double>(total_count) * get_probability(value);
    EXPECT_GT(mean, 0) << "value " << value;
    EXPECT_NEAR(static_cast<double>(count), mean, 6 * std::sqrt(mean) + 2) << "value " << value;
  }
}

TEST(SamplerTest, SecretsAreUniformAndIndependent) {
  // Values this far apart come from one byte.
  constexpr size_t kStride = 200'000;
  SeededRandom random(1);
  std::vector<int8_t> values(5 * kStride);
  Sampler(random).sample_secrets(0, values);
  EXPECT_TRUE(std::ranges::all_of(values, [](int8_t value) { return value >= -1 && value <= 1; }));
  for (const auto& [index_step, digit_step] : {std::pair<size_t, size_t>{1, kStride}, {5, 1}}) {
    std::map<int, size_t> counts;
    for (size_t index = 0; index < kStride; ++index) {
      int number = 0;
      for (size_t digit = 0; digit < 5; ++digit) {
        number = 3 * number + values[index * index_step + digit * digit_step];
      }
      ++counts[number];
    }
    EXPECT_EQ(counts.size(), 243U);
    expect_distribution(counts, kStride, [](int) { return 1.0 / 243; });
  }
}

TEST(SamplerTest, ErrorsAreBinomialAndEachStreamDiffers) {
  SeededRandom random(1);
  const Sampler sampler(random);
  std::map<int, size_t> counts;
  std::set<uint64_t> first_words;
  std::vector<uint64_t> words(1 << 15);
  for (size_t index = 0; index < 12; ++index) {
    index < 3 ? sampler.sample_digest_errors(index, words)
              : sampler.sample_tile_errors(index / 3 - 1, index % 3, words);
    first_words.insert(words[0]);
    for (const uint64_t word : words) {
      ++counts[get_error(word)];
    }
  }
  EXPECT_EQ(first_words.size(), 12U);
  expect_distribution(counts, 12 * words.size(), [](int error) {
    return std::ldexp(std::tgamma(43) / std::tgamma(22 + error) / std::tgamma(22 - error), -42);
  });
}

TEST(SecrecyTest, EitherNonceAndTheMaskChangeEveryPublicPolynomial) {
  const auto scheme = create_mixed_network().create_scheme(kSmallParameters);
  const std::vector<uint8_t> nonce{1, 2};
  const std::vector<uint8_t> short_nonce{1};
  const std::vector<uint8_t> long_nonce{2, 1, 2};
  std::set<double> values;
  size_t count = 0;
  for (const PublicSeed& seed :
       {derive_public_seed(nonce, nonce, {}), derive_public_seed(short_nonce, nonce, {}),
        derive_public_seed(nonce, short_nonce, {}), derive_public_seed(short_nonce, long_nonce, {}),
        derive_public_seed(nonce, nonce, {{1}})}) {
    PublicPolynomials polynomials(scheme->layout, seed);
    for (size_t index = kLaneCount - 1; index < kLaneCount + scheme->layout.polynomial_count; ++index) {
      polynomials.expand_batch(index / kLaneCount);
      const size_t lane = index < kLaneCount ? 0 : index % kLaneCount;
      const std::span<const double> evaluations = polynomials.get_polynomial(index / kLaneCount, lane)[0];
      values.insert(evaluations.begin(), evaluations.end());
      count += evaluations.size();
    }
  }
  EXPECT_EQ(values.size(), count);
}

TEST(SecrecyTest, AUniformSampleGivesAnExactlyUniformMaskAndFraction) {
  constexpr unsigned kRingBits = 3;
  constexpr unsigned kFractionBits = 4;
  constexpr unsigned kValueBits = kRingBits + kFractionBits + 2;
  constexpr size_t kCount = size_t{1} << kValueBits;
  ring::testing::for_each_target([&] {
    // For any fixed low bits, the top bits take every value once.
    for (const Coefficient low_bits : {Coefficient{0}, kModulusMask >> kValueBits, Coefficient{0x123456789abcdef}}) {
      std::vector<double> limbs;
      limbs.reserve(kLimbCount * kCount);
      for (size_t index = 0; index < kLimbCount * kCount; ++index) {
        limbs.push_back(
            get_limb(Coefficient{index % kCount} << (kModulusBits - kValueBits) | low_bits, index / kCount));
      }
      std::vector<uint64_t> words(kCount, 0xfedcba9876543210);
      std::vector<uint32_t> masks(kCount);
      split_samples(limbs, kRingBits, kFractionBits, words, masks);
      std::vector<size_t> counts(kCount / 4);
      for (size_t index = 0; index < kCount; ++index) {
        ++counts.at(words[index] << kRingBits | masks[index] % (1U << kRingBits));
      }
      EXPECT_EQ(counts, std::vector<size_t>(counts.size(), 4));
    }
  });
}

TEST(SecrecyTest, EveryBitOfAWideMaskIsBalanced) {
  const Network network = create_single_layer({16, 16, 16}, 1, create_window(3, 1, 1), kMaxRingBits);
  twinfer::testing::SeededRandom random(1);
  BasicLocalParty<uint64_t> party(network.create_scheme(kSmallParameters), {}, random);
  party.write_digests([](size_t, size_t, std::span<uint64_t> words) { std::ranges::fill(words, 0); });
  party.write_bundle(random);
  const std::span<const uint64_t> mask = party.get_bundle().get_input_mask(0);
  for (unsigned bit = 0; bit < kMaxRingBits; ++bit) {
    // Six deviations of 4,096 fair bits.
    const auto one_count = std::ranges::count_if(mask, [&](uint64_t word) { return (word >> bit & 1) != 0; });
    EXPECT_NEAR(static_cast<double>(one_count), 2048, 192) << "bit " << bit;
  }
}

TEST(SecrecyTest, EveryMaskBitVariesAlsoWhereNoWindowReadsIt) {
  Network network = create_single_layer({20, 14, 3}, 1, create_window(1, 2), 16);
  network.add_layer({network.add_opening({11, 11, 9})}, 1, create_window(2, 7), 16);
  network.add_layer({network.add_opening({2, 2, 1})}, 1, create_window(1, 9, 20), 16);
  Writer writer(network, kSmallParameters, 1);
  std::vector<std::vector<uint32_t>> first_masks;
  std::vector<std::vector<uint32_t>> changed_bits;
  for (size_t bundle_index = 0; bundle_index < 48; ++bundle_index) {
    writer.party.write_bundle(writer.random);
    for (size_t opening = 0; opening < network.openings.size(); ++opening) {
      const std::span<const uint32_t> mask = writer.party.get_bundle().get_input_mask(opening);
      if (bundle_index == 0) {
        first_masks.emplace_back(mask.begin(), mask.end());
        changed_bits.emplace_back(mask.size());
      }
      for (size_t index = 0; index < mask.size(); ++index) {
        changed_bits[opening][index] |= (mask[index] ^ first_masks[opening][index]) & 0xffff;
      }
    }
  }
  for (const std::vector<uint32_t>& bits : changed_bits) {
    EXPECT_EQ(bits, std::vector<uint32_t>(bits.size(), 0xffff));
  }
}

TEST(SecrecyTest, NoMaskRepeatsWithinABundle) {
  const Network network = create_single_layer({12, 12, 20}, 1, create_window(3, 1, 1), 32);
  Writer writer(network, kSmallParameters, 1);
  writer.party.write_bundle(writer.random);
  const std::span<const uint32_t> mask = writer.party.get_bundle().get_input_mask(0);
  EXPECT_EQ(std::set(mask.begin(), mask.end()).size(), mask.size());
}

}  // namespace
}  // namespace twinfer::lattice::testing
