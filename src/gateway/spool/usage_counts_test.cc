#include "gateway/spool/usage_counts.h"

#include "gateway/testing/spool_fixture.h"
#include "usage/counters.h"

namespace twinfer::gateway {
namespace {

class UsageCountsTest : public testing::SpoolFixture {
 protected:
  // As the client returns it.
  wire::StoredUsageCounter count_result(uint32_t day = 100) {
    wire::StoredUsageCounter usage;
    *usage.mutable_counter() = counters_.increment_counter({day, "hospital", "model"}, AttemptId::generate(random_));
    return usage;
  }
  void store_result(const LeasedRequest& request) {
    const WorkReport report = {
        .ended_leases = {{request.lease, compute_reference(request.record), {}, count_result()}}};
    ASSERT_TRUE(spool_->exchange_work(report).is_ok());
  }
  std::vector<uint32_t> read_counts(uint32_t current_day = 100) {
    std::vector<uint32_t> counts;
    for (const auto counters = read_usage_counters(spool_->get_database(), current_day);
         const auto& stored : *counters) {
      counts.push_back(stored.counter().count());
    }
    return counts;
  }

  usage::LocalCounters counters_{wire::UsageCounter::SOURCE_CLIENT};
};

TEST_F(UsageCountsTest, OnlyTheStoredResultOfARequestCounts) {
  add_request();
  const LeasedRequest request = claim_requests().at(0);
  LeasedRequest former_request = request;
  former_request.lease =
      std::make_shared<const LeaseGrant>(LeaseGrant{request.lease->table, request.lease->id, request.lease->token + 1});
  store_result(former_request);
  EXPECT_THAT(read_counts(), ::testing::IsEmpty());
  store_result(request);
  store_result(request);
  reopen_spool();
  EXPECT_THAT(read_counts(), ::testing::ElementsAre(1));
}

TEST_F(UsageCountsTest, ACanaryCountsOnceInTheCounterOfTheRequests) {
  add_request();
  const WorkReport report = {.canary_usage = {count_result(), count_result()}};
  ASSERT_TRUE(spool_->exchange_work(report).is_ok());
  store_result(claim_requests().at(0));
  ASSERT_TRUE(spool_->exchange_work(report).is_ok());
  EXPECT_THAT(read_counts(), ::testing::ElementsAre(3));
}

TEST_F(UsageCountsTest, ARestoreStartsANewCounter) {
  ASSERT_TRUE(spool_->exchange_work({.canary_usage = {count_result()}}).is_ok());
  run_in_transaction([](Transaction& transaction) { transaction.get_mutable_state().set_restore_clock_us(1); });
  ASSERT_TRUE(spool_->exchange_work({.canary_usage = {count_result()}}).is_ok());
  EXPECT_THAT(read_counts(), ::testing::ElementsAre(1, 1));
}

TEST_F(UsageCountsTest, ACounterIsKeptForSevenDays) {
  for (const uint32_t day : {100, 101, 108}) {
    ASSERT_TRUE(spool_->exchange_work({.canary_usage = {count_result(day)}}).is_ok());
  }
  EXPECT_EQ(read_counts(100).size(), 2);
  EXPECT_EQ(read_counts(109).size(), 1);
}

}  // namespace
}  // namespace twinfer::gateway
