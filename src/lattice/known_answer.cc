#include "lattice/known_answer.h"

#include "lattice/local_party.h"

namespace twinfer::lattice {
namespace {

class FixedRandom final : public RandomSource {
 public:
  explicit FixedRandom(uint8_t value) : value_(value) {}

  void fill_bytes(MutableBytes output) override { std::ranges::fill(output, value_); }

 private:
  uint8_t value_;
};

// A concatenation with a grouped and a strided convolution, and a dilated window that is split over several tiles.
std::shared_ptr<const TripleScheme> create_fixed_scheme(const Parameters& parameters, unsigned squared_norm_bits) {
  const ring::WindowAxis padded{.size = 3, .pad_begin = 1};
  const ring::WindowAxis strided{.stride = 2};
  const ring::WindowAxis dilated{.size = 2, .stride = 3, .dilation = 40, .pad_begin = 2};
  return *create_triple_scheme(
      parameters,
      {{{{5, 6, 12}, {5, 6, 4}, {padded, padded}, 2}, 32, {}, squared_norm_bits},
       {{{5, 6, 9}, {3, 3, 3}, {strided, strided}}, 21, {}, squared_norm_bits},
       {{{66, 65, 1}, {9, 9, 1}, {dilated, dilated}}, 9, {}, squared_norm_bits}},
      {{{5, 6, 9}, 32, {{0, 0}, {1, 0}}}, {{5, 6, 3}, 32, {{0, 9}}}, {{66, 65, 1}, 9, {{2, 0}}}});
}

template <typename Scheme>
void add_known_answer(const std::shared_ptr<const TripleScheme>& scheme, std::array<uint8_t, 32>& answer) {
  const auto add_values = [&]<typename T>(const std::vector<T>& values) {
    const auto previous = answer;
    hash_inputs({previous, {reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(T)}}, answer);
  };
  for (const Schedule* schedule : {&scheme->mask_schedule, &scheme->bundle_schedule}) {
    std::vector<uint64_t> message_sizes;
    std::ranges::transform(schedule->tasks, std::back_inserter(message_sizes), &Task::message_byte_count);
    add_values(message_sizes);
  }

  // The party is its own partner.
  FixedRandom mask_random(1);
  FixedRandom bundle_random(2);
  const ring::Prg weights(Seed{});
  BasicLocalParty<uint32_t, Scheme> party(scheme, derive_public_seed({}, {}, {}), mask_random);
  const Transcript digests =
      party.write_digests([&](size_t layer_index, size_t first_index, std::span<typename Scheme::WeightWord> words) {
        weights.fill_words({static_cast<uint32_t>(layer_index)}, first_index, words);
      });
  party.read_digests(digests);
  const Transcript samples = party.write_bundle(bundle_random);
  const LocalTriples triples = party.read_bundle(samples, true);
  add_values(digests);
  add_values(samples);
  for (const auto* tensors : {&triples.masks, &triples.shares, &triples.guard_bits}) {
    std::ranges::for_each(*tensors, add_values);
  }
}

}  // namespace

std::array<uint8_t, 32> compute_known_answer(const Parameters& parameters) {
  std::array<uint8_t, 32> answer{};
  add_known_answer<UniformWeights<uint32_t>>(create_fixed_scheme(parameters, 0), answer);
  add_known_answer<ShortWeights>(create_fixed_scheme(parameters, 30), answer);
  return answer;
}

}  // namespace twinfer::lattice
