// Several models compete for a pair's memory and supply, and its two servers have unequal settings or dealers.
#include "server/model_admission.h"
#include "server/testing/pair_harness.h"
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using admission::Priority;

// The parameter is the number of dealers.
class MemoryContentionTest : public SimulationTest, public ::testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kLimitBytes = 2 << 20;

  void run_contention(const Contention& contention) {
    scenario_.dealer_count = GetParam();
    scenario_.server.pool_bundle_count = 100;
    scenario_.server.node.memory_limit_bytes = kLimitBytes;
    scenario_.contention = contention;
    start_simulation();
    finish_simulation();
  }
};

TEST_P(MemoryContentionTest, PublicationsLeaveTheActiveVersionInService) {
  run_contention({.memory_limit_bytes = {kLimitBytes, kLimitBytes}, .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, PublicationThatOnlyOneServerStoresLeavesTheActiveVersionInService) {
  run_contention({.memory_limit_bytes = {2 * kLimitBytes, kLimitBytes}, .inactive_version_count = 200});
  run_contention({.memory_limit_bytes = {kLimitBytes, 2 * kLimitBytes}, .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, FollowerIsNotChargedForTheLeadersWorkers) {
  run_contention({.memory_limit_bytes = {4 * kLimitBytes, kLimitBytes},
                  .worker_thread_counts = {16, 1},
                  .inactive_version_count = 200});
}

TEST_P(MemoryContentionTest, ModelsAlternateDuringAFloodIfOnlyOneFits) {
  for (const size_t scans_per_weight_mask : {1, 4096}) {
    scenario_.server.scans_per_weight_mask = scans_per_weight_mask;
    run_contention({.memory_limit_bytes = {kLimitBytes, kLimitBytes},
                    .active_model_kinds = {ModelKind::kTiny, ModelKind::kTiny},
                    .inactive_version_count = 200,
                    .flood_priority = Priority::kLive});
  }
}

INSTANTIATE_TEST_SUITE_P(DealerCount, MemoryContentionTest, ::testing::Values(0, 2),
                         ::testing::PrintToStringParamName());

class SupplyContentionTest : public SimulationTest {
 protected:
  void start_two_models(ModelKind other_kind) {
    scenario_.hospital_count = 2;
    start_simulation();
    ASSERT_TRUE(simulation_->publish_model("other", other_kind, true));
    simulation_->run_for(3s);
  }
  void submit_other_scans(size_t scan_count, Priority priority) {
    for (size_t index = 0; index < scan_count; ++index) {
      simulation_->get_hospital(1).submit_model_scan("other", 20s, priority);
    }
  }
  void expect_timely_results(size_t rate_scans_per_s, Duration max_latency = 3s) {
    for (size_t index = 0; index < 20 * rate_scans_per_s; ++index) {
      simulation_->get_hospital(0).submit_scan(3s, Priority::kLive);
      simulation_->run_for(1000ms / rate_scans_per_s);
    }
    simulation_->run_for(3s);
    EXPECT_EQ(count_successes(), get_history().size());
    const auto get_latency_s = [](const RequestRecord& record) {
      return to_seconds(*record.response_time - record.submission_time);
    };
    EXPECT_LE(get_latency_s(std::ranges::max(get_history(), {}, get_latency_s)), to_seconds(max_latency));
  }
};

TEST_F(SupplyContentionTest, BackfillOfAnotherModelGetsOnlyTheSpareSupply) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 5;
  scenario_.server.pool_bundle_count = 8;
  start_two_models(ModelKind::kTiny);
  submit_other_scans(100, Priority::kBackfill);
  expect_timely_results(4);
  EXPECT_EQ(simulation_->get_hospital(1).get_history()[10].status, client::RequestStatus::kSucceeded);
  finish_simulation();
}

TEST_F(SupplyContentionTest, BackfillOfAReplacedVersionDoesNotBlockTheRollbackToIt) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 8;
  for (uint64_t seed = 0; seed < 2; ++seed) {
    scenario_.seed = seed;
    start_two_models(ModelKind::kTiny);
    const ModelVersionId version_id = simulation_->get_vendor().get_latest_version().get_description().id;
    for (size_t index = 0; index < 400; ++index) {
      simulation_->get_hospital(0).submit_scan(600s, Priority::kBackfill);
    }
    simulation_->run_for(1s);
    simulation_->get_vendor().release_version(/*retires_first_version=*/false);
    ASSERT_TRUE(simulation_->run_until([&] { return simulation_->get_vendor().is_idle(); }, 40s));
    const auto offer_live_scans = [&](size_t scan_count) {
      for (size_t index = 0; index < scan_count; ++index) {
        simulation_->get_hospital(0).submit_scan(30s, Priority::kLive);
        simulation_->run_for(80ms);
      }
    };
    offer_live_scans(200);

    const identity::Identity vendor{identity::Role::kVendor, "vendor", "rollback"};
    const identity::testing::FakeSigner signer(vendor);
    Process process(simulation_->get_environment(), vendor);
    client::Publisher publisher(process.loop, process.network, simulation_->get_cluster().get_config().pairs, "vendor",
                                signer, simulation_->get_cluster().get_verifier());
    bool is_confirmed = false;
    publisher.list_models([&](const Result<client::ModelListing>& listing) {
      publisher.change_version(*listing, {.version_id = version_id},
                               [&](const Result<client::ServerReport>& report) { is_confirmed = report.is_ok(); });
    });
    offer_live_scans(400);
    EXPECT_TRUE(is_confirmed) << "seed " << seed;
  }
}

TEST_F(SupplyContentionTest, GenerationForALargeModelsBackfillLeavesLiveScansTimely) {
  scenario_.dealer_count = 0;
  scenario_.server.pool_bundle_count = 8;
  scenario_.max_task_duration = 16ms;
  start_two_models(ModelKind::kLargeResidual);
  submit_other_scans(100, Priority::kBackfill);
  expect_timely_results(2, 800ms);
  EXPECT_EQ(simulation_->get_hospital(1).get_history()[0].status, client::RequestStatus::kSucceeded);
}

TEST_F(SupplyContentionTest, FloodOfALargeModelLeavesASmallOneTheRemainingMemory) {
  scenario_.server.node.memory_limit_bytes = 9 << 20;
  start_two_models(ModelKind::kLargeResidual);
  submit_other_scans(300, Priority::kLive);
  expect_timely_results(4, 220ms);
}

class OutageDuringFloodTest : public SimulationTest {
 protected:
  // The highest among three other hospitals, of their scans after `recovery_time`. The outage ends at 40 s, and the
  // load at 120 s.
  double measure_late_fraction(Duration deadline, Duration recovery_time) {
    scenario_.dealer_count = 1;
    scenario_.dealer_supply_bundles_per_s = 10;
    scenario_.hospital_count = 4;
    start_simulation();
    const TimePoint check_time = get_time() + recovery_time;
    std::map<const Hospital*, std::vector<const RequestRecord*>> records;
    for (size_t index = 0; index < size_t{120} * 24; ++index) {
      if (index == size_t{20} * 24) {
        simulation_->start_fault({.kind = FaultKind::kServerCrash, .duration = 20s, .server_index = 1});
      }
      simulation_->get_hospital(0).submit_scan(30s, Priority::kLive);
      if (index % 4 == 0) {
        Hospital& hospital = simulation_->get_hospital(1 + index / 4 % 3);
        hospital.submit_scan(deadline, Priority::kLive);
        if (get_time() > check_time) {
          records[&hospital].push_back(&hospital.get_history().back());
        }
      }
      simulation_->run_for(1000ms / 24);
    }
    simulation_->run_for(3s);
    const auto is_late = [](const RequestRecord* record) {
      return record->status != client::RequestStatus::kSucceeded ||
             record->response_time > record->submission_time + 3s;
    };
    double max_fraction = 0;
    for (const auto& [hospital, scans] : records) {
      max_fraction = std::max(
          max_fraction, static_cast<double>(std::ranges::count_if(scans, is_late)) / static_cast<double>(scans.size()));
    }
    fmt::print("late: {:.1f}%\n", 100 * max_fraction);
    return max_fraction;
  }
};

TEST_F(OutageDuringFloodTest, OtherHospitalsAreTimelyAgainAfterAnOutageDuringAFlood) {
  EXPECT_LE(measure_late_fraction(30s, 105s), 1.0 / 3);
}

TEST_F(OutageDuringFloodTest, FloodYieldsToOtherHospitalsBacklogsBeforeTheirNewScansDo) {
  EXPECT_LE(measure_late_fraction(30s, 45s), 0.15);
}

TEST_F(OutageDuringFloodTest, FloodOfALimitedSupplyMakesNoOtherScanLate) {
  EXPECT_EQ(measure_late_fraction(600s, 45s), 0);
}

TEST_F(SupplyContentionTest, ModelThatTheDealersRefuseDelaysNoOther) {
  for (scenario_.seed = 0; scenario_.seed < 3; ++scenario_.seed) {  // The order of the version ids differs.
    start_two_models(ModelKind::kLargeResidual);
    Cluster& cluster = simulation_->get_cluster();
    cluster.set_dealer_memory_limit(
        2 * get_node(0).process->server->get_catalog().find_active_version("tiny")->plan->weights_memory_bytes);
    for (size_t index = 0; index < 2; ++index) {
      cluster.kill_dealer(index);
      cluster.start_dealer(index);
    }
    simulation_->start_fault({.kind = FaultKind::kServerCrash});  // Empties the pools.
    simulation_->run_for(3s);
    submit_other_scans(1, Priority::kLive);
    expect_timely_results(5);
    EXPECT_THAT(simulation_->get_hospital(1).get_history()[0].error_message,
                ::testing::HasSubstr("the dealers refuse the model version"));
    finish_simulation();
  }
}

class RefusingDealersTest : public SupplyContentionTest {
 protected:
  static constexpr size_t kDealerCount = 8;

  // The first `small_dealer_count` dealers lack the memory for the model "other". The pair prefers the first four.
  void start_with_small_dealers(size_t small_dealer_count) {
    scenario_.dealer_count = kDealerCount;
    start_two_models(ModelKind::kLargeResidual);
    Cluster& cluster = simulation_->get_cluster();
    cluster.set_dealer_memory_limit(
        2 * get_node(0).process->server->get_catalog().find_active_version("tiny")->plan->weights_memory_bytes);
    for (size_t index = 0; index < small_dealer_count; ++index) {
      cluster.kill_dealer(index);
      cluster.start_dealer(index);
    }
    simulation_->start_fault({.kind = FaultKind::kServerCrash});  // Empties the pools.
  }
  void expect_other_results(size_t scan_count) {
    submit_other_scans(scan_count, Priority::kLive);
    expect_timely_results(5);
    EXPECT_THAT(simulation_->get_hospital(1).get_history(),
                ::testing::Each(::testing::Field(&RequestRecord::status, client::RequestStatus::kSucceeded)));
  }
  dealer::DealerCounters get_dealer_counters(size_t index) {
    return simulation_->get_cluster().find_dealer(index)->dealer->get_counters();
  }
};

TEST_F(RefusingDealersTest, PairOrdersARefusedVersionFromTheNextDealers) {
  start_with_small_dealers(6);
  simulation_->run_for(3s);
  expect_other_results(10);
  finish_simulation();
}

TEST_F(RefusingDealersTest, PairSkipsDeadDealersForARefusedVersion) {
  start_with_small_dealers(4);
  for (const size_t index : {4, 5, 6}) {
    simulation_->get_cluster().kill_dealer(index);
  }
  simulation_->run_for(3s);
  expect_other_results(10);
}

TEST_F(RefusingDealersTest, VersionThatExceedsAllDealersMemoryAddsNoLoadToTheOtherDealers) {
  start_with_small_dealers(kDealerCount);
  simulation_->run_for(5s);
  const dealer::DealerCounters initial = get_dealer_counters(kDealerCount - 1);
  submit_other_scans(1, Priority::kLive);
  expect_timely_results(5);
  EXPECT_THAT(simulation_->get_hospital(1).get_history()[0].error_message,
              ::testing::HasSubstr("the dealers refuse the model version"));
  EXPECT_EQ(get_dealer_counters(kDealerCount - 1).abandoned_bundle_count, initial.abandoned_bundle_count);
  EXPECT_EQ(get_dealer_counters(kDealerCount - 1).completed_bundle_count, initial.completed_bundle_count);
  finish_simulation();
}

TEST_F(SupplyContentionTest, PairReplacesDealersThatOnlyTheFollowerCannotReach) {
  scenario_.dealer_count = 6;
  start_simulation();
  for (size_t index = 0; index < 4; ++index) {
    simulation_->start_fault(
        {.kind = FaultKind::kDealerPartition, .duration = 35s, .server_index = 1, .other_index = index});
  }
  simulation_->run_for(7s);
  expect_timely_results(5);
  finish_simulation();
}

class ReadinessTest : public SimulationTest {
 protected:
  std::vector<std::string> list_unservable_models() {
    wire::NodeStatus status;
    get_node(0).process->server->describe_evaluation(status);
    return {status.unservable_model_names().begin(), status.unservable_model_names().end()};
  }
  // Returns whether the leader reports an unservable model at any time of `duration`.
  bool wait_for_unservable_model(Duration duration) {
    return simulation_->run_until([this] { return !list_unservable_models().empty(); }, duration);
  }
  bool wait_for_bundle() {
    return simulation_->run_until(
        [this] { return get_load(0).versions_size() > 0 && get_load(0).versions(0).bundle_count() > 0; }, 300s);
  }
  void expect_servable_during_slow_refill() {
    offer_load(1, 1s, 60s);
    EXPECT_FALSE(wait_for_unservable_model(22s));
    EXPECT_EQ(get_load(0).versions(0).bundle_count(), 0);
    EXPECT_TRUE(wait_for_bundle());
  }
};

TEST_F(ReadinessTest, ModelStaysServableWhileADealersBundleTakesOverTwentySeconds) {
  scenario_.dealer_count = 1;
  scenario_.model_kind = ModelKind::kResidual;
  scenario_.server.pool_bundle_count = 1;
  start_simulation();
  for (const char* name : {"pair0-party0", "pair0-party1"}) {
    simulation_->get_environment().internet.set_link_conditions("dealer0", name, {.bandwidth_mbit_s = 0.1});
  }
  expect_servable_during_slow_refill();
}

TEST_F(ReadinessTest, ModelStaysServableWhileAGeneratedBundleTakesOverTwentySeconds) {
  scenario_.dealer_count = 0;
  scenario_.server.pool_bundle_count = 1;
  scenario_.worker_thread_count = 1;
  scenario_.max_task_duration = 2s;
  start_simulation();
  ASSERT_TRUE(wait_for_bundle());
  expect_servable_during_slow_refill();
}

TEST_F(ReadinessTest, ModelBecomesUnservableIfItsDealerDeliversNothing) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 0.001;
  start_simulation();
  offer_load(1, 1s, 60s);
  EXPECT_TRUE(wait_for_unservable_model(30s));
}

TEST_F(ReadinessTest, ModelWithWaitingScansIsUnservableWithoutDealersBesideAnIdlePool) {
  start_simulation();
  ASSERT_TRUE(simulation_->publish_model("other", ModelKind::kTiny, true));
  simulation_->run_for(3s);
  simulation_->start_fault({.kind = FaultKind::kSupplyOutage, .duration = 60s});
  offer_load(4, 30s);
  EXPECT_THAT(list_unservable_models(), ::testing::ElementsAre("tiny"));
}

TEST_F(ReadinessTest, UnloadedModelsAreServableOnceTheFollowerHasCopiedTheirShares) {
  scenario_.pair_count = 2;
  start_simulation();
  for (const char* name : {"second", "third", "fourth", "fifth", "sixth"}) {
    ASSERT_TRUE(simulation_->publish_model(name, ModelKind::kTiny, true));
  }
  simulation_->start_fault({.kind = FaultKind::kServerIsolation, .duration = 8s, .server_index = 3});
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = 1, .disk_loss = DiskLoss::kEmptyDisk});
  simulation_->run_for(20s);
  EXPECT_THAT(list_unservable_models(), ::testing::IsEmpty());
}

