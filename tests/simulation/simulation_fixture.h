// The fixture of the written scenarios.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "simulation/simulation.h"

namespace twinfer::simulation {

class SimulationTest : public ::testing::Test {
 protected:
  SimulationTest() {
    spdlog::set_level(spdlog::level::critical);
    scenario_.request_count = 0;
    scenario_.seed = GTEST_FLAG_GET(random_seed);
  }

  void start_simulation() {
    simulation_.emplace(scenario_);
    simulation_->run_for(std::chrono::seconds(2));
  }
  void offer_load(double rate_scans_per_s, Duration duration, Duration deadline = std::chrono::seconds(3)) {
    for (size_t index = 0; index < rate_scans_per_s * to_seconds(duration); ++index) {
      simulation_->get_hospital(index).submit_scan(deadline);
      simulation_->run_for(from_seconds(1 / rate_scans_per_s));
    }
  }
  void require_promise(std::string_view name, bool is_kept, const std::string& message) {
    if (!is_kept) {
      get_checker().report_violation(name, message);
    }
  }
  Outcome finish_simulation() {
    simulation_->run_load();
    Outcome outcome = simulation_->finish_run();
    EXPECT_EQ(outcome.violation.value_or(""), "") << describe_scenario(scenario_);
    return outcome;
  }

  WireChecker& get_checker() { return simulation_->get_environment().checker; }
  TimePoint get_time() { return simulation_->get_environment().loop.get_time(); }
  ServerNode& get_node(size_t index) { return simulation_->get_cluster().get_servers()[index]; }
  wire::LoadReport get_load(size_t index) { return get_node(index).process->server->report_load(); }
  const std::deque<RequestRecord>& get_history() { return simulation_->get_hospital(0).get_history(); }
  size_t count_successes(TimePoint start_time = {}) {
    return std::ranges::count_if(get_history(), [&](const RequestRecord& record) {
      return record.submission_time >= start_time && record.status == client::RequestStatus::kSucceeded;
    });
  }

  Scenario scenario_;
  std::optional<Simulation> simulation_;
};

}  // namespace twinfer::simulation
