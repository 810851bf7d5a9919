#include "protocol/ot_gates/table_lookup.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// The circuit merges equal expressions, so columns share the XORs within each group of entries.
constexpr size_t kGroupEntryCount = 4;

// The XOR of the bits whose index has `is_selected`.
template <typename IsSelected>
Bit sum_selected_bits(std::span<const Bit> bits, const IsSelected& is_selected) {
  const Bit zero = bits[0].circuit->get_constant_bit(false);
  const auto add_bits = [&](Bit sum, Bit term) { return sum == zero ? term : term ^ sum; };
  Bit sum = zero;
  for (size_t begin = 0; begin < bits.size(); begin += kGroupEntryCount) {
    Bit group_sum = zero;
    for (size_t index = begin; index < std::min(begin + kGroupEntryCount, bits.size()); ++index) {
      group_sum = is_selected(index) ? add_bits(group_sum, bits[index]) : group_sum;
    }
    sum = add_bits(sum, group_sum);
  }
  return sum;
}

size_t find_first_row(const TableColumn& column) {
  size_t row = 0;
  while (!column[row]) {
    ++row;
  }
  return row;
}

}  // namespace

TableLookup::TableLookup(OtGateBuilder& builder, Side early_side, std::span<const Bit> index, Bit is_enabled,
                         unsigned block_bits)
    : builder_(builder), early_side_(early_side) {
  TWINFER_CHECK(block_bits < index.size() && size_t{1} << index.size() <= kMaxTableRowCount);
  const size_t enabled_entry_count = size_t{1} << (block_bits > 0 ? block_bits : index.size());
  while (is_enabled_.size() * kMaxPadBits < enabled_entry_count) {
    is_enabled_.push_back(builder.commit_bit(early_side, is_enabled));
  }
  for (const Bit bit : index) {
    (index_.size() + block_bits < index.size() ? index_ : block_index_).push_back(builder.commit_bit(early_side, bit));
  }
}

// Gaussian elimination. Each element of the basis is 0 in the first set row of every earlier one.
TableLookup::Block TableLookup::find_basis(std::span<const TableColumn> columns, size_t first_row, size_t row_count) {
  TWINFER_CHECK(columns.size() <= kMaxTableColumnCount);
  Block block{{~TableColumn() >> (kMaxTableRowCount - row_count)}};
  std::vector<size_t> pivots{0};
  for (const TableColumn& column : columns) {
    TableColumn rest = column >> first_row & block.basis[0];
    uint64_t& combination = block.combinations.emplace_back();
    for (size_t index = 0; index < pivots.size(); ++index) {
      if (rest[pivots[index]]) {
        rest ^= block.basis[index];
        combination |= uint64_t{1} << index;
      }
    }
    if (rest.any()) {
      combination |= uint64_t{1} << pivots.size();
      pivots.push_back(find_first_row(rest));
      block.basis.push_back(rest);
    }
  }
  return block;
}

std::vector<Bit> TableLookup::create_one_hot(std::span<const Commitment> index) const {
  std::vector<Bit> vector{builder_.get_constant_bit(builder_.get_side() != early_side_)};
  for (const Commitment& commitment : index) {
    const size_t size = vector.size();
    for (size_t entry = 0; entry < size; ++entry) {
      vector.push_back(vector[entry] & commitment.bit);
      vector[entry] = vector[entry] ^ vector.back();
    }
  }
  return vector;
}

// Only the late side has entries so far.
void TableLookup::enable_entries(std::vector<Bit>& vector) {
  for (size_t index = 0; index < vector.size(); ++index) {
    const Commitment& is_enabled = is_enabled_[index / kMaxPadBits];
    vector[index] = multiply_and_add(vector[index], is_enabled.bit, builder_.multiply_bit(is_enabled, vector[index]));
  }
}

Bit TableLookup::multiply_by_early_share(const Commitment& commitment, Bit bit) {
  return multiply_and_add(builder_.share_own_bit(early_side_, commitment.bit), bit,
                          builder_.multiply_bit(commitment, bit));
}

void TableLookup::swap_halves(std::vector<Bit>& vector, std::span<const Commitment> index) {
  for (size_t position = 0; position < index.size(); ++position) {
    for (size_t first = 0; first < vector.size(); ++first) {
      if (const size_t second = first | size_t{1} << position; second != first) {
        const Bit change = multiply_by_early_share(index[position], vector[first] ^ vector[second]);
        vector[first] = vector[first] ^ change;
        vector[second] = vector[second] ^ change;
      }
    }
  }
}

