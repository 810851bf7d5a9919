// Divides a resource, such as memory, associations or decoders, among priorities and senders.
//
// - A reservation is granted while the total stays within its priority's limit: the capacity for urgent work, 7/8 of it
//   for live work and half for backfill.
// - One sender may hold 7/8 of what the others leave of that limit, so there is always a remainder for a new sender.
//   A sender's only reservation is exempt.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "gateway/core/request.h"

namespace twinfer::gateway {

struct Claimant {
  Priority priority = Priority::kLive;
  std::string sender;
};

// Thread-safe. It outlives its reservations.
class ResourceQuota {
 public:
  // Releases its amount when it is destroyed.
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept;
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation();

    bool try_grow(size_t amount);
    // Returns false, and keeps the reservation as it is, if `claimant` would not be granted its amount.
    bool try_transfer(const Claimant& claimant);

   private:
    friend ResourceQuota;
    Reservation(ResourceQuota* quota, Claimant claimant, size_t amount)
        : quota_(quota), claimant_(std::move(claimant)), amount_(amount) {}

    ResourceQuota* quota_;
    Claimant claimant_;
    size_t amount_;
  };
  using GrantCallback = Callback<void(Reservation)>;

  explicit ResourceQuota(size_t capacity) : capacity_(capacity) {}

  size_t get_limit(Priority priority) const;
  std::optional<Reservation> try_reserve(const Claimant& claimant, size_t amount = 1);
  // Reserves one unit, now or later. Waiters are served by priority, then the sender that holds least, then by age.
  // `on_granted` runs in this call or on the thread that releases a unit, and must not block.
  void reserve_when_available(const Claimant& claimant, GrantCallback on_granted);
  Reservation wait_for_reservation(const Claimant& claimant);

 private:
  struct SenderUsage {
    size_t amount = 0;
    size_t reservation_count = 0;
  };
  struct Waiter {
    Claimant claimant;
    GrantCallback on_granted;
  };

  // These need `mutex_`.
  SenderUsage get_usage(const std::string& sender) const;
  bool is_grantable(const Claimant& claimant, size_t amount) const;
  void add_usage(const std::string& sender, size_t amount);
  void remove_usage(const std::string& sender, size_t amount);

  void grant_waiters();

  const size_t capacity_;
  std::mutex mutex_;
  size_t total_amount_ = 0;
  std::map<std::string, SenderUsage> senders_;
  std::list<Waiter> waiters_;
};

}  // namespace twinfer::gateway
