#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

class VersionPoolTest : public PairFixture {
 protected:
  // From the admission of `scan_count` simultaneous scans until the pool is full again.
  Duration measure_refill_duration(size_t scan_count) {
    const size_t full_count = harness_->get_pool_bundle_count();
    submit_scans(scan_count, 0s);
    auto& loop = harness_->get_loop();
    EXPECT_TRUE(loop.run_until([&] { return harness_->get_pool_bundle_count() < full_count; }, 1s));
    const TimePoint start_time = loop.get_time();
    EXPECT_TRUE(loop.run_until([&] { return harness_->get_pool_bundle_count() == full_count; }, 5s));
    return loop.get_time() - start_time;
  }
};

TEST_F(VersionPoolTest, RefillIsSlowWhileThePoolIsNearlyFullAndFastOnceItDrains) {
  model_ = model::testing::build_residual_model(1, 128, 64);
  start_pair({.configure_server = [](config::ServerConfig& config) { config.pool_bundle_count = 4; }});
  const Duration nearly_full_duration = measure_refill_duration(1);
  EXPECT_LT(2 * measure_refill_duration(3), nearly_full_duration);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 4);
}

TEST_F(VersionPoolTest, FurtherVersionsDoNotDelayTheFirstGeneratedBundleOfASession) {
  model_ = model::testing::build_residual_model(1, 8, 8);
  start_pair({.dealer_count = 0, .peer_link = {.delay = 15ms, .bandwidth_mbit_s = 8}});
  auto& loop = harness_->get_loop();
  const auto measure_first_bundle_duration = [&] {
    harness_->start_server(Party::kLeader);
    EXPECT_TRUE(harness_->wait_until_ready(30s));
    const TimePoint start_time = loop.get_time();
    EXPECT_TRUE(loop.run_until([&] { return harness_->get_pool_bundle_count() > 0; }, 30s));
    return to_seconds(loop.get_time() - start_time);
  };
  const double single_version_duration_s = measure_first_bundle_duration();
  std::vector version_ids = {version_id_};
  for (const char* name : {"second", "third"}) {
    model_.manifest.name = name;
    version_ids.push_back(harness_->publish_model(model_));
  }
  EXPECT_LT(measure_first_bundle_duration(), 1.1 * single_version_duration_s);
  hospital_.emplace(*harness_, "hospital");
  for (const ModelVersionId version_id : version_ids) {
    wait_for_capacity(version_id);
    submit_scan(*hospital_, model_, version_id);
  }
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), version_ids.size());
}

TEST_F(VersionPoolTest, BundlesOfABurstAreReplacedAsItsScansConsumeThem) {
  start_pair({.peer_link = {.delay = 40ms}, .configure_server = relax_latency_target});
  run_for(2s);
  const size_t full_count = harness_->get_pool_bundle_count();
  const auto count_dealt_bundles = [&] {
    return harness_->get_dealer(0).dealer->get_counters().completed_bundle_count +
           harness_->get_dealer(1).dealer->get_counters().completed_bundle_count;
  };
  ASSERT_EQ(count_dealt_bundles(), full_count);
  submit_scans(12, 0s);
  ASSERT_TRUE(harness_->get_loop().run_until([&] { return count_dealt_bundles() > full_count; }, 1s));
  run_for(40ms);
  EXPECT_EQ(count_dealt_bundles(), full_count + full_count / 4);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_EQ(count_exact_results(), 12);
  run_for(1s);
  EXPECT_EQ(harness_->get_pool_bundle_count(), full_count);
}

TEST_F(VersionPoolTest, BusyDealersFillThePoolWithoutATimeout) {
  start_pair({.configure_server = [](config::ServerConfig& config) { config.pool_bundle_count = 8; }});
  const model::CompiledModel large_model = model::testing::build_residual_model(1, 128, 64);
  // One bundle takes longer than bundle_timeout_s.
  constexpr double kBundleDurationS = 6.5;
  const auto bundle_bytes =
      static_cast<double>((*protocol::create_plan(large_model.manifest.program))->cost.dealer_bytes);
  for (const config::DealerEntry& dealer : harness_->get_cluster().dealers) {
    harness_->get_internet().set_link_conditions(dealer.endpoint.address.host,
                                                 harness_->get_endpoint(dealer.region).address.host,
                                                 {.bandwidth_mbit_s = 8e-6 * bundle_bytes / kBundleDurationS});
  }
  harness_->publish_model(large_model);
  run_for(30s);
  for (size_t index = 0; index < 2; ++index) {
    const dealer::DealerCounters counters = harness_->get_dealer(index).dealer->get_counters();
    EXPECT_EQ(counters.abandoned_bundle_count, 0);
    EXPECT_EQ(counters.pending_bundle_count, 0);
    EXPECT_GE(counters.correction_byte_count, bundle_bytes);
  }
}

