// Shapes of linear layers, and a pair of parties that checks its triples against ring::Convolution.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/testing/seeded_random.h"
#include "lattice/local_party.h"

namespace twinfer::lattice::testing {

struct Network {
  std::vector<Layer> layers;
  std::vector<OpeningShape> openings;

  size_t add_opening(ring::Shape shape);
  // A convolution of the concatenation of `parts`. The end of each axis is padded like its beginning.
  void add_layer(const std::vector<size_t>& parts, uint32_t channel_count, ring::Window window, unsigned ring_bits,
                 uint32_t group_count = 1);
  std::shared_ptr<const TripleScheme> create_scheme(const Parameters& parameters) const;
};

// Gives each layer that bound, so that the network can have short fractions.
Network declare_norms(Network network, unsigned squared_norm_bits);

ring::Window create_window(uint32_t size, uint32_t stride = 1, uint32_t padding = 0, uint32_t dilation = 1);
Network create_single_layer(ring::Shape input, uint32_t channel_count, ring::Window window, unsigned ring_bits,
                            uint32_t group_count = 1);
// Several openings, concatenations, groups and widths.
Network create_random_network(uint64_t seed, unsigned max_ring_bits = 32);
// The layers of ResNet-18 at 1x224x224.
Network create_resnet18(unsigned ring_bits);

// The scheme with each opening's precision changed by `modify`.
std::shared_ptr<const TripleScheme> modify_precision(TripleScheme scheme,
                                                     const std::function<void(Precision&)>& modify);

template <typename Word>
using BasicTensors = std::vector<std::vector<Word>>;
using Tensors = BasicTensors<uint32_t>;

// kExtreme weights are the largest or the smallest of their ring. All have random bits above it.
enum class WeightKind { kUniform, kExtreme };

template <typename Word = uint32_t>
BasicTensors<Word> generate_weights(const Network& network, WeightKind kind, RandomSource& random);
// `weights` outlives the result.
template <typename Word>
BasicWeightSource<Word> create_weight_source(const BasicTensors<Word>& weights);

// The number of outputs whose shares and guard bits do not give (B_0 - B_1) * (A_1 - A_0).
template <typename Word>
size_t count_wrong_outputs(const Network& network, const std::array<BasicTensors<Word>, 2>& weights,
                           const std::array<BasicLocalTriples<Word>, 2>& triples);

// Two honest parties that have exchanged their digests.
template <ring::RingWord Word>
class BasicLocalPair {
 public:
  BasicLocalPair(Network network, const std::shared_ptr<const TripleScheme>& scheme, WeightKind kind, uint64_t seed);

  std::array<BasicLocalTriples<Word>, 2> generate_triples();
  // Of a new bundle.
  size_t count_wrong_outputs() { return testing::count_wrong_outputs(network_, weights_, generate_triples()); }

 private:
  Network network_;
  twinfer::testing::SeededRandom random_;
  std::array<BasicTensors<Word>, 2> weights_;
  std::array<BasicLocalParty<Word>, 2> parties_;
};

using LocalPair = BasicLocalPair<uint32_t>;

// Shares of weights within each layer's declared norm. kExtreme weights are equal, and as large as it allows.
std::array<BasicTensors<uint64_t>, 2> share_short_weights(const Network& network, WeightKind kind,
                                                          RandomSource& random);

// BasicLocalPair for short fractions, whose shares give W * (A_0 + A_1).
class ShortLocalPair {
 public:
  ShortLocalPair(Network network, const std::shared_ptr<const TripleScheme>& scheme, WeightKind kind, uint64_t seed);

  std::array<LocalTriples, 2> generate_triples();
  size_t count_wrong_outputs();

 private:
  Network network_;
  twinfer::testing::SeededRandom random_;
  std::array<BasicTensors<uint64_t>, 2> shares_;
  std::array<ShortLocalParty, 2> parties_;
};

}  // namespace twinfer::lattice::testing
