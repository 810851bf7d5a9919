#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using AdmissionTest = PairFixture;

TEST_F(AdmissionTest, ResultsAreExactForEveryOverlapAndMaskSetting) {
  for (const size_t scans_per_mask : {1, 3, 4096}) {
    for (unsigned overlaps = 0; overlaps < 8; ++overlaps) {
      SCOPED_TRACE(fmt::format("scans_per_mask={} overlaps={}", scans_per_mask, overlaps));
      start_pair({.configure_server = [=](config::ServerConfig& config) {
        config.scans_per_weight_mask = scans_per_mask;
        config.overlaps = {(overlaps & 1) != 0, (overlaps & 2) != 0, (overlaps & 4) != 0};
      }});
      for (int index = 0; index < 10; ++index) {
        wait_for_capacity(version_id_, 3);
        submit_scans(3, 0s);
      }
      ASSERT_TRUE(hospital_->wait_for_answers());
      EXPECT_EQ(count_exact_results(), 30);
      std::map<WeightMaskId, size_t> scan_counts;
      for (const LedgerRecord& record : harness_->get_ledger(Party::kFollower).get_records()) {
        EXPECT_LE(scan_counts[record.weight_mask_id] += record.bundles.size(), scans_per_mask);
      }
    }
  }
}

TEST_F(AdmissionTest, ScansThatArriveTogetherShareABatch) {
  for (const bool interleaving : {true, false}) {
    start_pair({.peer_link = {.delay = 15ms}, .configure_server = [=](config::ServerConfig& config) {
                  config.overlaps.interleaving = interleaving;
                }});
    submit_scans(4, 0s);
    ASSERT_TRUE(hospital_->wait_for_answers());
    EXPECT_EQ(count_exact_results(), 4);
    EXPECT_EQ(count_records(Party::kFollower, RecordKind::kBatch), 1);
  }
}

TEST_F(AdmissionTest, ScansFillTheNextBatchWithoutInterleaving) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.overlaps.interleaving = false; }});
  submit_scans(7, 10ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 6);
  EXPECT_EQ(count_records(Party::kFollower, RecordKind::kBatch), 3);
}

TEST_F(AdmissionTest, RefusalNamesTheLimitThatWasReached) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.max_running_scan_count = 1; }});
  submit_scans(1, 20ms);
  const AttemptId attempt_id = submit_scan();
  run_for(40ms);
  EXPECT_THAT(get_refusal(attempt_id, Party::kFollower).error().message(), HasSubstr("max_running_scan_count"));
}

TEST_F(AdmissionTest, AcceptanceTakesThreeOneWayTrips) {
  start_pair({.peer_link = {.delay = 15ms}});
  const AttemptId attempt_id = submit_scan();
  const auto is_accepted = [&] { return hospital_->get_history(attempt_id).answers[0].is_accepted; };
  EXPECT_FALSE(harness_->get_loop().run_until(is_accepted, 45ms));
  EXPECT_TRUE(harness_->get_loop().run_until(is_accepted, 6ms));
}

TEST_F(AdmissionTest, PoolRefillsAtFiftyScansPerSecondAcrossMaskRotations) {
  start_pair({.configure_server = [](config::ServerConfig& config) {
    config.scans_per_weight_mask = 64;
    relax_latency_target(config);
  }});
  submit_scans(500, 20ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 500);
  for (const auto& [attempt_id, history] : hospital_->get_histories()) {
    EXPECT_LT(history.get_latency(), 400ms);
  }
  const double first_count = static_cast<double>(harness_->get_dealer(0).dealer->get_counters().completed_bundle_count);
  const double second_count =
      static_cast<double>(harness_->get_dealer(1).dealer->get_counters().completed_bundle_count);
  EXPECT_NEAR(first_count / (first_count + second_count), 0.5, 0.05);
}

TEST_F(AdmissionTest, ShortSupplyRefusesTheExcessBeforeAnyComputation) {
  start_pair({.dealer_supply_bundles_per_s = 5});
  submit_scans(400, 50ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_THAT(count_exact_results(), ::testing::AllOf(::testing::Ge(200), ::testing::Le(260)));
  for (const auto& [attempt_id, history] : hospital_->get_histories()) {
    if (!history.has_outputs()) {
      EXPECT_FALSE(history.answers[0].is_accepted || history.answers[1].is_accepted);
      EXPECT_GT(get_refusal(attempt_id).retry_delay_ms(), 0);
    }
  }
}

TEST_F(AdmissionTest, ServiceReturnsWithTheDealers) {
  start_pair();
  harness_->kill_dealer(0);
  harness_->kill_dealer(1);
  for (int index = 0; index < 16; ++index) {
    wait_for_capacity(version_id_);
    submit_scan();
  }
  const AttemptId attempt_id = submit_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 16);
  EXPECT_THAT(get_refusal(attempt_id, Party::kFollower).error().message(), HasSubstr("no dealer is connected"));
  harness_->start_dealer(1);
  run_for(5s);
  expect_service();
}

