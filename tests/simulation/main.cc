// Runs a range of seeds, and prints each one that violates a promise.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

thread_local std::array<char, 64> crash_message{};

void print_crash_message(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), std::strlen(crash_message.data()));
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

struct Summary {
  size_t seed_count = 0;
  size_t violation_count = 0;
  size_t oversized_count = 0;
  std::optional<size_t> max_oversized_count;
  size_t fault_count = 0;
  size_t request_count = 0;
  size_t succeeded_count = 0;
  size_t frame_count = 0;
  std::vector<std::pair<Duration, uint64_t>> recovery_times;

  void add_outcome(const Scenario& scenario, const Outcome& outcome) {
    ++seed_count;
    oversized_count += outcome.has_oversized_version ? 1 : 0;
    fault_count += scenario.faults.size();
    request_count += outcome.request_count;
    succeeded_count += outcome.succeeded_count;
    frame_count += outcome.wire.frame_count;
    recovery_times.emplace_back(outcome.recovery_time, scenario.seed);
    if (outcome.violation) {
      ++violation_count;
      fmt::print("{}\n  {}\n", describe_scenario(scenario), *outcome.violation);
    }
  }
  // Such a seed skips its rollout or its load, so servers that refuse many models must fail the run.
  size_t get_max_oversized_count() const { return max_oversized_count.value_or(2 + seed_count / 50); }
  void print_totals() {
    std::ranges::sort(recovery_times);
    const auto get_recovery_s = [&](size_t percent) {
      return to_seconds(recovery_times[(seed_count - 1) * percent / 100].first);
    };
    fmt::print("{} seeds, {} with a violation; {} faults, {} requests, {} exact results, {} frames\n", seed_count,
               violation_count, fault_count, request_count, succeeded_count, frame_count);
    fmt::print("{} seeds have a model that exceeds the memory limit, of {} allowed\n", oversized_count,
               get_max_oversized_count());
    fmt::print("recovery: median {:.1f} s, p99 {:.1f} s, maximum {:.1f} s (seed {})\n", get_recovery_s(50),
               get_recovery_s(99), get_recovery_s(100), recovery_times.back().second);
  }
};

int run_seeds(int argument_count, char** arguments) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t thread_count = std::thread::hardware_concurrency();
  size_t max_violation_count = 10;
  bool is_verbose = false;
  Summary summary;
  CLI::App app("Simulates a cluster under faults, and checks its promises");
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--seed-count", seed_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--threads", thread_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--max-violations", max_violation_count, "Stop after this many seeds have failed")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--max-oversized", summary.max_oversized_count, "Seeds whose model may exceed the memory limit");
  app.add_flag("--verbose", is_verbose, "Print each scenario and the nodes' logs");
  app.footer("Example: simulate --seed 1234 --verbose");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::critical);
  spdlog::set_pattern("%v");
  std::signal(SIGABRT, print_crash_message);
  std::signal(SIGSEGV, print_crash_message);

  std::mutex mutex;
  uint64_t next_seed = first_seed;
  const auto run_worker = [&] {
    std::unique_lock lock(mutex);
    while (next_seed - first_seed < seed_count && summary.violation_count < max_violation_count) {
      const Scenario scenario = generate_scenario(next_seed++);
      lock.unlock();
      *fmt::format_to(crash_message.data(), "crashed in seed {}\n", scenario.seed) = '\0';
      spdlog::debug("{}", describe_scenario(scenario));
      const Outcome outcome = run_scenario(scenario);
      lock.lock();
      summary.add_outcome(scenario, outcome);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(thread_count);
  std::ranges::generate(threads, [&] { return std::jthread(run_worker); });
  threads.clear();
  summary.print_totals();
  return summary.violation_count == 0 && summary.oversized_count <= summary.get_max_oversized_count() ? 0 : 1;
}

}  // namespace
}  // namespace twinfer::simulation

int main(int argument_count, char** arguments) { return twinfer::simulation::run_seeds(argument_count, arguments); }
