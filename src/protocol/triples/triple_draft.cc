#include "protocol/triples/triple_draft.h"

#include "protocol/tensor_store.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {

TripleDraft::TripleDraft(const TripleRecord& record, Role role, DraftChunks& chunks, DraftChunks& ot_chunks)
    : record_(record),
      role_(role),
      chunks_(chunks),
      ot_chunks_(ot_chunks),
      next_round_indexes_(record.exchange->get_unit_count()),
      remaining_unit_count_(next_round_indexes_.size()) {}

void TripleDraft::run_round(size_t round_index, size_t unit_index, Bytes received, MutableBytes message) {
  TWINFER_CHECK(std::exchange(next_round_indexes_[unit_index], round_index + 1) == round_index);
  if (round_index == 0) {
    record_.exchange->write_unit(role_, unit_index, *this, message);
    return;
  }
  record_.exchange->read_unit(role_, unit_index, *this, received);
  if (--remaining_unit_count_ == 0) {
    for (size_t block = 0; block < record_.ots.pads.block_count; ++block) {
      ot_chunks_.subtract_piece(record_.ots.pads, {block, block + 1});
      ot_chunks_.consume_piece(record_.ots.pads, {block, block + 1});
    }
  }
}

Bytes TripleDraft::get_ot_block(size_t block_index) {
  return ot_chunks_.get_piece(record_.ots.pads, {block_index, block_index + 1});
}

void TripleDraft::store_blocks(TriplePart part, size_t first_block_index, std::span<const uint64_t> words) {
  for (size_t index = 0; index < count_blocks(words.size()); ++index) {
    const size_t block = first_block_index + index;
    const MutableBytes packed = chunks_.get_piece(record_.parts[part], {block, block + 1});
    ring::pack_bits(select_units(words, {index, index + 1}, ring::kBlockElementCount), record_.ring_bits, packed);
    chunks_.add_piece(record_.parts[part], {block, block + 1});
  }
}

void TripleDraft::add_to_share(size_t first_block_index, std::span<const uint64_t> words) {
  ring::WideRingArray sums(words.size());
  for (size_t index = 0; index < count_blocks(words.size()); ++index) {
    const size_t block = first_block_index + index;
    const Bytes packed = chunks_.get_piece(record_.parts[kProductShare], {block, block + 1});
    ring::unpack_bits(packed, record_.ring_bits,
                      select_units(std::span(sums), {index, index + 1}, ring::kBlockElementCount));
    chunks_.subtract_piece(record_.parts[kProductShare], {block, block + 1});
  }
  ring::multiply_add(words, 1, sums);
  store_blocks(kProductShare, first_block_index, sums);
}

void exchange_product_triples(ByRole<BundleDraft*> drafts, const std::function<void(Bytes)>& observe_message) {
  for (size_t index = 0; const TripleRecord& record : drafts[0]->get_layout().triples) {
    for (size_t unit = 0; unit < record.exchange->get_unit_count(); ++unit) {
      ByRole<Buffer> messages;
      for (const Role role : kRoles) {
        messages[role] = Buffer(record.exchange->get_message_bytes(role, unit));
        drafts[role]->run_triple_round(index, 0, unit, {}, messages[role]);
        observe_message(messages[role]);
      }
      for (const Role role : kRoles) {
        drafts[role]->run_triple_round(index, 1, unit, messages[get_other_role(role)], {});
      }
    }
    ++index;
  }
}

}  // namespace twinfer::protocol
