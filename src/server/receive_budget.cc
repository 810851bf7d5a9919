#include "server/receive_budget.h"

namespace twinfer::server {

void ReceiveBudget::set_max_share_bytes(size_t byte_count) {
  const std::lock_guard lock(mutex_);
  max_share_bytes_ = byte_count;
}

std::shared_ptr<void> ReceiveBudget::reserve_share(const std::string& hospital_name, size_t byte_count) {
  const std::lock_guard lock(mutex_);
  size_t& share_count = share_counts_[hospital_name];
  if (byte_count > max_share_bytes_ || !fits_fair_share(reserved_bytes_ + byte_count, limit_bytes_, share_count)) {
    return nullptr;
  }
  ++share_count;
  reserved_bytes_ += byte_count;
  return std::shared_ptr<size_t>(&share_count, [self = shared_from_this(), byte_count](size_t* count) {
    const std::lock_guard release_lock(self->mutex_);
    --*count;
    self->reserved_bytes_ -= byte_count;
  });
}

}  // namespace twinfer::server
