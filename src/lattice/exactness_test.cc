#include <gtest/gtest.h>

#include "lattice/noise.h"
#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "ring/testing/targets.h"

namespace twinfer::lattice::testing {
namespace {

size_t count_wrong_outputs(const Network& network, const std::shared_ptr<const TripleScheme>& scheme, WeightKind kind,
                           uint64_t seed) {
  if (scheme->layout.has_short_fractions) {
    return ShortLocalPair(network, scheme, kind, seed).count_wrong_outputs();
  }
  return scheme->layout.word_bits == 32 ? LocalPair(network, scheme, kind, seed).count_wrong_outputs()
                                        : BasicLocalPair<uint64_t>(network, scheme, kind, seed).count_wrong_outputs();
}

size_t count_wrong_outputs(const Network& network, const Parameters& parameters, WeightKind kind = WeightKind::kExtreme,
                           uint64_t seed = 1) {
  const auto scheme = network.create_scheme(parameters);
  for (const double bound : bound_noise(scheme->layout)) {
    EXPECT_LT(bound, kMaxNoise);
  }
  return count_wrong_outputs(network, scheme, kind, seed);
}

// Generates triples with a precision that `modify` has changed.
size_t count_wrong_outputs_with_precision(const Network& network, const Parameters& parameters,
                                          const std::function<void(Precision&)>& modify) {
  return count_wrong_outputs(network, modify_precision(*network.create_scheme(parameters), modify),
                             WeightKind::kExtreme, 1);
}

Network create_concatenation(size_t part_count, bool repeats_one_part) {
  Network network;
  std::vector<size_t> parts;
  while (parts.size() < part_count) {
    parts.push_back(repeats_one_part && !parts.empty() ? parts.front() : network.add_opening({8, 8, 4}));
  }
  network.add_layer(parts, 32, {}, 28);
  return network;
}

struct NamedNetwork {
  const char* name;
  Network network;
};

std::vector<NamedNetwork> list_networks() {
  Network two_widths = create_single_layer({14, 14, 40}, 20, create_window(3, 2, 1), 12);
  two_widths.add_layer({0}, 3, create_window(1, 2), 29);
  Network wide_and_narrow = create_single_layer({14, 14, 40}, 20, create_window(3, 2, 1), 12);
  wide_and_narrow.add_layer({0}, 3, create_window(1, 2), 36);
  wide_and_narrow.add_layer({wide_and_narrow.add_opening({3, 3, 2})}, 3, {}, 5);
  return {{"Stem", create_single_layer({100, 90, 1}, 8, create_window(7, 2, 3), 25)},
          {"FullTile", create_single_layer({56, 56, 10}, 17, create_window(3, 1, 1), 28)},
          {"TwoWidths", two_widths},
          {"InterleavedChannels", create_single_layer({7, 7, 300}, 9, create_window(3, 1, 1), 32)},
          {"Depthwise", create_single_layer({30, 30, 20}, 20, create_window(3, 2, 1), 25, 20)},
          {"DilatedGroups", create_single_layer({101, 67, 6}, 4, create_window(3, 3, 1, 2), 31, 2)},
          {"FullyConnected", create_single_layer({1, 1, 512}, 3, {}, 32)},
          {"CoveringWindow", create_single_layer({72, 72, 2}, 3, create_window(72), 30)},
          {"Dilation36", create_single_layer({40, 40, 2}, 3, create_window(3, 1, 36, 36), 30)},
          {"OutputsInPadding", create_single_layer({2, 2, 3}, 2, create_window(1, 9, 20), 30)},
          {"OneBitRing", create_single_layer({5, 5, 3}, 2, create_window(3), 1)},
          {"WideAndNarrow", wide_and_narrow},
          {"WidestRing", create_single_layer({7, 7, 3072}, 17, {}, kMaxRingBits)},
          {"WideDepthwise", create_single_layer({30, 30, 20}, 20, create_window(7, 1, 3), kMaxRingBits, 20)},
          {"WideTiles", create_single_layer({100, 90, 3}, 8, create_window(3, 2, 1), 33)}};
}

class LayerKindTest : public ::testing::TestWithParam<size_t> {};

TEST_P(LayerKindTest, IsExactWithBothParameterSets) {
  const Network network = list_networks()[GetParam()].network;
  EXPECT_EQ(count_wrong_outputs(network, kStandardParameters), 0U);
  EXPECT_EQ(count_wrong_outputs(network, kSmallParameters, WeightKind::kUniform), 0U);
}

TEST_P(LayerKindTest, IsExactWithDeclaredNorms) {
  const Network network = declare_norms(list_networks()[GetParam()].network, 34);
  const Layout layout = network.create_scheme(kStandardParameters)->layout;
  EXPECT_EQ(layout.has_short_fractions, layout.word_bits == 32);
  if (layout.has_short_fractions) {
    EXPECT_EQ(count_wrong_outputs(network, kStandardParameters), 0U);
    EXPECT_EQ(count_wrong_outputs(network, kSmallParameters, WeightKind::kUniform), 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, LayerKindTest, ::testing::Range<size_t>(0, list_networks().size()),
                         [](const auto& info) { return list_networks()[info.param].name; });

TEST(ExactnessTest, RandomNetworksAreExact) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Parameters parameters{.degree = size_t{16} << (seed % 3 * 2), .task_duration_ns = 1 + seed * 1000};
    ASSERT_EQ(count_wrong_outputs(create_random_network(seed), parameters,
                                  seed % 2 == 0 ? WeightKind::kUniform : WeightKind::kExtreme, seed),
              0U)
        << "seed " << seed;
  }
}

TEST(ExactnessTest, RandomWideNetworksAreExactOnEveryTarget) {
  size_t wide_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Network network = create_random_network(seed, kMaxRingBits);
    const auto scheme =
        network.create_scheme({.degree = size_t{16} << (seed % 3 * 2), .task_duration_ns = 1 + seed * 1000});
    if (scheme->layout.word_bits == 32) {
      continue;
    }
    const auto create_pair = [&] {
      return BasicLocalPair<uint64_t>(network, scheme, seed % 2 == 0 ? WeightKind::kUniform : WeightKind::kExtreme,
                                      seed);
    };
    ASSERT_EQ(create_pair().count_wrong_outputs(), 0U) << "seed " << seed;
    if (++wide_count <= 5) {
      const auto expected = create_pair().generate_triples();
      ring::testing::for_each_target(
          [&] { EXPECT_TRUE(create_pair().generate_triples() == expected) << "seed " << seed; });
    }
  }
  EXPECT_GE(wide_count, 40);
}

TEST(ExactnessTest, FoldedOpeningsAreExactInBothSchemes) {
  size_t folded_count = 0;
  for (uint32_t seed = 0; seed < 120; ++seed) {
    const ring::WindowAxis rows{1 + seed % 7, 1 + seed % 4, 1, seed % 5};
    const ring::WindowAxis columns{1 + seed / 7 % 5, 1 + seed / 4 % 3, 1, seed / 3 % 4};
    Network network = create_single_layer({12, 24, 1 + seed % 3}, 17, {rows, columns}, 26 + seed % 11);
    // The second part has a further use, with another stride.
    network.add_layer({network.add_opening({12, 24, 2}), 0}, 3, {{2, rows.stride, 1, 1}, {3, columns.stride}}, 20);
    network.add_layer({1}, 2, create_window(1, 5), 20);
    const Layout layout = network.create_scheme(kSmallParameters)->layout;
    folded_count += layout.openings[0].fold.get_pixel_count() > 1 ? 1 : 0;
    ASSERT_EQ(count_wrong_outputs(declare_norms(network, seed % 2 * 30), kSmallParameters, WeightKind::kUniform), 0U)
        << "seed " << seed;
  }
  EXPECT_GT(folded_count, 80U);
  EXPECT_EQ(create_resnet18(27).create_scheme(kStandardParameters)->layout.openings[0].get_tile_count(), 4U);
}

TEST(ExactnessTest, ARingAboveTheLimitIsRefused) {
  const Network network = create_single_layer({1, 1, 1}, 1, {}, kMaxRingBits + 1);
  const auto scheme = create_triple_scheme(kStandardParameters, network.layers, network.openings);
  ASSERT_FALSE(scheme.is_ok());
  EXPECT_EQ(scheme.get_error().message, "a convolution has a ring of 39 bits, and the limit is 38");
}

TEST(ExactnessTest, OneMaskServesManyBundles) {
  const Network network = create_random_network(5);
  LocalPair pair(network, network.create_scheme(kSmallParameters), WeightKind::kUniform, 1);
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_EQ(pair.count_wrong_outputs(), 0U);
  }
}

