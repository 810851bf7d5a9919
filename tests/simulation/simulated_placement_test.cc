// More models than one pair holds, on production servers and clients. See docs/internals/placement.md.
#include "model/digest.h"
#include "server/model_admission.h"
#include "server/testing/pair_harness.h"
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;
using PairIds = std::set<size_t>;

constexpr size_t kPairCount = 6;
constexpr size_t kDomainCount = 3;
constexpr size_t kModelsPerPair = 3;
constexpr Duration kTakeoverTime = placement::PairDirectory::kFailureTimeout + 20s;

class PlacementTest : public SimulationTest {
 protected:
  PlacementTest() { scenario_.server.pool_bundle_count = 4; }

  void start_fleet(size_t model_count) {
    scenario_.pair_count = kPairCount;
    scenario_.hospital_count = 2;
    scenario_.model_kind = ModelKind::kResidual;
    scenario_.server.peer_connection_count = 1;
    start_simulation();
    const model_store::StoredModel model = *get_server(0).get_catalog().get_versions().begin()->second;
    const model_store::SupplyMemory& supply = *model.supply_memory;
    const size_t placed_bytes = model.loaded_bytes + supply.mask_bytes + 3 * supply.bundle_bytes;
    const config::ServerConfig& config = get_node(0).config;
    const size_t session_bytes = server::get_source_memory_bytes(config, server::get_pipeline_options(config),
                                                                 server::testing::get_test_generation_parameters()) +
                                 model_count * model.byte_count + (2 * kModelsPerPair + 3) * placed_bytes / 2 +
                                 supply.order_bytes + 3 * supply.scan_bytes;
    for (size_t index = 0; index < 2 * kPairCount; ++index) {
      config::NodeConfig& node = get_node(index).config.node;
      node.memory_limit_bytes = server::get_needed_memory_limit(session_bytes, 0);
      for (config::PairEntry& pair : node.cluster.pairs) {
        pair.failure_domain = fmt::format("zone{}", pair.id % kDomainCount);
      }
      simulation_->get_cluster().kill_server(index, DiskLoss::kNone);
      simulation_->get_cluster().start_server(index);
    }
    simulation_->run_for(3s);
    names_ = {model.version->manifest.name};
    while (names_.size() < model_count) {
      add_model();
    }
    simulation_->run_for(10s);
  }

  void add_model() {
    names_.push_back(fmt::format("model{}", names_.size()));
    ASSERT_TRUE(simulation_->publish_model(names_.back(), ModelKind::kResidual, /*must_activate=*/true));
  }

  server::Server& get_server(size_t index) { return *get_node(index).process->server; }

  // Of the running pairs.
  PairIds list_pairs(const std::function<bool(server::Server&)>& predicate, Party party = Party::kLeader) {
    PairIds pair_ids;
    for (size_t id = 0; id < kPairCount; ++id) {
      if (get_node(2 * id).process != nullptr && predicate(get_server(2 * id + get_party_index(party)))) {
        pair_ids.insert(id);
      }
    }
    return pair_ids;
  }
  PairIds list_placed_pairs(const std::string& name) {
    return list_pairs([&](server::Server& server) { return server.get_placement().is_placed(name); });
  }
  PairIds list_pairs_with_weights(ModelVersionId version_id, Party party) {
    return list_pairs(
        [&](server::Server& server) {
          return server.get_model_store().get_shares().find_loaded_model(version_id) != nullptr;
        },
        party);
  }
  PairIds list_pairs_with_bundles(const std::string& name) {
    return list_pairs([&](server::Server& server) {
      const std::string id_bytes = server.get_catalog().find_active_version(name)->version->id.to_bytes();
      return std::ranges::any_of(server.report_load().versions(), [&](const wire::VersionLoad& load) {
        return load.version_id() == id_bytes && load.bundle_count() > 0;
      });
    });
  }
  ModelVersionId get_active_id(const std::string& name) {
    return get_server(0).get_catalog().find_active_version(name)->version->id;
  }

  // Returns the records once all are answered.
  std::vector<RequestRecord> run_scans(const std::string& name, size_t count, Duration deadline = 30s) {
    Hospital& hospital = simulation_->get_hospital(0);
    for (size_t index = 0; index < count; ++index) {
      hospital.submit_model_scan(name, deadline, admission::Priority::kLive);
    }
    simulation_->run_until([&] { return hospital.get_open_request_count() == 0; }, 2 * deadline);
    const std::vector<RequestRecord> records(hospital.get_history().end() - static_cast<ptrdiff_t>(count),
                                             hospital.get_history().end());
    for (const RequestRecord& record : records) {
      EXPECT_EQ(record.status, client::RequestStatus::kSucceeded) << name << ": " << record.error_message;
    }
    return records;
  }

