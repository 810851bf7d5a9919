// The vectorized steps of OT generation. Every instruction set gives the same bits. No branch or address depends on a
// key, a COT or a choice bit; the addresses in the LPN table depend only on the public matrix.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>

#include "ot/parameters.h"
#include "ot/prefetch_selector.h"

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

using TreeBlocks = std::array<Block, kTreesPerGroup>;

// A tree's syndromes are the COTs that the check covers in place of its outputs. Each level l from 1 on has l + 1: for
// each m below l, the sum of its left children whose parent has index bit m set, and then the sum of all its left
// children. The last syndrome is the sum of the tree's outputs.
constexpr size_t get_first_syndrome_index(size_t level) { return level * (level + 1) / 2 - 1; }
constexpr size_t get_syndrome_count(size_t depth) { return get_first_syndrome_index(depth) + 1; }

// A group's trees are interleaved: every array holds value j of tree i at j * kTreesPerGroup + i. Level l of a tree
// takes COT l. Level 0 adds the root offset to it, and each further level has correction l - 1.
//
// The left child of a node y is s(AES_key(y) ^ y), where s(high, low) = (high ^ low, high), and the right child is
// their sum. The published hash is H(x) = AES_key(s(x)) ^ s(x), for trees and pads. These are the same trees and pads,
// with each COT x and delta stored as y = s(x). That takes one s per tree node and none per pad.
struct TreeGroup {
  size_t depth = 0;
  const Block* delta = nullptr;  // Null at the receiver.
  const Block* keys = nullptr;
  const Block* root_offsets = nullptr;
  const Block* cots = nullptr;
  Block* corrections = nullptr;
  Block* leaves = nullptr;
  Block* step_sums = nullptr;  // Working memory, a sixteenth as large as the leaves.
  Block* syndromes = nullptr;
  Block* syndrome_choices = nullptr;  // In bit 0. Only the receiver writes them.
};

// A group's rows of the LPN code. A row has one COT per tree, and so has an entry of `table`.
//
// Word w of row i, for w below 6, is 32-bit word i % 4 of block 8 * (i / 4) + w of `matrix`. Bits 0 to 15 of tap j are
// half j % 2 of word j / 2, and bits 16 to 18 are bits 3 j to 3 j + 2 of word 5. A tap keeps its low `log_dimension`
// bits. A row whose taps all cancel would expose four choice bits, so it is drawn again, with kRedrawIncrement added to
// the high half of its counters.
struct RowGroup {
  static constexpr size_t kRowsPerMatrixBlock = 4;
  static constexpr size_t kMatrixBlockStride = 8;
  static constexpr uint64_t kRedrawIncrement = uint64_t{1} << 56;

  size_t log_dimension = 0;
  KeyStream matrix;
  const Block* table = nullptr;
  std::optional<PrefetchLevel> prefetch_level;  // By default, that of the thread's PrefetchSelector.
};

// A pad of the COT y is the first words of AES_key(y) ^ y. Each four rows are transposed: the COT of row 4 q + r and
// tree i gives OT 16 q + 4 i + r.
struct PadOutput {
  const Block* keys = nullptr;  // One per batch.
  PadBatch* batch = nullptr;
  // From 1 to kMaxPadWordCount.
  absl::FunctionRef<size_t(size_t batch_index)> get_word_count;
  // Called each time that `batch` is full.
  absl::FunctionRef<void(size_t batch_index)> store_batch;
};

struct Kernels {
  size_t lane_count;  // Blocks per vector.
  void (*generate_blocks)(const KeyStream& stream, std::span<Block> output);
  // The sum of left[i] * right[i] in GF(2^128).
  Block (*sum_products)(std::span<const Block> left, std::span<const Block> right);

  // Expands the trees, clears bit 0 of the leaves, and adds kTapCount entries of the table to each row. The receiver's
  // leaves are the sender's, except that one per tree differs by delta and so has bit 0 set. Hashes the resulting COTs
  // into `pads`, or writes them to `trees.leaves` if that is null.
  void (*expand_group)(const TreeGroup& trees, const RowGroup& rows, const PadOutput* pads);
  // The check's sums over the syndromes of several groups, whose coefficients are the stream of `key`. `choices` is
  // null at the sender.
  CheckSums (*sum_syndromes)(std::span<const Block> syndromes, const Block* choices, const Block& key);
};

// For the active instruction set (ring/instruction_set.h).
const Kernels& get_kernels();

inline Block multiply_blocks(const Block& left, const Block& right) {
  return get_kernels().sum_products({&left, 1}, {&right, 1});
}

}  // namespace twinfer::ot
