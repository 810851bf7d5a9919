// The sender of extension.h, written from its description without the kernels: one block at a time, on OpenSSL's AES
// and with bitwise field products. It is the expected value for every instruction set, and it can deviate.
#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "ot/base.h"
#include "ot/kernels.h"

namespace twinfer::ot::testing {

Block encrypt_block(const Block& key, const Block& plaintext);
Block multiply_bitwise(const Block& left, const Block& right);
// The taps of a row of RowGroup, without the rule for zero rows.
std::vector<size_t> derive_taps(const KeyStream& matrix, size_t row_index, size_t log_dimension);
// The COT of a group that gives its OT `ot_index`, by the transposition of PadOutput.
inline size_t get_cot_index(size_t ot_index) { return ot_index / 16 * 16 + ot_index % 4 * 4 + ot_index / 4 % 4; }

class ReferenceSender {
 public:
  struct Segment {
    std::vector<Block> message;
    Block cot_sum{};  // V.
  };

  explicit ReferenceSender(const SenderBase& base);

  // The first `guess_count` trees get an error in their first correction,
  // which the sums match only if the choice bit of the tree's root is 1. Call it for consecutive segments.
  Segment expand_segment(const Block& root_key, size_t guess_count = 0);
  // Ends the extension.
  Digest answer_query(const std::vector<Block>& cot_sums, std::span<const Block> choice_sums);

  // Both pads of every output so far.
  std::vector<std::array<Block, 2>> pads;
  // Whether a key, a block of the matrix or a base COT other than the table's has served twice.
  bool has_reuse = false;
  size_t redrawn_row_count = 0;

 private:
  Block derive_block(const Block& key, uint8_t domain, uint64_t index);
  Block take_cot(size_t index);
  void finish_iteration();
  // Appends the levels' syndromes to `syndromes`.
  std::vector<Block> expand_tree(size_t tree_index, const Block& root_key, std::span<Block> corrections, bool is_guess,
                                 std::vector<Block>& syndromes);
  std::vector<size_t> draw_taps(size_t row_index);

  const Parameters& parameters_;
  const Context context_;
  const Block delta_;
  const Block matrix_key_;
  const Block public_key_;
  uint64_t iteration_number_;
  uint64_t first_iteration_number_ = iteration_number_;  // Of the extension.
  uint64_t segment_index_ = 0;
  std::vector<Block> base_;
  std::vector<Block> next_base_;
  std::set<std::tuple<uint8_t, uint64_t, uint64_t>> used_indices_;
};

}  // namespace twinfer::ot::testing
