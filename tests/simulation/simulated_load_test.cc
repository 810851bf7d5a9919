// Latency and goodput in simulated time, for ResNet-18 on the reference link with both scaled down by 64.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;
using client::RequestStatus;

constexpr size_t kHospitalCount = 39;
constexpr Duration kLatencyTarget = 3s;

struct HospitalRange {
  size_t begin_index = 0;
  size_t end_index = kHospitalCount;
};
constexpr HospitalRange kFirstHospital = {0, 1};
constexpr HospitalRange kOtherHospitals = {1, kHospitalCount};

// The sorted latencies of the requests of one period, by status.
struct Summary {
  std::vector<double> succeeded_s;
  std::vector<double> refused_s;
  std::vector<double> failed_s;
  double timely_scans_per_s = 0;

  size_t get_miss_count() const { return refused_s.size() + failed_s.size(); }
};

double get_quantile(const std::vector<double>& sorted_values, double fraction) {
  const auto rank = static_cast<size_t>(std::ceil(fraction * static_cast<double>(sorted_values.size())));
  return rank == 0 ? 0 : sorted_values[rank - 1];
}

// The parameter is scans_per_weight_mask.
class SimulatedLoadTest : public ::testing::TestWithParam<size_t> {
 protected:
  SimulatedLoadTest() {
    spdlog::set_level(spdlog::level::critical);
    scenario_.seed = GTEST_FLAG_GET(random_seed);  // 0 without --gtest_random_seed.
    scenario_.request_count = 0;
    scenario_.hospital_count = kHospitalCount;
    scenario_.model_kind = ModelKind::kScaledResNet;
    scenario_.server.scans_per_weight_mask = GetParam();
    scenario_.server.tile_element_count = 1024;
    // Send queues are not scaled down, so one connection has the real queueing delay. F needs the real ratio of
    // foreground to background connections.
    scenario_.server.peer_connection_count = GetParam() == 1 ? 4 : 1;
    scenario_.peer_link = {.delay = 15ms, .bandwidth_mbit_s = 16};
    scenario_.worker_thread_count = 4;
    scenario_.max_task_duration = 1ms;
  }

  // The rate of one pair with a p99 within the latency target.
  static double get_capacity_scans_per_s() { return GetParam() == 1 ? 1.5 : 5; }
  TimePoint get_time() { return simulation_->get_environment().loop.get_time(); }

  void start_simulation() {
    simulation_.emplace(scenario_);
    simulation_->run_for(10s);
    start_time_ = get_time();
  }

  // Poisson arrivals with Zipf weights. Times are relative to the end of start_simulation().
  void schedule_load(double rate_scans_per_s, Duration begin_time, Duration end_time, HospitalRange hospitals = {},
                     Duration deadline = 10s) {
    Environment& environment = simulation_->get_environment();
    double weight_sum = 0;
    for (size_t rank = 1; rank <= hospitals.end_index - hospitals.begin_index; ++rank) {
      weight_sum += 1 / static_cast<double>(rank);
    }
    for (size_t index = hospitals.begin_index; index < hospitals.end_index; ++index) {
      const double mean_interval_s =
          weight_sum * static_cast<double>(index - hospitals.begin_index + 1) / rate_scans_per_s;
      const auto draw_interval = [&] {
        return from_seconds(-mean_interval_s * std::log(to_seconds(1ns + environment.generator.draw_duration(1s))));
      };
      for (Duration time = begin_time + draw_interval(); time < end_time; time += draw_interval()) {
        environment.loop.post_after(start_time_ + time - get_time(), [this, index, deadline] {
          simulation_->get_hospital(index).submit_scan(deadline);
        });
      }
    }
  }

  // Returns the first pair's largest counts.
  wire::LoadReport run_until_time(Duration time) {
    wire::LoadReport peak;
    wire::VersionLoad& peak_pool = *peak.add_versions();
    while (get_time() < start_time_ + time && !simulation_->get_environment().checker.get_violation()) {
      simulation_->run_for(100ms);
      const auto& process = simulation_->get_cluster().get_servers()[0].process;
      const wire::LoadReport load = process == nullptr ? wire::LoadReport() : process->server->report_load();
      peak.set_running_scan_count(std::max(peak.running_scan_count(), load.running_scan_count()));
      peak.set_running_scan_limit(std::max(peak.running_scan_limit(), load.running_scan_limit()));
      for (const wire::VersionLoad& pool : load.versions()) {
        peak_pool.set_bundle_count(std::max(peak_pool.bundle_count(), pool.bundle_count()));
      }
    }
    fmt::print("until {} s: at most {} running scans, limit {}, {} bundles\n", time / 1s, peak.running_scan_count(),
               peak.running_scan_limit(), peak_pool.bundle_count());
    return peak;
  }

