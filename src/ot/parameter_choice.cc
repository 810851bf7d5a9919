#include "ot/parameter_choice.h"

#include <barrier>
#include <ctime>
#include <thread>

#include "base/buffer_cache.h"
#include "ot/extension.h"

namespace twinfer::ot {
namespace {

// In a busy server, the other direction's table, the bundles and other tenants take most of the L3 cache. So the
// measurement reads this many tables in turn.
constexpr size_t kTableCount = 4;

// What a scan needs beside its OTs, per OT: the bits that it sends each way with their packet headers, and its CPU time
// as a multiple of an OT's with the smallest table. Measured for ResNet-18.
constexpr double kOtherBitsPerOt = 3.8;
constexpr double kOtherTimeFactor = 0.9;

// A smaller table sends about a tenth more per scan, and the measurement varies by as much as this factor.
constexpr double kMinGainOfSmallerTable = 1.05;

double get_thread_time_ns() {
  timespec time{};
  TWINFER_CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return 1e9 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec);
}

// Expands one segment's groups at the sender, and returns the CPU time per OT.
double time_segment(const Parameters& parameters, const BlockArray& tables, uint64_t segment_index) {
  GroupMemory memory(parameters);
  std::vector<Block> corrections(parameters.get_corrections_per_group());
  TreeGroup trees = memory.get_trees(0);
  trees.delta = trees.keys = trees.root_offsets = trees.cots = tables.data();
  trees.corrections = corrections.data();
  PadBatch batch;
  const auto get_word_count = [](size_t) { return size_t{1}; };
  const auto store_batch = [](size_t) {};
  const PadOutput pads{tables.data(), &batch, get_word_count, store_batch};
  const double start_ns = get_thread_time_ns();
  for (uint64_t index = 0; index < parameters.groups_per_segment; ++index) {
    const Block* table = &tables[index % kTableCount * parameters.get_table_size()];
    get_kernels().expand_group(trees, {parameters.log_dimension, {.key = {segment_index, index}}, table}, &pads);
  }
  return (get_thread_time_ns() - start_ns) /
         static_cast<double>(parameters.groups_per_segment * parameters.get_group_size());
}

// Each direction sends the corrections of half of the OTs.
double get_bits_per_ot(const Parameters& parameters) {
  const size_t group_count = parameters.max_segment_count * parameters.groups_per_segment;
  return static_cast<double>(group_count * parameters.get_corrections_per_group() * kBlockBits) /
         static_cast<double>(2 * (group_count - parameters.get_base_group_count()) * parameters.get_group_size());
}

}  // namespace

std::vector<double> measure_ot_times(size_t thread_count) {
  const std::span<const Parameters> sets = list_published_parameters();
  BlockArray tables(kTableCount * sets[0].get_table_size());
  request_huge_pages(get_array_bytes(tables));
  get_kernels().generate_blocks({}, tables);

  // The first segments of a set fill the cache.
  constexpr size_t kWarmUpSegmentCount = 4;
  std::vector<std::vector<double>> samples(sets.size(), std::vector<double>(thread_count));
  std::barrier barrier(static_cast<ptrdiff_t>(thread_count));
  const auto run_segments = [&](size_t thread_index) {
    for (size_t set_index = 0; set_index < sets.size(); ++set_index) {
      for (size_t index = thread_index; index < kWarmUpSegmentCount; index += thread_count) {
        time_segment(sets[set_index], tables, thread_count + index);
      }
      barrier.arrive_and_wait();
      samples[set_index][thread_index] = time_segment(sets[set_index], tables, thread_index);
      barrier.arrive_and_wait();
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back(run_segments, index);
  }
  threads.clear();

  std::vector<double> medians;
  for (std::vector<double>& times : samples) {
    std::ranges::sort(times);
    medians.push_back(times[(thread_count - 1) / 2]);
  }
  return medians;
}

const Parameters& choose_parameters(std::span<const double> ot_times_ns, size_t core_count, double link_mbit_s) {
  const std::span<const Parameters> sets = list_published_parameters();
  TWINFER_CHECK(ot_times_ns.size() == sets.size());
  // Per OT, at the busier of the cores and the link.
  const auto get_scan_ns = [&](const Parameters& parameters) {
    const double cpu_ns = ot_times_ns[&parameters - sets.data()] + kOtherTimeFactor * ot_times_ns.back();
    return std::max(cpu_ns / static_cast<double>(core_count),
                    (get_bits_per_ot(parameters) + kOtherBitsPerOt) * 1000 / link_mbit_s);
  };
  const double max_scan_ns = kMinGainOfSmallerTable * get_scan_ns(*std::ranges::min_element(sets, {}, get_scan_ns));
  return *std::ranges::find_if(sets, [&](const Parameters& set) { return get_scan_ns(set) <= max_scan_ns; });
}

}  // namespace twinfer::ot
