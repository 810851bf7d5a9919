// Runs under Valgrind's Memcheck, as the CTest test lattice_constant_time_test. Seeds and weights count as
// uninitialized, so Memcheck reports every branch and address that depends on them or on a received value. Valgrind has
// no AVX-512.
#include <valgrind/memcheck.h>

#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "ring/testing/targets.h"

namespace twinfer::lattice::testing {
namespace {

class UndefinedRandom final : public RandomSource {
 public:
  void fill_bytes(MutableBytes output) override {
    random_.fill_bytes(output);
    VALGRIND_MAKE_MEM_UNDEFINED(output.data(), output.size());
  }

 private:
  twinfer::testing::SeededRandom random_{1};
};

template <typename Word, typename Scheme = UniformWeights<Word>>
void expect_constant_time(const Network& network, const std::shared_ptr<const TripleScheme>& scheme) {
  UndefinedRandom random;
  const auto weights = generate_weights<typename Scheme::WeightWord>(network, WeightKind::kUniform, random);
  BasicLocalParty<Word, Scheme> party(scheme, {}, random);
  party.read_digests(party.write_digests(create_weight_source(weights)));
  const auto triples = party.read_bundle(party.write_bundle(random), true);
  EXPECT_EQ(VALGRIND_COUNT_ERRORS, 0U);

  // Memcheck has followed the secrets to the results.
  for (const auto* tensors : {&triples.masks, &triples.shares, &triples.guard_bits}) {
    uint32_t undefined_bits = 0;
    EXPECT_EQ(VALGRIND_GET_VBITS(tensors->front().data(), &undefined_bits, sizeof(undefined_bits)), 1U);
    EXPECT_EQ(undefined_bits & 1, 1U);
  }
}

TEST(ConstantTimeTest, NoBranchOrAddressDependsOnASecret) {
  if (RUNNING_ON_VALGRIND == 0) {
    GTEST_SKIP() << "requires Valgrind";
  }
  Network network = create_single_layer({9, 9, 12}, 10, create_window(3, 1, 1), 32, 2);
  network.add_layer({0, network.add_opening({9, 9, 3})}, 3, create_window(9), 20);
  const Network wide_network = create_single_layer({9, 9, 12}, 10, create_window(3, 1, 1), kMaxRingBits, 2);
  Network short_network = network;
  short_network.add_layer({short_network.add_opening({5, 5, 8})}, 3, create_window(3, 1, 1), 32);
  short_network = declare_norms(short_network, 30);
  ring::testing::for_each_target([&] {
    for (const bool is_split : {false, true}) {
      const auto scheme = modify_precision(*network.create_scheme(is_split ? kSmallParameters : kStandardParameters),
                                           [&](Precision& precision) { precision.is_split = is_split; });
      expect_constant_time<uint32_t>(network, scheme);
    }
    expect_constant_time<uint32_t, ShortWeights>(short_network, short_network.create_scheme(kSmallParameters));
    expect_constant_time<uint64_t>(wide_network, wide_network.create_scheme(kSmallParameters));
  });
}

}  // namespace
}  // namespace twinfer::lattice::testing
