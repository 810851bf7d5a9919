// Set TWINFER_INSTRUCTION_SET to measure another instruction set.
#include <benchmark/benchmark.h>

#include <barrier>
#include <numeric>
#include <thread>

#include "ot/known_answer.h"
#include "ring/instruction_set.h"

namespace twinfer::ot {
namespace {

BasePair create_bases(const Parameters& parameters) {
  return *run_local_bootstrap(parameters, {}, {{1}}, {{2}}, [](MessageKind, size_t, Bytes) {});
}

// Both sides of one direction. The argument is the index of the set.
void measure_bootstrap(benchmark::State& state) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(create_bases(list_published_parameters()[state.range(0)]));
  }
}

// Runs both sides of half of a ResNet-18 bundle on `thread_count` threads, which share the tables as a server's do.
void run_extension(BasePair& bases, size_t batch_count, size_t thread_count) {
  const Parameters& parameters = *bases.sender.parameters;
  const std::vector<size_t> segment_counts = get_segment_counts(parameters, batch_count);
  const PadSink sink{[](size_t, const PadBatch& batch) { benchmark::DoNotOptimize(&batch); }};
  std::vector messages(parameters.max_segment_count, std::vector<uint8_t>(get_segment_message_bytes(parameters)));
  ExtensionSender sender(bases.sender, batch_count, {});
  ExtensionReceiver receiver(bases.receiver, batch_count);
  std::atomic<size_t> next_index = 0;
  std::barrier barrier(static_cast<ptrdiff_t>(thread_count), [&]() noexcept { next_index = 0; });
  const auto run_segments = [&] {
    for (size_t iteration = 0; iteration < segment_counts.size(); ++iteration) {
      for (size_t index = next_index++; index < segment_counts[iteration]; index = next_index++) {
        sender.write_segment(iteration, index, messages[index], sink);
      }
      barrier.arrive_and_wait();
      for (size_t index = next_index++; index < segment_counts[iteration]; index = next_index++) {
        TWINFER_CHECK(receiver.read_segment(iteration, index, messages[index], sink).is_ok());
      }
      barrier.arrive_and_wait();
    }
  };
  std::vector<std::jthread> threads(thread_count);
  std::ranges::generate(threads, [&] { return std::jthread(run_segments); });
  threads.clear();

  std::vector<uint8_t> query(std::reduce(segment_counts.begin(), segment_counts.end()) * sizeof(Block));
  Digest answer;
  receiver.write_query(query);
  TWINFER_CHECK(sender.answer_query(query, get_mutable_bytes(answer)).is_ok());
  TWINFER_CHECK(receiver.verify_answer(get_bytes(answer)).is_ok());
}

// The arguments are the index of the set, the number of servers, and the threads of each. The CPU time per OT is one
// side's.
void measure_extension(benchmark::State& state) {
  constexpr size_t kBatchCount = 124000;
  const Parameters& parameters = list_published_parameters()[state.range(0)];
  std::vector<BasePair> servers(state.range(1));
  const auto run_servers = [&](const auto& run_server) {
    std::vector<std::jthread> threads(servers.size());
    std::ranges::transform(servers, threads.begin(),
                           [&](BasePair& bases) { return std::jthread(run_server, std::ref(bases)); });
  };
  run_servers([&](BasePair& bases) {
    bases = create_bases(parameters);
    run_extension(bases, 0, 1);
  });
  while (state.KeepRunning()) {
    run_servers([&](BasePair& bases) { run_extension(bases, kBatchCount, state.range(2)); });
  }
  state.SetLabel(std::string(parameters.name));
  state.counters["time_per_ot"] = {static_cast<double>(2 * servers.size() * kBatchCount * kBatchOtCount),
                                   benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

const bool kIsRestricted = [] {
  TWINFER_CHECK(ring::restrict_instruction_set_from_environment().is_ok());
  return true;
}();

BENCHMARK(measure_bootstrap)->DenseRange(0, 3)->Unit(benchmark::kMillisecond);
BENCHMARK(measure_extension)
    ->ArgsProduct({{0, 1, 2, 3}, {1}, {1, 4}})
    ->ArgsProduct({{0, 1, 2, 3}, {2}, {14}})
    ->ArgsProduct({{0, 1, 2, 3}, {6}, {4}})
    ->MeasureProcessCPUTime()
    ->Iterations(2)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinfer::ot
