// The vectorized steps of OT generation. Every instruction set gives the same bits. No branch or address depends on a
// key, a COT or a choice bit; the addresses in the LPN table depend only on the public matrix.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <span>

#include "ot/parameters.h"

namespace twinfer::ot {

// AES-128 in counter mode: block i is the encryption of {first_counter.low + i, first_counter.high}.
struct KeyStream {
  Block key{};
  Block first_counter{};
};

// Sums of coefficient * COT and of coefficient * choice bit, in GF(2^128).
struct CheckSums {
  Block cot_sum{};
  Block choice_sum{};
};

// One 32-bit word per OT of a batch.
using BatchWords = std::array<uint32_t, kBatchOtCount>;

inline constexpr size_t kMaxPadWordCount = sizeof(Block) / sizeof(uint32_t);

// kBatchOtCount random OTs.
struct alignas(64) PadBatch {
  std::span<const uint32_t> get_pads(size_t choice) const { return {pads[choice].data(), word_count * kBatchOtCount}; }

  // The sender's pads for the choices 0 and 1. The receiver has only pads[0], which is the chosen one. Word j of OT i
  // is at j * kBatchOtCount + i, for j below `word_count`.
  std::array<std::array<uint32_t, kMaxPadWordCount * kBatchOtCount>, 2> pads;
  BatchWords choices;  // 0 or 1, at the receiver.
  size_t word_count;
};

// A group's trees are interleaved: keys, COTs, corrections and leaves hold value j of tree i at j * kTreesPerGroup + i.
// Level l of a tree takes COT l and correction l. The caller draws the corrections of level 0.
struct TreeGroup {
  size_t depth = 0;
  std::array<Block, kTreesPerGroup> keys{};
  const Block* cots = nullptr;
  Block* corrections = nullptr;
  Block* leaves = nullptr;
};

// A group's rows of the LPN code. A row has one COT per tree, and so has an entry of `table`. Tap j of row i is the
// low `log_dimension` bits of 32-bit word i * kTapCount + j of `matrix`.
struct RowGroup {
  size_t log_dimension = 0;
  KeyStream matrix;
  const Block* table = nullptr;
  Block check_key{};      // Its stream gives the check's coefficients.
  std::span<Block> cots;  // The trees' leaves. Whole batches.
};

// A pad is the first words of AES_key(s(x)) ^ s(x), where s(high, low) = (high ^ low, high).
struct PadOutput {
  const Block* keys = nullptr;   // One per batch.
  const Block* delta = nullptr;  // Null at the receiver.
  PadBatch* batch = nullptr;
  // From 1 to kMaxPadWordCount.
  absl::FunctionRef<size_t(size_t batch_index)> get_word_count;
  // Called each time that `batch` is full.
  absl::FunctionRef<void(size_t batch_index)> store_batch;
};

struct Kernels {
  void (*generate_blocks)(const KeyStream& stream, std::span<Block> output);
  // The sum of left[i] * right[i] in GF(2^128).
  Block (*sum_products)(std::span<const Block> left, std::span<const Block> right);

  // Writes the leaves, with bit 0 clear, and the corrections from level 1 on.
  void (*expand_sender_trees)(const TreeGroup& trees, const Block& delta);
  // Writes the sender's leaves, except that one leaf per tree differs by delta and so has bit 0 set.
  void (*expand_receiver_trees)(const TreeGroup& trees);
  // Adds kTapCount entries of the table to each row, and returns the check's sums over the resulting COTs. Hashes the
  // COTs into `pads`, or writes them to `rows.cots` if that is null. The sender must ignore `choice_sum`.
  CheckSums (*encode_rows)(const RowGroup& rows, const PadOutput* pads);
};

// For the active instruction set (ring/instruction_set.h).
const Kernels& get_kernels();

inline Block multiply_blocks(const Block& left, const Block& right) {
  return get_kernels().sum_products({&left, 1}, {&right, 1});
}

}  // namespace twinfer::ot