TEST_F(ReadinessTest, UnloadedModelIsUnservableIfItExceedsTheDealersMemory) {
  scenario_.pair_count = 2;
  simulation_.emplace(scenario_);
  Cluster& cluster = simulation_->get_cluster();
  cluster.set_dealer_memory_limit(
      4 * get_node(0).process->server->get_catalog().find_active_version("tiny")->plan->weights_memory_bytes);
  simulation_->start_fault({.kind = FaultKind::kSupplyOutage, .duration = 1s});
  simulation_->run_for(3s);
  for (const char* name : {"second", "third", "fourth", "fifth"}) {
    ASSERT_TRUE(simulation_->publish_model(name, ModelKind::kTiny, true));
    simulation_->run_for(1s);
  }
  ASSERT_TRUE(simulation_->publish_model("large", ModelKind::kLargeResidual, true));
  // The first pair gets the memory for a scan of the large model, and not for its placement.
  const auto large = get_node(0).process->server->get_catalog().find_active_version("large");
  get_node(0).config.node.memory_limit_bytes =
      server::get_needed_memory_limit(large->byte_count + large->get_first_scan_bytes() + large->loaded_bytes / 2 +
                                          large->supply_memory->mask_bytes / 2 +
                                          3 * large->supply_memory->bundle_bytes + 2 * large->supply_memory->scan_bytes,
                                      0);
  simulation_->start_fault({.kind = FaultKind::kServerCrash});
  simulation_->run_for(10s);
  EXPECT_EQ(get_node(0).process->server->get_model_store().get_shares().find_loaded_model(large->version->id), nullptr);
  EXPECT_EQ(get_load(0).versions_size(), 5);
  EXPECT_THAT(list_unservable_models(), ::testing::ElementsAre("large"));
}

