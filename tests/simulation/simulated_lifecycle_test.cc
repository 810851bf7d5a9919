// Random model updates, rollbacks, restrictions, revocations and new pairs, while nodes crash and links are cut.
#include "config/cluster_scope.h"
#include "model/testing/test_models.h"
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using model::RecordKind;

constexpr uint64_t kSeedCount = 20;
// In these further seeds, servers miss the changes while they keep running. Unlike a restarted server, such a server
// offers its outdated records before it has copied the current ones.
constexpr uint64_t kStaleServerSeedCount = 8;
constexpr size_t kStepCount = 6;
constexpr Duration kCompletionTimeout = 120s;
constexpr Duration kSequenceCheckInterval = 50ms;

class LifecycleSimulation {
 public:
  explicit LifecycleSimulation(uint64_t seed)
      : simulation_({.seed = seed, .pair_count = 3 + seed / 2 % 2, .dealer_count = seed % 2 == 0 ? 2U : 0U}),
        has_stale_servers_(seed >= kSeedCount) {
    versions_.push_back(&simulation_.get_vendor().get_latest_version());
    active_version_ = versions_.front();
    renew_certificate();
    check_sequences_periodically();
  }

  void run_step() {
    const size_t change_index = generator_.draw_index(5);
    if (change_index == 0) {
      replace_pair();
      return;
    }
    start_fault();
    accept_scans();
    if (change_index == 1) {
      update_model();
    } else if (change_index == 2) {
      activate_version(publish_version());
      activate_version(*versions_[generator_.draw_index(versions_.size())]);
    } else if (change_index == 3) {
      restrict_model(!exclusion_time_);
    } else {
      revoke_certificate();
    }
    check_confirmed_changes();
  }

