#include "supply/two_party_source/bundle_pads.h"

#include <gtest/gtest.h>

#include "base/testing/error_matcher.h"
#include "base/testing/failed_check.h"
#include "model/testing/test_models.h"
#include "ot/testing/parameters.h"
#include "pipeline/testing/job_runner.h"
#include "protocol/testing/ideal_bundle.h"
#include "supply/testing/ot_session.h"

namespace twinfer::supply {
namespace {

using namespace std::chrono_literals;
using pipeline::testing::EnginePair;
using protocol::BundleDraft;
using protocol::Role;

// Two overlapping bundles with swapped roles, whose triples are ideal. The second one's pads pass the first one's if
// `is_first_preemptible`.
void expect_exact_scans(const model::CompiledModel& model, pipeline::testing::PairOptions options,
                        bool is_first_preemptible = false) {
  options.mode = protocol::Mode::kPair;
  EnginePair engines(model, options);
  twinfer::testing::SeededRandom random(options.seed);
  testing::OtSession session(engines, ot::testing::get_test_parameters(), random);
  const pipeline::testing::WeightMask mask = engines.announce_weight_mask();
  std::vector<pipeline::testing::SharedScan> scans = engines.generate_scans(mask, 2);
  const std::array bundles = {session.request_pads(scans[0].inputs[0].bundle.role, is_first_preemptible),
                              session.request_pads(scans[1].inputs[0].bundle.role)};
  session.wait_for_pads();
  for (size_t index = 0; index < scans.size(); ++index) {
    pipeline::testing::SharedScan& scan = scans[index];
    const Role leader_role = scan.inputs[0].bundle.role;
    const testing::Drafts& drafts = bundles[index];
    protocol::testing::store_ideal_triples({drafts[0].get(), drafts[1].get()}, *mask.dealer_mask, leader_role, random);
    protocol::testing::remove_guard_bits({drafts[0].get(), drafts[1].get()});
    for (pipeline::ScanInput& input : scan.inputs) {
      input.bundle.chunks = std::move(*drafts[input.bundle.role]).release_chunks();
    }
  }
  engines.open_weight_mask(mask);
  engines.submit_batch(std::move(scans));
  engines.expect_exact_outputs();
}

TEST(BundlePadsTest, ScansAreExactAtTheSmallestWindowWithReorderedFrames) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    expect_exact_scans(model::testing::build_random_model(seed),
                       {.engine = {.weight_credit_bytes = 1}, .link = {.delay = 1ms, .jitter = 20ms}, .seed = seed});
  }
}

TEST(BundlePadsTest, ScansAreExactWithSeveralWorkers) {
  expect_exact_scans(model::testing::build_residual_model(1, 16), {.thread_count = 3});
}

TEST(BundlePadsTest, ScansAreExactWithPadsFromSeveralParts) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    SCOPED_TRACE(seed);
    expect_exact_scans(model::testing::build_residual_model(seed, 64, 16),
                       {.link = {.delay = 1ms, .jitter = 20ms}, .seed = seed}, /*is_first_preemptible=*/true);
  }
}

TEST(BundlePadsDeathTest, NothingReadsThePadsBeforeTheLastPartIsVerified) {
  const model::CompiledModel model = model::testing::build_residual_model(1, 64, 16);
  EnginePair engines(model, {.mode = protocol::Mode::kPair});
  twinfer::testing::SeededRandom random(1);
  testing::OtSession session(engines, ot::testing::get_test_parameters(), random);
  ASSERT_GT(session.get_plan().get_iteration_count(), 2U);
  const testing::Drafts drafts = session.request_pads(protocol::kRole0, /*is_preemptible=*/true);
  ASSERT_TRUE(engines.run_until([&] { return session.get_part_count() > 2; }));
  TWINFER_EXPECT_FAILED_CHECK(std::move(*drafts[0]).release_chunks(), "has_checked_pads");
}

TEST(BundlePadsDeathTest, NothingReadsThePadsOfAFailedJob) {
  const model::CompiledModel model = model::testing::build_tiny_model(1);
  EnginePair engines(model, {.mode = protocol::Mode::kPair});
  const auto& layout = engines.get_plan().pair_bundle;
  const ot::Parameters& parameters = ot::testing::get_test_parameters();
  twinfer::testing::SeededRandom random(1);
  OtBootstrapJob leader(parameters, Party::kLeader, random);
  OtBootstrapJob follower(parameters, Party::kFollower, random);
  ASSERT_TRUE(pipeline::testing::run_job_pair({&leader, &follower})[0].is_ok());

  const testing::Drafts drafts = {std::make_shared<BundleDraft>(layout, 0), std::make_shared<BundleDraft>(layout, 1)};
  const auto plan = create_pad_plan(parameters, *layout);
  const std::array jobs = {
      BundlePads(plan, drafts[0])
          .create_next_job(plan->get_iteration_count(), std::make_shared<OtBases>(leader.take_bases()), random),
      BundlePads(plan, drafts[1])
          .create_next_job(plan->get_iteration_count(), std::make_shared<OtBases>(follower.take_bases()), random)};
  const auto corrupt_answer = [&](Role sender, const pipeline::JobTask& task, MutableBytes message) {
    message[0] ^= sender == 0 && plan->description.stage_names[task.stage_index] == "answer_query";
  };
  ASSERT_THAT(pipeline::testing::run_job_pair({jobs[0].get(), jobs[1].get()}, 1, corrupt_answer)[1],
              IsError(ErrorCode::kProtocolViolation, "failed the check"));
  for (const std::shared_ptr<BundleDraft>& draft : drafts) {
    TWINFER_EXPECT_FAILED_CHECK(draft->run_guard_round(0, draft->get_role(), {0, 1}, {}, {}), "has_checked_pads");
    TWINFER_EXPECT_FAILED_CHECK(std::move(*draft).release_chunks(), "has_checked_pads");
  }
}

}  // namespace
}  // namespace twinfer::supply
