// The leader's account of both servers' memory. It reserves before either server allocates.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <functional>
#include <utility>

#include "base/ids.h"
#include "protocol/role.h"

namespace twinfer::server {

// Byte counts by party index.
using PartyBytes = std::array<size_t, 2>;

inline PartyBytes assign_to_parties(const protocol::ByRole<size_t>& byte_counts, protocol::Role leader_role) {
  return {byte_counts[leader_role], byte_counts[protocol::get_other_role(leader_role)]};
}

class MemoryBudget {
 public:
  // Returns its bytes at destruction. The budget outlives it.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept : budget_(std::exchange(other.budget_, nullptr)), bytes_(other.bytes_) {}
    Reservation& operator=(Reservation&& other) noexcept {
      std::swap(budget_, other.budget_);
      std::swap(bytes_, other.bytes_);
      return *this;
    }
    ~Reservation() {
      if (budget_ != nullptr) {
        budget_->reserved_[0] -= bytes_[0];
        budget_->reserved_[1] -= bytes_[1];
      }
    }

    size_t get_total_bytes() const { return bytes_[0] + bytes_[1]; }
    // Returns each party's bytes above its entry of `byte_counts`.
    void shrink_to(PartyBytes byte_counts) {
      for (size_t party_index = 0; party_index < bytes_.size(); ++party_index) {
        const size_t excess_bytes = bytes_[party_index] - std::min(bytes_[party_index], byte_counts[party_index]);
        bytes_[party_index] -= excess_bytes;
        budget_->reserved_[party_index] -= excess_bytes;
      }
    }

   private:
    friend class MemoryBudget;
    Reservation(MemoryBudget& budget, PartyBytes bytes) : budget_(&budget), bytes_(bytes) {}

    MemoryBudget* budget_ = nullptr;
    PartyBytes bytes_{};
  };

  explicit MemoryBudget(PartyBytes limits) : limits_(limits) {}

  // `hook` runs inside each reserve_bytes(), so that it can free what lives in the free memory.
  void set_reservation_hook(std::function<void()> hook) { reservation_hook_ = std::move(hook); }

  // The caller has checked the free bytes.
  Reservation reserve_bytes(PartyBytes bytes) {
    reserved_[0] += bytes[0];
    reserved_[1] += bytes[1];
    reservation_hook_();
    return {*this, bytes};
  }
  Reservation reserve_on_both(size_t byte_count) { return reserve_bytes({byte_count, byte_count}); }

  size_t get_reserved_bytes(Party party) const { return reserved_[get_party_index(party)]; }
  size_t get_free_bytes(Party party) const {
    const size_t limit = limits_[get_party_index(party)];
    return limit - std::min(limit, get_reserved_bytes(party));
  }
  // The smaller of the two servers' values.
  size_t get_free_bytes() const { return std::min(get_free_bytes(Party::kLeader), get_free_bytes(Party::kFollower)); }
  // A published model is reserved without a check of the free bytes.
  bool is_exceeded() const { return reserved_[0] > limits_[0] || reserved_[1] > limits_[1]; }
  size_t get_limit_bytes(Party party) const { return limits_[get_party_index(party)]; }

 private:
  PartyBytes limits_;
  PartyBytes reserved_{};
  std::function<void()> reservation_hook_ = [] {};
};

}  // namespace twinfer::server