TEST_F(AdmissionTest, PausedDealerIsAvoided) {
  start_pair();
  harness_->get_dealer(0).loop.set_paused(true);
  submit_scans(300, 50ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 300);
}

TEST_F(AdmissionTest, FloodingHospitalDoesNotDelayAnother) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.max_running_scan_count = 4; }});
  TestHospital flooding_hospital(*harness_, "flooding");
  AttemptId attempt_id;
  for (int index = 0; index < 1000; ++index) {
    submit_scan(flooding_hospital, model_, version_id_);
    // Like a client, the hospital repeats a refused attempt after the next report.
    if (index % 50 == 0 || (index % 10 == 0 && get_refusal(attempt_id).has_error())) {
      attempt_id = submit_scan();
    }
    run_for(10ms);
    EXPECT_TRUE(index % 50 != 49 || hospital_->get_history(attempt_id).has_outputs()) << "no result within 500 ms";
  }
  ASSERT_TRUE(flooding_hospital.wait_for_answers());
  EXPECT_LT(count_exact_results(flooding_hospital, model_), 500);
  EXPECT_EQ(count_exact_results(), 20);
}

TEST_F(AdmissionTest, OtherHospitalsAreAdmittedAtOnceDuringAFlood) {
  start_pair({.peer_link = {.delay = 50ms}});
  TestHospital flooding_hospital(*harness_, "flooding");
  const AttemptId unloaded_id = submit_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  for (int index = 0; index < 40; ++index) {
    submit_scan(flooding_hospital, model_, version_id_);
  }
  run_for(100ms);
  const AttemptId attempt_id = submit_scan();
  ASSERT_TRUE(hospital_->wait_for_answers());
  ASSERT_TRUE(flooding_hospital.wait_for_answers());
  EXPECT_EQ(count_exact_results(), 2);
  EXPECT_THAT(count_exact_results(flooding_hospital, model_), ::testing::AllOf(::testing::Ge(3), ::testing::Lt(16)));
  EXPECT_LT(to_seconds(hospital_->get_history(attempt_id).get_latency()),
            1.1 * to_seconds(hospital_->get_history(unloaded_id).get_latency()));
}

TEST_F(AdmissionTest, OverloadKeepsResultsWithinTheDeadline) {
  start_pair();
  const auto get_sent_bytes = [&] { return harness_->get_internet().get_sent_byte_count("leader", "follower"); };
  const uint64_t initial_bytes = get_sent_bytes();
  expect_service();
  // The link carries about 5 scans/s.
  const double bandwidth_mbit_s = 5 * 8e-6 * static_cast<double>(get_sent_bytes() - initial_bytes);
  start_pair({.peer_link = {.delay = 15ms, .bandwidth_mbit_s = bandwidth_mbit_s}});
  submit_scans(900, 66ms);
  ASSERT_TRUE(hospital_->wait_for_answers());
  const size_t result_count = count_exact_results();
  const auto late_count = std::ranges::count_if(hospital_->get_histories(), [](const auto& entry) {
    return entry.second.has_outputs() && entry.second.get_latency() > 3s;
  });
  RecordProperty("result_count", static_cast<int>(result_count));
  RecordProperty("late_count", static_cast<int>(late_count));
  EXPECT_THAT(result_count, ::testing::AllOf(::testing::Gt(200), ::testing::Lt(450)));
  EXPECT_LT(late_count, result_count / 10);
}

