// A session outlasts its connections. See journal/session-resumption.md.
#include "identity/testing/fake_signature.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

// The parameter is the dealer count.
class ResumptionTest : public PairFixture, public ::testing::WithParamInterface<size_t> {
 protected:
  void start_filled_pair(uint64_t seed = 1) {
    start_pair({.seed = seed, .dealer_count = GetParam(), .configure_server = [](config::ServerConfig& config) {
                  config.pool_bundle_count = 6;
                  config.pool_triple_count = 4;
                }});
    run_for(10s);
  }
  const std::string& get_host(Party party) { return harness_->get_endpoint(party).address.host; }
  void set_cut(bool is_cut) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      harness_->get_internet().set_partitioned(get_host(party), get_host(get_partner(party)), is_cut);
    }
  }
  // The former connections deliver nothing afterwards, as in TCP's backoff.
  void cut_link(Duration duration) {
    harness_->get_internet().stall_connections(get_host(Party::kLeader), get_host(Party::kFollower));
    set_cut(true);
    run_for(duration);
    set_cut(false);
  }
  void edit_peer_messages(Party sender_party, const std::function<void(wire::PeerMessage&)>& edit_message) {
    harness_->get_internet().set_message_observer(
        [=, this](const identity::Identity& sender, const identity::Identity& receiver, transport::Message& message) {
          wire::PeerMessage parsed;
          if (sender == harness_->get_endpoint(sender_party).identity && receiver.role == sender.role &&
              parsed.ParseFromString(message.header) && parsed.has_resumption()) {
            edit_message(parsed);
            message.header = parsed.SerializeAsString();
          }
        });
  }
  void expect_service_in_session(size_t session_count) {
    run_for(1s);
    ASSERT_TRUE(harness_->wait_until_ready());
    expect_service();
    run_for(1s);
    EXPECT_EQ(harness_->get_ledger(Party::kLeader).get_watermarks()->size(), session_count);
    EXPECT_TRUE(harness_->get_ledger(Party::kLeader).get_records() ==
                harness_->get_ledger(Party::kFollower).get_records());
  }
  bool has_session(Party party) {
    return !harness_->get_server(party).report_load().unready_reason().starts_with("no session");
  }
};

TEST_P(ResumptionTest, PoolOutlastsACutOfAMinute) {
  start_filled_pair();
  const std::string pool = harness_->get_server(Party::kFollower).report_load().SerializeAsString();
  ASSERT_EQ(harness_->get_pool_bundle_count(), 6);
  cut_link(60s);
  ASSERT_TRUE(harness_->wait_until_ready(1s));
  EXPECT_EQ(harness_->get_server(Party::kFollower).report_load().SerializeAsString(), pool);
  EXPECT_EQ(harness_->get_pool_bundle_count(), 6);
  expect_service_in_session(1);
}

TEST_P(ResumptionTest, LongCutAtAnyTimeEndsEachAttemptAndKeepsTheSession) {
  size_t failure_count = 0;
  for (Duration delay = 1ms; delay < 200ms; delay += 7ms) {
    start_filled_pair(delay.count());
    const AttemptHistory& history = hospital_->get_history(submit_scan());
    run_for(delay);
    cut_link(5100ms);
    for (const AttemptHistory::Answer& answer : history.answers) {
      EXPECT_EQ(answer.final_update_count, 1) << to_seconds(delay);
      failure_count += answer.final_update.has_failed() ? 1 : 0;
    }
    expect_service_in_session(1);
    EXPECT_EQ(harness_->get_server(Party::kLeader).report_load().running_scan_count(), 0);
  }
  EXPECT_GT(failure_count, 10);
}

// The two runs differ only in the scan, so their frames differ unless both of its shares are overwritten.
TEST_P(ResumptionTest, ScanOfARefusedAttemptDoesNotDependOnItsShares) {
  const auto record_scan_payloads = [this](uint64_t input_seed) {
    start_filled_pair();
    harness_->get_process(Party::kLeader).ledger_disk.set_paused(true);
    const AttemptId attempt_id =
        hospital_->submit_scan(version_id_, model::testing::generate_input(model_.manifest.program, input_seed));
    run_for(50ms);
    set_cut(true);
    harness_->get_process(Party::kLeader).ledger_disk.set_paused(false);
    std::string payloads;
    harness_->get_internet().set_message_observer([&](const auto&, const auto&, const transport::Message& message) {
      const auto header = pipeline::parse_frame_header(model::view_as_bytes(message.header));
      if (header.is_ok() && std::holds_alternative<pipeline::ScanId>(header->flow)) {
        payloads += model::view_as_text(message.payload);
      }
    });
    cut_link(6s);
    run_for(2s);
    harness_->get_internet().set_message_observer(nullptr);
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      EXPECT_THAT(get_refusal(attempt_id, party).error().message(), ::testing::StartsWith("the session is suspended"));
    }
    return payloads;
  };
  const std::string payloads = record_scan_payloads(1);
  EXPECT_FALSE(payloads.empty());
  EXPECT_TRUE(payloads == record_scan_payloads(2));
}

