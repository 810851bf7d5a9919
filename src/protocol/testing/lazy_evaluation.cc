#include "protocol/testing/lazy_evaluation.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/testing/seeded_random.h"
#include "model/testing/test_models.h"
#include "protocol/tensor_store.h"
#include "protocol/testing/dealing.h"

namespace twinfer::protocol::testing {
namespace {

class LazyEvaluation {
 public:
  LazyEvaluation(const Plan& plan, ByRole<ScanEvaluation*> parties) : plan_(plan), parties_(parties) {
    for (const Stage& stage : plan.stages) {
      is_done_.push_back({std::vector<bool>(stage.unit_count), std::vector<bool>(stage.unit_count)});
      messages_.push_back({Buffer(stage.unit_count * stage.message_bytes_per_unit[kRole0]),
                           Buffer(stage.unit_count * stage.message_bytes_per_unit[kRole1])});
    }
  }

  void run_unit(StageIndex stage_index, Role role, size_t unit) {
    if (is_done_[stage_index][role][unit]) {
      return;
    }
    is_done_[stage_index][role][unit] = true;
    const Stage& stage = plan_.stages[stage_index];
    for (const Dependency& dependency : stage.dependencies) {
      const ring::Range required = dependency.get_required_units({unit, unit + 1});
      for (size_t index = required.begin; index < required.end; ++index) {
        run_unit(dependency.stage, role, index);
      }
    }
    const Bytes received =
        stage.received_stage ? get_message(*stage.received_stage, get_other_role(role), unit) : Bytes{};
    if (!received.empty()) {
      run_unit(*stage.received_stage, get_other_role(role), unit);
    }
    parties_[role]->run_stage(stage_index, {unit, unit + 1}, received, get_message(stage_index, role, unit));
    sent_byte_counts_[role] += stage.message_bytes_per_unit[role];
  }

  ByRole<size_t> get_sent_byte_counts() const { return sent_byte_counts_; }

 private:
  MutableBytes get_message(StageIndex stage, Role role, size_t unit) {
    return select_units(MutableBytes(messages_[stage][role]), {unit, unit + 1},
                        plan_.stages[stage].message_bytes_per_unit[role]);
  }

  const Plan& plan_;
  ByRole<ScanEvaluation*> parties_;
  std::vector<ByRole<std::vector<bool>>> is_done_;
  std::vector<ByRole<Buffer>> messages_;
  ByRole<size_t> sent_byte_counts_{};
};

}  // namespace

ByRole<size_t> run_units_lazily(const Plan& plan, ByRole<ScanEvaluation*> parties, uint64_t seed) {
  std::vector<std::tuple<StageIndex, Role, size_t>> units;
  for (StageIndex stage = 0; stage < plan.stages.size(); ++stage) {
    for (size_t unit = 0; unit < plan.stages[stage].unit_count; ++unit) {
      units.emplace_back(stage, kRole0, unit);
      units.emplace_back(stage, kRole1, unit);
    }
  }
  std::ranges::shuffle(units, std::mt19937_64(seed));
  LazyEvaluation evaluation(plan, parties);
  for (const auto& [stage, role, unit] : units) {
    evaluation.run_unit(stage, role, unit);
  }
  return evaluation.get_sent_byte_counts();
}

ScanResult evaluate_shares(const model::CompiledModel& model, Mode mode, std::array<RingArray, 2> input_shares,
                           uint64_t seed, const LinkProfile& link) {
  twinfer::testing::SeededRandom random(seed);
  const Party corrected_party = seed % 2 == 0 ? Party::kLeader : Party::kFollower;
  const WeightUse use = seed / 2 % 2 == 0 ? WeightUse::kRepeated : WeightUse::kOnce;
  const PartyModels models = create_party_models(model, random, mode, link);
  const std::shared_ptr<const Plan> plan(models[0], &models[0]->get_plan());
  const std::array mask_seeds{random.generate_seed(), random.generate_seed()};
  const auto weights = open_weights(models, mask_seeds);
  auto halves = deal_bundle(plan, std::make_shared<const DealerWeightMask>(*plan, mask_seeds[0], mask_seeds[1], use),
                            corrected_party, random);
  const Seed range_key = random.generate_seed();
  ByRole<std::unique_ptr<ScanEvaluation>> parties;
  for (size_t party = 0; party < 2; ++party) {
    const std::vector<Buffer>& chunks = halves[party].chunks;
    const Role role = halves[party].role;
    EXPECT_EQ(std::transform_reduce(chunks.begin(), chunks.end(), size_t{0}, std::plus(), std::ranges::size),
              plan->cost.bundle_bytes[role]);
    parties[role] = std::make_unique<ScanEvaluation>(models[party], weights[party], std::move(halves[party]),
                                                     std::move(input_shares[party]), range_key);
  }
  EXPECT_EQ(plan->cost.dealer_bytes, mode == Mode::kDealer ? plan->cost.bundle_bytes[kRole1] : 0);

  const ByRole<size_t> sent_bytes = run_units_lazily(*plan, {parties[kRole0].get(), parties[kRole1].get()}, seed);
  EXPECT_EQ(sent_bytes, plan->cost.sent_bytes);
  EXPECT_EQ(sent_bytes[kRole0] + sent_bytes[kRole1], 2 * plan->cost.peer_bytes);
  return combine_outputs(plan->program, parties[kRole0]->get_output_share(), parties[kRole1]->get_output_share());
}

void expect_exact_result(const model::CompiledModel& model, Mode mode, uint64_t seed, const LinkProfile& link) {
  SCOPED_TRACE(seed);
  twinfer::testing::SeededRandom random(~seed);
  const RingArray input = model::testing::generate_input(model.manifest.program, seed);
  EXPECT_EQ(evaluate_shares(model, mode, share_values(input, random), seed, link), evaluate_plaintext(model, input));
}

}  // namespace twinfer::protocol::testing