  Summary summarize_requests(Duration begin_time, Duration end_time, HospitalRange hospitals = {},
                             uint32_t min_attempt_count = 0) {
    Summary summary;
    for (size_t index = hospitals.begin_index; index < hospitals.end_index; ++index) {
      for (const RequestRecord& record : simulation_->get_hospital(index).get_history()) {
        if (record.submission_time < start_time_ + begin_time || record.submission_time >= start_time_ + end_time ||
            record.attempt_count < min_attempt_count) {
          continue;
        }
        const Duration latency = record.response_time.value_or(get_time()) - record.submission_time;
        if (record.status == RequestStatus::kSucceeded) {
          summary.succeeded_s.push_back(to_seconds(latency));
          summary.timely_scans_per_s += latency <= kLatencyTarget ? 1 / to_seconds(end_time - begin_time) : 0;
        } else {
          (record.status == RequestStatus::kRefused ? summary.refused_s : summary.failed_s)
              .push_back(to_seconds(latency));
        }
      }
    }
    fmt::print("{} to {} s, hospitals {} to {}: {:.2f} timely/s", begin_time / 1s, end_time / 1s, hospitals.begin_index,
               hospitals.end_index - 1, summary.timely_scans_per_s);
    for (const auto& [name, latencies_s] : {std::pair("succeeded", &summary.succeeded_s),
                                            {"refused", &summary.refused_s},
                                            {"failed", &summary.failed_s}}) {
      std::ranges::sort(*latencies_s);
      if (!latencies_s->empty()) {
        fmt::print("; {} {} (p50 {:.2f}, p99 {:.2f} s)", latencies_s->size(), name, get_quantile(*latencies_s, 0.5),
                   get_quantile(*latencies_s, 0.99));
      }
    }
    fmt::print("\n");
    return summary;
  }

  void cut_regions(Duration begin_time, Duration duration) {
    run_until_time(begin_time);
    for (size_t index = 0; index < 2 * scenario_.pair_count; ++index) {
      simulation_->start_fault({.kind = FaultKind::kOneWayPartition, .duration = duration, .server_index = index});
      if (index % 2 == 1) {  // The hospitals are in the leaders' region.
        simulation_->start_fault({.kind = FaultKind::kServerIsolation, .duration = duration, .server_index = index});
      }
    }
  }

  void TearDown() override { EXPECT_EQ(simulation_->get_environment().checker.get_violation().value_or(""), ""); }

  Scenario scenario_;
  std::optional<Simulation> simulation_;
  TimePoint start_time_;
};

TEST_P(SimulatedLoadTest, CapacityIsServedWithoutRefusals) {
  start_simulation();
  schedule_load(get_capacity_scans_per_s(), 0s, 60s);
  run_until_time(70s);
  EXPECT_EQ(summarize_requests(0s, 60s).get_miss_count(), 0);
}

TEST_P(SimulatedLoadTest, ThreeTimesCapacityKeepsResultsTimelyAndMemoryFlat) {
  const double capacity = get_capacity_scans_per_s();
  start_simulation();
  schedule_load(2.5 * capacity, 0s, 60s, kFirstHospital);
  schedule_load(0.5 * capacity, 0s, 60s, kOtherHospitals);
  schedule_load(3 * capacity, 60s, 120s);
  const wire::LoadReport flood_peak = run_until_time(60s);
  const wire::LoadReport peak = run_until_time(130s);
  EXPECT_LE(peak.versions(0).bundle_count(), scenario_.server.pool_bundle_count);
  EXPECT_LE(std::max(flood_peak.running_scan_limit(), peak.running_scan_limit()), 18);

  const Summary others = summarize_requests(0s, 57s, kOtherHospitals);
  EXPECT_EQ(others.get_miss_count(), 0);
  EXPECT_LE(get_quantile(others.succeeded_s, 0.99), 3);
  for (const Duration begin_time : {15s, 75s}) {
    const Summary summary = summarize_requests(begin_time, begin_time + 45s);
    EXPECT_GE(summary.timely_scans_per_s, 0.9 * capacity);
    EXPECT_LE(get_quantile(summary.refused_s, 0.9), 1.5);
  }
  const Summary quietest = summarize_requests(75s, 120s, {30, kHospitalCount});
  EXPECT_GE(quietest.succeeded_s.size(), 2 * quietest.get_miss_count());
}

