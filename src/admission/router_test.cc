#include "admission/router.h"

#include <gmock/gmock.h>

#include "base/testing/seeded_random.h"

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr PairLoad kIdleLoad{.idle_latency = 1s,
                             .is_profile_current = true,
                             .scan_time = 200ms,
                             .slot_count = 16,
                             .spare_slot_count = 13,
                             .token_count = kStudyScanCount};

class RouterTest : public ::testing::Test, private Router::Fleet {
 protected:
  RouterTest() : router_(*this, random_) {}

  void add_request(RequestKey key, Priority priority = Priority::kLive, Duration age = {}, Duration deadline = 24h) {
    router_.add_request(key, {}, priority, now_ - age, now_ - age + deadline);
  }
  // Each call has a new report.
  void route_after(Duration delay) { router_.route_requests(now_ += delay); }

  std::vector<PairLoad> loads_;
  std::map<PairId, AttemptHealth> healths_;
  // Of the attempts.
  std::vector<RequestKey> keys_;
  std::vector<PairId> pair_ids_;
  std::vector<bool> bulk_flags_;
  TimePoint now_{1h};
  twinfer::testing::SeededRandom random_{1};
  Router router_;

 private:
  std::vector<PairState> list_pairs(ModelVersionId /*version_id*/) const override {
    std::vector<PairState> pairs;
    pairs.reserve(loads_.size());
    for (PairId id = 0; id < loads_.size(); ++id) {
      pairs.push_back({id, now_, loads_[id]});
    }
    return pairs;
  }
  bool is_eligible(RequestKey /*key*/, PairId /*pair_id*/) const override { return true; }
  AttemptHealth get_health(RequestKey /*key*/, PairId pair_id) const override {
    return healths_.contains(pair_id) ? healths_.at(pair_id) : AttemptHealth::kNormal;
  }
  void start_attempt(RequestKey key, PairId pair_id, const AttemptClass& attempt) override {
    keys_.push_back(key);
    pair_ids_.push_back(pair_id);
    bulk_flags_.push_back(attempt.is_bulk);
  }
};

TEST_F(RouterTest, RoutesToTheLowestCostAndCountsItsOwnAttempts) {
  loads_.assign(3, kIdleLoad);
  loads_[0].penalty = 1s;
  loads_[1].backlog = 300ms;
  for (RequestKey key = 0; key < 4; ++key) {
    add_request(key);
    route_after(1ms);
  }
  EXPECT_THAT(pair_ids_, ElementsAre(2, 2, 1, 2));
}

TEST_F(RouterTest, AnEmptyPoolCostsAsMuchAsTheSpareBacklog) {
  loads_.assign(4, kIdleLoad);
  loads_[0].pool_deficit = 0.45;
  loads_[1].pool_deficit = 0.9;
  loads_[2].pool_deficit = 0.1;
  loads_[3].backlog = 150ms;
  for (RequestKey key = 0; key < 5; ++key) {
    add_request(key);
    route_after(1ms);
  }
  EXPECT_THAT(pair_ids_, ElementsAre(2, 3, 2, 3, 0));
}

TEST_F(RouterTest, SpareCapacityGoesToUrgentThenLateLiveThenBackfill) {
  loads_ = {kIdleLoad};
  loads_[0].scan_time = 1ms;
  add_request(0, Priority::kBackfill, 10min);
  add_request(1, Priority::kLive, 4min);
  add_request(2, Priority::kLive, 5min);
  add_request(3, Priority::kLive, 4s);
  add_request(4, Priority::kUrgent, 1min);
  add_request(5, Priority::kLive);
  route_after(0s);
  EXPECT_THAT(keys_, ElementsAre(5, 4, 3, 2, 1, 0));
  EXPECT_THAT(bulk_flags_, ElementsAre(false, true, true, true, true, true));
}

TEST_F(RouterTest, RequestNearItsDeadlineTakesTheTokenOfANewerOneOfItsPriority) {
  loads_ = {kIdleLoad};
  loads_[0].spare_slot_count = 0;
  add_request(0, Priority::kBackfill, 29s, 30s);
  add_request(1, Priority::kLive, 28s, 30s);
  add_request(2, Priority::kLive, 4s, 30s);
  loads_[0].token_count = 0;
  route_after(0s);
  add_request(3);
  add_request(4, Priority::kUrgent);
  loads_[0].token_count = 3;
  route_after(100ms);
  EXPECT_THAT(keys_, ElementsAre(4, 1));
  EXPECT_THAT(bulk_flags_, ElementsAre(false, false));
}

