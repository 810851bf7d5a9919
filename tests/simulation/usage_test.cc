// The usage counts of clients that have exited, while the servers lose one disk after another.
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

class UsageSimulationTest : public SimulationTest {
 protected:
  UsageSimulationTest() { scenario_.counts_usage = true; }

  // As `twinfer usage` computes it.
  usage::Total compute_total() {
    usage::CounterSet counters;
    wire::UsageQuery query;
    query.set_last_day(UINT32_MAX);
    for (const ServerNode& node : simulation_->get_cluster().get_servers()) {
      const Result<wire::UsagePage> page = node.usage_store->read_page(query);
      for (const wire::UsageCounter& counter : page->counters()) {
        counters.merge_counter(counter);
      }
    }
    usage::Total sum;
    for (const auto& [key, total] : counters.compute_totals()) {
      sum.request_count += total.request_count;
      sum.attempt_count += total.attempt_count;
    }
    return sum;
  }

  // As `twinfer infer`: the client exits after its flush. Returns the number of results.
  size_t run_client(size_t scan_count) {
    Hospital hospital(simulation_->get_environment(), fmt::format("command{}", client_count_++),
                      simulation_->get_vendor(), simulation_->get_cluster().get_config().pairs, /*counts_usage=*/true);
    for (size_t index = 0; index < scan_count; ++index) {
      hospital.submit_scan(30s);
    }
    EXPECT_TRUE(simulation_->run_until([&] { return hospital.get_open_request_count() == 0; }, 60s));
    std::optional<Status> flush_status;
    hospital.get_client().get_fleet_reporter().flush_usage([&](const Status& status) { flush_status = status; });
    EXPECT_TRUE(simulation_->run_until([&] { return flush_status.has_value(); }, 10s) && flush_status->is_ok());
    return std::ranges::count(hospital.get_history(), client::RequestStatus::kSucceeded, &RequestRecord::status);
  }

  void crash_server(size_t index, DiskLoss disk_loss) {
    simulation_->start_fault(
        {.kind = FaultKind::kServerCrash, .duration = 100ms, .server_index = index, .disk_loss = disk_loss});
  }

  size_t client_count_ = 0;
};

TEST_F(UsageSimulationTest, UsageIsExactAfterSuccessiveDiskLosses) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    scenario_.seed = seed;
    scenario_.pair_count = std::array{1, 2, 3, 7}[seed % 4];
    start_simulation();
    Generator& generator = simulation_->get_environment().generator;
    size_t result_count = 0;
    for (size_t round = 0; round < 6; ++round) {
      result_count += run_client(1 + generator.draw_index(6));
      simulation_->run_for(3s);
      const uint64_t attempt_count = compute_total().attempt_count;
      const size_t server_index = generator.draw_index(2 * scenario_.pair_count);
      const bool loses_both_disks = scenario_.pair_count > 1 && generator.draw_event(50);
      for (const size_t index : {server_index, server_index ^ 1}) {
        // Only the usage file is lost, so that a single pair keeps its model.
        simulation_->get_cluster().kill_server(index, DiskLoss::kNone);
        get_node(index).usage_store = *usage::CounterStore::create_temporary();
        crash_server(index, DiskLoss::kUnsyncedWrites);
        simulation_->run_for(loses_both_disks && index == server_index ? 0s : 5s);
      }
      ASSERT_EQ(compute_total().request_count, result_count);
      ASSERT_EQ(compute_total().attempt_count, attempt_count);
      ASSERT_GE(attempt_count, result_count);
    }
    EXPECT_GE(result_count, 6);
  }
}

// The clients stay alive, and so repeat their counts to a server that has lost them.
TEST_F(UsageSimulationTest, UsageIsExactUnderRandomFaults) {
  size_t checked_attempt_count = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    scenario_ = generate_scenario(seed);
    scenario_.counts_usage = true;
    scenario_.contention.reset();
    scenario_.transfers.reset();
    start_simulation();
    simulation_->run_load();
    const Outcome outcome = simulation_->finish_run();
    ASSERT_EQ(outcome.violation, std::nullopt);
    simulation_->run_for(3s);
    const usage::Total total = compute_total();
    EXPECT_EQ(total.request_count, outcome.succeeded_count);
    if (simulation_->count_replaced_disks() < 2) {
      EXPECT_GE(total.attempt_count, outcome.succeeded_count);
      checked_attempt_count += total.attempt_count;
    }
  }
  EXPECT_GT(checked_attempt_count, 300);
}

TEST_F(UsageSimulationTest, AFlushedCountIsOnTheDisks) {
  start_simulation();
  ASSERT_EQ(run_client(3), 3);
  EXPECT_EQ(compute_total().request_count, 3);
  EXPECT_EQ(compute_total().attempt_count, 3);
}

TEST_F(UsageSimulationTest, AnAttemptCountsAfterAnImmediateCrashOfBothServers) {
  start_simulation();
  simulation_->get_hospital(0).submit_scan(3s);
  simulation_->run_until([this] { return count_successes() == 1; }, 10s);
  EXPECT_EQ(compute_total().attempt_count, 1);
}

}  // namespace
}  // namespace twinfer::simulation
