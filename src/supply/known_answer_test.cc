#include "supply/known_answer.h"

#include <gtest/gtest.h>

#include "model/testing/test_models.h"
#include "pipeline/known_answer.h"
#include "ring/testing/targets.h"
#include "wire/evaluation.h"
#include "wire/protocol_versions.h"

namespace twinfer::supply {
namespace {

using protocol::Mode;

// Nodes with other digests cannot work together. A change of a digest needs a new evaluation version, and an upgrade
// step in the changelog.
static_assert(wire::kEvaluationVersion == 5);
constexpr const char* kDealerAnswer = "8f3d9c92b74887f86fba317f787691a5";
constexpr const char* kPairAnswer = "ebe03ad56cbce53c52cfbc59bf08ccec";
constexpr const char* kRandomPlansDigest = "7645210d643b2a56024d555387d1b13a";

TEST(KnownAnswerTest, EqualsTheCheckedInDigestsOnEveryInstructionSet) {
  ring::testing::for_each_target([] {
    EXPECT_EQ(wire::format_digest(compute_known_answer(Mode::kDealer, {})), kDealerAnswer);
    EXPECT_EQ(wire::format_digest(compute_known_answer(Mode::kPair, {})), kPairAnswer);
  });
  EXPECT_EQ(wire::format_digest(pipeline::get_dealer_known_answer()), kDealerAnswer);
}

// Covers the widths and the adder gates that the handshake's program lacks.
TEST(KnownAnswerTest, PlansOfRandomModelsHaveTheCheckedInDigest) {
  protocol::Transcript transcript;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    model::Program program = model::testing::build_random_model(seed).manifest.program;
    transcript.add_bytes((*protocol::create_plan(program, Mode::kDealer))->digest);
    transcript.add_bytes((*protocol::create_plan(program, Mode::kPair))->digest);
    program.conversion = model::Conversion::kAdder;
    transcript.add_bytes((*protocol::create_plan(program, Mode::kDealer))->digest);
  }
  EXPECT_EQ(wire::format_digest(transcript.get_digest()), kRandomPlansDigest);
}

}  // namespace
}  // namespace twinfer::supply