TEST_F(ReadinessTest, ModelsThatAlternateInMemoryStayServable) {
  for (const size_t dealer_count : {0, 2}) {
    scenario_.dealer_count = dealer_count;
    scenario_.server.node.memory_limit_bytes = 2 << 20;
    start_simulation();
    ASSERT_TRUE(simulation_->publish_model("other", ModelKind::kTiny, true));
    while (simulation_->publish_model("inactive", ModelKind::kTiny, false)) {
    }
    simulation_->start_fault({.kind = FaultKind::kServerCrash});
    simulation_->run_for(5s);
    for (const char* name : {"tiny", "other", "tiny", "other"}) {
      simulation_->get_hospital(0).submit_model_scan(name, 10s, Priority::kLive);
      EXPECT_FALSE(wait_for_unservable_model(25s)) << dealer_count;
    }
    finish_simulation();
  }
}

TEST_F(SimulationTest, StoredVersionsStayWithinALoweredMemoryLimit) {
  start_simulation();
  for (size_t index = 0; index < 30; ++index) {
    ASSERT_TRUE(simulation_->publish_model("inactive", ModelKind::kLargeResidual, false));
  }
  ServerNode& follower = get_node(1);
  follower.config.node.memory_limit_bytes = 0;
  for (const auto& [version_id, served] : follower.process->server->get_catalog().get_versions()) {
    follower.config.node.memory_limit_bytes += served->plan->weights_memory_bytes / 2;
  }
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = 1});
  simulation_->run_for(3s);
  EXPECT_LE(follower.process->loop.memory.peak_bytes, follower.config.node.memory_limit_bytes);
}