TEST_P(SimulatedLoadTest, BurstIsDelayedAndNotRefused) {
  start_simulation();
  schedule_load(0.4 * get_capacity_scans_per_s(), 0s, 20s, kOtherHospitals);
  schedule_load(6 * get_capacity_scans_per_s(), 5s, 6s, kFirstHospital);
  run_until_time(30s);
  const Summary summary = summarize_requests(0s, 20s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_GT(get_quantile(summary.succeeded_s, 1), 3);
}

TEST_P(SimulatedLoadTest, LimitAdaptsToALongerRoundTrip) {
  start_simulation();
  schedule_load(0.7 * get_capacity_scans_per_s(), 0s, 70s);
  run_until_time(10s);
  scenario_.peer_link.delay = 35ms;
  simulation_->get_environment().internet.set_link_conditions("pair0-party0", "pair0-party1", scenario_.peer_link);
  run_until_time(80s);
  summarize_requests(10s, 50s);
  EXPECT_EQ(summarize_requests(50s, 70s).get_miss_count(), 0);
}

TEST_P(SimulatedLoadTest, FastLinkIsUsedFromAColdStart) {
  scenario_.peer_link.bandwidth_mbit_s *= 10;
  scenario_.worker_thread_count = 32;
  // A weight mask's credit window is not scaled down, so one mask per scan would reserve too much.
  scenario_.server.node.memory_limit_bytes /= GetParam() == 1 ? 1 : 64;
  start_simulation();
  schedule_load(8 * get_capacity_scans_per_s(), 0s, 10s);
  run_until_time(20s);
  const Summary summary = summarize_requests(0s, 10s);
  EXPECT_EQ(summary.get_miss_count(), 0);
  EXPECT_LE(get_quantile(summary.succeeded_s, 0.99), 3);
}

TEST_P(SimulatedLoadTest, CutBetweenRegionsOnlyDelaysRequestsWithALongerDeadline) {
  scenario_.pair_count = 4;
  start_simulation();
  schedule_load(0.6 * 4 * get_capacity_scans_per_s(), 0s, 50s, {}, 30s);
  cut_regions(5s, 20s);
  run_until_time(80s);
  EXPECT_EQ(summarize_requests(0s, 50s).get_miss_count(), 0);
  EXPECT_LE(get_quantile(summarize_requests(40s, 50s).succeeded_s, 0.99), 3);
}

TEST_P(SimulatedLoadTest, BacklogAboveTheSpareCapacityDelaysNewRequestsInsteadOfExpiring) {
  start_simulation();
  schedule_load(0.9 * get_capacity_scans_per_s(), 0s, 60s, {}, 30s);
  cut_regions(5s, 20s);
  run_until_time(90s);
  EXPECT_EQ(summarize_requests(0s, 60s).get_miss_count(), 0);
}

TEST_P(SimulatedLoadTest, CutBetweenRegionsEndsShorterDeadlinesWithACauseAndARetryDelay) {
  start_simulation();
  schedule_load(0.8 * get_capacity_scans_per_s(), 0s, 15s, kFirstHospital);
  run_until_time(4500ms);
  simulation_->get_hospital(0).submit_scan(10s);
  cut_regions(5s, 20s);
  run_until_time(30s);
  const Summary summary = summarize_requests(0s, 15s);
  EXPECT_FALSE(summary.failed_s.empty() || summary.refused_s.empty());
  for (const RequestRecord& record : simulation_->get_hospital(0).get_history()) {
    if (record.status != RequestStatus::kSucceeded) {
      EXPECT_TRUE(record.status == RequestStatus::kRefused || record.submission_time < start_time_ + 5s);
      EXPECT_THAT(record.error_message, ::testing::HasSubstr("no pair is available"));
      EXPECT_GT(record.retry_delay, 0s);
    }
  }
}

TEST_P(SimulatedLoadTest, FailoversTakeAtMostFiveSeconds) {
  scenario_.pair_count = 4;
  start_simulation();
  schedule_load(0.6 * 4 * get_capacity_scans_per_s(), 0s, 25s);
  for (size_t index = 0; index < 3; ++index) {
    simulation_->run_for(6s);
    simulation_->start_fault({.kind = index % 3 == 0 ? FaultKind::kServerCrash : FaultKind::kServerPause,
                              .duration = index % 3 == 2 ? 7s : 1500ms,
                              .server_index = 3 * index});
  }
  run_until_time(35s);
  EXPECT_EQ(summarize_requests(0s, 25s).get_miss_count(), 0);
  const Summary retried = summarize_requests(0s, 25s, {}, 2);
  EXPECT_THAT(get_quantile(retried.succeeded_s, 1), ::testing::AllOf(::testing::Gt(2), ::testing::Le(5)));
}

INSTANTIATE_TEST_SUITE_P(ScansPerWeightMask, SimulatedLoadTest, ::testing::Values(4096, 1),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace twinfer::simulation