TEST_F(VersionPoolTest, DealerThatWasSlowOnceGetsItsShareAgain) {
  start_pair({.dealer_count = 4});
  harness_->get_dealer(0).loop.set_paused(true);
  submit_scans(16, 0s);
  run_for(4s);
  harness_->get_dealer(0).loop.set_paused(false);
  run_for(10s);
  const auto get_bundle_count = [&] { return harness_->get_dealer(0).dealer->get_counters().completed_bundle_count; };
  const uint64_t initial_count = get_bundle_count();
  submit_scans(40, 1s);
  EXPECT_NEAR(static_cast<double>(get_bundle_count() - initial_count), 10, 2);
}

class TripleStockTest : public PairFixture {
 protected:
  void start_stocking_pair(const std::function<void(config::ServerConfig&)>& configure_server) {
    model_ = model::testing::build_residual_model(1, 8, 8);
    start_pair({.dealer_count = 0, .configure_server = [=](config::ServerConfig& config) {
                  relax_latency_target(config);
                  config.pool_bundle_count = 4;
                  config.pool_triple_count = 8;
                  configure_server(config);
                }});
  }
  size_t count_triples(Party party) {
    const wire::LoadReport report = harness_->get_server(party).report_load();
    return report.versions().empty() ? 0 : report.versions(0).triple_count();
  }
  bool wait_for_triples(size_t count) {
    return harness_->get_loop().run_until(
        [&] { return count_triples(Party::kLeader) == count && count_triples(Party::kFollower) == count; }, 60s);
  }
};

TEST_F(TripleStockTest, ABurstUsesTheStockedTriplesAndTheStockFillsAgain) {
  start_stocking_pair([](config::ServerConfig& config) { config.scans_per_weight_mask = 4096; });
  ASSERT_TRUE(wait_for_triples(8));
  EXPECT_EQ(harness_->get_pool_bundle_count(), 4);
  submit_scans(3, 0s);
  EXPECT_TRUE(harness_->get_loop().run_until([&] { return count_triples(Party::kLeader) < 8; }, 60s));
  ASSERT_TRUE(hospital_->wait_for_answers());
  for (size_t index = 0; index < 12; ++index) {
    wait_for_capacity(version_id_);
    submit_scans(1, 0s);
    ASSERT_TRUE(hospital_->wait_for_answers());
  }
  EXPECT_EQ(count_exact_results(), 15);
  EXPECT_TRUE(wait_for_triples(8));
}

TEST_F(TripleStockTest, ScansEvictTheTriplesWhoseMemoryTheyNeed) {
  constexpr size_t kLimitBytes = 8 << 20;
  start_stocking_pair([](config::ServerConfig& config) {
    config.node.memory_limit_bytes = kLimitBytes;
    config.pool_bundle_count = config.pool_triple_count = 1000;
  });
  run_for(10s);
  const size_t full_count = count_triples(Party::kLeader);
  ASSERT_GT(full_count, 0);
  submit_scans(30, 0s);
  size_t min_count = full_count;
  for (size_t step = 0; step < 100; ++step) {
    run_for(10ms);
    const auto families = harness_->get_process(Party::kLeader).metrics.Collect();
    const auto reserved = std::ranges::find(families, "twinfer_reserved_memory_bytes", &prometheus::MetricFamily::name);
    ASSERT_LE(reserved->metric[0].gauge.value, kLimitBytes - kLimitBytes / 16 - kLimitBytes / 32);
    min_count = std::min(min_count, count_triples(Party::kFollower));
  }
  EXPECT_LT(min_count, full_count);
  ASSERT_TRUE(hospital_->wait_for_answers());
  EXPECT_GT(count_exact_results(), 3);
}

// The follower ends the session if a mask has more scans than that, and the pool stalls if a stocked triple keeps its
// mask from serving them.
TEST_F(TripleStockTest, StockedTriplesCountTowardTheScansOfTheirWeightMask) {
  start_stocking_pair([](config::ServerConfig& config) { config.scans_per_weight_mask = 7; });
  ASSERT_TRUE(wait_for_triples(3));
  for (size_t index = 0; index < 16; ++index) {
    wait_for_capacity(version_id_);
    submit_scans(1, 0s);
    ASSERT_TRUE(hospital_->wait_for_answers());
  }
  EXPECT_EQ(count_exact_results(), 16);
}

}  // namespace
}  // namespace twinfer::server::testing
