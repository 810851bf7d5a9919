// Load in simulated time, for ResNet-18 on the reference link with both scaled down by 64.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "simulation/load_workloads.h"
#include "simulation/simulation.h"

namespace twinfer::simulation {

using namespace std::chrono_literals;
using client::RequestStatus;

inline constexpr size_t kHospitalCount = 39;
inline constexpr Duration kLatencyTarget = 3s;

struct HospitalRange {
  size_t begin_index = 0;
  size_t end_index = kHospitalCount;
};
inline constexpr HospitalRange kFirstHospital = {0, 1};
inline constexpr HospitalRange kOtherHospitals = {1, kHospitalCount};

// The sorted latencies of the requests of one period, by status.
struct Summary {
  std::vector<double> succeeded_s;
  std::vector<double> refused_s;
  std::vector<double> failed_s;
  double timely_scans_per_s = 0;

  size_t get_miss_count() const { return refused_s.size() + failed_s.size(); }
};

inline double get_quantile(const std::vector<double>& sorted_values, double fraction) {
  const auto rank = static_cast<size_t>(std::ceil(fraction * static_cast<double>(sorted_values.size())));
  return rank == 0 ? 0 : sorted_values[rank - 1];
}

struct LoadParameters {
  size_t scans_per_weight_mask = 0;
  uint64_t seed = 0;
};

// --gtest_random_seed=N adds N to the seeds.
inline auto list_load_parameters() {
  std::vector<LoadParameters> parameters;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    parameters.insert(parameters.end(), {{4096, seed}, {1, seed}});
  }
  return ::testing::ValuesIn(parameters);
}

inline std::string format_load_parameters(const ::testing::TestParamInfo<LoadParameters>& info) {
  return fmt::format("Mask{}Seed{}", info.param.scans_per_weight_mask, info.param.seed);
}

class SimulatedLoadTest : public ::testing::TestWithParam<LoadParameters> {
 protected:
  SimulatedLoadTest() {
    spdlog::set_level(spdlog::level::critical);
    scenario_.seed = GTEST_FLAG_GET(random_seed) + GetParam().seed;
    scenario_.request_count = 0;
    scenario_.hospital_count = kHospitalCount;
    scenario_.model_kind = ModelKind::kScaledResNet;
    scenario_.server.scans_per_weight_mask = GetParam().scans_per_weight_mask;
    scenario_.server.tile_element_count = 1024;
    scenario_.peer_link = {.delay = 15ms, .bandwidth_mbit_s = 16};
    scenario_.planned_link.bandwidth_mbit_s = 16;
    scenario_.worker_thread_count = 4;
    scenario_.max_task_duration = 1ms;
  }

  static bool has_mask_per_scan() { return GetParam().scans_per_weight_mask == 1; }
  // The rate of one pair with a p99 within the latency target.
  static double get_capacity_scans_per_s() { return has_mask_per_scan() ? 1.5 : 5; }
  TimePoint get_time() { return simulation_->get_environment().loop.get_time(); }

  void submit_scan(size_t hospital_index, Duration deadline = 10s) {
    simulation_->get_hospital(hospital_index).submit_scan(deadline, admission::Priority::kLive);
  }

  void start_simulation() {
    simulation_.emplace(scenario_);
    const auto start =
        kWorkloadStarts.find({scenario_.seed, scenario_.pair_count, scenario_.server.scans_per_weight_mask});
    if (start == kWorkloadStarts.end()) {
      simulation_->run_for(10s);
    } else {
      simulation_->run_for(10s + start->second.setup_duration - get_time().time_since_epoch());
      Generator& generator = simulation_->get_environment().generator = Generator(scenario_.seed);
      for (size_t index = 0; index < start->second.draw_count - omitted_draw_count_; ++index) {
        generator.draw_seed();
      }
    }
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
        environment.loop.post_after(start_time_ + time - get_time(),
                                    [this, index, deadline] { submit_scan(index, deadline); });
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
      for (const wire::VersionLoad& pool : load.versions()) {
        peak_pool.set_bundle_count(std::max(peak_pool.bundle_count(), pool.bundle_count()));
      }
    }
    fmt::print("until {} s: at most {} running scans, {} bundles\n", time / 1s, peak.running_scan_count(),
               peak_pool.bundle_count());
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
  size_t omitted_draw_count_ = 0;  // For a scenario whose set-up made fewer draws than its entry of `kWorkloadStarts`.
  std::optional<Simulation> simulation_;
  TimePoint start_time_;
};

}  // namespace twinfer::simulation