// Looks the column up for each value of the early side's remaining bits, and selects among those.
Bit TableLookup::look_up_column(std::span<const Bit> vector, size_t swap_count, const TableColumn& column) {
  std::vector<Bit> variants(vector.size() >> swap_count);
  for (size_t variant = 0; variant < variants.size(); ++variant) {
    variants[variant] = sum_selected_bits(vector, [&](size_t index) { return column[index ^ variant << swap_count]; });
  }
  for (const Commitment& commitment : std::span(index_).subspan(swap_count)) {
    for (size_t index = 0; index < variants.size() / 2; ++index) {
      variants[index] =
          variants[2 * index] ^ multiply_by_early_share(commitment, variants[2 * index] ^ variants[2 * index + 1]);
    }
    variants.resize(variants.size() / 2);
  }
  return variants[0];
}

void TableLookup::look_up_blocks(std::span<const TableColumn> columns) {
  std::vector<Bit> vector = create_one_hot(index_);
  std::vector<Bit> block_one_hot = create_one_hot(block_index_);
  enable_entries(block_index_.empty() ? vector : block_one_hot);
  swap_halves(block_one_hot, block_index_);
  size_t basis_size = 0;
  for (size_t index = 0; index < block_one_hot.size(); ++index) {
    basis_size += blocks_.emplace_back(find_basis(columns, index * vector.size(), vector.size())).basis.size() - 1;
  }
  // No swap changes the XOR of all entries.
  const Bit entry_sum = sum_selected_bits(vector, [](size_t) { return true; });

  // A swap on v variants of the columns takes v / 2 corrections for each.
  size_t swap_count = index_.size();
  while (swap_count > 0 && (2 * basis_size << (index_.size() - swap_count)) < vector.size()) {
    --swap_count;
  }
  swap_halves(vector, std::span(index_).first(swap_count));
  for (size_t index = 0; Block & block : blocks_) {
    block.shares = {block_index_.empty() ? entry_sum : block_one_hot[index++]};
    for (const TableColumn& column : std::span(block.basis).subspan(1)) {
      block.shares.push_back(look_up_column(vector, swap_count, column));
    }
  }
}

// The early side's corrections precede the late side's choices.
void TableLookup::multiply_blocks() {
  struct Product {
    std::span<Bit> factors;
    Commitment early_selector;
    OtIndex late_ot = 0;
    std::vector<Correction> corrections;
  };
  const Side early_side = builder_.start_level();
  std::vector<Product> products;
  for (Block& block : blocks_) {
    if (block.shares.size() > 1) {
      Product& product = products.emplace_back(Product{std::span(block.shares).subspan(1),
                                                       builder_.commit_bit(early_side, block.shares[0]),
                                                       builder_.start_ot(1 - early_side)});
      for (const Bit factor : product.factors) {
        product.corrections.push_back(builder_.send_bit_correction(product.late_ot, factor));
      }
    }
  }
  for (const Product& product : products) {
    builder_.read_opening(product.early_selector.ot_index);
    builder_.open_choice(product.late_ot, product.early_selector.bit);
    const Bit opening = builder_.read_opening(product.late_ot);
    for (size_t index = 0; Bit & factor : product.factors) {
      const Bit early_product = builder_.share_bit_product(product.corrections[index++], opening);
      const Bit late_product = builder_.multiply_bit(product.early_selector, factor);
      factor = multiply_and_add(product.early_selector.bit, factor, early_product ^ late_product);
    }
  }
}

std::vector<Bit> TableLookup::select_block() {
  if (!block_index_.empty() &&
      std::ranges::any_of(blocks_, [](const Block& block) { return block.basis.size() > 1; })) {
    multiply_blocks();
  }
  std::vector<Bit> row(blocks_[0].combinations.size(), builder_.get_constant_bit(false));
  for (const Block& block : blocks_) {
    for (size_t column = 0; column < row.size(); ++column) {
      const auto is_selected = [&](size_t index) { return (block.combinations[column] >> index & 1) != 0; };
      row[column] = sum_selected_bits(block.shares, is_selected) ^ row[column];
    }
  }
  return row;
}

}  // namespace twinfer::protocol
