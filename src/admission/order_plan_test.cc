#include "admission/order_plan.h"

#include <gmock/gmock.h>

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr PoolState kPool{.configured_slot_count = 16, .max_bytes = 1000};

std::vector<size_t> get_targets(const std::vector<VersionSupply>& versions, const PoolState& pool = kPool) {
  std::vector<size_t> counts;
  std::ranges::transform(plan_orders(versions, pool), std::back_inserter(counts), &OrderPlan::target_slot_count);
  return counts;
}

OrderPlan plan_version(const VersionSupply& version) { return plan_orders({&version, 1}, kPool).front(); }

TEST(OrderPlanTest, PoolIsDividedByDemandAndElseAmongTheActiveVersions) {
  EXPECT_THAT(get_targets({{.attempt_fraction = 0.75}, {.state = VersionState::kStandby, .attempt_fraction = 0.25}}),
              ElementsAre(12, 4));
  EXPECT_THAT(get_targets({{.attempt_fraction = 0.5}, {}}), ElementsAre(12, 4));
  EXPECT_THAT(get_targets({{}, {}, {VersionState::kStandby}, {VersionState::kRetired}}), ElementsAre(8, 8, 2, 0));
  EXPECT_THAT(get_targets({{VersionState::kStandby}}), ElementsAre(16));
}

TEST(OrderPlanTest, OneStudyMovesNoTarget) {
  EXPECT_THAT(get_targets({{.demand_scans_per_s = 0.6}, {}}, {16, 1000, 0.6}), ElementsAre(8, 8));
}

TEST(OrderPlanTest, RareVersionKeepsAStudyAndOneSecondOfItsDemand) {
  EXPECT_THAT(get_targets({{.attempt_fraction = 1}, {}}), ElementsAre(16, 3));
  EXPECT_THAT(get_targets({{.attempt_fraction = 1}, {.demand_scans_per_s = 5}}, {16, 1000, 5}), ElementsAre(16, 8));
}

TEST(OrderPlanTest, TriplesAreDividedByDemandWithinTheirMemory) {
  const auto get_triple_targets = [](const std::vector<VersionSupply>& versions) {
    std::vector<size_t> counts;
    std::ranges::transform(plan_orders(versions, {16, 1000, 0, 32}), std::back_inserter(counts),
                           &OrderPlan::target_triple_count);
    return counts;
  };
  EXPECT_THAT(get_triple_targets({{.triple_bytes = 1}, {.triple_bytes = 1}}), ElementsAre(16, 16));
  EXPECT_THAT(get_triple_targets({{.triple_bytes = 100}, {.state = VersionState::kStandby, .triple_bytes = 1}}),
              ElementsAre(5, 0));
  EXPECT_THAT(get_triple_targets({{}}), ElementsAre(0));
}

TEST(OrderPlanTest, GenerationTrafficBoundsAPoolWithoutDealers) {
  const auto get_counts = [](size_t transfer_mb, size_t triple_bytes) {
    const VersionSupply version{.triple_bytes = triple_bytes, .transfer_bytes = transfer_mb * 1'000'000};
    const OrderPlan plan = plan_orders({&version, 1}, {48, 1000, 0, 96}).front();
    return std::array{plan.target_slot_count, plan.target_triple_count};
  };
  EXPECT_THAT(get_counts(16, 1), ElementsAre(48, 96));  // ResNet-18.
  EXPECT_THAT(get_counts(58, 1), ElementsAre(48, 20));
  EXPECT_THAT(get_counts(448, 1), ElementsAre(8, 0));  // ViT-S.
  EXPECT_THAT(get_counts(5000, 1), ElementsAre(kStudyScanCount, 0));
  EXPECT_THAT(get_counts(448, 0), ElementsAre(48, 0));
}

TEST(OrderPlanTest, PoolGrowsWithTheConsumptionWithinItsMemory) {
  const PoolState busy_pool{16, 1000, 40};
  EXPECT_THAT(get_targets({{}}, busy_pool), ElementsAre(40));
  EXPECT_THAT(get_targets({{.slot_bytes = 200}}, busy_pool), ElementsAre(5));
  EXPECT_THAT(get_targets({{.slot_bytes = 2000}}, busy_pool), ElementsAre(1));
}

TEST(OrderPlanTest, ActivatingVersionGetsAStudyAndOneSecondOfConsumption) {
  EXPECT_THAT(get_targets({{.demand_scans_per_s = 4}, {VersionState::kActivating}}, {16, 1000, 4}), ElementsAre(8, 7));
}

TEST(OrderPlanTest, RunningScansDeferAtMostHalfOfTheOrders) {
  EXPECT_EQ(plan_version({.running_bundle_count = 4}).orderable_slot_count, 16);
  EXPECT_EQ(plan_version({.running_bundle_count = 7}).orderable_slot_count, 13);
  EXPECT_EQ(plan_version({.running_bundle_count = 30}).orderable_slot_count, 8);
}

TEST(OrderPlanTest, RefillGetsFasterAsThePoolDrains) {
  VersionSupply version{.demand_scans_per_s = 0.95, .transfer_bytes = 50'000'000};
  for (const auto& [usable_count, expected_s] : {std::pair(15, 2.0), {10, 1.0}, {9, 0.0}, {0, 0.0}}) {
    version.usable_count = usable_count;
    EXPECT_NEAR(to_seconds(plan_version(version).pacing_duration), expected_s, 1e-6);
  }
}

TEST(OrderPlanTest, PrefillAheadOfAnyDemandIsAlwaysSlow) {
  for (const VersionState state : {VersionState::kStandby, VersionState::kActivating}) {
    const OrderPlan plan = plan_version({.state = state, .transfer_bytes = 50'000'000});
    EXPECT_EQ(plan.pacing_duration, 2s);
    EXPECT_FALSE(plan.mask_delay_per_order.has_value());
  }
}

}  // namespace
}  // namespace twinfer::admission