  void crash_pair(size_t pair_id, Duration duration) {
    simulation_->start_fault({.kind = FaultKind::kPairCrash, .duration = duration, .server_index = 2 * pair_id});
  }

  // Drops what the earlier placements have loaded.
  void restart_pairs() {
    for (size_t id = 0; id < kPairCount; ++id) {
      crash_pair(id, 1s);
    }
    simulation_->run_for(15s);
  }

  void set_peer_delay(size_t pair_id, Duration delay) {
    simulation_->get_environment().internet.set_link_conditions(get_node(2 * pair_id).get_name(),
                                                                get_node(2 * pair_id + 1).get_name(), {.delay = delay});
  }

  void set_draining(size_t pair_id, bool is_draining) {
    for (ServerNode& node : simulation_->get_cluster().get_servers()) {
      node.config.node.cluster.pairs[pair_id].is_draining = is_draining;
      if (node.process != nullptr) {
        node.process->server->set_cluster(node.config.node.cluster);
      }
    }
  }

  void TearDown() override { EXPECT_EQ(get_checker().get_violation().value_or(""), ""); }

  std::vector<std::string> names_;
};

TEST_F(PlacementTest, EachModelIsServedOnlyByItsPairsInTwoFailureDomains) {
  start_fleet(8);
  restart_pairs();
  for (const std::string& name : names_) {
    const PairIds placed_ids = list_placed_pairs(name);
    std::set<size_t> domains;
    for (const size_t id : placed_ids) {
      domains.insert(id % kDomainCount);
    }
    EXPECT_GE(domains.size(), 2) << name;
    EXPECT_LE(placed_ids.size(), 3) << name;
    EXPECT_EQ(list_pairs_with_bundles(name), placed_ids) << name;
    for (const RequestRecord& record : run_scans(name, 3)) {
      EXPECT_TRUE(placed_ids.contains(record.pair_id.value_or(kPairCount))) << name;
    }
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      EXPECT_EQ(list_pairs_with_weights(get_active_id(name), party), placed_ids) << name;
    }
  }
  EXPECT_FALSE(get_server(0).get_model_store().get_inventory("vendor").has_placement_shortage());
}

// The targets of the pools follow the demand from model to model, and each keeps the bundles that it has got.
TEST_F(PlacementTest, ThePoolsOfAFullPairLeaveTheMemoryForAStudy) {
  scenario_.server.pool_bundle_count = 64;
  start_fleet(8);
  restart_pairs();
  for (size_t index = 0; index < 2 * names_.size(); ++index) {
    run_scans(names_[index % names_.size()], 3);
    simulation_->run_for(15s);
    for (size_t id = 0; id < kPairCount; ++id) {
      const wire::LoadReport report = get_load(2 * id);
      for (const wire::VersionLoad& load : report.versions()) {
        ASSERT_GE(load.slot_count(), std::min(load.bundle_count(), 3U)) << "pair " << id << " after study " << index;
        ASSERT_GE(load.bundle_count(), 2) << "pair " << id << " after study " << index;
      }
    }
  }
}

TEST_F(PlacementTest, DISABLED_ABurstOfOneModelIsTimelyOnFullPairs) {
  scenario_.dealer_count = 0;
  scenario_.server.pool_bundle_count = 16;
  scenario_.peer_link.bandwidth_mbit_s = 2;
  const auto measure_burst_s = [this](size_t model_count) {
    start_fleet(model_count);
    simulation_->run_for(120s);
    Duration max_latency{};
    for (const RequestRecord& record : run_scans(names_.front(), 20)) {
      max_latency = std::max(max_latency, *record.response_time - record.submission_time);
    }
    return to_seconds(max_latency);
  };
  ASSERT_LE(measure_burst_s(1), 3);
  EXPECT_LE(measure_burst_s(kPairCount * kModelsPerPair / 2), 3);
}