  // Two commands run at once and are killed, before a third one is confirmed.
  void interrupt_commands() {
    const ModelVersionId version_id = publish_version().get_description().id;
    start_fault();
    {
      std::array<Process, 2> processes{Process(environment_, {identity::Role::kVendor, "vendor", "first"}),
                                       Process(environment_, {identity::Role::kVendor, "vendor", "second"})};
      std::list<client::Publisher> publishers;
      const auto listing =
          wait_for_result<client::ModelListing>([&](auto on_done) { publisher_->list_models(on_done); });
      for (Process& process : processes) {
        model::LifecycleRecord change{.sequence = generator_.draw_index(1'000'000'000), .version_id = version_id};
        if (!publishers.empty()) {
          change = {RecordKind::kRestriction, "tiny", change.sequence, {}, false, {"north", "east"}};
        }
        publishers
            .emplace_back(process.loop, process.network, cluster_.get_config().pairs, "vendor", *signer_,
                          cluster_.get_verifier())
            .change_version(*listing, change, [](const Result<client::ServerReport>& /*report*/) {});
      }
      offer_load(generator_.draw_duration(1s));
    }
    activate_version(*versions_[generator_.draw_index(versions_.size())]);
    restrict_model(!exclusion_time_);
    check_confirmed_changes();
  }

  // The surviving pair restarts, so that it finds no server to catch up from.
  void lose_all_pairs_but_one() {
    const size_t pair_index = generator_.draw_index(cluster_.get_config().pairs.size());
    for (size_t index = 0; index < cluster_.get_servers().size(); ++index) {
      cluster_.kill_server(index, DiskLoss::kUnsyncedWrites);
    }
    cluster_.start_server(2 * pair_index);
    cluster_.start_server(2 * pair_index + 1);
    result_count_ = 0;
    offer_load(20s);
  }

  // The pair and the hospital reach each other, and nothing else.
  void change_model_during_partition() {
    for (const std::string name : {"pair2-party0", "pair2-party1", "south"}) {
      for (const std::string other : {"pair0-party0", "pair0-party1", "pair1-party0", "pair1-party1", "publisher"}) {
        environment_.internet.set_partitioned(other, name, true);
      }
    }
    activate_version(publish_version());
    restrict_model(/*excludes_south=*/true);
    accept_scans();
    simulation_.run_for(10s);
  }

  void wait_for_results() {
    EXPECT_TRUE(simulation_.run_until([this] { return pending_count_ == 0; }, kCompletionTimeout));
    EXPECT_GT(result_count_, 0);
    EXPECT_EQ(environment_.checker.get_violation().value_or(""), "");
  }

 private:
  // Like a gateway, it repeats an accepted request until the request has a result or a final error.
  struct Site {
    Site(LifecycleSimulation& run, const std::string& name)
        : process(run.environment_, {identity::Role::kHospital, name, name}),
          client(*client::Client::create(process.loop, process.network, process.random, run.cluster_.get_verifier(),
                                         run.cluster_.get_config().pairs, {.get_day = [] { return 0U; }})) {}

    Process process;
    std::unique_ptr<client::Client> client;
  };

  template <typename T, typename Start>
  Result<T> wait_for_result(Start start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) { result.emplace(std::move(value)); });
    environment_.loop.run_until([&] { return result.has_value(); }, 10min);
    TWINFER_CHECK(result.has_value());
    return std::move(*result);
  }
  void repeat_until_confirmed(const std::function<Result<client::ServerReport>()>& run_command) {
    const TimePoint deadline = environment_.loop.get_time() + kCompletionTimeout;
    for (auto report = run_command(); !report.is_ok(); report = run_command()) {
      ASSERT_LT(environment_.loop.get_time(), deadline) << report.get_error().message;
      environment_.loop.run_for(1s);
    }
  }
  // The vendor's clock has an arbitrary offset.
  void confirm_change(model::LifecycleRecord change) {
    change.model_name = "tiny";
    change.sequence = generator_.draw_index(1'000'000'000);
    repeat_until_confirmed([&]() -> Result<client::ServerReport> {
      TWINFER_ASSIGN_OR_RETURN(const auto listing, wait_for_result<client::ModelListing>(
                                                       [&](auto on_done) { publisher_->list_models(on_done); }));
      return wait_for_result<client::ServerReport>(
          [&](auto on_done) { publisher_->change_version(listing, change, on_done); });
    });
  }

  const Version& publish_version() {
    const model::CompiledModel compiled = model::testing::build_tiny_model(generator_.draw_seed());
    const Version& version = published_versions_.emplace_back(
        Version{*model::share_model(compiled, vendor_.random.generate_seed()),
                *model::Evaluator::create(compiled.manifest.program, compiled.parameters)});
    environment_.checker.add_public_description(version.get_description().description);
    versions_.push_back(&version);
    repeat_until_confirmed([&] {
      return wait_for_result<client::ServerReport>(
          [&](auto on_done) { publisher_->publish_version(version.shares, on_done); });
    });
    return version;
  }
  void activate_version(const Version& version) {
    confirm_change({.version_id = version.get_description().id});
    active_version_ = &version;
  }
  void update_model() {
    const Version* previous = active_version_;
    activate_version(publish_version());
    confirm_change({.kind = RecordKind::kRetirement, .version_id = previous->get_description().id});
    retired_ids_.insert(previous->get_description().id);
    std::erase(versions_, previous);
  }
  void restrict_model(bool excludes_south) {
    if (!excludes_south) {
      exclusion_time_.reset();
    }
    confirm_change({.kind = RecordKind::kRestriction, .hospital_names = {"north", excludes_south ? "east" : "south"}});
    if (excludes_south && !exclusion_time_) {
      exclusion_time_ = environment_.loop.get_time();
    }
  }
  void renew_certificate() {
    publisher_.reset();
    certificate_name_ += "x";
    signer_.emplace(identity::Identity{identity::Role::kVendor, "vendor", certificate_name_});
    publisher_.emplace(vendor_.loop, vendor_.network, cluster_.get_config().pairs, "vendor", *signer_,
                       cluster_.get_verifier(), config::create_cluster_scope(cluster_.get_config()));
  }
  // The steps for a theft, with a new pair before the restriction is renewed.
  void revoke_certificate() {
    cluster_.get_verifier().revoked_names.insert({"vendor", certificate_name_});
    for (const ServerNode& node : cluster_.get_servers()) {
      if (node.process != nullptr) {
        node.process->server->set_cluster(node.config.node.cluster);
      }
    }
    for (const Site* site : {&north_, &south_}) {
      ASSERT_TRUE(site->client->set_pairs(cluster_.get_config().pairs).is_ok());
    }
    renew_certificate();
    activate_version(*active_version_);
    for (const ModelVersionId version_id : retired_ids_) {
      confirm_change({.kind = RecordKind::kRetirement, .version_id = version_id});
    }
    wait_for_fault_end();
    erase_pair_disks();
    restrict_model(exclusion_time_.has_value());
  }
  void erase_pair_disks() {
    const size_t leader_index = 2 * generator_.draw_index(cluster_.get_config().pairs.size());
    for (const size_t index : {leader_index, leader_index + 1}) {
      simulation_.start_fault(
          {.kind = FaultKind::kServerCrash, .server_index = index, .disk_loss = DiskLoss::kEmptyDisk});
      sequences_.erase(cluster_.get_servers()[index].get_name());
    }
    offer_load(8s);
  }
  void replace_pair() {
    erase_pair_disks();
    check_confirmed_changes();
  }

  void start_fault() {
    // Each of the vendor's commands waits for a silent server until its timeout.
    const Duration duration = generator_.draw_duration(has_stale_servers_ ? 60s : 20s);
    fault_end_time_ = environment_.loop.get_time() + duration;
    if (has_stale_servers_) {
      const FaultKind kind = generator_.draw_element({FaultKind::kServerIsolation, FaultKind::kServerPause});
      const size_t server_index = generator_.draw_index(cluster_.get_servers().size());
      simulation_.start_fault({.kind = kind, .duration = duration, .server_index = server_index});
      return;
    }
    if (generator_.draw_event(30)) {
      environment_.internet.set_isolated("north", true);
      environment_.loop.post_after(duration, [this] { environment_.internet.set_isolated("north", false); });
      return;
    }
    simulation_.start_fault({.kind = generator_.draw_element({FaultKind::kServerCrash, FaultKind::kPairCrash}),
                             .duration = duration,
                             .server_index = generator_.draw_index(cluster_.get_servers().size()),
                             .disk_loss = DiskLoss::kUnsyncedWrites});
  }
  void wait_for_fault_end() { offer_load(fault_end_time_ - environment_.loop.get_time() + 2s); }
  void offer_load(Duration duration) {
    for (const TimePoint end_time = environment_.loop.get_time() + duration; environment_.loop.get_time() < end_time;) {
      accept_scans();
      environment_.loop.run_for(generator_.draw_duration(2s));
    }
  }

  // Other servers soon replace an outdated record again, so a check after the fault would miss it.
  void check_sequences_periodically() {
    for (const ServerNode& node : cluster_.get_servers()) {
      if (node.process == nullptr) {
        continue;
      }
      for (const auto& [key, record] : node.process->server->get_catalog().get_records().get_records()) {
        const uint64_t previous = std::exchange(sequences_[node.get_name()][key], record.sequence);
        if (record.is_replaceable() && record.sequence < previous) {
          environment_.checker.report_violation(promise::kOneVersion,
                                                fmt::format("{} has returned to an earlier {}", node.get_name(), key));
        }
      }
    }
    vendor_.loop.post_after(kSequenceCheckInterval, [this] { check_sequences_periodically(); });
  }

  void accept_scans() {
    north_.client->resolve_model("tiny", std::nullopt, [this](const client::VersionResult& version) {
      if (version.is_ok()) {
        ++pending_count_;
        submit_accepted_scan(*version);
      }
    });
    // This hospital kept the descriptions from before any restriction.
    const auto& version = versions_.front()->shares[0].version;
    south_.client->submit_request(create_request(version),
                                  [this, time = environment_.loop.get_time()](const client::Response& response) {
                                    EXPECT_FALSE(response.result.is_ok() && exclusion_time_ && time >= *exclusion_time_)
                                        << "an excluded hospital is served";
                                  });
  }
  client::Request create_request(const std::shared_ptr<const model::ModelVersion>& version) {
    return {version, model::testing::generate_input(version->manifest.program, generator_.draw_seed())};
  }
  void submit_accepted_scan(const std::shared_ptr<const model::ModelVersion>& version) {
    north_.client->submit_request(create_request(version), [this, version](const client::Response& response) {
      if (response.result.is_ok()) {
        --pending_count_;
        ++result_count_;
      } else if (response.is_version_deleted || response.result.get_error().code == ErrorCode::kPermissionDenied) {
        ADD_FAILURE() << "an accepted request failed: " << response.result.get_error().message;
      } else {
        north_.process.loop.post_after(500ms, [this, version] { submit_accepted_scan(version); });
      }
    });
  }

  void check_confirmed_changes() {
    wait_for_fault_end();
    for (const ServerNode& node : cluster_.get_servers()) {
      const model::RecordSet& records = node.process->server->get_catalog().get_records();
      const model::VerifiedRecord* activation = records.find_activation("tiny");
      ASSERT_NE(activation, nullptr) << node.get_name();
      EXPECT_EQ(activation->version_id, active_version_->get_description().id) << node.get_name();
      for (const ModelVersionId version_id : retired_ids_) {
        EXPECT_NE(records.find_retirement("tiny", version_id), nullptr) << node.get_name();
      }
      EXPECT_EQ(records.check_access("tiny", "south").is_ok(), !exclusion_time_) << node.get_name();
    }
  }

  Simulation simulation_;
  const bool has_stale_servers_;
  Environment& environment_ = simulation_.get_environment();
  Generator& generator_ = environment_.generator;
  Cluster& cluster_ = simulation_.get_cluster();
  Process vendor_{environment_, {identity::Role::kVendor, "vendor", "publisher"}};
  std::string certificate_name_;
  std::optional<identity::testing::FakeSigner> signer_;
  std::optional<client::Publisher> publisher_;
  Site north_{*this, "north"};
  Site south_{*this, "south"};
  std::list<Version> published_versions_;
  std::vector<const Version*> versions_;  // Those that are not retired.
  const Version* active_version_ = nullptr;
  std::set<ModelVersionId> retired_ids_;
  std::optional<TimePoint> exclusion_time_;  // When the restriction that omits `south_` was confirmed.
  std::map<std::string, std::map<std::string, uint64_t>> sequences_;  // By server name and record key.
  TimePoint fault_end_time_;
  size_t pending_count_ = 0;
  size_t result_count_ = 0;
};

void run_seeds(uint64_t first_seed, uint64_t seed_count) {
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    LifecycleSimulation simulation(seed);
    for (size_t index = 0; index < kStepCount; ++index) {
      simulation.run_step();
    }
    simulation.wait_for_results();
  }
}

