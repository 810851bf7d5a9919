// Written scenarios for pairs that generate their own bundles.
#include "model/digest.h"
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using client::RequestStatus;
using pipeline::JobKind;
using ::testing::HasSubstr;

class GenerationTest : public SimulationTest {
 protected:
  GenerationTest() {
    scenario_.dealer_count = 0;
    scenario_.server.pool_bundle_count = 4;
  }

  // From now on, the server inverts the messages of one stage of such jobs. Returns the number of guard bit frames
  // since.
  std::shared_ptr<size_t> start_deviating(size_t server_index, JobKind kind) {
    auto guard_frame_count = std::make_shared<size_t>();
    simulation_->get_environment().edit_payload = [=, name = get_node(server_index).get_name()](
                                                      const std::string& sender, const std::string& header,
                                                      MutableBytes payload) {
      const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
      const auto* job = frame.is_ok() ? std::get_if<pipeline::JobId>(&frame->flow) : nullptr;
      *guard_frame_count += job != nullptr && job->kind == JobKind::kGuardBits ? 1 : 0;
      if (job != nullptr && job->kind == kind && sender == name && frame->gate_index == get_edited_stage(kind)) {
        std::ranges::transform(payload, payload.begin(), [](uint8_t value) { return ~value; });
      }
    };
    return guard_frame_count;
  }
  void reset_session() { simulation_->start_fault({.kind = FaultKind::kConnectionReset}); }
  size_t count_failed_checks(size_t server_index) { return get_node(server_index).failed_checks->durable_files.size(); }

 private:
  // The bootstrap's planes, and the trees' corrections.
  static uint32_t get_edited_stage(JobKind kind) {
    const std::vector<std::string> names =
        supply::describe_ot_bootstrap_job(ot::get_ferret_b12_parameters()).stage_names;
    return kind == JobKind::kPads ? 0 : std::ranges::find(names, "write_chunk") - names.begin();
  }
};

TEST_F(GenerationTest, DeviationEndsTheSessionBeforeAnOtIsUsedAndTheThirdBlocksThePartner) {
  for (const JobKind kind : {JobKind::kOtBootstrap, JobKind::kPads}) {
    for (const size_t honest_index : {0, 1}) {
      start_simulation();
      const auto guard_frame_count = start_deviating(honest_index ^ 1, kind);
      reset_session();
      offer_load(1, 20s);
      EXPECT_EQ(*guard_frame_count, 0);
      EXPECT_EQ(count_successes(), 0);
      EXPECT_EQ(count_failed_checks(honest_index ^ 1), 0);
      require_promise(promise::kPrivate, count_failed_checks(honest_index) == 3,
                      fmt::format("the partner failed {} checks", count_failed_checks(honest_index)));
      ASSERT_EQ(get_checker().get_violation(), std::nullopt);

      // Neither a power loss nor the partner's good behaviour readmits it.
      simulation_->get_environment().edit_payload = nullptr;
      simulation_->start_fault(
          {.kind = FaultKind::kServerCrash, .server_index = honest_index, .disk_loss = DiskLoss::kUnsyncedWrites});
      simulation_->run_for(10s);
      for (const size_t index : {0, 1}) {
        require_promise(promise::kPrivate, !get_load(index).is_ready(), "a restart readmits the partner");
      }
      ASSERT_EQ(get_checker().get_violation(), std::nullopt);
      EXPECT_THAT(get_load(0).unready_reason(), HasSubstr("the partner failed 3 OT checks"));
      EXPECT_THAT(get_load(honest_index).unready_reason(), HasSubstr("the partner failed 3 OT checks"));

      model_store::ModelDisk& directory = *get_node(honest_index).failed_checks;
      for (const auto files = directory.list_files(); const auto& [name, size] : *files) {
        ASSERT_TRUE(directory.remove_file(name).is_ok());
      }
      finish_simulation();
    }
  }
}