TEST_F(PlacementTest, AFullPairGeneratesLittleMoreThanItsScansUse) {
  scenario_.dealer_count = 0;
  scenario_.server.pool_bundle_count = 48;
  scenario_.server.pool_triple_count = 96;
  start_fleet(8);
  Generator generator(1);
  const auto run_studies = [&](size_t study_count) {
    for (size_t index = 0; index < study_count; ++index) {
      run_scans(names_[std::min(generator.draw_index(names_.size()), generator.draw_index(names_.size()))], 3);
      simulation_->run_for(1s);
    }
  };
  const auto count_pooled_triples = [this] {
    double count = 0;
    for (size_t id = 0; id < kPairCount; ++id) {
      const wire::LoadReport report = get_load(2 * id);
      for (const wire::VersionLoad& load : report.versions()) {
        count += load.bundle_count() + load.triple_count();
      }
    }
    return count;
  };
  run_studies(30);
  const double initial_count = count_pooled_triples();
  std::set<pipeline::JobId> triple_job_ids;
  simulation_->get_environment().edit_payload = [&](const std::string& /*sender*/, const std::string& header,
                                                    MutableBytes /*payload*/) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
    const auto* job_id = frame.is_ok() ? std::get_if<pipeline::JobId>(&frame->flow) : nullptr;
    if (job_id != nullptr && job_id->kind == pipeline::JobKind::kTriples) {
      triple_job_ids.insert(*job_id);
    }
  };
  run_studies(150);
  simulation_->get_environment().edit_payload = nullptr;
  const double used_count = static_cast<double>(triple_job_ids.size()) + initial_count - count_pooled_triples();
  EXPECT_THAT(used_count / (3 * 150), ::testing::DoubleNear(1, 0.2));
}

TEST_F(PlacementTest, OnlyTheLastPublicationOfAModelStaysPrefilled) {
  start_simulation();
  for (size_t count = 0; count < 2; ++count) {
    ASSERT_TRUE(simulation_->publish_model("other", ModelKind::kTiny, /*must_activate=*/false));
    simulation_->run_for(5s);
    EXPECT_EQ(get_load(0).versions_size(), 2);
  }
}

// At the rate of 256 models within 30 s.
TEST_F(PlacementTest, SmallModelsStartTogetherAfterARestart) {
  constexpr size_t kModelCount = 64;
  scenario_.dealer_count = 0;
  start_simulation();
  for (size_t index = 1; index < kModelCount; ++index) {
    ASSERT_TRUE(simulation_->publish_model(fmt::format("model{}", index), ModelKind::kTiny, /*must_activate=*/true));
  }
  simulation_->get_cluster().kill_server(0, DiskLoss::kNone);
  simulation_->get_cluster().start_server(0);
  simulation_->run_for(30'000ms * kModelCount / 256);
  const wire::LoadReport report = get_load(0);
  EXPECT_EQ(std::ranges::count_if(report.versions(), [](const auto& load) { return load.bundle_count() > 0; }),
            kModelCount);
}

TEST_F(PlacementTest, AReplacedVersionLeavesTheMemory) {
  start_fleet(8);
  const std::string& name = names_.back();
  const ModelVersionId previous_id = get_active_id(name);
  ASSERT_TRUE(simulation_->publish_model(name, ModelKind::kResidual, /*must_activate=*/true));
  simulation_->run_for(100ms);
  EXPECT_THAT(list_pairs_with_bundles(name), ::testing::IsSupersetOf(list_placed_pairs(name)));
  simulation_->run_for(11min);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    EXPECT_THAT(list_pairs_with_weights(previous_id, party), IsEmpty());
    EXPECT_EQ(list_pairs_with_weights(get_active_id(name), party), list_placed_pairs(name));
  }
}

TEST_F(PlacementTest, OtherPairsTakeOverAtOnceOnDemandAndLaterWithoutAny) {
  start_fleet(8);
  const PairIds lost_ids = list_placed_pairs(names_.back());
  for (const size_t id : lost_ids) {
    crash_pair(id, 1h);
  }
  const RequestRecord record = run_scans(names_.back(), 1).front();
  EXPECT_LT(*record.response_time - record.submission_time, 3s);
  simulation_->run_for(kTakeoverTime);
  size_t replica_count = 0;
  for (const std::string& name : names_) {
    EXPECT_THAT(list_placed_pairs(name), ::testing::Not(IsEmpty())) << name;
    EXPECT_THAT(list_pairs_with_bundles(name), ::testing::IsSupersetOf(list_placed_pairs(name))) << name;
    replica_count += list_placed_pairs(name).size();
  }
  EXPECT_EQ(replica_count, kModelsPerPair * (kPairCount - lost_ids.size()));
  const size_t survivor_id = *list_pairs([](server::Server& /*server*/) { return true; }).begin();
  EXPECT_GT(
      get_server(2 * survivor_id).get_model_store().get_inventory("vendor").placement_shortage().model_names_size(), 0);
}

TEST_F(PlacementTest, AnOverloadedModelSpreadsToFurtherPairs) {
  scenario_.server.max_running_scan_count = 1;
  start_fleet(8);
  restart_pairs();
  PairIds used_ids;
  for (const RequestRecord& record : run_scans(names_.back(), 100, 120s)) {
    used_ids.insert(record.pair_id.value_or(0));
  }
  EXPECT_GE(used_ids.size(), list_placed_pairs(names_.back()).size() + 2);
}

