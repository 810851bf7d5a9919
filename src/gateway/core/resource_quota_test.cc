#include "gateway/core/resource_quota.h"

#include <gmock/gmock.h>

#include <deque>

namespace twinfer::gateway {
namespace {

using Reservations = std::deque<ResourceQuota::Reservation>;

// Returns the number of units that `claimant` is granted.
size_t reserve_all(ResourceQuota& quota, const Claimant& claimant, Reservations& reservations) {
  const size_t initial_count = reservations.size();
  while (auto reservation = quota.try_reserve(claimant)) {
    reservations.push_back(*std::move(reservation));
  }
  return reservations.size() - initial_count;
}

TEST(ResourceQuotaTest, NoSenderTakesAllOfItsPriority) {
  for (size_t capacity = 4; capacity <= 100; ++capacity) {
    for (const Priority priority : kPriorities) {
      ResourceQuota quota(capacity);
      Reservations reservations;
      EXPECT_GE(reserve_all(quota, {priority, "first"}, reservations), capacity / 4);
      EXPECT_GE(reserve_all(quota, {priority, "second"}, reservations), 1) << capacity;
    }
  }
}

TEST(ResourceQuotaTest, ManySendersStayWithinTheirPriority) {
  ResourceQuota quota(64);
  Reservations reservations;
  for (const auto& [priority, expected_count] :
       {std::pair(Priority::kBackfill, 32), {Priority::kLive, 56}, {Priority::kUrgent, 64}}) {
    for (int index = 0; index < 100; ++index) {
      reserve_all(quota, {priority, get_name(priority) + std::to_string(index)}, reservations);
    }
    EXPECT_EQ(reservations.size(), expected_count);
  }
}

TEST(ResourceQuotaTest, OnlyReservationOfASenderGrowsToTheLimit) {
  ResourceQuota quota(100);
  auto reservation = quota.try_reserve({Priority::kBackfill, "archive"}, 10);
  EXPECT_TRUE(reservation->try_grow(40));
  EXPECT_FALSE(reservation->try_grow(1));
  EXPECT_FALSE(quota.try_reserve({Priority::kBackfill, "other"}));
  reservation.reset();
  EXPECT_TRUE(quota.try_reserve({Priority::kBackfill, "other"}, 50));
}

TEST(ResourceQuotaTest, TransferObeysTheNewLimit) {
  ResourceQuota quota(8);
  auto first = quota.try_reserve({Priority::kLive, "first"}, 4);
  auto second = quota.try_reserve({Priority::kLive, "second"});
  EXPECT_FALSE(second->try_transfer({Priority::kBackfill, "second"}));
  first.reset();
  EXPECT_TRUE(second->try_transfer({Priority::kBackfill, "second"}));
}

TEST(ResourceQuotaTest, ServesWaitersByPriorityThenByAge) {
  ResourceQuota quota(1);
  std::vector<std::string> order;
  Reservations reservations;
  for (const Claimant& claimant : {Claimant{Priority::kBackfill, "running"},
                                   {Priority::kBackfill, "backfill"},
                                   {Priority::kLive, "older"},
                                   {Priority::kLive, "newer"},
                                   {Priority::kUrgent, "urgent"}}) {
    quota.reserve_when_available(claimant, [&, claimant](ResourceQuota::Reservation reservation) {
      order.push_back(claimant.sender);
      reservations.push_back(std::move(reservation));
    });
  }
  while (!reservations.empty()) {
    ASSERT_EQ(reservations.size(), 1);
    const ResourceQuota::Reservation released = std::move(reservations.front());
    reservations.pop_front();
  }
  EXPECT_THAT(order, ::testing::ElementsAre("running", "urgent", "older", "newer", "backfill"));
}

}  // namespace
}  // namespace twinfer::gateway
