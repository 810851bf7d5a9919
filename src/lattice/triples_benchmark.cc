// One server's lattice work for ResNet-18, on one thread. The server is its own partner.
// Set TWINFER_INSTRUCTION_SET to measure another instruction set.
#include <benchmark/benchmark.h>

#include <chrono>
#include <map>

#include "lattice/testing/networks.h"
#include "lattice/testing/parameters.h"
#include "ring/instruction_set.h"

namespace twinfer::lattice::testing {
namespace {

constexpr unsigned kRingBits = 27;
constexpr unsigned kSquaredNormBits = 20;

// Runs each task in order, and reports the durations of tasks.
class TaskTimer {
 public:
  explicit TaskTimer(benchmark::State& state) : state_(state) {
    TWINFER_CHECK(ring::restrict_instruction_set_from_environment().is_ok());
    state.SetLabel(std::string(ring::get_active_target_name()));
  }

  ~TaskTimer() {
    std::ranges::sort(durations_ms_);
    state_.counters["tasks"] = static_cast<double>(durations_ms_.size()) / static_cast<double>(state_.iterations());
    state_.counters["task_p50_ms"] = durations_ms_[durations_ms_.size() / 2];
    state_.counters["task_p99_ms"] = durations_ms_[durations_ms_.size() * 99 / 100];
    for (const auto& [kind, name] : {std::pair{TaskKind::kWrite, "write_ms"}, std::pair{TaskKind::kRead, "read_ms"},
                                     std::pair{TaskKind::kMultiply, "multiply_ms"}}) {
      state_.counters[name] = {total_durations_ms_[kind], benchmark::Counter::kAvgIterations};
    }
  }

  void discard_durations() {
    durations_ms_.clear();
    total_durations_ms_.clear();
  }

  template <typename Writer, typename Reader>
  void run_schedule(const Schedule& schedule, const Writer& write, const Reader& read) {
    for (size_t index = 0; index < schedule.tasks.size(); ++index) {
      const Task& task = schedule.tasks[index];
      const MutableBytes message = std::span(message_).first(task.message_byte_count);
      const auto start_time = std::chrono::steady_clock::now();
      task.kind == TaskKind::kWrite ? write(index, message) : read(index, message);
      durations_ms_.push_back(
          std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count());
      total_durations_ms_[task.kind] += durations_ms_.back();
    }
  }

 private:
  benchmark::State& state_;
  Buffer message_{size_t{1} << 20};
  std::vector<double> durations_ms_;
  std::map<TaskKind, double> total_durations_ms_;
};

template <typename Scheme>
void exchange_digests(MaskParty<Scheme>& mask, TaskTimer& timer) {
  const ring::Prg prg(get_system_random().generate_seed());
  const auto source = [&](size_t layer_index, size_t first_index, auto words) {
    prg.fill_words({static_cast<uint32_t>(layer_index)}, first_index, words);
  };
  timer.run_schedule(
      mask.writer.get_scheme().mask_schedule,
      [&](size_t index, MutableBytes message) { mask.run_write_task(index, source, message); },
      [&](size_t index, Bytes received) { mask.digests.run_task(index, received); });
}

void measure_mask(benchmark::State& state, const Network& network, const Parameters& parameters) {
  const auto scheme = network.create_scheme(parameters);
  TaskTimer timer(state);
  while (state.KeepRunning()) {
    visit_scheme(scheme->layout, [&]<typename Scheme>(Scheme) {
      MaskParty<Scheme> mask(scheme, {}, get_system_random());
      exchange_digests(mask, timer);
    });
  }
  state.counters["sent_MB"] = static_cast<double>(scheme->cost.mask_message_bytes) / 1e6;
  state.counters["memory_MB"] = static_cast<double>(scheme->cost.mask_memory_bytes) / 1e6;
}

void measure_bundle(benchmark::State& state, const Network& network, const Parameters& parameters) {
  const auto scheme = network.create_scheme(parameters);
  TaskTimer timer(state);
  visit_scheme(scheme->layout, [&]<typename Scheme>(Scheme) {
    MaskParty<Scheme> mask(scheme, {}, get_system_random());
    exchange_digests(mask, timer);
    timer.discard_durations();
    while (state.KeepRunning()) {
      BundleParty<Scheme> bundle(mask, true, get_system_random());
      const auto ignore_output = [](auto...) {};
      timer.run_schedule(
          scheme->bundle_schedule,
          [&](size_t index, MutableBytes message) { bundle.run_write_task(index, ignore_output, message); },
          [&](size_t index, Bytes received) { bundle.reader.run_task(index, received, ignore_output); });
      TWINFER_CHECK(bundle.has_intact_memory());
    }
  });
  state.counters["sent_MB"] = static_cast<double>(scheme->cost.bundle_message_bytes) / 1e6;
  state.counters["memory_MB"] = static_cast<double>(scheme->cost.bundle_memory_bytes) / 1e6;
}

void measure_planning(benchmark::State& state) {
  const Network network = create_resnet18(kRingBits);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(network.create_scheme(kStandardParameters));
  }
}

// One block of each stage of ResNet-50, half of whose products are in 1x1 layers.
Network create_bottlenecks() {
  Network network;
  for (uint32_t side = 56, width = 64; side >= 7; side /= 2, width *= 2) {
    network.add_layer({network.add_opening({side, side, 4 * width})}, width, {}, kRingBits);
    network.add_layer({network.add_opening({side, side, width})}, width, create_window(3, 1, 1), kRingBits);
    network.add_layer({network.add_opening({side, side, width})}, 4 * width, {}, kRingBits);
  }
  return network;
}

// The layers of the simulator's smallest model.
Network create_tiny_network() {
  Network network = create_single_layer({8, 8, 1}, 4, create_window(3, 1, 1), kRingBits);
  network.add_layer({network.add_opening({8, 8, 4})}, 3, create_window(8), kRingBits);
  return network;
}

BENCHMARK_CAPTURE(measure_mask, resnet18, create_resnet18(kRingBits), kStandardParameters)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_bundle, resnet18, create_resnet18(kRingBits), kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_mask, resnet18_short, declare_norms(create_resnet18(kRingBits), kSquaredNormBits),
                  kStandardParameters)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_bundle, resnet18_short, declare_norms(create_resnet18(kRingBits), kSquaredNormBits),
                  kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(30);
BENCHMARK_CAPTURE(measure_bundle, resnet18_32_bits, create_resnet18(32), kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_bundle, resnet18_36_bits, create_resnet18(36), kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_mask, bottlenecks, create_bottlenecks(), kStandardParameters)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_bundle, bottlenecks, create_bottlenecks(), kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_mask, bottlenecks_short, declare_norms(create_bottlenecks(), kSquaredNormBits),
                  kStandardParameters)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_bundle, bottlenecks_short, declare_norms(create_bottlenecks(), kSquaredNormBits),
                  kStandardParameters)
    ->Unit(benchmark::kMillisecond)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_mask, tiny, create_tiny_network(), kSmallParameters)->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(measure_bundle, tiny, create_tiny_network(), kSmallParameters)->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_planning)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinfer::lattice::testing