TEST(ExactnessTest, EveryTargetGivesTheSameTriples) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Network network = create_random_network(seed);
    const auto generate_triples = [&] {
      return LocalPair(network, network.create_scheme(kSmallParameters), WeightKind::kExtreme, seed).generate_triples();
    };
    const auto expected = generate_triples();
    ring::testing::for_each_target([&] { EXPECT_TRUE(generate_triples() == expected) << "seed " << seed; });
  }
}

TEST(NoiseTest, FiveFewerFractionBitsGiveWrongOutputs) {
  for (const unsigned ring_bits : {32U, kMaxRingBits}) {
    const Network network = create_single_layer({7, 7, 64}, 16, create_window(3, 1, 1), ring_bits);
    EXPECT_EQ(count_wrong_outputs_with_precision(network, kStandardParameters, [](Precision&) {}), 0U);
    EXPECT_GT(count_wrong_outputs_with_precision(network, kStandardParameters,
                                                 [](Precision& precision) { precision.fraction_bits -= 5; }),
              0U)
        << ring_bits << " bits";
  }
}

TEST(NoiseTest, SixFewerKeyBitsGiveWrongOutputs) {
  const Network network = create_single_layer({7, 7, 64}, 16, create_window(3, 1, 1), 26);
  EXPECT_GE(network.create_scheme(kStandardParameters)->layout.openings[0].precision.dropped_key_bits, 10U);
  EXPECT_EQ(count_wrong_outputs(network, kStandardParameters), 0U);
  EXPECT_GT(count_wrong_outputs_with_precision(network, kStandardParameters,
                                               [](Precision& precision) { precision.dropped_key_bits += 6; }),
            0U);
}