TEST_F(SimulationTest, LiveScansWithAPoolOfTwoStayTimelyDuringALargerModelsBackfill) {
  scenario_.dealer_count = 0;
  scenario_.hospital_count = 2;
  scenario_.server.pool_bundle_count = 2;
  scenario_.max_task_duration = 50ms;
  start_simulation();
  ASSERT_TRUE(simulation_->publish_model("other", ModelKind::kLargeResidual, true));
  simulation_->run_for(30s);
  for (size_t index = 0; index < 40; ++index) {
    simulation_->get_hospital(1).submit_model_scan("other", 240s, admission::Priority::kBackfill);
  }
  for (size_t index = 0; index < 120; ++index) {
    simulation_->get_hospital(0).submit_scan(3s, admission::Priority::kLive);
    simulation_->run_for(1s);
  }
  simulation_->run_for(5s);
  const auto is_late = [](const RequestRecord& record) {
    return record.status != client::RequestStatus::kSucceeded || record.response_time > record.submission_time + 3s;
  };
  EXPECT_EQ(std::ranges::count_if(get_history(), is_late), 0);
}

// On this link, the large model's scans take 7 s, and the pair generates at most 3.7 tiny bundles per second.
class SlowModelTest : public SimulationTest {
 protected:
  static constexpr size_t kFastScanCount = 160;

