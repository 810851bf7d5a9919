// The steps before a session's first result overlap. See journal/deep-latency.md.
#include "model/digest.h"
#include "model_store/store_files.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

class StartupTest : public PairFixture {
 protected:
  void restart_until_first_digest() {
    harness_->start_server(Party::kFollower);
    harness_->start_server(Party::kLeader);
    bool has_digest = false;
    harness_->get_internet().set_message_observer(
        [&](const identity::Identity& /*sender*/, const identity::Identity& /*receiver*/, transport::Message& message) {
          const auto header = pipeline::parse_frame_header(model::view_as_bytes(message.header));
          const auto* job = header.is_ok() ? std::get_if<pipeline::JobId>(&header->flow) : nullptr;
          has_digest |= job != nullptr && job->kind == pipeline::JobKind::kDigests &&
                        header->kind == pipeline::FrameKind::kMessage;
        });
    EXPECT_TRUE(harness_->get_loop().run_until([&] { return has_digest; }, 10s));
    harness_->get_internet().set_message_observer(nullptr);
  }

  void reconnect_hospital() {
    ASSERT_TRUE(harness_->wait_until_ready());
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      hospital_->connect_to_server(party);
    }
    run_for(500ms);
  }
};

TEST_F(StartupTest, AServerLoadsTheActiveWeightsBeforeItHasASession) {
  start_pair();
  harness_->kill_server(Party::kFollower);
  harness_->start_server(Party::kLeader);
  run_for(100ms);
  harness_->get_model_disk(Party::kLeader).unreadable_name = model_store::get_share_name(version_id_);
  harness_->start_server(Party::kFollower);
  reconnect_hospital();
  const AttemptId attempt_id = submit_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 1) << get_refusal(attempt_id).error().message();
}

TEST_F(StartupTest, TheDigestsStartWhileDataConnectionsAreMissing) {
  start_pair({.dealer_count = 0, .configure_server = [](config::ServerConfig& config) {
                config.peer_connection_count = config::kMaxPeerConnectionCount;
              }});
  restart_until_first_digest();
  EXPECT_FALSE(harness_->get_server(Party::kLeader).check_readiness().is_ok());
  reconnect_hospital();
  expect_service();
}

}  // namespace
}  // namespace twinfer::server::testing
