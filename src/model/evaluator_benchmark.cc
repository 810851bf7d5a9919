#include <benchmark/benchmark.h>

#include "model/evaluator.h"
#include "model/testing/test_models.h"

namespace twinfer::model::testing {
namespace {

// ResNet-18's stem and two of its blocks, at 224x224.
void benchmark_evaluate_scan(benchmark::State& state) {
  const CompiledModel model = build_residual_model(0, 224, 64);
  const Program& program = model.manifest.program;
  const Evaluator evaluator = *Evaluator::create(program, model.parameters);
  const RingArray input = generate_input(program, 0);
  for ([[maybe_unused]] const auto iteration : state) {
    TWINFER_CHECK(evaluator.evaluate_scan(input).is_ok());
  }
}
BENCHMARK(benchmark_evaluate_scan)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace twinfer::model::testing
