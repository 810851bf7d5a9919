#include "model/digest.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class SessionTest : public PairFixture, public ::testing::WithParamInterface<Party> {
 protected:
  size_t count_sessions() { return harness_->get_ledger(Party::kLeader).get_watermarks()->size(); }
  void expect_equal_ledgers() {
    EXPECT_TRUE(harness_->get_ledger(Party::kLeader).get_records() ==
                harness_->get_ledger(Party::kFollower).get_records());
  }
  void restart_server(Party party) {
    harness_->start_server(party);
    hospital_->connect_to_server(party);
    run_for(100ms);
    ASSERT_TRUE(harness_->wait_until_ready());
  }
};

TEST_P(SessionTest, NoFrameLeavesBeforeBothLedgersHoldItsRecord) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.scans_per_weight_mask = 1; }});
  size_t frame_count = 0;
  harness_->get_internet().set_message_observer(
      [&](const identity::Identity& sender, const identity::Identity& receiver, transport::Message& message) {
        const auto header = pipeline::parse_frame_header(model::view_as_bytes(message.header));
        if (sender.role != receiver.role || !header.is_ok()) {
          return;
        }
        ++frame_count;
        for (const Party party : {Party::kLeader, Party::kFollower}) {
          if (const auto* mask_id = std::get_if<WeightMaskId>(&header->flow)) {
            EXPECT_TRUE(harness_->get_ledger(party).has_weight_mask(*mask_id));
          } else {
            EXPECT_GT(count_records(party, RecordKind::kBatch),
                      static_cast<uint64_t>(std::get<pipeline::ScanId>(header->flow).batch));
          }
        }
      });
  for (int index = 0; index < 5; ++index) {
    harness_->get_process(GetParam()).ledger_disk.set_paused(true);
    submit_scans(3, 100ms);
    harness_->get_process(GetParam()).ledger_disk.set_paused(false);
    run_for(100ms);
  }
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 15);
  EXPECT_GT(frame_count, 100);
}

TEST_P(SessionTest, CrashAtAnyTimeFailsExplicitlyAndTheServiceReturns) {
  for (Duration delay = 1ms; delay < 200ms; delay += 3ms) {
    start_pair({.seed = static_cast<uint64_t>(delay.count()),
                .configure_server = [](config::ServerConfig& config) { config.scans_per_weight_mask = 2; }});
    const AttemptId attempt_id = submit_scan();
    run_for(delay);
    restart_server(GetParam());
    EXPECT_EQ(hospital_->get_history(attempt_id).answers[get_party_index(get_partner(GetParam()))].final_update_count,
              1);
    expect_service();
    run_for(1s);
    expect_equal_ledgers();
  }
}

TEST_P(SessionTest, EmptyLedgerCatchesUpBeforeThePairIsReady) {
  start_pair();
  submit_scans(10, 100ms);
  std::vector<LedgerRecord> old_records(20000);
  for (size_t index = 0; index < old_records.size(); ++index) {
    old_records[index].session_id.bytes[0] = static_cast<uint8_t>(index % 3);
    old_records[index].sequence_number = index / 3;
    old_records[index].bundles = {{{}, BundleId::generate(harness_->get_random())}};
  }
  ASSERT_TRUE(harness_->get_ledger(get_partner(GetParam())).append_records(old_records).is_ok());
  harness_->kill_server(GetParam());
  harness_->get_ledger(GetParam()) = {};
  restart_server(GetParam());
  EXPECT_EQ(count_records(GetParam(), RecordKind::kBatch), 20010);
  expect_service();
}

