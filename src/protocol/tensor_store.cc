#include "protocol/tensor_store.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::protocol {

TensorStore::TensorStore(const std::vector<BufferDeclaration>& declarations) : slots_(declarations.size()) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].word_count = declarations[index].word_count;
    slots_[index].remaining_use_count = declarations[index].use_count;
  }
}

std::span<uint32_t> TensorStore::get_buffer(BufferIndex index) {
  Slot& slot = slots_[index];
  std::call_once(slot.allocation, [&slot] {
    slot.words = RingArray(slot.word_count);
    std::fill(slot.words.end() - std::min(slot.word_count, ring::kBlockElementCount), slot.words.end(), 0);
  });
  TWINFER_CHECK(slot.words.size() == slot.word_count);
  return slot.words;
}

void TensorStore::finish_uses(BufferIndex index, size_t use_count) {
  Slot& slot = slots_[index];
  const size_t previous_count = slot.remaining_use_count.fetch_sub(use_count);
  TWINFER_CHECK(previous_count >= use_count);
  if (previous_count == use_count) {
    check_buffer(index);
    slot.words = {};
  }
}

void TensorStore::check_buffer(BufferIndex index) {
  const Slot& slot = slots_[index];
  if (slot.checksum.get_balance() != (slot.is_tensor ? ring::compute_checksum(slot.words) : 0)) {
    has_mismatch_ = true;
  }
}

}  // namespace twinfer::protocol