TEST(NoiseTest, ConcatenatedPartsShareOneBudget) {
  const auto get_fraction_bits = [](const Network& network) {
    return network.create_scheme(kSmallParameters)->layout.openings[0].precision.fraction_bits;
  };
  const unsigned single_part_bits = get_fraction_bits(create_concatenation(1, false));
  for (const size_t part_count : {64, 256}) {
    const Network network = create_concatenation(part_count, false);
    EXPECT_EQ(count_wrong_outputs(network, kSmallParameters), 0U);
    EXPECT_EQ(get_fraction_bits(network), single_part_bits + (part_count == 64 ? 3 : 4));
  }
  EXPECT_GT(
      count_wrong_outputs_with_precision(create_concatenation(256, false), kSmallParameters,
                                         [&](Precision& precision) { precision.fraction_bits = single_part_bits; }),
      0U);
  // The errors of a repeated part are correlated, so its deviations add up and not its variances.
  EXPECT_EQ(get_fraction_bits(create_concatenation(64, true)), single_part_bits + 6);
  EXPECT_EQ(count_wrong_outputs(create_concatenation(64, true), kSmallParameters), 0U);
}

TEST(NoiseTest, SummedLayersShareOneBudget) {
  constexpr uint32_t kLayerCount = 64;
  const unsigned single_layer_bits =
      create_concatenation(1, false).create_scheme(kSmallParameters)->layout.openings[0].precision.fraction_bits;
  for (const bool shares_opening : {false, true}) {
    Network network;
    while (network.layers.size() < kLayerCount) {
      const size_t opening_index = shares_opening && !network.layers.empty() ? 0 : network.add_opening({8, 8, 4});
      network.add_layer({opening_index}, 32, {}, 28);
      network.layers.back().sum_layer_index = kLayerCount - 1;
    }
    network.layers.back().sum_layer_index.reset();
    EXPECT_EQ(network.create_scheme(kSmallParameters)->layout.openings[0].precision.fraction_bits,
              single_layer_bits + (shares_opening ? 6 : 3));
    EXPECT_EQ(count_wrong_outputs(network, kSmallParameters), 0U);
  }
}

TEST(NoiseTest, LongSumsOf32BitsAreExact) {
  const Network network = create_single_layer({2, 2, 1 << 16}, 8, create_window(2), 32);
  EXPECT_TRUE(network.create_scheme(kStandardParameters)->layout.openings[0].precision.is_split);
  EXPECT_EQ(count_wrong_outputs(network, kStandardParameters), 0U);
}

TEST(NoiseTest, TheLongestValidSumFitsTheBudget) {
  const Network network = create_single_layer({8, 8, 1 << 20}, 4, create_window(8), 32);
  EXPECT_LT(bound_noise(network.create_scheme(kStandardParameters)->layout)[0], kMaxNoise);
}

bool has_short_fractions(const Network& network) {
  return network.create_scheme(kStandardParameters)->layout.has_short_fractions;
}

TEST(ShortFractionsTest, RandomNetworksAreExact) {
  size_t short_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Parameters parameters{.degree = size_t{16} << (seed % 3 * 2), .task_duration_ns = 1 + seed * 1000};
    const Network network = declare_norms(create_random_network(seed), 8 + seed % 43);
    short_count += network.create_scheme(parameters)->layout.has_short_fractions ? 1 : 0;
    ASSERT_EQ(count_wrong_outputs(network, parameters, WeightKind::kUniform, seed), 0U) << "seed " << seed;
  }
  EXPECT_GT(short_count, 270U);
}

