#include "protocol/ot_gates/table_lookup.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

// The circuit merges equal expressions, so columns share the XORs within each group of entries.
constexpr size_t kGroupEntryCount = 4;

// The XOR of the entries i with column[first_row + (i ^ index_mask)].
Bit sum_entries(std::span<const Bit> vector, const TableColumn& column, size_t first_row, size_t index_mask) {
  const Bit zero = vector[0].circuit->get_constant_bit(false);
  const auto add_bits = [&](Bit sum, Bit term) { return sum == zero ? term : term ^ sum; };
  Bit sum = zero;
  for (size_t begin = 0; begin < vector.size(); begin += kGroupEntryCount) {
    Bit group_sum = zero;
    for (size_t index = begin; index < std::min(begin + kGroupEntryCount, vector.size()); ++index) {
      group_sum = column[first_row + (index ^ index_mask)] ? add_bits(group_sum, vector[index]) : group_sum;
    }
    sum = add_bits(sum, group_sum);
  }
  return sum;
}

}  // namespace

TableLookup::TableLookup(OtGateBuilder& builder, Side early_side, std::span<const Bit> index, Bit is_enabled,
                         unsigned block_bits)
    : builder_(builder), early_side_(early_side), is_enabled_(builder.commit_bit(early_side, is_enabled)) {
  TWINFER_CHECK(block_bits < index.size());
  for (const Bit bit : index) {
    (index_.size() + block_bits < index.size() ? index_ : block_index_).push_back(builder.commit_bit(early_side, bit));
  }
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

void TableLookup::look_up_blocks(std::span<const TableColumn> columns) {
  std::vector<Bit> vector = create_one_hot(index_);
  for (Bit& entry : vector) {
    entry = multiply_and_add(entry, is_enabled_.bit, builder_.multiply_bit(is_enabled_, entry));
  }
  // With v variants of the row, a swap on the columns takes v / 2 corrections for each.
  const size_t block_count = size_t{1} << block_index_.size();
  size_t vector_swap_count = index_.size();
  size_t variant_count = 1;
  for (; vector_swap_count > 0 && 2 * variant_count * block_count * columns.size() < vector.size();
       variant_count *= 2) {
    --vector_swap_count;
  }
  swap_halves(vector, std::span(index_).first(vector_swap_count));

  blocks_.resize(block_count);
  for (size_t block = 0; block < block_count; ++block) {
    for (const TableColumn& column : columns) {
      std::vector<Bit> variants;
      variants.reserve(variant_count);
      for (size_t variant = 0; variant < variant_count; ++variant) {
        variants.push_back(sum_entries(vector, column, block * vector.size(), variant << vector_swap_count));
      }
      for (const Commitment& commitment : std::span(index_).subspan(vector_swap_count)) {
        for (size_t index = 0; index < variants.size() / 2; ++index) {
          variants[index] =
              variants[2 * index] ^ multiply_by_early_share(commitment, variants[2 * index] ^ variants[2 * index + 1]);
        }
        variants.resize(variants.size() / 2);
      }
      blocks_[block].push_back(variants[0]);
    }
  }
  block_one_hot_ = create_one_hot(block_index_);
  swap_halves(block_one_hot_, block_index_);
}

// The row of block 0, XOR each other block's bit times its difference. The early side's corrections precede the late
// side's choices.
std::vector<Bit> TableLookup::select_block() {
  std::vector<Bit> row = blocks_[0];
  if (blocks_.size() == 1) {
    return row;
  }
  const Side early_side = builder_.start_level();
  struct Block {
    Commitment early_selector;
    OtIndex late_ot = 0;
    std::vector<Bit> differences;
    std::vector<Correction> corrections;
  };
  std::vector<Block> blocks;
  for (size_t index = 1; index < blocks_.size(); ++index) {
    Block& block = blocks.emplace_back(
        Block{builder_.commit_bit(early_side, block_one_hot_[index]), builder_.start_ot(1 - early_side)});
    for (size_t column = 0; column < row.size(); ++column) {
      block.differences.push_back(blocks_[index][column] ^ blocks_[0][column]);
      block.corrections.push_back(builder_.send_bit_correction(block.late_ot, block.differences.back()));
      row[column] = multiply_and_add(block_one_hot_[index], block.differences.back(), row[column]);
    }
  }
  for (const Block& block : blocks) {
    builder_.read_opening(block.early_selector.ot_index);
    builder_.open_choice(block.late_ot, block.early_selector.bit);
    const Bit opening = builder_.read_opening(block.late_ot);
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = row[column] ^ builder_.share_bit_product(block.corrections[column], opening);
      row[column] = row[column] ^ builder_.multiply_bit(block.early_selector, block.differences[column]);
    }
  }
  return row;
}

}  // namespace twinfer::protocol
