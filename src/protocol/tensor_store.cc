#include "protocol/tensor_store.h"

#include <algorithm>

#include "base/check.h"

namespace twinfer::protocol {

TensorStore::TensorStore(const std::vector<BufferDeclaration>& declarations, unsigned word_bits)
    : word_bytes_(word_bits / 8), slots_(declarations.size()) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].byte_count = declarations[index].word_count * word_bytes_;
    slots_[index].remaining_use_count = declarations[index].use_count;
  }
}

MutableBytes TensorStore::get_bytes(BufferIndex index) {
  Slot& slot = slots_[index];
  std::call_once(slot.allocation, [&] {
    slot.bytes = Buffer(slot.byte_count);
    std::fill(slot.bytes.end() - std::min(slot.byte_count, ring::kBlockElementCount * word_bytes_), slot.bytes.end(),
              0);
  });
  TWINFER_CHECK(slot.bytes.size() == slot.byte_count);
  return slot.bytes;
}

void TensorStore::finish_uses(BufferIndex index, size_t use_count) {
  Slot& slot = slots_[index];
  const size_t previous_count = slot.remaining_use_count.fetch_sub(use_count);
  TWINFER_CHECK(previous_count >= use_count);
  if (previous_count == use_count) {
    check_buffer(index);
    slot.bytes = {};
  }
}

void TensorStore::check_buffer(BufferIndex index) {
  Slot& slot = slots_[index];
  const auto sum_words = [&]<typename Word>(Word) { return ring::compute_checksum(view_words<Word>(slot.bytes)); };
  if (slot.checksum.get_balance() != (slot.is_tensor ? visit_word_type(8 * word_bytes_, sum_words) : 0)) {
    has_mismatch_ = true;
  }
}

}  // namespace twinfer::protocol