TEST_F(SimulationTest, ConfirmedChangesHoldAndFailNoAcceptedRequest) { run_seeds(0, kSeedCount); }

TEST_F(SimulationTest, StaleServersUndoNoChange) { run_seeds(kSeedCount, kStaleServerSeedCount); }

TEST_F(SimulationTest, OnePairServesAfterKilledCommandsAndTheLossOfAllOtherPairs) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    LifecycleSimulation simulation(seed);
    simulation.interrupt_commands();
    simulation.interrupt_commands();
    simulation.lose_all_pairs_but_one();
    simulation.wait_for_results();
  }
}

// A second machine of the simulation's vendor. Each command returns whether it is confirmed.
class VendorCommands {
 public:
  VendorCommands(Simulation& simulation, Duration timeout) : simulation_(simulation), timeout_(timeout) {}

  std::array<model::ModelShare, 2> share_tiny_version() {
    model::CompiledModel tiny_model = model::testing::build_tiny_model(1);
    tiny_model.manifest.name = simulation_.get_vendor().get_latest_version().get_description().manifest.name;
    auto shares = *model::share_model(tiny_model, process_.random.generate_seed());
    simulation_.get_environment().checker.add_public_description(shares[0].version->description);
    return shares;
  }
  bool publish_version(const std::array<model::ModelShare, 2>& shares) {
    publisher_.publish_version(shares, [this](const auto& report) { is_confirmed_ = report.is_ok(); });
    return wait_for_confirmation();
  }
  bool activate_version(ModelVersionId version_id, bool requires_bundles = true) {
    publisher_.list_models([=, this](const Result<client::ModelListing>& listing) {
      publisher_.change_version(
          *listing, {.version_id = version_id}, [this](const auto& report) { is_confirmed_ = report.is_ok(); },
          requires_bundles);
    });
    return wait_for_confirmation();
  }

