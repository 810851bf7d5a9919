// Downloads that hold the budget of output shares.
#include <deque>

#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

// One input pixel, and an output share of 4 MiB.
model::CompiledModel build_mask_model() {
  constexpr uint32_t kMaskSize = 1024;
  model::testing::ModelBuilder builder(1, {1, 1, 1});
  const auto pixel = builder.add_convolution(0, 1, model::testing::make_window(1));
  const std::vector<int32_t> indexes(kMaskSize, 0);
  const auto mask = builder.add_gather(
      pixel, model::testing::make_gather(builder.get_shape(pixel), indexes, indexes, {0}), {kMaskSize, kMaskSize, 1});
  model::CompiledModel model = std::move(builder).build_model("mask", {mask});
  model.manifest.labels = {};
  model.manifest.outputs.back().activation = model::OutputActivation::kSigmoid;
  model.manifest.outputs.back().map_labels = {"lung"};
  model.manifest.outputs.back().is_mask = true;
  return model;
}

class OutputBudgetTest : public PairFixture {
 protected:
  OutputBudgetTest() {
    model_ = build_mask_model();
    start_pair({.configure_server = [](config::ServerConfig& config) {
      relax_latency_target(config);
      config.node.memory_limit_bytes = size_t{512} << 20;
    }});
  }

  AttemptId run_scan(TestHospital& hospital) {
    const AttemptId attempt_id =
        hospital.submit_scan(version_id_, model::testing::generate_input(model_.manifest.program, 0));
    run_for(200ms);
    return attempt_id;
  }

  static void set_receiving_paused(TestHospital& hospital, bool is_paused) {
    hospital.get_connection(Party::kLeader).set_receiving_paused(is_paused);
    hospital.get_connection(Party::kFollower).set_receiving_paused(is_paused);
  }
};

TEST_F(OutputBudgetTest, FullBudgetClosesStalledDownloadsAndKeepsSlowOnes) {
  TestHospital slow_hospital(*harness_, "slow");
  harness_->get_internet().set_access_link("slow", 1, 1);  // Both shares take 67 s.
  const AttemptId slow_attempt_id = run_scan(slow_hospital);
  // The network buffers two shares of each hospital, and the budget of 64.5 MiB then holds 7, 4, 2 and 1.
  std::deque<TestHospital> stalled_hospitals;
  for (const size_t scan_count : {9, 6, 4, 3}) {
    TestHospital& hospital = stalled_hospitals.emplace_back(*harness_, fmt::format("stalled{}", scan_count));
    set_receiving_paused(hospital, true);
    for (size_t index = 0; index < scan_count; ++index) {
      run_scan(hospital);
    }
  }
  ASSERT_EQ(get_refusal(run_scan(*hospital_)).error().message(), "the server holds too many unsent output shares");

  run_for(5s);
  EXPECT_TRUE(get_refusal(run_scan(*hospital_)).has_error());
  run_for(5s);
  EXPECT_TRUE(hospital_->get_history(run_scan(*hospital_)).has_outputs());

  EXPECT_FALSE(slow_hospital.get_history(slow_attempt_id).is_answered());
  ASSERT_TRUE(slow_hospital.wait_for_answers(70s));
  EXPECT_TRUE(slow_hospital.get_history(slow_attempt_id).has_outputs());
}

TEST_F(OutputBudgetTest, StalledDownloadResumesIfNoAttemptWasRefused) {
  set_receiving_paused(*hospital_, true);
  run_scan(*hospital_);
  run_scan(*hospital_);
  const AttemptId attempt_id = run_scan(*hospital_);
  run_for(30s);
  set_receiving_paused(*hospital_, false);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_TRUE(hospital_->get_history(attempt_id).has_outputs());
}

}  // namespace
}  // namespace twinfer::server::testing