TEST_F(GenerationTest, NoSessionStartsWhileAFailedCheckIsNotDurable) {
  start_simulation();
  get_node(1).failed_checks->is_failing = true;
  start_deviating(0, JobKind::kPads);
  reset_session();
  simulation_->run_for(3s);
  simulation_->get_environment().edit_payload = nullptr;
  simulation_->run_for(10s);
  EXPECT_THAT(get_load(1).unready_reason(), HasSubstr("a failed OT check is not on the disk yet"));
  get_node(1).failed_checks->is_failing = false;
  finish_simulation();
  EXPECT_EQ(count_failed_checks(1), 1);
}

TEST_F(GenerationTest, FailedChecksAndTheirClearingSurviveEmptyAndOldDisks) {
  scenario_.pair_count = 2;
  for (const size_t honest_index : {0, 1}) {
    start_simulation();
    const auto restart_server = [this](size_t index, DiskLoss disk_loss) {
      simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = index, .disk_loss = disk_loss});
      simulation_->run_for(10s);
    };
    start_deviating(honest_index ^ 1, JobKind::kOtBootstrap);
    reset_session();
    simulation_->run_for(20s);
    ASSERT_EQ(count_failed_checks(honest_index), 3);
    restart_server(honest_index + 2, DiskLoss::kEmptyDisk);
    restart_server(honest_index, DiskLoss::kEmptyDisk);
    EXPECT_FALSE(get_load(honest_index).is_ready());
    EXPECT_EQ(count_failed_checks(honest_index), 3);
    simulation_->get_environment().edit_payload = nullptr;
    restart_server(honest_index, DiskLoss::kEmptyDisk);
    EXPECT_THAT(get_load(honest_index).unready_reason(), HasSubstr("the partner failed 3 OT checks"));

    ServerNode& node = get_node(honest_index);
    const auto old_copies = node.failed_check_copies->durable_files;
    node.failed_checks->files.clear();
    simulation_->run_for(10s);
    EXPECT_TRUE(get_load(honest_index).is_ready());
    // The power loss also undoes the deletion.
    node.failed_check_copies->durable_files = old_copies;
    restart_server(honest_index, DiskLoss::kUnsyncedWrites);
    EXPECT_TRUE(get_load(honest_index).is_ready());
    restart_server(honest_index, DiskLoss::kEmptyDisk);
    EXPECT_TRUE(get_load(honest_index).is_ready());
    EXPECT_EQ(count_failed_checks(honest_index), 0);
  }
}

TEST_F(GenerationTest, AnotherServerKeepsTheFailedCheckOfACrashWithAFailingDisk) {
  scenario_.pair_count = 2;
  start_simulation();
  ServerNode& node = get_node(1);
  node.failed_checks->is_failing = node.failed_check_copies->is_failing = true;
  start_deviating(0, JobKind::kPads);
  reset_session();
  simulation_->run_for(3s);
  simulation_->get_environment().edit_payload = nullptr;
  simulation_->get_cluster().kill_server(1, DiskLoss::kUnsyncedWrites);
  node.failed_checks->is_failing = node.failed_check_copies->is_failing = false;
  simulation_->get_cluster().start_server(1);
  simulation_->run_for(3s);
  EXPECT_EQ(count_failed_checks(1), 1);
}

TEST_F(GenerationTest, ThreeTimesTheSupplyIsDelayedOrRefusedInFlatMemory) {
  scenario_.worker_thread_count = 1;
  scenario_.max_task_duration = 4ms;
  start_simulation();
  offer_load(60, 10s);
  const double supply_per_s = static_cast<double>(count_successes()) / 10;
  ASSERT_GT(supply_per_s, 1);
  ASSERT_LT(supply_per_s, 20);

  start_simulation();
  offer_load(3 * supply_per_s, 20s);
  const size_t early_peak_bytes = get_node(0).get_peak_memory_bytes();
  offer_load(3 * supply_per_s, 60s);
  simulation_->run_for(4s);
  EXPECT_LE(get_node(0).get_peak_memory_bytes(), early_peak_bytes * 11 / 10);
  EXPECT_GE(count_successes(), 0.8 * 80 * supply_per_s);
  EXPECT_EQ(get_checker().get_counters().consumed_bundle_count, count_successes());
  size_t shortage_count = 0;
  for (const RequestRecord& record : get_history()) {
    EXPECT_THAT(record.status, ::testing::AnyOf(RequestStatus::kSucceeded, RequestStatus::kRefused));
    shortage_count += record.error_message.find("the pair generates less than the demand") != std::string::npos;
  }
  EXPECT_GT(shortage_count, count_successes());
  finish_simulation();
}

