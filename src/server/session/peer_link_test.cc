#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;
using PeerLinkTest = PairFixture;

// With a pool of one bundle, the next weight mask is not paced, and it saturates the link during the whole scan.
TEST_F(PeerLinkTest, NextWeightMaskQueuesAtMostOneFrameAheadOfAFlight) {
  const auto measure_latency_s = [&](size_t scans_per_mask) {
    start_pair(
        {.peer_link = {.delay = 15ms, .bandwidth_mbit_s = 20}, .configure_server = [=](config::ServerConfig& config) {
           config.scans_per_weight_mask = scans_per_mask;
           config.pool_bundle_count = 1;
           config.tile_element_count = 4096;
           config.link_rate_mbit_s = 20;
         }});
    run_for(10s);
    const AttemptId attempt_id = submit_scan();
    EXPECT_TRUE(hospital_->wait_for_answers());
    EXPECT_EQ(count_exact_results(), 1);
    return to_seconds(hospital_->get_history(attempt_id).get_latency());
  };
  model_ = model::testing::build_residual_model(1, 16, 128);
  constexpr double kFrameDurationS = 4096 * 32 / 20e6;
  const uint32_t flight_count = (*protocol::create_plan(model_.manifest.program))->cost.flight_count;
  EXPECT_LT(measure_latency_s(1) - measure_latency_s(4096), flight_count * kFrameDurationS);
}

// Jitter reorders only the frames of different connections.
TEST_F(PeerLinkTest, FirstWeightMaskUsesSeveralConnections) {
  const auto record_payload_sizes = [&](Duration jitter) {
    std::vector<size_t> payload_sizes;
    PairHarness harness({.peer_link = {.delay = 15ms, .jitter = jitter}});
    harness.get_internet().set_message_observer([&](const auto& sender, const auto& receiver, const auto& message) {
      if (sender == harness.get_endpoint(Party::kLeader).identity && receiver.role == identity::Role::kServer &&
          message.payload.size() > 0) {
        payload_sizes.push_back(message.payload.size());
      }
    });
    harness.publish_model(model::testing::build_residual_model(1, 16, 8));
    harness.get_loop().run_for(3s);
    return payload_sizes;
  };
  const std::vector<size_t> ordered_sizes = record_payload_sizes(0ms);
  const std::vector<size_t> jittered_sizes = record_payload_sizes(50ms);
  EXPECT_THAT(jittered_sizes, ::testing::UnorderedElementsAreArray(ordered_sizes));
  EXPECT_NE(jittered_sizes, ordered_sizes);
}

TEST_F(PeerLinkTest, OpeningManyConnectionsMayOutlastTheirSilenceTimeout) {
  PairHarness harness({.peer_link = {.delay = 100ms}, .configure_server = [](config::ServerConfig& config) {
                         config.peer_connection_count = config::kMaxPeerConnectionCount;
                         config.session_timeout = 1s;
                       }});
  EXPECT_FALSE(harness.get_loop().run_until([&] { return harness.is_ready(); }, 3s));
  EXPECT_TRUE(harness.get_loop().run_until([&] { return harness.is_ready(); }, 3s));
}

TEST_F(PeerLinkTest, FramesCountAgainstThePartnersSilence) {
  model_ = model::testing::build_residual_model(1, 16, 8);
  // The follower's heartbeat interval is twice the leader's partner_silence_timeout.
  start_pair({.configure_server = [](config::ServerConfig& config) {
    config.partner_silence_timeout = config.location.party == Party::kLeader ? 50ms : 2s;
  }});
  // Pings would end each silence too, so the next one becomes a heartbeat and is never returned.
  harness_->get_internet().set_message_observer(
      [](const auto& sender, const auto& receiver, transport::Message& message) {
        if (wire::PeerMessage parsed;
            sender.role == receiver.role && parsed.ParseFromString(message.header) && parsed.has_ping()) {
          parsed.mutable_heartbeat();
          message.header = parsed.SerializeAsString();
        }
      });
  auto& loop = harness_->get_loop();
  const auto is_unready = [this] { return !harness_->is_ready(); };
  ASSERT_TRUE(loop.run_until(is_unready, 1s));
  ASSERT_TRUE(harness_->wait_until_ready());
  const AttemptHistory& history = hospital_->get_history(submit_scan());
  ASSERT_TRUE(loop.run_until([&] { return is_unready() || history.is_answered(); }, 1s));
  EXPECT_EQ(count_exact_results(), 1);
}

}  // namespace
}  // namespace twinfer::server::testing