TEST_F(PlacementTest, AModelWhosePairsAreAllSlowGetsOneMorePairUnlessTheFleetIsSlow) {
  start_fleet(8);
  const std::string& name = names_.back();
  const PairIds placed_ids = list_placed_pairs(name);
  for (const bool is_fleet_slow : {true, false}) {
    restart_pairs();
    run_scans(name, 3);
    for (size_t id = 0; id < kPairCount; ++id) {
      set_peer_delay(id, is_fleet_slow || placed_ids.contains(id) ? 120ms : scenario_.peer_link.delay);
    }
    std::vector<RequestRecord> records;
    for (size_t index = 0; index < 4; ++index) {
      simulation_->run_for(2s);
      records = run_scans(name, 1);
    }
    EXPECT_EQ(list_pairs_with_weights(get_active_id(name), Party::kLeader).size(),
              placed_ids.size() + (is_fleet_slow ? 0 : 1));
    EXPECT_EQ(*records[0].response_time - records[0].submission_time > 3s, is_fleet_slow);
    for (size_t id = 0; id < kPairCount; ++id) {
      set_peer_delay(id, scenario_.peer_link.delay);
    }
  }
}

TEST_F(PlacementTest, ACutBetweenTheRegionsMovesNoModel) {
  start_fleet(8);
  const auto list_placements = [this] {
    std::vector<PairIds> placements;
    placements.reserve(names_.size());
    for (const std::string& name : names_) {
      placements.push_back(list_placed_pairs(name));
    }
    return placements;
  };
  const std::vector<PairIds> expected = list_placements();
  for (size_t id = 0; id < kPairCount; ++id) {
    simulation_->start_fault({.kind = FaultKind::kServerIsolation, .duration = kTakeoverTime, .server_index = 2 * id});
  }
  for (Duration elapsed{}; elapsed < kTakeoverTime + 20s; elapsed += 1s) {
    simulation_->run_for(1s);
    ASSERT_EQ(list_placements(), expected) << to_seconds(elapsed);
  }
}

class RandomPlacementTest : public PlacementTest, public ::testing::WithParamInterface<uint64_t> {};

// At most a third of the pairs are lost or draining at a time.
TEST_P(RandomPlacementTest, NoPlacementChangeFailsAScan) {
  scenario_.seed += GetParam();
  scenario_.dealer_count = GetParam() % 2 == 0 ? 2 : 0;
  start_fleet(5);
  Generator generator(GetParam());
  const auto run_random_load = [&](Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) {
      const size_t index = std::min(generator.draw_index(names_.size()), generator.draw_index(names_.size()));
      simulation_->get_hospital(generator.draw_index(2)).submit_model_scan(names_[index], 60s, std::nullopt);
      simulation_->run_for(generator.draw_duration(duration / 4));
    }
  };
  for (size_t step = 0; step < 4; ++step) {
    const size_t pair_id = generator.draw_index(kPairCount);
    const size_t other_id = (pair_id + 1 + generator.draw_index(kPairCount - 1)) % kPairCount;
    const Duration duration = generator.draw_element<Duration>({5s, 20s, kTakeoverTime});
    simulation_->start_fault({.kind = generator.draw_element({FaultKind::kServerCrash, FaultKind::kServerIsolation}),
                              .duration = duration,
                              .server_index = 2 * pair_id + generator.draw_index(2),
                              .disk_loss = generator.draw_element({DiskLoss::kNone, DiskLoss::kEmptyDisk})});
    set_draining(other_id, generator.draw_event(50));
    run_random_load(duration);
    set_draining(other_id, false);
    run_random_load(5s);
    if (generator.draw_event(50)) {
      add_model();
    } else {
      ASSERT_TRUE(simulation_->publish_model(names_.back(), ModelKind::kResidual, /*must_activate=*/true));
    }
    run_random_load(10s);
  }
  for (const std::string& name : names_) {
    run_scans(name, 1);
  }
  simulation_->run_until([this] { return simulation_->get_hospital(1).get_open_request_count() == 0; }, 120s);
  for (const size_t index : {0, 1}) {
    for (const RequestRecord& record : simulation_->get_hospital(index).get_history()) {
      EXPECT_EQ(record.status, client::RequestStatus::kSucceeded) << record.error_message;
    }
  }
  for (const ServerNode& node : simulation_->get_cluster().get_servers()) {
    EXPECT_LE(node.process->loop.memory.peak_bytes, node.config.node.memory_limit_bytes) << node.get_name();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPlacementTest, ::testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace twinfer::simulation