 private:
  bool wait_for_confirmation() {
    EXPECT_TRUE(simulation_.run_until([this] { return is_confirmed_.has_value(); }, timeout_));
    return std::exchange(is_confirmed_, std::nullopt).value_or(false);
  }

  Simulation& simulation_;
  const Duration timeout_;
  const identity::Identity vendor_{identity::Role::kVendor, "vendor", "rollback"};
  const identity::testing::FakeSigner signer_{vendor_};
  Process process_{simulation_.get_environment(), vendor_};
  client::Publisher publisher_{process_.loop, process_.network, simulation_.get_cluster().get_config().pairs,
                               "vendor",      signer_,          simulation_.get_cluster().get_verifier()};
  std::optional<bool> is_confirmed_;
};

TEST_F(SimulationTest, AVersionAboveALoweredMemoryLimitIsNotActivated) {
  scenario_.model_kind = ModelKind::kLargeResidual;
  start_simulation();
  Cluster& cluster = simulation_->get_cluster();
  VendorCommands vendor(*simulation_, 20s);
  const model::ModelVersion& large_version = simulation_->get_vendor().get_latest_version().get_description();
  const auto shares = vendor.share_tiny_version();
  ASSERT_TRUE(vendor.publish_version(shares) && vendor.activate_version(shares[0].version->id));

  for (const size_t index : {0, 1}) {
    cluster.kill_server(index, DiskLoss::kNone);
    get_node(index).config.node.memory_limit_bytes = 1536 << 10;
    cluster.start_server(index);
  }
  simulation_->run_for(5s);
  ASSERT_NE(get_node(0).process->server->get_catalog().find_version(large_version.id), nullptr);
  EXPECT_FALSE(vendor.activate_version(large_version.id));
}

