// The intermediate tensors of one scan or one bundle.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/check.h"
#include "protocol/material.h"
#include "ring/bit_packing.h"
#include "ring/checksum_balance.h"
#include "ring/range.h"
#include "ring/word.h"

namespace twinfer::protocol {

using BufferIndex = uint32_t;

struct BufferDeclaration {
  size_t word_count = 0;
  size_t use_count = 0;
};

inline size_t count_blocks(size_t element_count) {
  return ring::divide_rounding_up(element_count, ring::kBlockElementCount);
}

inline ring::Range get_block_elements(ring::Range blocks) {
  return {blocks.begin * ring::kBlockElementCount, blocks.end * ring::kBlockElementCount};
}

// The part of `values` that belongs to `units`.
template <typename T>
std::span<T> select_units(std::span<T> values, ring::Range units, size_t unit_size) {
  return values.subspan(units.begin * unit_size, units.get_size() * unit_size);
}

template <ring::RingWord Word>
struct alignas(64) BasicPieceWords {
  std::array<Word, kMaxPieceBlockCount * ring::kBlockElementCount> words;

  std::span<Word> get_blocks(ring::Range piece) {
    return std::span(words).first(piece.get_size() * ring::kBlockElementCount);
  }
};

using PieceWords = BasicPieceWords<uint32_t>;

// Returns visit(Word()) for the words of `word_bits` bits.
template <typename Visitor>
decltype(auto) visit_word_type(unsigned word_bits, const Visitor& visit) {
  return word_bits == 64 ? visit(uint64_t{}) : visit(uint32_t{});
}

// Allocates a buffer at its first access and wipes it after its declared number of uses. Thread-safe.
class TensorStore {
 public:
  // All buffers have words of `word_bits` bits.
  explicit TensorStore(const std::vector<BufferDeclaration>& declarations, unsigned word_bits = 32);

  // A new buffer is uninitialized, except for zeros in its last block, which holds a tensor's padding.
  MutableBytes get_bytes(BufferIndex index);
  template <ring::RingWord Word>
  std::span<Word> get_buffer(BufferIndex index) {
    TWINFER_CHECK(sizeof(Word) == word_bytes_);
    return view_words<Word>(get_bytes(index));
  }
  template <ring::RingWord Word>
  std::span<Word> get_blocks(BufferIndex index, ring::Range blocks) {
    return select_units(get_buffer<Word>(index), blocks, ring::kBlockElementCount);
  }
  void finish_uses(BufferIndex index, size_t use_count);

  // A tensor's writer adds the values that it has written, and first subtracts those that it overwrites. The whole
  // buffer is subtracted after its last use.
  ring::ChecksumBalance& get_tensor_checksum(BufferIndex index) {
    slots_[index].is_tensor = true;
    return slots_[index].checksum;
  }
  // Calls `run_round`, which reads and writes `state`, a part of the buffer `index`.
  template <typename Round>
  void update_gate_state(BufferIndex index, MutableBytes state, bool is_first_round, bool is_last_round,
                         const Round& run_round) {
    slots_[index].checksum.update_state(state, is_first_round, is_last_round, run_round);
  }
  // Requires that the buffer is complete. finish_uses() calls it after the last use.
  void check_buffer(BufferIndex index);
  // Whether a checked buffer had changed since its write.
  bool has_mismatch() const { return has_mismatch_; }

 private:
  struct Slot {
    size_t byte_count = 0;
    std::atomic<size_t> remaining_use_count = 0;
    std::once_flag allocation;
    Buffer bytes;
    ring::ChecksumBalance checksum;
    std::atomic<bool> is_tensor = false;
  };

  template <ring::RingWord Word>
  static std::span<Word> view_words(MutableBytes bytes) {
    return {reinterpret_cast<Word*>(bytes.data()), bytes.size() / sizeof(Word)};
  }

  size_t word_bytes_;
  std::vector<Slot> slots_;
  std::atomic<bool> has_mismatch_ = false;
};

}  // namespace twinfer::protocol
