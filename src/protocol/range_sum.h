// Folds one party's XOR shares of a scan's out-of-range bits into one element of GF(2^64): the sum of each 64 bits
// times a pseudorandom key of their own. If no bit is set, the two parties' sums are equal. Otherwise their difference
// is uniform, so it shows nothing else, and is 0 with probability 2^-64.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::protocol {

// The sum is the end of an output share, with its low word first.
inline constexpr size_t kRangeSumWordCount = 2;

uint64_t read_range_sum(std::span<const uint32_t> output_share);

// Thread-safe. The sum depends on no order or tiling.
class RangeSum {
 public:
  // Both parties use the same `key`. It serves one scan, and the client must not know it.
  explicit RangeSum(const Seed& key) : prg_(key) {}

  // `planes` has one plane for each of `blocks`, which are one piece of a tensor of `element_count` elements. The bits
  // of the padding are ignored.
  void add_planes(uint32_t gate_index, ring::Range blocks, size_t element_count, Bytes planes);

  // Requires that no add_planes() runs or follows.
  void write_words(std::span<uint32_t, kRangeSumWordCount> words);
  // Whether write_words() has found that the sum had changed in memory.
  bool has_mismatch() const { return has_mismatch_; }

 private:
  ring::Prg prg_;
  std::atomic<uint64_t> sum_ = 0;
  std::atomic<uint64_t> complement_ = UINT64_MAX;
  std::atomic<bool> has_mismatch_ = false;
};

}  // namespace twinfer::protocol