TEST_F(SimulationTest, ALiveBacklogOnASlowSupplyDoesNotBlockTheRollbackToItsVersion) {
  scenario_.dealer_count = 1;
  scenario_.dealer_supply_bundles_per_s = 0.083;
  scenario_.server.bundle_timeout = 60s;
  scenario_.server.pool_bundle_count = 1;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    scenario_.seed = seed;
    start_simulation();
    VendorCommands vendor(*simulation_, 40s);
    const model::ModelVersion& version = simulation_->get_vendor().get_latest_version().get_description();
    for (size_t index = 0; index < 20; ++index) {
      simulation_->get_hospital(0).submit_scan(600s, admission::Priority::kLive);
    }
    const auto shares = vendor.share_tiny_version();
    ASSERT_TRUE(vendor.publish_version(shares) &&
                vendor.activate_version(shares[0].version->id, /*requires_bundles=*/false));
    simulation_->run_for(13s);
    EXPECT_TRUE(vendor.activate_version(version.id)) << "seed " << seed;
  }
}

TEST_F(SimulationTest, ASlowLoadAfterALoadErrorDoesNotRefuseAnActivation) {
  start_simulation();
  Environment& environment = simulation_->get_environment();
  VendorCommands vendor(*simulation_, 40s);
  const auto shares = vendor.share_tiny_version();
  environment.internet.set_partitioned("rollback", get_node(1).get_name(), true);
  ASSERT_FALSE(vendor.publish_version(shares));
  environment.internet.set_partitioned("rollback", get_node(1).get_name(), false);
  get_node(1).process->workers.set_stalled(true);
  ASSERT_TRUE(vendor.publish_version(shares));
  environment.loop.post_after(4s, [this] { get_node(1).process->workers.set_stalled(false); });
  EXPECT_TRUE(vendor.activate_version(shares[0].version->id));
}

// A pair cannot distinguish a partition from the failure of all other pairs, during which it must serve.
TEST_F(SimulationTest, DISABLED_APairThatIsCutOffFromAllOtherPairsFollowsAConfirmedChange) {
  LifecycleSimulation(0).change_model_during_partition();
}

}  // namespace
}  // namespace twinfer::simulation