TEST_P(SessionTest, FailedCatchUpNamesTheServerWhoseLedgerIsDamaged) {
  start_pair();
  submit_scans(10, 100ms);
  run_for(1s);
  harness_->kill_server(GetParam());
  const auto backup = std::exchange(harness_->get_ledger(GetParam()), {});
  harness_->get_ledger(get_partner(GetParam())).set_damaged(true);
  harness_->start_server(GetParam());
  run_for(1s);
  const auto get_report = [this] { return harness_->get_server(Party::kLeader).report_load(); };
  EXPECT_FALSE(harness_->get_loop().run_until([&] { return get_report().is_ready(); }, 5s));
  ASSERT_TRUE(
      harness_->get_loop().run_until([&] { return get_report().unready_reason().starts_with("no session"); }, 1s));
  const std::string damaged_name = GetParam() == Party::kLeader ? "follower" : "leader";
  EXPECT_THAT(get_report().unready_reason(), ::testing::HasSubstr("the ledger of " + damaged_name + " is damaged"));

  // With the backup, no catch-up reads the damaged records.
  harness_->kill_server(GetParam());
  harness_->get_ledger(GetParam()) = backup;
  restart_server(GetParam());
  expect_service();
}

// Of every 1,000 sessions, each ledger lacks one, and has a second record of another.
TEST_P(SessionTest, WatermarksOfPastSessionsAreBounded) {
  constexpr size_t kPageCount = LedgerCatchUp::kPageWatermarkCount;
  start_pair();
  harness_->kill_server(GetParam());
  for (size_t index = 0; index < 2 * kPageCount + 1000; ++index) {
    RandomSource& random = harness_->get_random();
    const LedgerRecord first{.session_id = SessionId::generate(random), .bundles = {{{}, BundleId::generate(random)}}};
    const LedgerRecord second{
        .session_id = first.session_id, .sequence_number = 1, .bundles = {{{}, BundleId::generate(random)}}};
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      std::vector<LedgerRecord> records{first, second};
      const size_t position = (index + 500 * get_party_index(party)) % 1000;
      records.resize(position < 3 ? position : 1);
      ASSERT_TRUE(harness_->get_ledger(party).append_records(records).is_ok());
    }
  }
  // The difference of the two counts is what the servers hold in memory or have in their queues.
  std::array<int64_t, 2> sent_counts{};
  int64_t max_difference = 0;
  harness_->get_internet().set_message_observer(
      [&](const identity::Identity& sender, const identity::Identity& receiver, transport::Message& message) {
        if (wire::PeerMessage parsed;
            sender.role == receiver.role && message.payload.empty() && parsed.ParseFromString(message.header)) {
          sent_counts[sender == harness_->get_endpoint(Party::kLeader).identity ? 0 : 1] +=
              parsed.catch_up().watermarks_size();
          max_difference = std::max(max_difference, std::abs(sent_counts[0] - sent_counts[1]));
        }
      });
  restart_server(GetParam());
  EXPECT_GT(sent_counts[0], 2 * kPageCount);
  EXPECT_LE(max_difference, kPageCount + 100);
  expect_service();
  run_for(1s);
  expect_equal_ledgers();
}

TEST_P(SessionTest, ReloadDropsOnlyTheBundlesOfDealersThatItCannotAuthenticate) {
  for (const bool is_removed : {false, true}) {
    std::map<std::string, size_t> order_counts;  // By dealer.
    start_pair({}, [&](const identity::Identity& sender, const identity::Identity& receiver, const auto& message) {
      if (wire::PeerMessage parsed;
          sender.role == receiver.role && parsed.ParseFromString(message.header) && parsed.has_bundle_order()) {
        ++order_counts[parsed.bundle_order().dealer_name()];
      }
    });
    harness_->get_internet().set_message_observer(nullptr);
    const size_t bundle_count = harness_->get_pool_bundle_count();
    config::ClusterConfig cluster = harness_->get_cluster();
    const size_t kept_count = order_counts.at(cluster.dealers[0].endpoint.identity.name);
    ASSERT_EQ(kept_count + order_counts.at(cluster.dealers[1].endpoint.identity.name), bundle_count);
    for (const size_t index : {0, 1}) {
      harness_->get_dealer(index).loop.set_paused(true);
    }
    if (is_removed) {
      cluster.dealers.pop_back();
    } else {
      harness_->kill_dealer(1);
    }
    run_for(200ms);
    EXPECT_EQ(harness_->get_pool_bundle_count(), bundle_count);
    harness_->get_server(GetParam()).set_cluster(cluster);
    run_for(200ms);
    EXPECT_EQ(harness_->get_pool_bundle_count(), kept_count);
    // Only the dealer whose bundles were dropped can refill the pool.
    harness_->start_dealer(1);
    harness_->get_server(GetParam()).set_cluster(harness_->get_cluster());
    run_for(8s);
    EXPECT_EQ(harness_->get_pool_bundle_count(), bundle_count);
    expect_service();
    EXPECT_EQ(count_sessions(), 1);
  }
}

