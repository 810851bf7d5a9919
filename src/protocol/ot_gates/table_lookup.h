// XOR shares of one row of a public table of bits, for an XOR-shared index, and of zeros unless a shared bit enables
// it.
//
// The late side starts with the one-hot vector of its share of the index. Each committed bit of the early side then
// conditionally swaps the halves of the vector, for one correction per pair of entries. A column of the table is a
// local XOR of entries. The last swaps act on columns instead, where those are fewer. New and unaudited.
#pragma once

#include <span>
#include <vector>

#include "protocol/ot_gates/ot_gate_builder.h"

namespace twinfer::protocol {

// One bit per row.
using TableColumn = std::vector<bool>;

class TableLookup {
 public:
  // Commits in the level of `early_side`. `index` has its lowest bit first. If `block_bits` is positive, that many of
  // its highest bits select among blocks of the table in a further level, which shortens the vector.
  TableLookup(OtGateBuilder& builder, Side early_side, std::span<const Bit> index, Bit is_enabled, unsigned block_bits);

  // The replies of that level. There is at least one column.
  void look_up_blocks(std::span<const TableColumn> columns);
  // Returns one bit per column. Starts the further level, if there is one.
  std::vector<Bit> select_block();

 private:
  std::vector<Bit> create_one_hot(std::span<const Commitment> index) const;
  // Shares of the early side's committed bit times the shared `bit`.
  Bit multiply_by_early_share(const Commitment& commitment, Bit bit);
  void swap_halves(std::vector<Bit>& vector, std::span<const Commitment> index);

  OtGateBuilder& builder_;
  Side early_side_;
  std::vector<Commitment> index_;
  std::vector<Commitment> block_index_;
  Commitment is_enabled_;
  std::vector<std::vector<Bit>> blocks_;  // The row within each block.
  std::vector<Bit> block_one_hot_;
};

}  // namespace twinfer::protocol