TEST_F(AdmissionTest, TwoVersionsServeAtOnceAndARetiredOneIsRefused) {
  start_pair();
  expect_service();
  const model::CompiledModel second_model = model::testing::build_tiny_model(2);
  const ModelVersionId second_id = harness_->publish_model(second_model);
  TestHospital second_hospital(*harness_, "second");
  run_for(1s);
  for (int index = 0; index < 20; ++index) {
    wait_for_capacity(version_id_, 2);
    wait_for_capacity(second_id, 2);
    submit_scan();
    submit_scan(second_hospital, second_model, second_id);
    run_for(40ms);
  }
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    harness_->get_server(party).get_catalog().remove_version(version_id_);
  }
  const AttemptId attempt_id = submit_scan();
  run_for(3s);
  EXPECT_EQ(count_exact_results(), 21);
  EXPECT_EQ(count_exact_results(second_hospital, second_model), 20);
  EXPECT_THAT(get_refusal(attempt_id).error().message(), HasSubstr("does not serve model version"));
  EXPECT_EQ(hospital_->get_load(Party::kFollower).versions_size(), 1);
}

TEST_F(AdmissionTest, UnmatchedShareExpiresAlone) {
  start_pair();
  const RingArray input = model::testing::generate_input(model_.manifest.program, 0);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const AttemptId attempt_id = hospital_->submit_scan(version_id_, input, {party});
    run_for(6s);
    EXPECT_THAT(get_refusal(attempt_id, party).error().message(), HasSubstr("other share did not arrive"));
  }
  expect_service();
}

TEST_F(AdmissionTest, CancellationThatCrossesTheProposalKeepsTheSession) {
  start_pair();
  for (Duration delay = 0ms; delay < 60ms; delay += 3ms) {
    wire::ClientRequest request;
    request.set_cancelled_attempt_id(submit_scan().to_bytes());
    run_for(delay);
    hospital_->send_request(Party::kFollower, request);
    ASSERT_TRUE(hospital_->wait_for_answers());
  }
  EXPECT_EQ(harness_->get_ledger(Party::kLeader).get_watermarks()->size(), 1);
  expect_service();
}

TEST_F(AdmissionTest, BadInputIsRefusedWithItsCause) {
  start_pair();
  const AttemptId attempt_id = hospital_->submit_scan(version_id_, RingArray::create_zeroed(3));
  ASSERT_TRUE(hospital_->wait_for_answers(10ms));
  EXPECT_THAT(get_refusal(attempt_id).error().message(), HasSubstr("has 12 bytes, expected 256"));
  EXPECT_EQ(get_refusal(attempt_id).retry_delay_ms(), 0);

  TestHospital malformed_hospital(*harness_, "malformed");
  malformed_hospital.send_request(Party::kLeader, {});
  TestHospital unlisted_client(*harness_, "unlisted", identity::Role::kServer);
  run_for(100ms);
  EXPECT_THAT(malformed_hospital.get_connection_error(Party::kLeader).message(), HasSubstr("no known kind"));
  EXPECT_THAT(unlisted_client.get_connection_error(Party::kFollower).message(), HasSubstr("not server unlisted"));
  expect_service();
}

TEST_F(AdmissionTest, ModelsThatArePublishedToAnIdlePairDisplaceItsSurplusBundles) {
  constexpr size_t kLimitBytes = 4 << 20;
  start_pair({.configure_server = [](config::ServerConfig& config) {
    config.node.memory_limit_bytes = kLimitBytes;
    config.pool_bundle_count = 10000;
  }});
  for (int index = 0; index < 30; ++index) {
    version_id_ = harness_->publish_model(model_);
    run_for(5s);
    const auto families = harness_->get_process(Party::kLeader).metrics.Collect();
    const auto reserved = std::ranges::find(families, "twinfer_reserved_memory_bytes", &prometheus::MetricFamily::name);
    ASSERT_LE(reserved->metric[0].gauge.value, kLimitBytes - kLimitBytes / 16 - kLimitBytes / 32);
  }
  expect_service();
}

TEST_F(AdmissionTest, MemoryLimitBoundsThePoolAndTheScans) {
  start_pair();
  const auto served =
      harness_->get_server(Party::kLeader).get_model_store().get_shares().find_loaded_model(version_id_);
  const auto tiled = pipeline::create_tiled_model(served->party_model, {});
  const size_t limit_bytes =
      std::max(size_t{2} << 20, 4 * (tiled->scan_memory_bytes + tiled->weight_mask_memory_bytes));
  start_pair({.configure_server = [=](config::ServerConfig& config) {
    config.node.memory_limit_bytes = limit_bytes;
    config.pool_bundle_count = 10000;
  }});
  run_for(10s);
  EXPECT_GT(harness_->get_pool_bundle_count(), 0);
  EXPECT_LE(harness_->get_pool_bundle_count() * served->plan->cost.dealer_bytes, limit_bytes);
  expect_service();
}

}  // namespace
}  // namespace twinfer::server::testing
