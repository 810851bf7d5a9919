#include "gateway/spool/slot_table.h"

#include <gtest/gtest.h>

namespace twinfer::gateway {
namespace {

QueueKey make_queue(const char* version, const char* sender, Priority priority = Priority::kLive) {
  return {uint64_t(priority), version, sender};
}

// Returns the number of slots that `queues`, which never run empty, take.
size_t fill_slots(SlotTable& slots, const std::vector<QueueKey>& queues) {
  size_t count = 0;
  for (; const std::optional<size_t> index = slots.select_queue(queues); ++count) {
    slots.occupy_slot(queues[*index]);
  }
  return count;
}

TEST(SlotTableTest, StuckRequestsLeaveSlotsForEveryOtherVersionAndPriority) {
  SlotTable slots;
  EXPECT_EQ(fill_slots(slots, {make_queue("stuck", "a")}), 34);
  EXPECT_GT(fill_slots(slots, {make_queue("stuck", "b")}), 0);
  for (const char* version : {"second", "third", "fourth", "fifth"}) {
    EXPECT_GT(fill_slots(slots, {make_queue(version, "a")}), 0);
  }
  EXPECT_GT(fill_slots(slots, {make_queue("stuck", "a", Priority::kUrgent)}), 1);
  EXPECT_EQ(fill_slots(slots, {make_queue("stuck", "a", Priority::kBackfill)}), 16);
}

TEST(SlotTableTest, BackloggedVersionsAndSendersShareEqually) {
  SlotTable slots;
  const std::vector queues = {make_queue("x", "a"), make_queue("x", "b"), make_queue("y", "c")};
  fill_slots(slots, queues);
  EXPECT_NEAR(double(slots.get_running_count(queues[0])), 9, 1);
  EXPECT_NEAR(double(slots.get_running_count(queues[1])), 9, 1);
  EXPECT_NEAR(double(slots.get_running_count(queues[2])), 18, 1);
}

TEST(SlotTableTest, LateRequestsLeaveSlotsForTimelyOnesAndLateUrgentOnes) {
  SlotTable slots;
  QueueKey late_queue = make_queue("x", "a");
  late_queue.is_late = true;
  EXPECT_EQ(slots.select_queue(std::vector{late_queue, make_queue("x", "a")}), 1);
  EXPECT_EQ(slots.select_queue(std::vector{make_queue("x", "a", Priority::kBackfill), late_queue}), 1);
  EXPECT_EQ(fill_slots(slots, {late_queue}), 18);
  EXPECT_EQ(fill_slots(slots, {make_queue("x", "a")}), 18);
  late_queue.priority = uint64_t(Priority::kUrgent);
  EXPECT_EQ(fill_slots(slots, {late_queue}), 9);
}

TEST(SlotTableTest, LargeRequestsStayWithinTheMemoryAndLeaveSomeToTheOthers) {
  SlotTable slots;
  slots.set_pair_count(16);
  slots.set_limit_bytes(1000);
  slots.set_request_bytes("large", 100);
  slots.set_request_bytes("small", 1);
  slots.set_request_bytes("oversized", 2000);
  EXPECT_EQ(fill_slots(slots, {make_queue("large", "a", Priority::kBackfill)}), 4);
  EXPECT_EQ(fill_slots(slots, {make_queue("large", "a")}), 5);
  EXPECT_EQ(fill_slots(slots, {make_queue("small", "a")}), 87);
  EXPECT_EQ(fill_slots(slots, {make_queue("oversized", "a")}), 1);
}

TEST(SlotTableTest, FailingVersionGetsFewSlotsUntilItSucceeds) {
  SlotTable slots;
  slots.set_failing(make_queue("x", "a"), true);
  EXPECT_EQ(fill_slots(slots, {make_queue("x", "a"), make_queue("x", "b")}), SlotTable::kFailingVersionSlotCount);
  slots.set_failing(make_queue("x", "a"), false);
  EXPECT_EQ(fill_slots(slots, {make_queue("x", "a")}), 30);
}

}  // namespace
}  // namespace twinfer::gateway
