#include "admission/offers.h"

#include <gmock/gmock.h>

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class OfferAllocatorTest : public ::testing::Test {
 protected:
  // Each client is a hospital. Returns their offers in `report_count` reports.
  std::vector<uint32_t> count_offers(const std::vector<Demand>& demands, size_t report_count) {
    std::vector<uint32_t> counts(demands.size());
    for (size_t index = 0; index < report_count; ++index, now_ += kReportInterval) {
      for (ClientKey key = 0; key < demands.size(); ++key) {
        allocator_.set_demands(key, std::to_string(key), {{{}, demands[key]}}, now_);
      }
      for (const auto& [key, count] : allocator_.allocate_offers({}, load_, now_).scan_counts) {
        if (count > 0) {  // A client of an earlier call may still be listed.
          counts.at(key) += count;
          allocator_.record_admission({}, std::to_string(key), now_);
        }
      }
    }
    return counts;
  }

  OfferAllocator allocator_;
  PairLoad load_{.idle_latency = 1s, .scan_time = 250ms, .spare_slot_count = 1};
  TimePoint now_;
};

TEST_F(OfferAllocatorTest, OffersEqualTheSpareCapacity) {
  load_.spare_slot_count = 10;
  EXPECT_THAT(count_offers({{}, {}}, 1), ElementsAre(2, 2));
  load_.backlog = 800ms;
  EXPECT_THAT(count_offers({{}, {}}, 1), ElementsAre(0, 0));
}

TEST_F(OfferAllocatorTest, TheEndOfThePoolIsForNewUrgentAndExpiringRequests) {
  load_.slot_count = 8;
  load_.set_pool_deficit({.free_count = 8, .capacity = 144});
  // One per latency target, so that a pool which cannot grow starves no backlog.
  EXPECT_THAT(count_offers({{Priority::kLive, 1min}, {Priority::kBackfill, 1min}}, 60), ElementsAre(2, 0));
  EXPECT_THAT(count_offers({{Priority::kLive, 0s}}, 20), ElementsAre(20));
  EXPECT_THAT(count_offers({{Priority::kUrgent, 1min}}, 20), ElementsAre(20));
  EXPECT_THAT(count_offers({{Priority::kLive, 1min, {{1s}, 1}}}, 20), ElementsAre(20));
  EXPECT_THAT(count_offers({{Priority::kLive, 1min, {{14s}, 1}}}, 20), ElementsAre(20));
  load_.slot_count = 9;
  EXPECT_THAT(count_offers({{Priority::kLive, 1min}}, 20), ElementsAre(20));
  load_.slot_count = 8;
  load_.set_pool_deficit({.free_count = 8, .capacity = 16});
  EXPECT_THAT(count_offers({{Priority::kLive, 1min}}, 20), ElementsAre(20));
}

TEST_F(OfferAllocatorTest, BackfillWaitsForAnotherHospitalsLateScans) {
  EXPECT_THAT(count_offers({{Priority::kBackfill, 1h}, {Priority::kLive, 10s}}, 20), ElementsAre(0, 20));
}

TEST_F(OfferAllocatorTest, UrgentThenRecentThenOldestRequestsGetThreeOfFourOffers) {
  EXPECT_THAT(count_offers({{Priority::kLive, 0s}, {Priority::kUrgent, 1min}}, 20), ElementsAre(5, 15));
  EXPECT_THAT(count_offers({{Priority::kLive, 1min}, {Priority::kLive, 0s}}, 20), ElementsAre(5, 15));
  EXPECT_THAT(count_offers({{Priority::kLive, 1min}, {Priority::kLive, 2min}}, 20), ElementsAre(5, 15));
}

TEST_F(OfferAllocatorTest, HospitalsWithRecentRequestsAlternate) {
  EXPECT_THAT(count_offers({{}, {}, {}}, 21), ElementsAre(7, 7, 7));
}

TEST_F(OfferAllocatorTest, FloodOfAFastModelPausesUntilASlowModelHasSpareCapacity) {
  const ModelVersionId slow_id{{1}};
  PairLoad slow_load{.idle_latency = 2s, .backlog = 700ms, .spare_slot_count = 1};
  const auto count_flood_offers = [&](size_t report_count) {
    uint32_t offer_count = 0;
    for (size_t index = 0; index < report_count; ++index) {
      allocator_.set_demands(1, "other", {{slow_id, {}}}, now_);
      if (allocator_.allocate_offers(slow_id, slow_load, now_).get_count(1) > 0) {
        allocator_.record_admission(slow_id, "other", now_);
      }
      offer_count += count_offers({{}}, 1)[0];
    }
    return offer_count;
  };
  EXPECT_EQ(count_flood_offers(30), 11);
  slow_load.backlog = 0s;
  EXPECT_EQ(count_flood_offers(10), 10);
}

TEST_F(OfferAllocatorTest, UnusedOffersPauseAnotherModelOnlyBriefly) {
  const ModelVersionId other_id{{1}};
  allocator_.set_demands(1, "other", {{other_id, {}}}, now_);
  allocator_.allocate_offers(other_id, load_, now_);
  now_ += 2s;  // Its attempt has lost the capacity to another version, and its client backs off.
  std::vector<uint32_t> offer_counts;
  for (size_t index = 0; index < 6; ++index) {
    allocator_.set_demands(1, "other", {{other_id, {}}}, now_);
    offer_counts.push_back(count_offers({{}}, 1)[0]);
    allocator_.allocate_offers(other_id, load_, now_);
  }
  EXPECT_THAT(offer_counts, ElementsAre(0, 0, 0, 1, 1, 1));
}

TEST_F(OfferAllocatorTest, EarlierDeadlineGoesBeforeAnOlderRequestAndAFloodGoesLast) {
  const Demand old_demand{Priority::kLive, 2min, {{10min}, 1}};
  EXPECT_THAT(count_offers({old_demand, {Priority::kLive, 1min, {{5min}, 1}}}, 20), ElementsAre(5, 15));
  EXPECT_THAT(count_offers({old_demand, {Priority::kLive, 0s, {{1min}, 1000}}}, 20), ElementsAre(16, 4));
}

TEST_F(OfferAllocatorTest, FloodYieldsItsTokensWhileABlockedModelHasAnOffer) {
  const ModelVersionId other_id{{1}};
  const auto must_flood_yield = [&] {
    allocator_.set_demands(0, "flood", {{{}, {}}}, now_);
    allocator_.set_demands(1, "other", {{other_id, {}}}, now_);
    allocator_.allocate_offers(other_id, load_, now_);
    const bool must_yield = allocator_.allocate_offers({}, load_, now_).yield_decision.must_yield("flood");
    allocator_.record_admission({}, "flood", now_);
    return must_yield;
  };
  load_.backlog = 2s;
  for (size_t index = 0; index < 20; ++index, now_ += kReportInterval) {
    EXPECT_FALSE(must_flood_yield());
  }
  load_.backlog = 0s;
  EXPECT_TRUE(must_flood_yield());
  allocator_.record_admission(other_id, "other", now_);
  EXPECT_FALSE(must_flood_yield());
}

TEST_F(OfferAllocatorTest, DemandOfASilentClientExpires) {
  count_offers({{}}, 1);
  EXPECT_EQ(allocator_.allocate_offers({}, load_, now_).get_count(1), 0);
  EXPECT_EQ(allocator_.allocate_offers({}, load_, now_ + kLagLimit).get_count(1), kUnlimitedOfferCount);
}

}  // namespace
}  // namespace twinfer::admission
