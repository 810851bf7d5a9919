#include "protocol/plan_checksum.h"

#include <gtest/gtest.h>

#include "base/stored_seed.h"
#include "model/testing/test_models.h"
#include "protocol/layout.h"
#include "protocol/pair_bundle.h"

namespace twinfer::protocol {
namespace {

template <typename T>
void flip_first_bit(const T& object) {
  *const_cast<uint8_t*>(reinterpret_cast<const uint8_t*>(&object)) ^= 1;
}

TEST(PlanChecksumTest, CoversStagesBuffersAndGates) {
  const auto plan = *create_plan(model::testing::build_tiny_model(1).manifest.program, Mode::kPair);
  const PadRecord& record = plan->pair_bundle->gates.front();
  const auto expect_change = [&](const auto& object) {
    flip_first_bit(object);
    EXPECT_NE(compute_plan_checksum(*plan), plan->checksum);
    flip_first_bit(object);
    EXPECT_EQ(compute_plan_checksum(*plan), plan->checksum);
  };
  expect_change(plan->stages.back().unit_count);
  expect_change(plan->program.outputs.front().ring_bits);
  expect_change(plan->layout->party_buffers.back().word_count);
  expect_change(record.pads.first_chunk_index);
  expect_change(record.gate->get_slots(0).front().choice_plane);
}

TEST(PlanChecksumTest, CoversTheCapturesOfAClosure) {
  const PlanFunction<const uint64_t&()> function = [multiplier = uint64_t{3}]() -> const uint64_t& {
    return multiplier;
  };
  const uint64_t checksum = function.compute_checksum();
  flip_first_bit(function());
  EXPECT_NE(function.compute_checksum(), checksum);
}

TEST(PlanChecksumTest, CoversTheInstructionsOfACircuit) {
  CompiledCircuit circuit{.rounds = {{.instructions = {{.argument = 2}, {.opcode = Opcode::kEnd}}}}};
  const uint64_t checksum = circuit.compute_checksum();
  circuit.rounds[0].instructions[0].argument ^= 1;
  EXPECT_NE(circuit.compute_checksum(), checksum);
}

TEST(StoredSecretDeathTest, AFlippedBitInABundlesSeedOrInAKeyAbortsTheProcess) {
  BundleHalf half{.seed = Seed{{1}}};
  flip_first_bit(half.seed);
  EXPECT_DEATH(ring::Prg{half.seed}, "");
  const auto flip_key_bit = [] {
    const ring::Prg prg(Seed{{1}});
    flip_first_bit(prg);
  };
  EXPECT_DEATH(flip_key_bit(), "");
}

}  // namespace
}  // namespace twinfer::protocol