TEST_F(RouterTest, OnlyLiveScansThatCanWaitYield) {
  loads_ = {kIdleLoad};
  loads_[0].must_yield = true;
  add_request(0);
  add_request(1, Priority::kUrgent);
  add_request(2, Priority::kLive, 0s, 3s);
  route_after(0s);
  EXPECT_THAT(keys_, ElementsAre(1, 2));
  loads_[0].must_yield = false;
  route_after(100ms);
  EXPECT_THAT(keys_, ElementsAre(1, 2, 0));
}

TEST_F(RouterTest, NewScanUsesAPairAtWhichItNeedNotYield) {
  loads_.assign(2, kIdleLoad);
  loads_[0].must_yield = true;
  loads_[1].backlog = 500ms;
  add_request(0, Priority::kLive, 1min);
  add_request(1);
  route_after(0s);
  EXPECT_THAT(keys_, ElementsAre(1, 0));
  EXPECT_THAT(pair_ids_, ElementsAre(1, 0));
}

TEST_F(RouterTest, YieldingClientServesTheEarliestDeadlineFirst) {
  loads_ = {kIdleLoad};
  loads_[0].scan_time = 1ms;
  loads_[0].must_yield = true;
  add_request(0, Priority::kLive, 1min, 10min);
  add_request(1, Priority::kLive, 4s, 10min);
  add_request(2, Priority::kLive, 4s, 10s);
  route_after(0s);
  EXPECT_THAT(keys_, ElementsAre(2, 0, 1));
}

TEST_F(RouterTest, BacklogThatIsFarFromItsDeadlineHoldsNoNewScan) {
  loads_ = {kIdleLoad};
  loads_[0].offer_count = 0;
  add_request(0, Priority::kLive, 1min, 10min);
  route_after(100ms);
  add_request(1);
  route_after(100ms);
  EXPECT_THAT(keys_, ElementsAre(1));
}

TEST_F(RouterTest, DemandDividesTheLateRequestsAmongThePairs) {
  loads_.assign(4, {});
  for (RequestKey key = 0; key < 2 * kMaxDeadlineGroupCount; ++key) {
    add_request(key, Priority::kLive, 1min, 2min + key * 1s);
  }
  add_request(100, Priority::kBackfill, 1min, 61s);
  route_after(0s);
  route_after(0s);
  const LateRequests requests = router_.find_demands(0, now_).at({}).late_requests;
  ASSERT_EQ(requests.deadlines.size(), kMaxDeadlineGroupCount);
  EXPECT_EQ(requests.deadlines.front(), 60s);
  EXPECT_EQ(requests.deadlines.back(), 90s);
  EXPECT_EQ(requests.group_scan_count, 0.5);
}

TEST_F(RouterTest, DemandReportsAnExpiryUnlessAnOutageHasCausedIt) {
  add_request(0, Priority::kLive, 20s, 20400ms);
  route_after(0s);
  loads_ = {{}};
  route_after(200ms);
  EXPECT_EQ(router_.find_demands(0, now_).at({}).late_requests.expiring_age, 0s);
  add_request(2, Priority::kLive, 0s, 500ms);
  loads_[0].target = 100ms;
  route_after(200ms);
  route_after(100ms);
  EXPECT_EQ(router_.find_demands(0, now_).at({}).late_requests.expiring_age, 300ms);
}

TEST_F(RouterTest, OverloadedClientsNewScansPassItsDueRequests) {
  loads_ = {kIdleLoad};
  loads_[0].spare_slot_count = 0;
  loads_[0].is_overloaded = true;
  add_request(0, Priority::kLive, 29s, 30s);
  route_after(0s);
  add_request(1);
  route_after(100ms);
  EXPECT_THAT(keys_, ElementsAre(1));
}

// The pair admits one scan per 200 ms, and each result causes a new request, as in a closed loop.
TEST_F(RouterTest, LateRequestStartsWithinAMinuteBesideItsClientsNewerOnes) {
  loads_ = {kIdleLoad};
  loads_[0].slot_count = loads_[0].spare_slot_count = 1;
  add_request(0, Priority::kLive, 4s);
  for (RequestKey key = 1; key <= 300; ++key) {
    keys_.clear();
    if (key % 150 == 0) {  // A gateway submits a request again every 30 s.
      router_.remove_request(0);
      add_request(0, Priority::kLive, 4s + key * 200ms);
    }
    add_request(key);
    route_after(200ms);
    if (keys_.at(0) == 0) {
      return;
    }
    if (keys_.size() > 1) {  // A probe.
      router_.end_attempt(0, 0, /*is_refused=*/true, now_);
    }
    router_.remove_request(key);
  }
  FAIL() << "300 newer requests started first";
}

