#include "protocol/testing/dealing.h"

#include <fmt/ranges.h>

#include "model/evaluator.h"
#include "protocol/range_sum.h"
#include "protocol/testing/ideal_bundle.h"

namespace twinfer::protocol::testing {
namespace {

std::array<RingArray, 2> share_high_words(std::span<const uint32_t> words, const std::array<RingArray, 2>& low_shares,
                                          RandomSource& random) {
  if (words.empty()) {
    return {};
  }
  std::array<RingArray, 2> shares = share_values(words, random);
  for (size_t index = 0; index < words.size(); ++index) {
    shares[1][index] -= (uint64_t{low_shares[0][index]} + low_shares[1][index]) >> 32;
  }
  return shares;
}

}  // namespace

std::array<RingArray, 2> share_values(std::span<const uint32_t> values, RandomSource& random) {
  std::array<RingArray, 2> shares{RingArray(values.size()), RingArray(values.size())};
  random.fill_bytes({reinterpret_cast<uint8_t*>(shares[0].data()), values.size_bytes()});
  for (size_t index = 0; index < values.size(); ++index) {
    shares[1][index] = values[index] - shares[0][index];
  }
  return shares;
}

PartyModels create_party_models(const model::CompiledModel& model, RandomSource& random, Mode mode,
                                const LinkProfile& link) {
  const std::shared_ptr<const Plan> plan = *create_plan(model.manifest.program, mode, SIZE_MAX, link);
  std::array<model::Parameters, 2> shares;
  for (const model::NodeParameters& node : model.parameters) {
    std::array<RingArray, 2> weights = share_values(node.weights, random);
    std::array<RingArray, 2> bias = share_values(node.bias, random);
    std::array<RingArray, 2> high_weights = share_high_words(node.high_weights, weights, random);
    std::array<RingArray, 2> high_bias = share_high_words(node.high_bias, bias, random);
    for (size_t party = 0; party < 2; ++party) {
      shares[party].push_back({std::move(weights[party]), std::move(bias[party]), std::move(high_weights[party]),
                               std::move(high_bias[party])});
    }
  }
  return {std::make_shared<const PartyModel>(plan, std::move(shares[0])),
          std::make_shared<const PartyModel>(plan, std::move(shares[1]))};
}

std::array<BundleHalf, 2> deal_bundle(const std::shared_ptr<const Plan>& plan,
                                      const std::shared_ptr<const DealerWeightMask>& weight_mask, Party corrected_party,
                                      RandomSource& random) {
  if (plan->mode == Mode::kPair) {
    const Role leader_role = corrected_party == Party::kLeader ? kRole1 : kRole0;
    ByRole<BundleHalf> by_role = generate_ideal_bundle(*plan, *weight_mask, leader_role, random);
    return {std::move(by_role[leader_role]), std::move(by_role[get_other_role(leader_role)])};
  }
  std::array<BundleHalf, 2> halves{BundleHalf{random.generate_seed()}, BundleHalf{random.generate_seed()}};
  BundleHalf& corrected = halves[get_party_index(corrected_party)];
  corrected.role = kRole1;
  BundleGenerator generator(plan, weight_mask, halves[get_party_index(get_partner(corrected_party))].seed,
                            corrected.seed, corrected_party);
  while (generator.has_next_chunk()) {
    corrected.chunks.push_back(generator.generate_next_chunk());
  }
  return halves;
}

std::ostream& operator<<(std::ostream& stream, const ScanResult& result) {
  return stream << fmt::format("{}, is_out_of_range {}", result.outputs, result.is_out_of_range);
}

ScanResult evaluate_plaintext(const model::CompiledModel& model, std::span<const uint32_t> input) {
  const model::Evaluation evaluation =
      *model::Evaluator::create(model.manifest.program, model.parameters)->evaluate_with_clamp_count(input);
  return {evaluation.logits_fixed_point, evaluation.is_out_of_range()};
}

ScanResult combine_outputs(const model::Program& program, std::span<const uint32_t> leader_share,
                           std::span<const uint32_t> follower_share) {
  std::vector<int64_t> values;
  for (const model::Output& output : program.outputs) {
    const unsigned unused_bits = 32 - output.ring_bits;
    for (size_t count = program.nodes[output.tensor].shape.get_element_count(); count > 0; --count) {
      const uint32_t sum = leader_share[values.size()] + follower_share[values.size()];
      values.push_back(static_cast<int32_t>(sum << unused_bits) >> unused_bits);
    }
  }
  return {std::move(values), read_range_sum(leader_share) != read_range_sum(follower_share)};
}

std::array<std::shared_ptr<const OpenedWeights>, 2> open_weights(const PartyModels& models,
                                                                 const std::array<Seed, 2>& mask_seeds) {
  const std::array weights{std::make_shared<OpenedWeights>(models[0], mask_seeds[0]),
                           std::make_shared<OpenedWeights>(models[1], mask_seeds[1])};
  const std::vector<WeightLayer>& layers = models[0]->get_plan().weight_layers;
  for (size_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    const ring::Range units{0, layers[layer_index].unit_count};
    Buffer message(units.end * layers[layer_index].message_bytes_per_unit);
    for (size_t party = 0; party < 2; ++party) {
      weights[party]->write_message(layer_index, units, message);
      weights[1 - party]->receive_message(layer_index, units, message);
      weights[1 - party]->finish_layer(layer_index);
    }
  }
  return {weights[0], weights[1]};
}

}  // namespace twinfer::protocol::testing