TEST_F(GenerationTest, MemoryLimitHoldsWhileAVersionIsReplacedUnderOverload) {
  scenario_.model_kind = ModelKind::kLargeResidual;
  scenario_.server.pool_bundle_count = 16;
  scenario_.server.scans_per_weight_mask = 5;
  scenario_.server.node.memory_limit_bytes = 96 << 20;
  scenario_.max_task_duration = 20us;
  scenario_.peer_link = {.delay = 1ms, .jitter = 1ms};
  start_simulation();
  offer_load(30, 300ms);
  simulation_->get_vendor().release_version(true);
  offer_load(10, 1s);
  EXPECT_GT(finish_simulation().succeeded_count, 8);
}

// A slow ledger delays each mask's proposal beyond the end of the previous mask's scan.
TEST_F(GenerationTest, OneExchangeOfDigestsServesAllMasksOfAVersion) {
  scenario_.server.scans_per_weight_mask = 1;
  scenario_.server.pool_bundle_count = 1;
  scenario_.max_task_duration = 20us;
  scenario_.peer_link = {.delay = 1ms};
  scenario_.max_sync_duration = 100ms;
  start_simulation();
  size_t digest_frame_count = 0;
  simulation_->get_environment().edit_payload = [&](const std::string&, const std::string& header, MutableBytes) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
    const auto* job = frame.is_ok() ? std::get_if<pipeline::JobId>(&frame->flow) : nullptr;
    digest_frame_count += job != nullptr && job->kind == pipeline::JobKind::kDigests ? 1 : 0;
  };
  offer_load(1, 20s, 20s);
  simulation_->run_for(5s);
  simulation_->get_environment().edit_payload = nullptr;
  require_promise(
      promise::kRecovery, count_successes() == 20 && digest_frame_count == 0,
      fmt::format("{} of 20 scans succeeded, with {} frames of digests", count_successes(), digest_frame_count));
  finish_simulation();
}

TEST_F(GenerationTest, ServersInDifferentModesStartNoSession) {
  scenario_.dealer_count = 2;
  start_simulation();
  get_node(1).config.node.cluster.dealers.clear();
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = 1});
  simulation_->run_for(5s);
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(get_load(index).unready_reason(),
                ::testing::AllOf(HasSubstr("dealers=true"), HasSubstr("dealers=false")));
  }
}

TEST_F(GenerationTest, ASessionTakesTheSmallerOfTheLpnTablesThatItsServersAskFor) {
  start_simulation();
  get_node(0).config.lpn_table_mib = 8;
  get_node(1).config.lpn_table_mib = 4;
  const auto byte_count = std::make_shared<size_t>();
  simulation_->get_environment().edit_payload = [byte_count](const std::string&, const std::string& header,
                                                             MutableBytes payload) {
    const auto frame = pipeline::parse_frame_header(model::view_as_bytes(header));
    const auto* job = frame.is_ok() ? std::get_if<pipeline::JobId>(&frame->flow) : nullptr;
    *byte_count += job != nullptr && job->kind == JobKind::kOtBootstrap ? payload.size() : 0;
  };
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = 0});
  simulation_->start_fault({.kind = FaultKind::kServerCrash, .server_index = 1});
  simulation_->run_for(10s);
  EXPECT_TRUE(get_load(0).is_ready());
  const auto count_bootstrap_bytes = [](size_t table_mib) {
    return 2 * count_message_bytes(supply::describe_ot_bootstrap_job(*ot::find_published_parameters(table_mib)))[0];
  };
  EXPECT_GE(*byte_count, count_bootstrap_bytes(4));
  EXPECT_LT(*byte_count, count_bootstrap_bytes(8));
  EXPECT_EQ(count_failed_checks(0) + count_failed_checks(1), 0);
}

}  // namespace
}  // namespace twinfer::simulation