TEST_F(RouterTest, BulkWaitsWhileOnlyLiveScansFit) {
  loads_ = {kIdleLoad};
  loads_[0].backlog = 1500ms;
  add_request(0, Priority::kBackfill);
  add_request(1);
  route_after(0s);
  EXPECT_THAT(keys_, ElementsAre(1));
  EXPECT_EQ(router_.predict_refusal(0), Decision::kBacklog);
}

TEST_F(RouterTest, LagGivesOneSecondAttemptAndAStallAnother) {
  loads_.assign(4, kIdleLoad);
  add_request(0);
  route_after(0s);
  for (int round = 0; round < 3; ++round) {
    healths_[pair_ids_.back()] = AttemptHealth::kLagging;
    route_after(100ms);
  }
  ASSERT_EQ(pair_ids_.size(), 2);
  healths_[pair_ids_[0]] = AttemptHealth::kStalled;
  route_after(100ms);
  EXPECT_EQ(std::set(pair_ids_.begin(), pair_ids_.end()).size(), 3);
}

TEST_F(RouterTest, RefusedPairIsUsedOnlyAfterItsNextReport) {
  loads_ = {kIdleLoad};
  add_request(0);
  route_after(0s);
  router_.end_attempt(0, 0, /*is_refused=*/true, now_);
  route_after(0s);
  EXPECT_EQ(keys_.size(), 1);
  route_after(100ms);
  EXPECT_EQ(keys_.size(), 2);
}

TEST_F(RouterTest, FailoverStaysLive) {
  loads_ = {kIdleLoad};
  add_request(0);
  route_after(0s);
  router_.end_attempt(0, 0, /*is_refused=*/false, now_ += 5s);
  route_after(100ms);
  EXPECT_THAT(bulk_flags_, ElementsAre(false, false));
}

TEST_F(RouterTest, LateRequestStatesItsDemandAndWaitsForAnOffer) {
  loads_ = {kIdleLoad};
  loads_[0].offer_count = 0;
  add_request(0, Priority::kBackfill, 10min);
  add_request(1, Priority::kLive, 1min);
  route_after(0s);
  EXPECT_TRUE(keys_.empty());
  EXPECT_THAT(router_.find_demands(0, now_).at({}), ::testing::FieldsAre(Priority::kLive, 1min, ::testing::_));
  loads_[0].offer_count = 1;
  route_after(100ms);
  EXPECT_THAT(keys_, ElementsAre(1));
  EXPECT_EQ(router_.find_demands(0, now_).at({}).priority, Priority::kBackfill);
}

TEST_F(RouterTest, StalledBulkAttemptIsADemandAtTheOtherPairs) {
  loads_.assign(2, kIdleLoad);
  loads_[1].offer_count = 0;
  add_request(0, Priority::kBackfill);
  route_after(0s);
  EXPECT_TRUE(router_.find_demands(1, now_).empty());
  healths_[0] = AttemptHealth::kStalled;
  route_after(100ms);
  EXPECT_TRUE(router_.find_demands(0, now_).empty());
  EXPECT_EQ(router_.find_demands(1, now_).size(), 1);
}

TEST_F(RouterTest, LaggingScanGetsASecondAttemptOnlyOnSpareCapacity) {
  loads_.assign(2, kIdleLoad);
  loads_[1].backlog = 100ms;
  add_request(0);
  route_after(0s);
  healths_[0] = AttemptHealth::kLagging;
  loads_[1].spare_slot_count = 0;
  route_after(100ms);
  EXPECT_THAT(pair_ids_, ElementsAre(0));
  loads_[1] = kIdleLoad;
  route_after(100ms);
  EXPECT_THAT(pair_ids_, ElementsAre(0, 1));
}

TEST(SubsetTest, PairWithoutCapacityLeavesBeforeASlowOne) {
  std::vector<PairState> pairs(3, {.load = kIdleLoad});
  twinfer::testing::SeededRandom random(1);
  pairs[0].load->penalty = 2s;
  pairs[1].load->add_scans(16);
  pairs[1].load->backlog = 0s;
  EXPECT_EQ(find_costliest_pair(
                pairs, [](size_t) { return true; }, random),
            1);
  EXPECT_EQ(find_costliest_pair(
                pairs, [](size_t index) { return index != 1; }, random),
            0);
}

TEST(SubsetTest, EachOfEqualPairsCanLeave) {
  const std::vector<PairState> pairs(4, {.load = kIdleLoad});
  twinfer::testing::SeededRandom random(1);
  std::set<std::optional<size_t>> indices;
  for (int count = 0; count < 100; ++count) {
    indices.insert(find_costliest_pair(
        pairs, [](size_t) { return true; }, random));
  }
  EXPECT_EQ(indices.size(), pairs.size());
}

}  // namespace
}  // namespace twinfer::admission
