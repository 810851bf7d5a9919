// Set TWINFER_INSTRUCTION_SET to measure another instruction set.
#include <benchmark/benchmark.h>

#include "ring/bit_packing.h"
#include "ring/convolution.h"
#include "ring/elementwise.h"
#include "ring/instruction_set.h"
#include "ring/prg.h"
#include "ring/testing/convolution_shapes.h"
#include "ring/winograd_convolution.h"

namespace twinfer::ring {
namespace {

// A server applies each layer's weights once per scan, so they come from memory. The benchmark cycles through copies.
constexpr size_t kColdByteCount = 128 << 20;
constexpr size_t kMaxCopyCount = 1024;

// The product rate includes taps in the padding, which the kernels skip.
template <typename Word>
void measure_convolution(benchmark::State& state, const ConvolutionShape& shape, Algorithm algorithm,
                         unsigned ring_bits) {
  twinfer::testing::SeededRandom random(1);
  const SecretArray<Word> weights = testing::generate_words<Word>(shape.get_weight_count(), random);
  const SecretArray<Word> input = testing::generate_words<Word>(shape.input.get_element_count(), random);
  SecretArray<Word> output = SecretArray<Word>::create_zeroed(shape.output.get_element_count());
  const std::vector<OutputRegion> regions = split_output(shape);
  std::vector<BasicConvolution<Word>> copies;
  while (copies.size() <
         std::min<size_t>(kMaxCopyCount, kColdByteCount / get_prepared_byte_count(shape, sizeof(Word)) + 1)) {
    copies.emplace_back(shape, algorithm, ring_bits).write_weights(0, weights);
  }
  while (state.KeepRunning()) {
    const BasicConvolution<Word>& convolution = copies[state.iterations() % copies.size()];
    for (const OutputRegion& region : regions) {
      convolution.accumulate_region(input, output, region);
    }
  }
  state.SetItemsProcessed(state.iterations() * shape.get_weight_count() * shape.output.height * shape.output.width);
  state.counters["region_count"] = regions.size();
}

void measure_prg(benchmark::State& state) {
  const Prg prg(Seed{});
  Buffer output(state.range(0));
  while (state.KeepRunning()) {
    prg.fill_bytes({}, 0, output);
  }
  state.SetBytesProcessed(state.iterations() * output.size());
}

void measure_checksum(benchmark::State& state) {
  const RingArray values = RingArray::create_zeroed(state.range(0) / sizeof(uint32_t));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(compute_checksum(values) + compute_array_checksum(values));
  }
  state.SetBytesProcessed(2 * state.iterations() * state.range(0));
}

void measure_packing_round_trip(benchmark::State& state) {
  RingArray values = RingArray::create_zeroed(8 * kBlockElementCount);
  Buffer packed(values.size() / 8 * state.range(0));
  while (state.KeepRunning()) {
    pack_bits(values, state.range(0), packed);
    unpack_bits(packed, state.range(0), values);
  }
  state.SetItemsProcessed(state.iterations() * values.size());
}

bool register_convolutions() {
  TWINFER_CHECK(restrict_instruction_set_from_environment().is_ok());
  benchmark::AddCustomContext("target", std::string(get_active_target_name()));
  for (const auto& [name, shape] : testing::list_layers()) {
    for (const auto& [algorithm_name, algorithm] :
         {std::pair{"direct", Algorithm::kDirect}, std::pair{"winograd2", Algorithm::kWinograd2x2},
          std::pair{"winograd4", Algorithm::kWinograd4x4}}) {
      if (algorithm == Algorithm::kDirect || supports_winograd(shape)) {
        benchmark::RegisterBenchmark((name + "/" + algorithm_name).c_str(), measure_convolution<uint32_t>, shape,
                                     algorithm, 32);
      }
    }
    for (const unsigned ring_bits : {52, 64}) {
      benchmark::RegisterBenchmark((name + "/wide" + std::to_string(ring_bits)).c_str(), measure_convolution<uint64_t>,
                                   shape, Algorithm::kDirect, ring_bits);
    }
  }
  return true;
}

[[maybe_unused]] const bool kIsRegistered = register_convolutions();
BENCHMARK(measure_prg)->Arg(64)->Arg(512)->Arg(4096);
BENCHMARK(measure_checksum)->Arg(64)->Arg(16 << 10)->Arg(kColdByteCount);
BENCHMARK(measure_packing_round_trip)->Arg(10)->Arg(28);

}  // namespace
}  // namespace twinfer::ring
