// Set TWINFER_INSTRUCTION_SET to measure another instruction set.
#include <benchmark/benchmark.h>

#include "base/buffer_cache.h"
#include "ot/known_answer.h"
#include "ot/testing/parameters.h"
#include "ring/instruction_set.h"

namespace twinfer::ot {
namespace {

const Parameters& kParameters = get_ferret_b12_parameters();

BasePair create_bases(const Parameters& parameters) {
  return *run_local_bootstrap(parameters, {}, {{1}}, {{2}}, [](MessageKind, size_t, Bytes) {});
}

void report_time_per_ot(benchmark::State& state, size_t ot_count) {
  state.counters["time_per_ot"] = {static_cast<double>(ot_count),
                                   benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

// Both sides of one direction.
void measure_bootstrap(benchmark::State& state, const Parameters& parameters) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(create_bases(parameters));
  }
}

// One direction of a ResNet-18 bundle, one side's iteration at a time as in a job. The time per OT is one side's.
void measure_extension(benchmark::State& state) {
  constexpr size_t kBatchCount = 124000;
  const std::vector<size_t> segment_counts = get_segment_counts(kParameters, kBatchCount);
  const PadSink sink{[](size_t, const PadBatch& batch) { benchmark::DoNotOptimize(&batch); }};
  std::vector messages(kParameters.max_segment_count, std::vector<uint8_t>(get_segment_message_bytes(kParameters)));
  BasePair bases = create_bases(kParameters);
  while (state.KeepRunning()) {
    ExtensionSender sender(std::move(bases.sender), kBatchCount, {});
    ExtensionReceiver receiver(std::move(bases.receiver), kBatchCount);
    for (size_t iteration_index = 0; iteration_index < segment_counts.size(); ++iteration_index) {
      for (size_t index = 0; index < segment_counts[iteration_index]; ++index) {
        sender.write_segment(iteration_index, index, messages[index], sink);
      }
      for (size_t index = 0; index < segment_counts[iteration_index]; ++index) {
        TWINFER_CHECK(receiver.read_segment(iteration_index, index, messages[index], sink).is_ok());
      }
      std::vector<uint8_t> query(segment_counts[iteration_index] * sizeof(Block));
      Digest answer;
      receiver.write_query(iteration_index, query);
      TWINFER_CHECK(sender.answer_query(iteration_index, query, get_mutable_bytes(answer)).is_ok());
      TWINFER_CHECK(receiver.verify_answer(iteration_index, get_bytes(answer)).is_ok());
    }
    bases = {sender.take_base(), receiver.take_base()};
  }
  report_time_per_ot(state, 2 * kBatchCount * kBatchOtCount);
}

enum class Kernel { kSenderTrees, kReceiverTrees, kEncoding };

// One group.
void measure_kernel(benchmark::State& state, Kernel kernel) {
  const Kernels& kernels = get_kernels();
  BlockArray base(kParameters.get_base_size());
  BlockArray cots = BlockArray::create_zeroed(kParameters.get_group_size());
  request_huge_pages(get_array_bytes(base));
  kernels.generate_blocks({}, base);
  std::vector<Block> corrections(kParameters.get_corrections_per_group());
  const TreeGroup trees{kParameters.tree_depth, {}, base.data(), corrections.data(), cots.data()};
  PadBatch batch;
  const auto ignore_batch = [](size_t) {};
  const auto get_word_count = [](size_t) { return size_t{1}; };
  const PadOutput pads{base.data(), nullptr, &batch, get_word_count, ignore_batch};
  while (state.KeepRunning()) {
    switch (kernel) {
      case Kernel::kSenderTrees:
        kernels.expand_sender_trees(trees, {});
        break;
      case Kernel::kReceiverTrees:
        kernels.expand_receiver_trees(trees);
        break;
      case Kernel::kEncoding:
        kernels.encode_rows(
            {kParameters.log_dimension, {{static_cast<uint64_t>(state.iterations()), 0}}, base.data(), {}, cots},
            &pads);
    }
  }
  report_time_per_ot(state, cots.size());
}

const bool kIsRestricted = [] {
  TWINFER_CHECK(ring::restrict_instruction_set_from_environment().is_ok());
  return true;
}();

BENCHMARK_CAPTURE(measure_bootstrap, ferret_b12, kParameters)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_bootstrap, test_parameters, testing::get_test_parameters())->Unit(benchmark::kMillisecond);
BENCHMARK(measure_extension)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(measure_kernel, sender_trees, Kernel::kSenderTrees);
BENCHMARK_CAPTURE(measure_kernel, receiver_trees, Kernel::kReceiverTrees);
BENCHMARK_CAPTURE(measure_kernel, receiver_encoding, Kernel::kEncoding);

}  // namespace
}  // namespace twinfer::ot