TEST_P(ResumptionTest, RefusedAttemptHasNoQueueTime) {
  start_filled_pair();
  harness_->get_process(Party::kLeader).ledger_disk.set_paused(true);
  submit_scan();
  run_for(50ms);
  set_cut(true);
  harness_->get_process(Party::kLeader).ledger_disk.set_paused(false);
  cut_link(6s);
  run_for(2s);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const auto families = harness_->get_process(party).metrics.Collect();
    const auto queue = std::ranges::find(families, "twinfer_queue_seconds", &prometheus::MetricFamily::name);
    ASSERT_NE(queue, families.end());
    EXPECT_EQ(queue->metric.at(0).histogram.sample_count, 0);
  }
}

TEST_P(ResumptionTest, ShortCutsFailNoAcceptedAttemptAlthoughTheConnectionsStaySilent) {
  start_filled_pair();
  for (Duration delay = 50ms; delay < 200ms; delay += 10ms) {
    const AttemptHistory& history = hospital_->get_history(submit_scan());
    run_for(delay);
    cut_link(2500ms);
    ASSERT_TRUE(hospital_->wait_for_answers(2s));
    EXPECT_TRUE(history.has_outputs());
    ASSERT_TRUE(harness_->wait_until_ready());
  }
  expect_service_in_session(1);
}

TEST_P(ResumptionTest, SecondCutAtAnyTimeOfTheResumptionKeepsTheSession) {
  for (Duration delay = 0ms; delay < 500ms; delay += 10ms) {
    start_filled_pair();
    submit_scan();
    run_for(70ms);
    cut_link(6s);
    run_for(delay);
    cut_link(6s);
    ASSERT_TRUE(hospital_->wait_for_answers(2s));
    expect_service_in_session(1);
  }
}

TEST_P(ResumptionTest, ConnectionsMayFailDuringTheCut) {
  start_filled_pair();
  set_cut(true);
  run_for(1s);
  harness_->get_internet().reset_connections(get_host(Party::kLeader), get_host(Party::kFollower));
  cut_link(1s);
  expect_service_in_session(1);
}

TEST_P(ResumptionTest, RestartDuringTheCutStartsANewSession) {
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    start_filled_pair();
    set_cut(true);
    run_for(6s);
    harness_->start_server(party);
    hospital_->connect_to_server(party);
    cut_link(1s);
    expect_service_in_session(2);
  }
}

TEST_P(ResumptionTest, SessionEndsIfItIsNotResumedInTime) {
  start_filled_pair();
  cut_link(PeerLink::kMaxSuspensionDuration + 100ms);
  EXPECT_FALSE(has_session(Party::kLeader) || has_session(Party::kFollower));
  expect_service_in_session(2);
}

TEST_P(ResumptionTest, DrainDuringTheCutEndsAtTheSessionTimeout) {
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    start_filled_pair();
    bool is_drained = false;
    set_cut(true);
    harness_->get_server(party).start_draining([&] { is_drained = true; });
    run_for(5100ms);
    EXPECT_TRUE(is_drained);
  }
}

TEST_P(ResumptionTest, FollowersDrainDuringAShortCutFailsNoAcceptedAttempt) {
  start_filled_pair();
  const AttemptHistory& history = hospital_->get_history(submit_scan());
  run_for(70ms);
  cut_link(10ms);
  harness_->get_server(Party::kFollower).start_draining([] {});
  cut_link(2490ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_TRUE(history.has_outputs()) << history.answers[0].final_update.DebugString();
}

TEST_P(ResumptionTest, WrongTokenOrCountEndsTheSession) {
  const std::vector<std::function<void(wire::PeerResumption&)>> edits{
      [](auto& resumption) { (*resumption.mutable_token())[0] ^= 1; },
      [](auto& resumption) { resumption.clear_token(); },
      [](auto& resumption) { resumption.set_resumption_number(0); },
      [](auto& resumption) { resumption.mutable_acknowledgement()->set_received_counts(0, UINT64_MAX); },
      [](auto& resumption) { resumption.mutable_acknowledgement()->set_received_counts(0, 0); },
      [](auto& resumption) { resumption.mutable_acknowledgement()->add_received_counts(0); }};
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    for (const auto& edit_resumption : edits) {
      start_filled_pair();
      submit_scans(20, 300ms);
      edit_peer_messages(party, [&](wire::PeerMessage& message) { edit_resumption(*message.mutable_resumption()); });
      cut_link(6s);
      expect_service_in_session(2);
    }
  }
}

