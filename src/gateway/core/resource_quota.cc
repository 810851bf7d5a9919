#include "gateway/core/resource_quota.h"

#include <future>

namespace twinfer::gateway {
namespace {

size_t take_seven_eighths(size_t amount) { return amount * 7 / 8; }

}  // namespace

ResourceQuota::Reservation::Reservation(Reservation&& other) noexcept
    : quota_(std::exchange(other.quota_, nullptr)), claimant_(std::move(other.claimant_)), amount_(other.amount_) {}

ResourceQuota::Reservation& ResourceQuota::Reservation::operator=(Reservation&& other) noexcept {
  std::swap(quota_, other.quota_);
  std::swap(claimant_, other.claimant_);
  std::swap(amount_, other.amount_);
  return *this;
}

ResourceQuota::Reservation::~Reservation() {
  if (quota_ != nullptr) {
    std::unique_lock lock(quota_->mutex_);
    quota_->remove_usage(claimant_.sender, amount_);
    lock.unlock();
    quota_->grant_waiters();
  }
}

bool ResourceQuota::Reservation::try_grow(size_t amount) {
  const std::scoped_lock lock(quota_->mutex_);
  quota_->remove_usage(claimant_.sender, amount_);
  const bool is_granted = quota_->is_grantable(claimant_, amount_ + amount);
  amount_ += is_granted ? amount : 0;
  quota_->add_usage(claimant_.sender, amount_);
  return is_granted;
}

bool ResourceQuota::Reservation::try_transfer(const Claimant& claimant) {
  const std::scoped_lock lock(quota_->mutex_);
  quota_->remove_usage(claimant_.sender, amount_);
  const bool is_granted = quota_->is_grantable(claimant, amount_);
  if (is_granted) {
    claimant_ = claimant;
  }
  quota_->add_usage(claimant_.sender, amount_);
  return is_granted;
}

size_t ResourceQuota::get_limit(Priority priority) const {
  const size_t limit = priority == Priority::kBackfill ? capacity_ / 2
                       : priority == Priority::kLive   ? take_seven_eighths(capacity_)
                                                       : capacity_;
  return std::max<size_t>(limit, 1);
}

std::optional<ResourceQuota::Reservation> ResourceQuota::try_reserve(const Claimant& claimant, size_t amount) {
  const std::scoped_lock lock(mutex_);
  if (!is_grantable(claimant, amount)) {
    return std::nullopt;
  }
  add_usage(claimant.sender, amount);
  return Reservation(this, claimant, amount);
}

void ResourceQuota::reserve_when_available(const Claimant& claimant, GrantCallback on_granted) {
  std::unique_lock lock(mutex_);
  waiters_.push_back({claimant, std::move(on_granted)});
  lock.unlock();
  grant_waiters();
}

ResourceQuota::Reservation ResourceQuota::wait_for_reservation(const Claimant& claimant) {
  std::promise<Reservation> promise;
  std::future<Reservation> reservation = promise.get_future();
  reserve_when_available(
      claimant, [promise = std::move(promise)](Reservation granted) mutable { promise.set_value(std::move(granted)); });
  return reservation.get();
}

ResourceQuota::SenderUsage ResourceQuota::get_usage(const std::string& sender) const {
  const auto entry = senders_.find(sender);
  return entry == senders_.end() ? SenderUsage() : entry->second;
}

bool ResourceQuota::is_grantable(const Claimant& claimant, size_t amount) const {
  const size_t limit = get_limit(claimant.priority);
  if (total_amount_ + amount > limit) {
    return false;
  }
  const SenderUsage usage = get_usage(claimant.sender);
  return usage.reservation_count == 0 ||
         usage.amount + amount <= take_seven_eighths(limit - (total_amount_ - usage.amount));
}

void ResourceQuota::add_usage(const std::string& sender, size_t amount) {
  SenderUsage& usage = senders_[sender];
  usage.amount += amount;
  ++usage.reservation_count;
  total_amount_ += amount;
}

void ResourceQuota::remove_usage(const std::string& sender, size_t amount) {
  SenderUsage& usage = senders_.at(sender);
  usage.amount -= amount;
  total_amount_ -= amount;
  if (--usage.reservation_count == 0) {
    senders_.erase(sender);
  }
}

void ResourceQuota::grant_waiters() {
  const auto get_rank = [this](const Waiter& waiter) {
    return std::tuple(!is_grantable(waiter.claimant, 1), waiter.claimant.priority,
                      get_usage(waiter.claimant.sender).amount);
  };
  while (true) {
    std::unique_lock lock(mutex_);
    const auto next = std::ranges::min_element(waiters_, {}, get_rank);
    if (next == waiters_.end() || !is_grantable(next->claimant, 1)) {
      return;
    }
    Waiter waiter = std::move(*next);
    waiters_.erase(next);
    add_usage(waiter.claimant.sender, 1);
    lock.unlock();
    waiter.on_granted(Reservation(this, std::move(waiter.claimant), 1));
  }
}

}  // namespace twinfer::gateway
