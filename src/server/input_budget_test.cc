// Uploads that hold the budget of input shares.
#include <deque>

#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

// An input share of 4 MiB, of which one pixel is used.
model::CompiledModel build_large_input_model() {
  constexpr uint32_t kInputSize = 1024;
  model::testing::ModelBuilder builder(1, {kInputSize, kInputSize, 1});
  const auto pixel = builder.add_gather(0, model::testing::make_gather(builder.get_shape(0), {0}, {0}, {0}), {1, 1, 1});
  const auto score = builder.add_fully_connected(pixel, 1);
  return std::move(builder).build_model("large", {score});
}

class InputBudgetTest : public PairFixture {
 protected:
  InputBudgetTest() {
    model_ = build_large_input_model();
    input_ = model::testing::generate_input(model_.manifest.program, 0);
    start_pair({.configure_server = [](config::ServerConfig& config) {
      relax_latency_target(config);
      config.node.memory_limit_bytes = size_t{512} << 20;
    }});
  }

  // The share takes 34 s.
  AttemptId start_slow_upload(const std::string& hospital_name) {
    TestHospital& hospital = slow_hospitals_.emplace_back(*harness_, hospital_name);
    harness_->get_internet().set_access_link(hospital_name, 1, 1);
    const AttemptId attempt_id = hospital.submit_scan(version_id_, input_, {Party::kLeader});
    run_for(500ms);
    return attempt_id;
  }

  void set_stalled(const std::string& hospital_name, bool is_stalled) {
    harness_->get_internet().set_partitioned(hospital_name, harness_->get_endpoint(Party::kLeader).address.host,
                                             is_stalled);
  }

  AttemptId run_scan() {
    const AttemptId attempt_id = hospital_->submit_scan(version_id_, input_);
    run_for(1s);
    return attempt_id;
  }

  RingArray input_;
  std::deque<TestHospital> slow_hospitals_;
};

TEST_F(InputBudgetTest, FullBudgetClosesStalledUploadsAndKeepsSlowOnes) {
  const AttemptId slow_attempt_id = start_slow_upload("slow");
  // The budget of 48 MiB admits the shares of 11 hospitals.
  for (size_t index = 0; index < 10; ++index) {
    const std::string name = fmt::format("stalled{}", index);
    start_slow_upload(name);
    set_stalled(name, true);
  }
  ASSERT_EQ(get_refusal(run_scan()).error().message(), "the server is receiving too many shares at once");

  run_for(5s);
  EXPECT_TRUE(get_refusal(run_scan()).has_error());
  run_for(4s);
  const AttemptId attempt_id = run_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_TRUE(hospital_->get_history(attempt_id).has_outputs());

  // The whole share arrives, and only its missing counterpart refuses the attempt.
  run_for(30s);
  EXPECT_EQ(slow_hospitals_.front().get_connection_error(Party::kLeader).message(), "");
  EXPECT_TRUE(slow_hospitals_.front().get_history(slow_attempt_id).answers[0].final_update.has_refused());
}

TEST_F(InputBudgetTest, StalledUploadResumesIfNoShareWasRefused) {
  const AttemptId attempt_id = start_slow_upload("stalled");
  set_stalled("stalled", true);
  run_for(20s);
  set_stalled("stalled", false);
  run_for(45s);
  EXPECT_EQ(slow_hospitals_.front().get_connection_error(Party::kLeader).message(), "");
  EXPECT_TRUE(slow_hospitals_.front().get_history(attempt_id).answers[0].final_update.has_refused());
}

}  // namespace
}  // namespace twinfer::server::testing