// A count that is too low gets a copy of a message, which an honest receiver refuses.
// With dealers and one data connection, that message is the scan's.
TEST_F(ResumptionTest, RetransmissionOfAProcessedFrameGivesNoResult) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.peer_connection_count = 1; }});
  run_for(10s);
  const AttemptHistory& history = hospital_->get_history(submit_scan());
  // The cut follows a message of the scan, since a repeated heartbeat or due time is harmless.
  bool has_scan_message = false;
  harness_->get_internet().set_message_observer(
      [&](const identity::Identity& sender, const identity::Identity& /*receiver*/, const transport::Message& message) {
        const auto header = pipeline::parse_frame_header(model::view_as_bytes(message.header));
        has_scan_message |= sender == harness_->get_endpoint(Party::kFollower).identity && header.is_ok() &&
                            header->kind == pipeline::FrameKind::kMessage &&
                            std::holds_alternative<pipeline::ScanId>(header->flow);
      });
  ASSERT_TRUE(harness_->get_loop().run_until([&] { return has_scan_message; }, 1s));
  edit_peer_messages(Party::kLeader, [](wire::PeerMessage& message) {
    wire::PeerAcknowledgement& acknowledgement = *message.mutable_resumption()->mutable_acknowledgement();
    acknowledgement.set_received_counts(0, acknowledgement.received_counts(0) - 1);
  });
  cut_link(2s);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_FALSE(history.has_outputs());
  expect_service_in_session(2);
}

// Each data connection repeats its last message, which may be a scan's frame, a generation frame or a heartbeat.
TEST_P(ResumptionTest, LowCountOfEachConnectionGivesAnExactResultOrNone) {
  size_t failure_count = 0;
  for (Duration delay = 40ms; delay <= 160ms; delay += 10ms) {
    SCOPED_TRACE(to_seconds(delay));
    start_filled_pair();
    const size_t previous_count = count_exact_results();
    const AttemptHistory& history = hospital_->get_history(submit_scan());
    run_for(delay);
    edit_peer_messages(Party::kLeader, [](wire::PeerMessage& message) {
      for (uint64_t& count : *message.mutable_resumption()->mutable_acknowledgement()->mutable_received_counts()) {
        count -= count > 0 ? 1 : 0;
      }
    });
    cut_link(2s);
    ASSERT_TRUE(hospital_->wait_for_answers());
    EXPECT_EQ(count_exact_results() - previous_count, history.has_outputs() ? 1 : 0);
    failure_count += history.has_outputs() ? 0 : 1;
    run_for(1s);
    // A repeated heartbeat is harmless, so the session may continue, but only if the attempt has succeeded.
    const bool has_kept_session =
        history.has_outputs() && harness_->get_ledger(Party::kLeader).get_watermarks()->size() == 1;
    expect_service_in_session(has_kept_session ? 1 : 2);
  }
  EXPECT_GT(failure_count, 0);
}

TEST_P(ResumptionTest, SilenceEndsTheSessionWithAPartnerOfAnEarlierRelease) {
  start_filled_pair();
  harness_->get_internet().set_message_observer(
      [](const identity::Identity& sender, const identity::Identity& receiver, transport::Message& message) {
        if (wire::PeerMessage parsed; sender.role == receiver.role && parsed.ParseFromString(message.header)) {
          EXPECT_FALSE(parsed.has_acknowledgement() || parsed.has_resumption());
          if (parsed.has_hello()) {
            parsed.mutable_hello()->clear_can_resume_session();
            message.header = parsed.SerializeAsString();
          }
        }
      });
  harness_->get_internet().reset_connections(get_host(Party::kLeader), get_host(Party::kFollower));
  expect_service_in_session(2);
  cut_link(5100ms);
  EXPECT_FALSE(has_session(Party::kLeader) || has_session(Party::kFollower));
  expect_service_in_session(3);
}

TEST_P(ResumptionTest, RetirementDuringTheCutReachesThePartnerBeforeThePairIsReady) {
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    start_filled_pair();
    set_cut(true);
    const model::LifecycleRecord retirement = {
        .kind = model::RecordKind::kRetirement, .model_name = model_.manifest.name, .version_id = version_id_};
    const identity::testing::FakeSigner signer({identity::Role::kVendor, "vendor", "vendor"});
    harness_->get_server(party).get_model_store().get_records().apply_record(
        model::sign_lifecycle_record(retirement, signer), [](const Status& status) { EXPECT_TRUE(status.is_ok()); });
    cut_link(6s);
    Server& partner = harness_->get_server(get_partner(party));
    ASSERT_TRUE(harness_->get_loop().run_until([&] { return partner.check_readiness().is_ok(); }, 1s));
    EXPECT_NE(partner.get_catalog().get_records().find_retirement(model_.manifest.name, version_id_), nullptr);
  }
}

INSTANTIATE_TEST_SUITE_P(EitherMode, ResumptionTest, ::testing::Values(0, 2));

}  // namespace
}  // namespace twinfer::server::testing