  SlowModelTest() {
    scenario_.dealer_count = 0;
    scenario_.hospital_count = 2;
    scenario_.peer_link = {.delay = 80ms, .bandwidth_mbit_s = 4};
    scenario_.planned_link = {.round_trip_ms = 160, .bandwidth_mbit_s = 4};
    scenario_.server.tile_element_count = 1024;
  }

  void start_with_large_model() {
    start_simulation();
    ASSERT_TRUE(simulation_->publish_model("large", ModelKind::kScaledResNet, true));
    simulation_->run_for(60s);
  }
  // The first hospital sends kFastScanCount live scans of the tiny model meanwhile. After `study_index` of them, a
  // third sends a study for the large model.
  void flood_large_model(Priority priority, double fast_scans_per_s, std::optional<size_t> study_index = {}) {
    start_with_large_model();
    for (size_t index = 0; index < kFastScanCount; ++index) {
      for (size_t count = 0; index == study_index && count < admission::kStudyScanCount; ++count) {
        simulation_->get_hospital(2).submit_model_scan("large", 60s, Priority::kLive);
      }
      while (simulation_->get_hospital(1).get_open_request_count() < 12) {
        simulation_->get_hospital(1).submit_model_scan("large", 600s, priority);
      }
      simulation_->get_hospital(0).submit_scan(10s, Priority::kLive);
      simulation_->run_for(from_seconds(1 / fast_scans_per_s));
    }
    simulation_->run_for(3s);
  }
  size_t count_results(size_t hospital_index, Duration max_latency) {
    const auto is_timely = [=](const RequestRecord& record) {
      return record.status == client::RequestStatus::kSucceeded &&
             *record.response_time - record.submission_time <= max_latency;
    };
    return std::ranges::count_if(simulation_->get_hospital(hospital_index).get_history(), is_timely);
  }
};

