#include "server/receive_budget.h"

#include <algorithm>

#include "wire/protocol_versions.h"

namespace twinfer::server {

void ReceiveBudget::set_max_share_bytes(size_t byte_count) {
  const std::lock_guard lock(mutex_);
  max_share_bytes_ = byte_count;
}

std::shared_ptr<void> ReceiveBudget::reserve_share(const std::string& hospital_name, size_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (byte_count > max_share_bytes_) {
    return nullptr;
  }
  size_t& held_bytes = hospital_bytes_[hospital_name];
  const auto waiter = std::ranges::find(waiters_, hospital_name, &Waiter::hospital_name);
  // The first waiter's share counts as reserved, except against smaller shares.
  const size_t claimed_bytes =
      waiter != waiters_.begin() && waiters_.front().byte_count <= byte_count ? waiters_.front().byte_count : 0;
  if (reserved_bytes_ + claimed_bytes + held_bytes + 2 * byte_count > limit_bytes_) {
    refusal_time_ = time_;
    if (waiter != waiters_.end()) {
      waiter->refusal_time = time_;
    } else if (held_bytes == 0 && 2 * byte_count <= limit_bytes_) {
      waiters_.push_back({hospital_name, byte_count, time_});
    }
    return nullptr;
  }
  if (waiter != waiters_.end() && waiter->byte_count <= byte_count) {
    waiters_.erase(waiter);
  }
  held_bytes += byte_count;
  reserved_bytes_ += byte_count;
  return std::shared_ptr<size_t>(&held_bytes, [self = shared_from_this(), byte_count](size_t* hospital_bytes) {
    const std::lock_guard release_lock(self->mutex_);
    *hospital_bytes -= byte_count;
    self->reserved_bytes_ -= byte_count;
  });
}

void ReceiveBudget::expire_waiters(TimePoint now) {
  const std::lock_guard lock(mutex_);
  time_ = now;
  std::erase_if(waiters_, [&](const Waiter& waiter) { return now - waiter.refusal_time > wire::kMaxTransferDuration; });
}

bool ReceiveBudget::has_recent_refusal() {
  const std::lock_guard lock(mutex_);
  return refusal_time_ && time_ - *refusal_time_ <= wire::kMaxTransferDuration;
}

}  // namespace twinfer::server
