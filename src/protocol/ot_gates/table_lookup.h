// XOR shares of one row of a public table of bits, for an XOR-shared index, and of zeros unless a shared bit enables
// it.
//
// The late side starts with the one-hot vector of its share of the index. Each committed bit of the early side then
// conditionally swaps the halves of the vector, for one correction per pair of entries. A column of the table is a
// local XOR of entries. The last swaps act on columns instead, where those are fewer.
//
// With blocks, the highest bits of the index have a one-hot vector of their own. A further level multiplies each of its
// entries by a basis of that block's columns, which is small where the table is flat. New and unaudited.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "protocol/ot_gates/ot_gate_builder.h"

namespace twinfer::protocol {

inline constexpr size_t kMaxTableRowCount = 256;
inline constexpr size_t kMaxTableColumnCount = 63;

// One bit per row.
using TableColumn = std::bitset<kMaxTableRowCount>;

class TableLookup {
 public:
  // Commits in the level of `early_side`. `index` has its lowest bit first, and more than `block_bits` bits.
  TableLookup(OtGateBuilder& builder, Side early_side, std::span<const Bit> index, Bit is_enabled, unsigned block_bits);

  // The replies of that level.
  void look_up_blocks(std::span<const TableColumn> columns);
  // Returns one bit per column. Starts the further level, if one is needed.
  std::vector<Bit> select_block();

 private:
  struct Block {
    std::vector<TableColumn> basis;  // Starts with the column of ones.
    // For each column of the table, a mask of the elements of `basis` whose XOR it is.
    std::vector<uint64_t> combinations;
    std::vector<Bit> shares;  // Of each element of `basis`.
  };

  static Block find_basis(std::span<const TableColumn> columns, size_t first_row, size_t row_count);
  std::vector<Bit> create_one_hot(std::span<const Commitment> index) const;
  void enable_entries(std::vector<Bit>& vector);
  // Shares of the early side's committed bit times the shared `bit`.
  Bit multiply_by_early_share(const Commitment& commitment, Bit bit);
  void swap_halves(std::vector<Bit>& vector, std::span<const Commitment> index);
  // `vector` has had the first `swap_count` swaps.
  Bit look_up_column(std::span<const Bit> vector, size_t swap_count, const TableColumn& column);
  // Multiplies the shares of each block by its entry of the blocks' one-hot vector.
  void multiply_blocks();

  OtGateBuilder& builder_;
  Side early_side_;
  std::vector<Commitment> index_;
  std::vector<Commitment> block_index_;
  std::vector<Commitment> is_enabled_;  // Once for each kMaxPadBits entries that it multiplies.
  std::vector<Block> blocks_;
};

}  // namespace twinfer::protocol