TEST_F(SlowModelTest, ItsFloodMakesNoLiveScanOfAFastModelLate) {
  flood_large_model(Priority::kLive, 2);
  EXPECT_EQ(count_results(0, 3s), kFastScanCount);
  EXPECT_GE(count_results(1, 1h), 8);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

// The fast model needs 81% of the pair.
TEST_F(SlowModelTest, DISABLED_ItsLiveFloodMakesNoScanOfABusyFastModelLate) {
  flood_large_model(Priority::kLive, 3);
  EXPECT_EQ(count_results(0, 3s), kFastScanCount);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

TEST_F(SlowModelTest, AFastModelsOrdersPassItsBundle) {
  scenario_.server.pool_bundle_count = 3;
  scenario_.server.model_latency_targets["large"] = 20s;
  flood_large_model(Priority::kLive, 1.5);
  EXPECT_EQ(count_results(0, 3s), kFastScanCount);
  EXPECT_GE(count_results(1, 1h), 4);
  EXPECT_EQ(get_checker().get_violation().value_or(""), "");
}

// A scan that waits for its bundle takes over 15 s.
TEST_F(SlowModelTest, ItsFloodLeavesTheBundlesOfAnotherHospitalsStudy) {
  scenario_.hospital_count = 3;
  scenario_.server.pool_bundle_count = admission::kStudyScanCount + 1;
  scenario_.server.model_latency_targets["large"] = 20s;
  for (const Priority priority : {Priority::kBackfill, Priority::kLive}) {
    flood_large_model(priority, 1.5, /*study_index=*/120);
    EXPECT_EQ(count_results(0, 3s), kFastScanCount);
    EXPECT_GE(count_results(1, 1h), 4);
    EXPECT_EQ(count_results(2, 15s), admission::kStudyScanCount);
  }
}

TEST_F(SlowModelTest, StudyAndFastModelStayTimelyBesideItsFloodWithTheDefaultPool) {
  scenario_.hospital_count = 3;
  scenario_.server.model_latency_targets["large"] = 20s;
  for (const Priority priority : {Priority::kBackfill, Priority::kLive}) {
    flood_large_model(priority, 1.5, /*study_index=*/120);
    EXPECT_EQ(count_results(0, 3s), kFastScanCount);
    EXPECT_GE(count_results(1, 1h), 8);
    EXPECT_EQ(count_results(2, 20s), admission::kStudyScanCount);
  }
}

TEST_F(SlowModelTest, HasTheBundlesOfAStudyBesideAPoolThatCouldFillTheMemory) {
  scenario_.server.pool_bundle_count = 100'000;
  scenario_.server.model_latency_targets["large"] = 60s;
  scenario_.server.node.memory_limit_bytes = 96 << 20;
  start_with_large_model();
  for (size_t index = 0; index < admission::kStudyScanCount; ++index) {
    simulation_->get_hospital(1).submit_model_scan("large", 500ms, Priority::kLive);
  }
  simulation_->run_for(60s);
  EXPECT_EQ(count_results(1, 1h), admission::kStudyScanCount)
      << simulation_->get_hospital(1).get_history().back().error_message;
}

TEST_F(SlowModelTest, LiveScansStayTimelyWhileOneBackfillBundleOutlastsTheirPool) {
  flood_large_model(Priority::kBackfill, 3);
  EXPECT_EQ(count_results(0, 3s), kFastScanCount);
}

TEST_F(SlowModelTest, ItsFirstScanGetsNoSecondAttemptAndOutlastsADrain) {
  scenario_.pair_count = 2;
  scenario_.dealer_count = 2;
  scenario_.server.drain_timeout = 2s;
  start_with_large_model();
  for (size_t index = 0; index < 6; ++index) {
    simulation_->get_hospital(0).submit_scan(10s, Priority::kLive);
  }
  simulation_->run_for(3s);
  simulation_->get_hospital(1).submit_model_scan("large", 10s, Priority::kLive);
  simulation_->run_for(3s);
  for (const size_t index : {0, 2}) {
    simulation_->start_fault({.kind = FaultKind::kServerDrain, .server_index = index});
  }
  simulation_->run_for(30s);
  EXPECT_EQ(count_results(1, 20s), 1);
  EXPECT_EQ(simulation_->get_hospital(1).get_history().front().attempt_count, 1);
}

// Each request ends before its client sends a probe, so the leader sees only the demand.
TEST_F(SimulationTest, RequestsWithAShortDeadlineClaimMemory) {
  scenario_.dealer_count = 0;
  scenario_.server.node.memory_limit_bytes = 2 << 20;
  for (const char* name : {"tiny", "other"}) {
    start_simulation();
    ASSERT_TRUE(simulation_->publish_model("other", ModelKind::kTiny, true));
    while (simulation_->publish_model("inactive", ModelKind::kTiny, false)) {
    }
    simulation_->start_fault({.kind = FaultKind::kServerCrash});
    simulation_->run_for(65s);  // An evicted version is loaded again after a minute.
    for (size_t index = 0; index < 10; ++index) {
      simulation_->get_hospital(0).submit_model_scan(name, 900ms, Priority::kLive);
      simulation_->run_for(1s);
    }
    EXPECT_GE(count_successes(), 5) << name;
  }
}

TEST_F(SimulationTest, SeedsWithLittleMemoryServeTheSecondVersion) {
  for (const uint64_t seed : {75951, 87641}) {
    EXPECT_EQ(run_scenario(generate_scenario(seed)).violation.value_or(""), "");
  }
}

TEST_F(SimulationTest, ModelIsServedBesideAFloodWithOneRunningScan) {
  Scenario scenario = generate_scenario(10393);
  scenario.seed += scenario_.seed;
  EXPECT_EQ(run_scenario(scenario).violation.value_or(""), "");
}

// The small model has a bundle whenever a claim can start, and loses it before its client's next attempt.
TEST_F(SimulationTest, ModelThatEachClaimEvictsGetsTheNextClaim) {
  EXPECT_EQ(run_scenario(generate_scenario(79979)).violation.value_or(""), "");
}

// The follower returns with an old disk while the vendor waits for the second version's bundles.
TEST_F(SimulationTest, ActivationEndsEarlyIfTheFollowerHasLostTheShare) {
  EXPECT_EQ(run_scenario(generate_scenario(29865)).violation.value_or(""), "");
}

TEST_F(SimulationTest, RecoveredPairGetsAScanWithinThirtySeconds) {
  scenario_.pair_count = 2;
  start_simulation();
  offer_load(4, 5s);
  simulation_->start_fault({.kind = FaultKind::kWorkerStall, .duration = 10s});
  offer_load(4, 10s);
  const TimePoint recovery_time = get_time();
  offer_load(1, 30s);
  EXPECT_TRUE(std::ranges::any_of(get_history(), [&](const RequestRecord& record) {
    return record.submission_time >= recovery_time && record.pair_id == 0U;
  }));
}

TEST_F(SimulationTest, StalledWorkersMakeBothServersUnreadyUntilTheyContinue) {
  for (const size_t server_index : {0, 1}) {
    start_simulation();
    simulation_->run_for(5s);
    simulation_->start_fault({.kind = FaultKind::kWorkerStall, .duration = 8s, .server_index = server_index});
    simulation_->run_for(scenario_.server.session_timeout - 1s);
    EXPECT_TRUE(get_load(0).is_ready() && get_load(1).is_ready());
    simulation_->run_for(1500ms);
    for (const size_t index : {0, 1}) {
      EXPECT_THAT(get_load(index).unready_reason(), ::testing::HasSubstr("no worker has taken a task"));
    }
    simulation_->run_for(3s);
    EXPECT_TRUE(get_load(0).is_ready() && get_load(1).is_ready());
    EXPECT_EQ(get_node(0).ledger->get_watermarks()->size(), 1);
    finish_simulation();
  }
}

// Without dealers, triples are only ordered while no version's requests wait for a bundle.
TEST_F(SimulationTest, RequestsOfAVersionAboveTheMemoryLimitStopNoOtherVersionsTriples) {
  scenario_.dealer_count = 0;
  scenario_.hospital_count = 2;
  scenario_.server.pool_bundle_count = 2;
  scenario_.server.pool_triple_count = 4;
  start_simulation();
  ASSERT_TRUE(simulation_->publish_model("large", ModelKind::kLargeResidual, true));
  const auto large_model = get_node(0).process->server->get_catalog().find_active_version("large");
  const auto tiny_model = get_node(0).process->server->get_catalog().find_active_version("tiny");
  const config::ServerConfig& config = get_node(0).config;
  const size_t session_bytes = server::get_source_memory_bytes(config, server::get_pipeline_options(config),
                                                               server::testing::get_test_generation_parameters()) +
                               large_model->byte_count + tiny_model->byte_count + large_model->get_first_scan_bytes();
  for (const size_t index : {0, 1}) {
    get_node(index).config.node.memory_limit_bytes = server::get_needed_memory_limit(session_bytes - 4096, 0);
    simulation_->get_cluster().kill_server(index, DiskLoss::kNone);
    simulation_->get_cluster().start_server(index);
  }
  for (size_t index = 0; index < 30; ++index) {
    simulation_->get_hospital(1).submit_model_scan("large", 600s, admission::Priority::kLive);
    simulation_->run_for(1s);
  }
  ASSERT_THAT(simulation_->get_hospital(1).get_history()[0].error_message,
              ::testing::HasSubstr("the memory limit leaves"));
  const wire::LoadReport report = get_load(0);
  EXPECT_TRUE(std::ranges::any_of(report.versions(), [](const auto& load) { return load.triple_count() > 0; }));
}

// `twinfer status` of 0.3.0 takes an empty digest for that of another plan.
TEST_F(SimulationTest, StartingServerReportsNoDigestForAnUnplannedVersion) {
  start_simulation();
  ASSERT_TRUE(simulation_->publish_model("inactive", ModelKind::kTiny, false));
  simulation_->get_cluster().kill_server(0, DiskLoss::kNone);
  simulation_->get_cluster().start_server(0);
  server::Server& leader = *get_node(0).process->server;
  ASSERT_TRUE(simulation_->run_until([&] { return !leader.get_catalog().get_versions().empty(); }, 5s));
  wire::NodeStatus status;
  leader.describe_evaluation(status);
  EXPECT_EQ(status.unplanned_versions_size(), 1);
  ASSERT_EQ(status.plan_digests().size(), 1);
  EXPECT_NE(status.plan_digests().begin()->second, "");
}

TEST_F(SimulationTest, UnequalSessionTimeoutsEndNoSession) {
  for (const size_t server_index : {0, 1}) {
    start_simulation();
    get_node(server_index).config.session_timeout = 15s;
    simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = server_index});
    simulation_->run_for(40s);
    EXPECT_EQ(get_node(0).ledger->get_watermarks()->size(), 2);
    finish_simulation();
  }
}

}  // namespace
}  // namespace twinfer::simulation
