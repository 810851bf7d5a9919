// Both servers' pad jobs on real workers and a 30 ms round trip, for a model with about as many OTs as ResNet-18.
#include <benchmark/benchmark.h>

#include "model/testing/test_models.h"
#include "supply/testing/ot_session.h"

namespace twinfer::supply {
namespace {

using namespace std::chrono_literals;

// The argument is the number of workers per server.
void measure_pad_job(benchmark::State& state) {
  const model::CompiledModel model = model::testing::build_residual_model(1, 224, 64, {1, 1, 2, 1});
  pipeline::testing::EnginePair engines(
      model,
      {.link = {.delay = 15ms}, .thread_count = static_cast<size_t>(state.range(0)), .mode = protocol::Mode::kPair});
  testing::OtSession session(engines, ot::get_ferret_b12_parameters(), get_system_random());
  const pipeline::Counters before = engines.get_engine(0).get_counters();
  while (state.KeepRunning()) {
    session.generate_pads(state.iterations() % 2);
  }
  const pipeline::Counters& after = engines.get_engine(0).get_counters();
  const double busy_ns = 1e9 * to_seconds(after.busy_time - before.busy_time);
  const size_t ot_count = (session.get_plan().batch_counts[0] + session.get_plan().batch_counts[1]) * ot::kBatchOtCount;
  state.counters["ot_count"] = ot_count;
  state.counters["busy_ns_per_ot"] = busy_ns / state.iterations() / ot_count;
  state.counters["busy_ms_per_task"] = busy_ns / 1e6 / (after.task_count - before.task_count);
}

BENCHMARK(measure_pad_job)->Arg(1)->Arg(4)->Iterations(4)->UseRealTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinfer::supply