TEST_P(SessionTest, ReloadThatCrossesAProposalKeepsTheSession) {
  for (Duration delay = 1ms; delay < 60ms; delay += 6ms) {
    start_pair();
    harness_->kill_dealer(0);
    harness_->kill_dealer(1);
    run_for(200ms);
    submit_scan();
    run_for(delay);
    harness_->get_server(GetParam()).set_cluster(harness_->get_cluster());
    submit_scan();
    run_for(2s);
    EXPECT_EQ(count_sessions(), 1) << to_seconds(delay);
    EXPECT_TRUE(harness_->is_ready());
    EXPECT_EQ(harness_->get_pool_bundle_count(), 0);
  }
}

TEST_P(SessionTest, PairServesWhileOneServerListsOnlyTheLastDealers) {
  start_pair({.dealer_count = 8});
  const size_t bundle_count = harness_->get_pool_bundle_count();
  config::ClusterConfig cluster = harness_->get_cluster();
  cluster.dealers.erase(cluster.dealers.begin(), cluster.dealers.begin() + 4);
  harness_->get_server(GetParam()).set_cluster(cluster);
  run_for(10s);
  EXPECT_EQ(harness_->get_pool_bundle_count(), bundle_count);
  expect_service();

  for (const size_t index : {4, 5, 6, 7}) {
    harness_->kill_dealer(index);
  }
  run_for(200ms);
  harness_->get_server(GetParam()).set_cluster(harness_->get_cluster());
  run_for(10s);
  expect_service();
}

TEST_P(SessionTest, PairServesWhileOneServerCannotReachDealersThatOnlyItsPartnerSelects) {
  start_pair({.dealer_count = 8});
  config::ClusterConfig cluster = harness_->get_cluster();
  std::rotate(cluster.dealers.begin(), cluster.dealers.begin() + 4, cluster.dealers.end());
  for (const size_t index : {4, 5, 6, 7}) {
    ++cluster.dealers[index].endpoint.address.port;
  }
  harness_->get_server(GetParam()).set_cluster(cluster);
  run_for(10s);
  expect_service();
}

TEST_P(SessionTest, ShortPauseStopsAdmissionAndResumes) {
  start_pair();
  submit_scan();
  run_for(70ms);
  harness_->get_process(GetParam()).loop.set_paused(true);
  run_for(600ms);
  EXPECT_FALSE(hospital_->get_load(get_partner(GetParam())).is_ready());
  EXPECT_TRUE(hospital_->get_load(get_partner(GetParam())).is_partner_silent());
  const AttemptId attempt_id = submit_scan();
  run_for(2s);
  EXPECT_THAT(get_refusal(attempt_id, get_partner(GetParam())).error().message(), HasSubstr("silent"));
  harness_->get_process(GetParam()).loop.set_paused(false);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 1);
  ASSERT_TRUE(harness_->wait_until_ready());
  expect_service();
  EXPECT_EQ(count_sessions(), 1);
}

TEST_P(SessionTest, LongOneWayPartitionFailsAcceptedAttemptsOnBothServers) {
  start_pair();
  const AttemptId attempt_id = submit_scan();
  run_for(70ms);
  const std::string source = harness_->get_endpoint(GetParam()).address.host;
  const std::string destination = harness_->get_endpoint(get_partner(GetParam())).address.host;
  harness_->get_internet().set_partitioned(source, destination, true);
  ASSERT_TRUE(hospital_->wait_for_answers(6s));
  for (const AttemptHistory::Answer& answer : hospital_->get_history(attempt_id).answers) {
    EXPECT_TRUE(answer.final_update.has_failed());
  }
  run_for(7s);
  harness_->get_internet().set_partitioned(source, destination, false);
  ASSERT_TRUE(harness_->wait_until_ready());
  expect_service();
  EXPECT_EQ(count_sessions(), 1);
}