// Products of up to 52 bits and wider ones take different instructions.
TEST(ShortFractionsTest, DenseWindowsAreExactAndEqualOnEveryTarget) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    const uint32_t channel_count = 8 + seed % 5 * 8;
    Network network =
        create_single_layer({5 + seed, 28 - seed, channel_count}, seed % 4 == 0 ? channel_count : 19,
                            create_window(3, 1, seed % 3), 28 + seed % 5, seed % 4 == 0 ? channel_count : 1);
    network.add_layer({0}, 3, {}, 20);
    network = declare_norms(network, 23 + seed);
    const auto scheme =
        network.create_scheme({.degree = size_t{64} << (seed % 3 * 2), .task_duration_ns = 1 + seed * 9000});
    ASSERT_TRUE(scheme->layout.has_dense_window(scheme->layout.panels[0]));
    const auto create_pair = [&] { return ShortLocalPair(network, scheme, WeightKind::kUniform, seed); };
    ASSERT_EQ(create_pair().count_wrong_outputs(), 0U) << "seed " << seed;
    if (seed % 3 == 1) {
      const auto expected = create_pair().generate_triples();
      ring::testing::for_each_target(
          [&] { EXPECT_TRUE(create_pair().generate_triples() == expected) << "seed " << seed; });
    }
  }
}

TEST(ShortFractionsTest, FewerFractionBitsOrKeyBitsGiveWrongOutputs) {
  const Network network = declare_norms(create_single_layer({14, 14, 64}, 16, create_window(3, 1, 1), 27), 20);
  EXPECT_EQ(network.create_scheme(kStandardParameters)->layout.openings[0].precision.fraction_bits, 15U);
  EXPECT_EQ(count_wrong_outputs(network, kStandardParameters), 0U);
  EXPECT_GT(count_wrong_outputs_with_precision(network, kStandardParameters,
                                               [](Precision& precision) { precision.fraction_bits -= 4; }),
            0U);
  EXPECT_GT(count_wrong_outputs_with_precision(network, kStandardParameters,
                                               [](Precision& precision) { precision.dropped_key_bits += 4; }),
            0U);
}

// Equal weights of a tensor's uses add up before they multiply its rounding errors.
TEST(ShortFractionsTest, RepeatedUsesWithEqualWeightsAreExact) {
  constexpr uint32_t kUseCount = 64;
  for (const bool is_sum : {false, true}) {
    Network network;
    const size_t opening_index = network.add_opening({64, 64, 1});
    while (network.layers.size() < (is_sum ? kUseCount : 1)) {
      network.add_layer(std::vector(is_sum ? 1 : kUseCount, opening_index), 1, {}, 28);
      network.layers.back().sum_layer_index = kUseCount - 1;
    }
    network.layers.back().sum_layer_index.reset();
    network = declare_norms(network, 21);
    EXPECT_TRUE(has_short_fractions(network));
    EXPECT_EQ(count_wrong_outputs(network, kSmallParameters), 0U) << "is_sum " << is_sum;
  }
}

TEST(ShortFractionsTest, ManyPartsGetLongerKeys) {
  const auto get_dropped_bits = [](size_t part_count) {
    const auto scheme = declare_norms(create_concatenation(part_count, false), 20).create_scheme(kStandardParameters);
    EXPECT_TRUE(scheme->layout.has_short_fractions);
    return scheme->layout.openings[0].precision.dropped_key_bits;
  };
  EXPECT_EQ(get_dropped_bits(1) - get_dropped_bits(256), 4U);
  EXPECT_EQ(count_wrong_outputs(declare_norms(create_concatenation(256, false), 20), kSmallParameters), 0U);
}

TEST(ShortFractionsTest, ALargeOrUndeclaredNormTakesTheOtherScheme) {
  const Network network = create_single_layer({14, 14, 8}, 16, create_window(3, 1, 1), 32);
  for (const unsigned squared_norm_bits : {48U, 49U}) {
    EXPECT_EQ(has_short_fractions(declare_norms(network, squared_norm_bits)), squared_norm_bits == 48);
    EXPECT_EQ(count_wrong_outputs(declare_norms(network, squared_norm_bits), kStandardParameters), 0U);
  }
  Network partly_declared = declare_norms(network, 20);
  partly_declared.add_layer({0}, 1, {}, 8);
  EXPECT_FALSE(has_short_fractions(partly_declared));
}

}  // namespace
}  // namespace twinfer::lattice::testing
