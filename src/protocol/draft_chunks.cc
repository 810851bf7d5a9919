#include "protocol/draft_chunks.h"

namespace twinfer::protocol {

void DraftChunks::allocate_chunks(std::span<const size_t> byte_counts) {
  for (size_t index = 0; index < chunks_.size(); ++index) {
    if (chunks_[index].empty()) {
      chunks_[index] = Buffer(byte_counts[index]);
    }
  }
}

std::vector<uint64_t> DraftChunks::list_checksums() const {
  std::vector<uint64_t> checksums(chunks_.size());
  for (size_t index = 0; index < checksums.size(); ++index) {
    for (const Stripe& stripe : balances_[index]) {
      checksums[index] += stripe.get_balance();
    }
  }
  return checksums;
}

}  // namespace twinfer::protocol
