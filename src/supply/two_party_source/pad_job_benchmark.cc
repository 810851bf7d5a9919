// Both servers' pad jobs on real workers and a 30 ms round trip, for a model with about as many OTs as ResNet-18.
#include <benchmark/benchmark.h>

#include "model/testing/test_models.h"
#include "supply/testing/ot_session.h"

namespace twinfer::supply {
namespace {

using namespace std::chrono_literals;

// The arguments are the index of the LPN set and the number of workers per server. Four requests are open.
void measure_pad_job(benchmark::State& state) {
  const model::CompiledModel model = model::testing::build_residual_model(1, 224, 64, {1, 1, 2, 1});
  pipeline::testing::EnginePair engines(
      model,
      {.link = {.delay = 15ms}, .thread_count = static_cast<size_t>(state.range(1)), .mode = protocol::Mode::kPair});
  testing::OtSession session(engines, ot::list_published_parameters()[state.range(0)], get_system_random());
  const pipeline::Counters before = engines.get_engine(0).get_counters();
  constexpr size_t kBundleCount = 12;
  while (state.KeepRunning()) {
    for (size_t index = 0; index < kBundleCount; ++index) {
      session.request_pads(index % 2);
      session.wait_for_pads(index + 1 < kBundleCount ? 3 : 0);
    }
  }
  const pipeline::Counters& after = engines.get_engine(0).get_counters();
  const double busy_ns = 1e9 * to_seconds(after.busy_time - before.busy_time);
  const size_t ot_count = (session.get_plan().batch_counts[0] + session.get_plan().batch_counts[1]) * ot::kBatchOtCount;
  state.counters["bundles"] = {kBundleCount, benchmark::Counter::kIsRate};
  state.counters["ot_count"] = ot_count;
  state.counters["busy_ns_per_ot"] = busy_ns / kBundleCount / ot_count;
  state.counters["busy_ms_per_task"] = busy_ns / 1e6 / (after.task_count - before.task_count);
}

BENCHMARK(measure_pad_job)
    ->ArgsProduct({{0, 1, 2, 3}, {4, 14}})
    ->Iterations(1)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinfer::supply
