#include "lattice/testing/networks.h"

#include <cmath>
#include <numeric>

#include "ring/convolution.h"

namespace twinfer::lattice::testing {
namespace {

uint32_t count_outputs(uint32_t input_size, const ring::WindowAxis& axis) {
  return (input_size + 2 * axis.pad_begin - (axis.size - 1) * axis.dilation - 1) / axis.stride + 1;
}

// A_1 - A_0 of a layer's concatenated input.
template <typename Word>
std::vector<Word> subtract_masks(const Network& network, size_t layer_index,
                                 const std::array<BasicLocalTriples<Word>, 2>& triples) {
  const ring::Shape& shape = network.layers[layer_index].shape.input;
  std::vector<Word> input(shape.get_element_count());
  for (size_t opening_index = 0; opening_index < network.openings.size(); ++opening_index) {
    const OpeningShape& opening = network.openings[opening_index];
    const size_t channel_count = opening.shape.channel_count;
    for (const LayerInput& use : opening.uses) {
      for (size_t index = 0; use.layer_index == layer_index && index < opening.shape.get_element_count(); ++index) {
        input[index / channel_count * shape.channel_count + use.first_input_channel + index % channel_count] =
            triples[1].masks.at(opening_index).at(index) - triples[0].masks.at(opening_index).at(index);
      }
    }
  }
  return input;
}

}  // namespace

size_t Network::add_opening(ring::Shape shape) {
  openings.push_back({shape, 1});
  return openings.size() - 1;
}

void Network::add_layer(const std::vector<size_t>& parts, uint32_t channel_count, ring::Window window,
                        unsigned ring_bits, uint32_t group_count) {
  ring::Shape input = openings[parts.front()].shape;
  input.channel_count = 0;
  for (const size_t part : parts) {
    openings[part].uses.push_back({static_cast<uint32_t>(layers.size()), input.channel_count});
    openings[part].ring_bits = std::max(openings[part].ring_bits, ring_bits);
    input.channel_count += openings[part].shape.channel_count;
  }
  const ring::Shape output{count_outputs(input.height, window.rows), count_outputs(input.width, window.columns),
                           channel_count};
  layers.push_back({{input, output, window, group_count}, ring_bits});
}

std::shared_ptr<const TripleScheme> Network::create_scheme(const Parameters& parameters) const {
  return *create_triple_scheme(parameters, layers, openings);
}

Network declare_norms(Network network, unsigned squared_norm_bits) {
  for (Layer& layer : network.layers) {
    layer.squared_norm_bits = squared_norm_bits;
  }
  return network;
}

ring::Window create_window(uint32_t size, uint32_t stride, uint32_t padding, uint32_t dilation) {
  const ring::WindowAxis axis{size, stride, dilation, padding};
  return {axis, axis};
}

Network create_single_layer(ring::Shape input, uint32_t channel_count, ring::Window window, unsigned ring_bits,
                            uint32_t group_count) {
  Network network;
  network.add_layer({network.add_opening(input)}, channel_count, window, ring_bits, group_count);
  return network;
}

Network create_random_network(uint64_t seed, unsigned max_ring_bits) {
  std::mt19937_64 generator(seed);
  const auto draw = [&](uint32_t minimum, uint32_t maximum) {
    return minimum + static_cast<uint32_t>(generator() % (maximum - minimum + 1));
  };
  const auto draw_axis = [&](uint32_t input_size) {
    while (true) {
      const ring::WindowAxis axis{draw(1, 5), draw(1, 4), draw(1, draw(1, 6)), draw(0, draw(0, 7))};
      if ((axis.size - 1) * axis.dilation < input_size + 2 * axis.pad_begin) {
        return axis;
      }
    }
  };
  Network network;
  const uint32_t height = draw(1, draw(1, 14));
  const uint32_t width = draw(1, draw(1, 14));
  const uint32_t opening_count = draw(1, 3);
  while (network.openings.size() < opening_count) {
    network.add_opening({height, width, draw(1, draw(1, 40))});
  }
  for (uint32_t layer_count = draw(1, 3); layer_count > 0; --layer_count) {
    std::vector<size_t> parts(draw(1, 3));
    uint32_t input_count = 0;
    for (size_t& part : parts) {
      part = draw(0, opening_count - 1);
      input_count += network.openings[part].shape.channel_count;
    }
    const uint32_t group_count = std::gcd(input_count, draw(1, input_count));
    const uint32_t channel_count = group_count * draw(1, std::max(1U, 36 / group_count));
    const ring::Window window{draw_axis(height), draw_axis(width)};
    network.add_layer(parts, channel_count, window, std::min(max_ring_bits, draw(1, max_ring_bits + 8)), group_count);
  }
  return network;
}

Network create_resnet18(unsigned ring_bits) {
  Network network = create_single_layer({224, 224, 1}, 64, create_window(7, 2, 3), ring_bits);
  ring::Shape shape{56, 56, 64};
  for (size_t index = 0; index < 16; ++index) {
    const size_t opening = network.add_opening(shape);
    const uint32_t stride = index > 0 && index % 4 == 0 ? 2 : 1;
    network.add_layer({opening}, stride * shape.channel_count, create_window(3, stride, 1), ring_bits);
    if (stride == 2) {
      network.add_layer({opening}, stride * shape.channel_count, create_window(1, stride), ring_bits);
    }
    shape = network.layers.back().shape.output;
  }
  network.add_layer({network.add_opening({1, 1, 512})}, 3, {}, ring_bits);
  return network;
}

std::shared_ptr<const TripleScheme> modify_precision(TripleScheme scheme,
                                                     const std::function<void(Precision&)>& modify) {
  for (Opening& opening : scheme.layout.openings) {
    modify(opening.precision);
  }
  scheme.mask_schedule = *create_mask_schedule(scheme.layout);
  scheme.cost.mask_message_bytes = scheme.mask_schedule.count_message_bytes();
  scheme.bundle_schedule = *create_bundle_schedule(scheme.layout);
  scheme.cost.bundle_message_bytes = scheme.bundle_schedule.count_message_bytes();
  return std::make_shared<const TripleScheme>(std::move(scheme));
}

template <typename Word>
BasicTensors<Word> generate_weights(const Network& network, WeightKind kind, RandomSource& random) {
  BasicTensors<Word> weights;
  for (const Layer& layer : network.layers) {
    std::vector<Word>& words = weights.emplace_back(layer.shape.get_weight_count() + 32);
    random.fill_bytes({reinterpret_cast<uint8_t*>(words.data()), words.size() * sizeof(Word)});
    const Word sign_bit = Word{1} << (layer.ring_bits - 1);
    for (Word& word : words) {
      word = kind == WeightKind::kExtreme ? ((word & ~(2 * sign_bit - 1)) | (sign_bit - (word & 1))) : word;
    }
  }
  return weights;
}

template <typename Word>
BasicWeightSource<Word> create_weight_source(const BasicTensors<Word>& weights) {
  return [&weights](size_t layer_index, size_t first_index, std::span<Word> words) {
    TWINFER_CHECK(first_index % 16 == 0 && words.size() % 16 == 0);
    std::copy_n(&weights[layer_index][first_index], words.size(), words.begin());
  };
}

template <typename Word>
size_t count_wrong_outputs(const Network& network, const std::array<BasicTensors<Word>, 2>& weights,
                           const std::array<BasicLocalTriples<Word>, 2>& triples) {
  size_t wrong_count = 0;
  BasicTensors<Word> sums(network.layers.size());
  for (size_t layer_index = 0; layer_index < network.layers.size(); ++layer_index) {
    const auto& [shape, ring_bits, sum_layer_index, squared_norm_bits] = network.layers[layer_index];
    std::vector<Word> difference(shape.get_weight_count());
    std::ranges::transform(std::span(weights[0][layer_index]).first(difference.size()), weights[1][layer_index],
                           difference.begin(), std::minus{});
    std::vector<Word>& expected = sums[sum_layer_index.value_or(layer_index)];
    expected.resize(shape.output.get_element_count());
    ring::BasicConvolution<Word>(shape, difference, ring::kWordBits<Word>)
        .accumulate_region(subtract_masks(network, layer_index, triples), expected,
                           {{0, shape.output.height}, {0, shape.output.channel_count}});
    for (size_t index = 0; !sum_layer_index && index < expected.size(); ++index) {
      const Word actual = triples[0].shares[layer_index].at(index) + triples[1].shares[layer_index].at(index) +
                          triples[0].guard_bits[layer_index].at(index) * triples[1].guard_bits[layer_index].at(index);
      wrong_count += (actual - expected[index]) << (ring::kWordBits<Word> - ring_bits) != 0 ? 1 : 0;
    }
  }
  return wrong_count;
}

template <ring::RingWord Word>
BasicLocalPair<Word>::BasicLocalPair(Network network, const std::shared_ptr<const TripleScheme>& scheme,
                                     WeightKind kind, uint64_t seed)
    : network_(std::move(network)),
      random_(seed),
      weights_{generate_weights<Word>(network_, kind, random_), generate_weights<Word>(network_, kind, random_)},
      parties_{BasicLocalParty<Word>(scheme, {{static_cast<uint8_t>(seed)}}, random_),
               BasicLocalParty<Word>(scheme, {{static_cast<uint8_t>(seed)}}, random_)} {
  for (const size_t index : {0, 1}) {
    parties_[1 - index].read_digests(parties_[index].write_digests(create_weight_source(weights_[index])));
  }
}

template <ring::RingWord Word>
std::array<BasicLocalTriples<Word>, 2> BasicLocalPair<Word>::generate_triples() {
  const std::array transcripts{parties_[0].write_bundle(random_), parties_[1].write_bundle(random_)};
  return {parties_[0].read_bundle(transcripts[1], false), parties_[1].read_bundle(transcripts[0], true)};
}

std::array<BasicTensors<uint64_t>, 2> share_short_weights(const Network& network, WeightKind kind,
                                                          RandomSource& random) {
  std::array shares{generate_weights<uint64_t>(network, WeightKind::kUniform, random),
                    generate_weights<uint64_t>(network, WeightKind::kUniform, random)};
  for (size_t layer_index = 0; layer_index < network.layers.size(); ++layer_index) {
    const Layer& layer = network.layers[layer_index];
    const size_t term_count = layer.shape.get_weight_count() / layer.shape.output.channel_count;
    const auto max_weight = static_cast<uint64_t>(
        std::sqrt((std::ldexp(1, static_cast<int>(layer.squared_norm_bits)) - 1) / static_cast<double>(term_count)));
    std::ranges::transform(
        shares[0][layer_index], shares[1][layer_index], shares[1][layer_index].begin(),
        [=](uint64_t share, uint64_t word) {
          return (kind == WeightKind::kExtreme ? max_weight : word % (2 * max_weight + 1) - max_weight) - share;
        });
  }
  return shares;
}

ShortLocalPair::ShortLocalPair(Network network, const std::shared_ptr<const TripleScheme>& scheme, WeightKind kind,
                               uint64_t seed)
    : network_(std::move(network)),
      random_(seed),
      shares_(share_short_weights(network_, kind, random_)),
      parties_{ShortLocalParty(scheme, {{static_cast<uint8_t>(seed)}}, random_),
               ShortLocalParty(scheme, {{static_cast<uint8_t>(seed)}}, random_)} {
  const std::array digests{parties_[0].write_digests(create_weight_source(shares_[0])),
                           parties_[1].write_digests(create_weight_source(shares_[1]))};
  parties_[0].read_digests(digests[1]);
  parties_[1].read_digests(digests[0]);
}

std::array<LocalTriples, 2> ShortLocalPair::generate_triples() {
  const std::array transcripts{parties_[0].write_bundle(random_), parties_[1].write_bundle(random_)};
  return {parties_[0].read_bundle(transcripts[1], false), parties_[1].read_bundle(transcripts[0], true)};
}

size_t ShortLocalPair::count_wrong_outputs() {
  // (W_0 + W_1) * (A_0 + A_1) is the C of B_0 = W_0 and B_1 = -W_1, with A_0 negated.
  std::array<LocalTriples, 2> triples = generate_triples();
  for (std::vector<uint32_t>& mask : triples[0].masks) {
    std::ranges::transform(mask, mask.begin(), std::negate());
  }
  std::array<Tensors, 2> weights;
  for (size_t index = 0; index < network_.layers.size(); ++index) {
    weights[0].emplace_back(shares_[0][index].begin(), shares_[0][index].end());
    std::ranges::transform(shares_[1][index], std::back_inserter(weights[1].emplace_back()), std::negate<uint32_t>());
  }
  return testing::count_wrong_outputs(network_, weights, triples);
}

template BasicTensors<uint32_t> generate_weights(const Network&, WeightKind, RandomSource&);
template BasicWeightSource<uint32_t> create_weight_source(const BasicTensors<uint32_t>&);
template size_t count_wrong_outputs(const Network&, const std::array<BasicTensors<uint32_t>, 2>&,
                                    const std::array<BasicLocalTriples<uint32_t>, 2>&);
template BasicTensors<uint64_t> generate_weights(const Network&, WeightKind, RandomSource&);
template BasicWeightSource<uint64_t> create_weight_source(const BasicTensors<uint64_t>&);
template size_t count_wrong_outputs(const Network&, const std::array<BasicTensors<uint64_t>, 2>&,
                                    const std::array<BasicLocalTriples<uint64_t>, 2>&);
template class BasicLocalPair<uint32_t>;
template class BasicLocalPair<uint64_t>;

}  // namespace twinfer::lattice::testing