TEST_P(SessionTest, FailingLedgerStopsAdmissionUntilItRecovers) {
  start_pair();
  harness_->get_ledger(GetParam()).set_failing(true);
  const AttemptId attempt_id = submit_scan();
  run_for(200ms);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    EXPECT_THAT(hospital_->get_load(party).unready_reason(), HasSubstr("ledger"));
  }
  ASSERT_TRUE(hospital_->wait_for_answers(6s));
  EXPECT_FALSE(hospital_->get_history(attempt_id).answers[0].is_accepted);
  EXPECT_FALSE(harness_->wait_until_ready());
  harness_->get_ledger(GetParam()).set_failing(false);
  ASSERT_TRUE(harness_->wait_until_ready());
  expect_service();
  expect_equal_ledgers();
}

TEST_P(SessionTest, StalledLedgerStopsAdmission) {
  start_pair();
  harness_->get_process(GetParam()).ledger_disk.set_paused(true);
  submit_scan();
  run_for(1200ms);
  EXPECT_THAT(hospital_->get_load(Party::kLeader).unready_reason(), HasSubstr("stalled"));
  harness_->get_process(GetParam()).ledger_disk.set_paused(false);
  ASSERT_TRUE(hospital_->wait_for_answers());
  ASSERT_TRUE(harness_->wait_until_ready());
  expect_service();
  EXPECT_EQ(count_sessions(), 1);
}

TEST_P(SessionTest, DrainFinishesAcceptedScansAndRefusesNewOnes) {
  start_pair();
  submit_scans(30, 7ms);
  bool is_drained = false;
  harness_->get_server(GetParam()).start_draining([&] { is_drained = true; });
  const AttemptId attempt_id = submit_scan();
  ASSERT_TRUE(harness_->get_loop().run_until([&] { return is_drained; }, 1s));
  run_for(1ms);
  harness_->kill_server(GetParam());
  ASSERT_TRUE(hospital_->wait_for_answers(1s));
  EXPECT_THAT(get_refusal(attempt_id, GetParam()).error().message(), HasSubstr("shutting down"));
  EXPECT_GT(count_exact_results(), 15);
  for (const auto& [id, history] : hospital_->get_histories()) {
    EXPECT_FALSE(history.answers[0].final_update.has_failed() || history.answers[1].final_update.has_failed());
  }
}

TEST_P(SessionTest, DifferentOptionsAreNamedAndStartNoSession) {
  harness_.emplace(HarnessOptions{.configure_server = [](config::ServerConfig& config) {
    config.scans_per_weight_mask = config.location.party == Party::kLeader ? 1 : 2;
  }});
  EXPECT_FALSE(harness_->wait_until_ready());
  EXPECT_THAT(harness_->get_server(GetParam()).report_load().unready_reason(), HasSubstr("scans_per_weight_mask=2"));
}

TEST_P(SessionTest, DifferentLinkProfilesAreNamedAndStartNoSession) {
  harness_.emplace(HarnessOptions{.configure_server = [](config::ServerConfig& config) {
    config.node.cluster.link.round_trip_ms = config.location.party == Party::kLeader ? 30 : 80;
  }});
  EXPECT_FALSE(harness_->wait_until_ready());
  EXPECT_THAT(harness_->get_server(GetParam()).report_load().unready_reason(), HasSubstr("link.round_trip_ms=80"));
}

INSTANTIATE_TEST_SUITE_P(EitherParty, SessionTest, ::testing::Values(Party::kLeader, Party::kFollower));

}  // namespace
}  // namespace twinfer::server::testing
