#include "server/receive_budget.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "wire/protocol_versions.h"

namespace twinfer::server {
namespace {

TEST(ReceiveBudgetTest, SlowHospitalLeavesHalfOfTheMemoryToOthers) {
  const auto budget = std::make_shared<ReceiveBudget>(2000);
  budget->set_max_share_bytes(100);
  EXPECT_EQ(budget->reserve_share("slow", 101), nullptr);
  std::vector<std::shared_ptr<void>> reservations;
  const auto count_reservations = [&](const std::string& hospital_name) {
    const size_t previous_count = reservations.size();
    while (auto reservation = budget->reserve_share(hospital_name, 100)) {
      reservations.push_back(std::move(reservation));
    }
    return reservations.size() - previous_count;
  };
  EXPECT_EQ(count_reservations("slow"), 10);
  EXPECT_EQ(count_reservations("second"), 5);
  EXPECT_EQ(count_reservations("third"), 2);
  EXPECT_EQ(count_reservations("fourth"), 1);
  EXPECT_EQ(count_reservations("fifth"), 1);
  reservations.clear();
  EXPECT_EQ(count_reservations("slow"), 10);
}

TEST(ReceiveBudgetTest, NoNumberOfLargeSharesExcludesASmallOne) {
  const auto budget = std::make_shared<ReceiveBudget>(3000);
  std::vector<std::shared_ptr<void>> reservations;
  reservations.reserve(40);
  for (size_t index = 0; index < 40; ++index) {
    reservations.push_back(budget->reserve_share(std::to_string(index / 4), 1000));
  }
  EXPECT_EQ(std::ranges::count(reservations, nullptr), 38);
  EXPECT_NE(budget->reserve_share("small", 500), nullptr);
}

TEST(ReceiveBudgetTest, WaitingHospitalsTakeTurns) {
  const auto budget = std::make_shared<ReceiveBudget>(3000);
  std::shared_ptr<void> first = budget->reserve_share("first", 1000);
  const std::shared_ptr<void> second = budget->reserve_share("second", 1000);
  EXPECT_EQ(budget->reserve_share("third", 1000), nullptr);
  first.reset();
  EXPECT_EQ(budget->reserve_share("first", 1000), nullptr);
  EXPECT_NE(budget->reserve_share("third", 1000), nullptr);
  EXPECT_EQ(budget->reserve_share("third", 1000), nullptr);
  budget->expire_waiters(TimePoint() + wire::kMaxTransferDuration);
  EXPECT_EQ(budget->reserve_share("third", 1000), nullptr);
  budget->expire_waiters(TimePoint() + wire::kMaxTransferDuration + std::chrono::seconds(1));
  EXPECT_NE(budget->reserve_share("third", 1000), nullptr);
}

}  // namespace
}  // namespace twinfer::server
