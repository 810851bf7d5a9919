#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSetupTimeout = 20s;
// A pair that serves again can have a backlog of requests with deadlines of 10 s, and may lack the latest version.
constexpr Duration kClientRecoveryTimeout = 30s;
constexpr Duration kProbeInterval = 100ms;
// The longest deadline of a scenario, and the time to finish a scan that is admitted just before it.
constexpr Duration kAnswerTimeout = 15s;

}  // namespace

Simulation::Simulation(Scenario scenario)
    : scenario_(std::move(scenario)),
      environment_(scenario_.seed),
      cluster_(environment_, scenario_),
      vendor_(environment_, scenario_, cluster_.get_servers().front().config) {
  vendor_.release_version(false);
  for (size_t index = 0; index < scenario_.hospital_count; ++index) {
    hospitals_.emplace_back(environment_, fmt::format("hospital{}", index), vendor_, cluster_.get_config().pairs,
                            scenario_.counts_usage);
  }
  if (!run_until([this] { return vendor_.is_idle(); }, kSetupTimeout)) {
    environment_.checker.report_violation(promise::kRecovery, "the first rollout did not finish");
  }
  for (ServerNode& node : cluster_.get_servers()) {
    node.model_backup = node.model_disk->durable_files;
  }
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  environment_.loop.run_until([&] { return environment_.checker.get_violation() || condition(); }, timeout);
  return condition();
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Simulation::schedule_request(Duration delay, size_t hospital_index) {
  environment_.loop.post_after(
      delay, [this, hospital_index] { get_hospital(hospital_index).submit_scan(scenario_.deadline); });
}

void Simulation::run_load() {
  if (!vendor_.has_version()) {
    return;
  }
  Generator& generator = environment_.generator;
  const TimePoint start_time = environment_.loop.get_time();
  for (size_t index = 0; index < scenario_.request_count; ++index) {
    schedule_request(generator.draw_duration(scenario_.load_duration), generator.draw_index(hospitals_.size()));
  }
  if (scenario_.publish_time) {
    environment_.loop.post_after(*scenario_.publish_time,
                                 [this] { vendor_.release_version(scenario_.retires_first_version); });
  }
  std::vector<Fault> faults = scenario_.faults;
  std::ranges::stable_sort(faults, {}, &Fault::start_time);
  for (const Fault& fault : faults) {
    // Two scans that arrive together can share a batch. The third meets the end of the fault.
    const Duration delay = fault.start_time - generator.draw_duration(8 * scenario_.peer_link.delay + 10ms);
    for (const Duration offset : {0ns, 0ns, fault.duration}) {
      schedule_request(delay + offset, fault.other_index);
    }
  }
  for (const Fault& fault : faults) {
    run_for(std::max(start_time + fault.start_time - environment_.loop.get_time(), 0ns));
    const std::unique_ptr<ServerProcess>& process = cluster_.get_servers()[fault.server_index].process;
    const uint64_t end_step = process == nullptr ? 0 : process->loop.step_count + fault.step_count;
    run_until([&] { return process == nullptr || process->loop.step_count >= end_step; }, 500ms);
    start_fault(fault);
  }
  load_end_time_ = start_time + scenario_.load_duration;
  run_until([this] { return active_fault_count_ == 0; }, 1h);
}

// Each pair must admit and finish a scan, and each client must get an exact result of the latest version. Each pair has
// a probe client of its own, and the hospitals keep the clients that went through the faults.
Duration Simulation::check_recovery() {
  WireChecker& checker = environment_.checker;
  const TimePoint start_time = environment_.loop.get_time();
  // A confirmed version survives the loss of one disk of each operator, unless there is only one pair.
  if (std::max(replaced_disks_[0].size(), replaced_disks_[1].size()) >= std::min<size_t>(2, scenario_.pair_count)) {
    vendor_.repeat_rollout();
  }
  for (const config::PairEntry& pair : cluster_.get_config().pairs) {
    hospitals_.emplace_back(environment_, fmt::format("probe{}", pair.id), vendor_, std::vector{pair},
                            scenario_.counts_usage);
  }
  const auto is_serving = [&](const ServerNode& node) {
    return checker.get_server(node.get_name()).last_finished_acceptance_time >= start_time;
  };
  Duration recovery_time{};
  for (bool is_done = false; !is_done && !checker.get_violation();) {
    const Duration elapsed = environment_.loop.get_time() - start_time;
    is_done = std::ranges::all_of(cluster_.get_servers(), is_serving);
    if (!is_done) {
      recovery_time = elapsed + kProbeInterval;
    }
    is_done = is_done && environment_.loop.get_time() > load_end_time_;
    if (recovery_time > kRecoveryTimeout) {
      checker.report_violation(promise::kRecovery, "a pair has finished no new scan");
    }
    for (Hospital& hospital : hospitals_) {
      if (!hospital.probe_service(start_time)) {
        is_done = false;
        if (elapsed >= kClientRecoveryTimeout) {
          checker.report_violation(promise::kRecovery, hospital.get_name() + " has no result of the latest version");
        }
      }
    }
    run_for(is_done ? 0s : kProbeInterval);
  }
  return recovery_time;
}

void Simulation::check_quiescence() {
  WireChecker& checker = environment_.checker;
  const auto have_equal_ledgers = [this] {
    const std::vector<ServerNode>& servers = cluster_.get_servers();
    for (size_t index = 0; index < servers.size(); index += 2) {
      if (servers[index].ledger->contents.get_records() != servers[index + 1].ledger->contents.get_records()) {
        return false;
      }
    }
    return true;
  };
  const auto is_server_idle = [](const ServerNode& node) {
    const wire::LoadReport load = node.process->server->report_load();
    return load.queued_scan_count() == 0 && load.running_scan_count() == 0;
  };
  const TimePoint end_time = environment_.loop.get_time() + kAnswerTimeout;
  const auto require_condition = [&](std::string_view name, const char* message, const auto& condition) {
    while (!checker.get_violation() && !condition()) {
      if (environment_.loop.get_time() >= end_time) {
        checker.report_violation(name, message);
      }
      run_for(kProbeInterval);
    }
  };
  require_condition(promise::kAnswered, "a server has not answered an attempt",
                    [&] { return checker.count_open_attempts() == 0; });
  require_condition(promise::kAnswered, "a client has not answered a request", [this] {
    return std::ranges::all_of(hospitals_, [](const Hospital& entry) { return entry.get_open_request_count() == 0; });
  });
  require_condition(promise::kBoundedMemory, "a server still holds a scan",
                    [&] { return std::ranges::all_of(cluster_.get_servers(), is_server_idle); });
  require_condition(promise::kCaughtUp, "the ledgers of a pair differ", have_equal_ledgers);
  require_condition(promise::kRecovery, "the rollout has not finished", [this] { return vendor_.is_idle(); });
}

size_t Simulation::check_peak_memory() {
  size_t peak_bytes = 0;
  for (const ServerNode& node : cluster_.get_servers()) {
    peak_bytes = std::max(peak_bytes, node.get_peak_memory_bytes());
    if (node.get_peak_memory_bytes() > node.config.node.memory_limit_bytes) {
      environment_.checker.report_violation(
          promise::kBoundedMemory, fmt::format("a server allocated {} bytes, and its limit is {}",
                                               node.get_peak_memory_bytes(), node.config.node.memory_limit_bytes));
    }
  }
  return peak_bytes;
}

Outcome Simulation::finish_run() {
  Outcome outcome;
  if (vendor_.has_version()) {
    outcome.recovery_time = check_recovery();
    check_quiescence();
  }
  if (vendor_.has_oversized_version()) {
    outcome.has_oversized_version = true;
    check_oversized_version();
  }
  if (scenario_.contention && vendor_.has_version()) {
    check_contention(*scenario_.contention);
  }
  if (scenario_.transfers && vendor_.has_version()) {
    check_transfers(*scenario_.transfers);
  }
  outcome.peak_memory_bytes = check_peak_memory();
  for (const Hospital& hospital : hospitals_) {
    outcome.request_count += hospital.get_history().size();
    outcome.succeeded_count +=
        std::ranges::count(hospital.get_history(), client::RequestStatus::kSucceeded, &RequestRecord::status);
  }
  outcome.violation = environment_.checker.get_violation();
  outcome.transcript_hash = environment_.checker.get_transcript_hash();
  outcome.wire = environment_.checker.get_counters();
  return outcome;
}

Outcome run_scenario(const Scenario& scenario) {
  Simulation simulation(scenario);
  simulation.run_load();
  return simulation.finish_run();
}

}  // namespace twinfer::simulation
