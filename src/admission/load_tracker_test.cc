#include "admission/load_tracker.h"

#include <gtest/gtest.h>

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;

TEST(DecisionTest, LiveScanNeedsATokenAndTimeAndBulkNeedsSpareCapacity) {
  PairLoad load{.idle_latency = 1s, .backlog = 1500ms, .slot_count = 5, .spare_slot_count = 2, .token_count = 1};
  EXPECT_EQ(decide_admission(load, {.age = 400ms}), Decision::kAdmitLive);
  EXPECT_EQ(decide_admission(load, {.age = 401ms}), Decision::kBacklog);
  EXPECT_EQ(decide_admission(load, {.is_bulk = true}), Decision::kBacklog);
  load.token_count = 0;
  EXPECT_EQ(decide_admission(load, {}), Decision::kNoToken);
  load.backlog = 1s;
  EXPECT_EQ(decide_admission(load, {}), Decision::kAdmitSpare);
  EXPECT_EQ(decide_admission(load, {.is_bulk = true}), Decision::kAdmitSpare);
}

TEST(DecisionTest, OnlyLiveScansUseTheReserveAndARefusalNamesTheResource) {
  const std::array expected{Decision::kNoBundle, Decision::kNoMemory, Decision::kScanLimit};
  for (size_t index = 0; index < expected.size(); ++index) {
    ResourceLevels levels{{{10, 16}, {10, 16}, {10, 16}}};
    levels[index].free_count = kStudyScanCount;
    PairLoad load{.running_count = 1, .token_count = 1};
    load.set_resources(levels);
    EXPECT_EQ(decide_admission(load, {}), Decision::kAdmitLive);
    EXPECT_EQ(decide_admission(load, {.is_bulk = true}), expected[index]);
    load.add_scans(kStudyScanCount);
    load.token_count = 1;
    EXPECT_EQ(decide_admission(load, {}), expected[index]);
  }
}

TEST(DecisionTest, SmallPoolAndIdlePairServeBulk) {
  for (const auto& [running_count, bundles] : {std::pair(1U, ResourceLevel{1, 2}), {1U, {3, 3}}, {0U, {1, 16}}}) {
    PairLoad load{.running_count = running_count};
    load.set_resources({bundles, {100, 100}, {100, 100}});
    EXPECT_EQ(decide_admission(load, {.is_bulk = true}), Decision::kAdmitSpare);
  }
}

// Scans advance evenly, the oldest first, on a link of `bytes_per_s_`.
class LoadTrackerTest : public ::testing::Test {
 protected:
  static constexpr Duration kStep = 20ms;

  void start_scans(size_t scan_count) {
    for (size_t index = 0; index < scan_count; ++index) {
      tracker_.start_scan(next_key_, cost_, now_);
      positions_[next_key_++] = 0;
    }
  }
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kStep;
      if (ping_interval_ && now_.time_since_epoch() % *ping_interval_ == 0s) {
        tracker_.record_ping(now_);
      }
      double free_fraction = bytes_per_s_ * to_seconds(kStep) / cost_.online_bytes;
      for (auto next = positions_.begin(); next != positions_.end();) {
        auto& [key, position] = *next++;
        const double advance = std::min(free_fraction, to_seconds(kStep) / to_seconds(latency_));
        free_fraction -= advance;
        position += advance;
        if (position >= 1 - 1e-9) {
          tracker_.finish_scan(key, now_);
          positions_.erase(ScanKey{key});
        }
      }
      tracker_.update_scans([&](ScanKey key) { return ScanProgress{positions_[key], positions_[key]}; }, now_);
    }
  }
  void measure_profile() {
    start_scans(1);
    run_for(latency_ + 100ms);
  }
  PairLoad get_load() const { return tracker_.get_load(cost_, now_); }

  LoadTracker tracker_{3s, 1000e6};
  ScanCost cost_{.online_bytes = 10e6};
  Duration latency_ = 1s;
  std::optional<Duration> ping_interval_;
  double bytes_per_s_ = 100e6;
  std::map<ScanKey, double> positions_;
  ScanKey next_key_ = 0;
  TimePoint now_;
};

TEST_F(LoadTrackerTest, ColdPairHasSpareCapacityForAboutOneStudy) {
  PairLoad load = get_load();
  load.spare_slot_count = 100;
  EXPECT_EQ(count_spare_scans(load), kStudyScanCount + 1);
}

TEST_F(LoadTrackerTest, ColdPairAssumesAtMostTheConfiguredRate) {
  cost_.online_bytes = 500e6;
  EXPECT_EQ(get_load().scan_time, 500ms);
  EXPECT_NEAR(to_seconds(LoadTracker(3s, 0).get_load(cost_, now_).scan_time), 0.1875, 1e-6);
}

TEST_F(LoadTrackerTest, ModelThatIsSlowerThanTheTargetGetsALongerOne) {
  latency_ = 10s;
  measure_profile();
  EXPECT_EQ(get_load().idle_latency, 10s);
  EXPECT_NEAR(to_seconds(get_load().target), 13, 1e-6);
}

TEST_F(LoadTrackerTest, RateFollowsASaturatedLinkUpAndDownAndStaysAtALowLoad) {
  measure_profile();
  for (const double bytes_per_s : {1000e6, 30e6, 100e6}) {
    bytes_per_s_ = bytes_per_s;
    for (int step = 0; step < 100; ++step) {
      start_scans(static_cast<size_t>(2 * bytes_per_s / cost_.online_bytes) -
                  std::min<size_t>(positions_.size(), 2 * bytes_per_s / cost_.online_bytes));
      run_for(400ms);
    }
    EXPECT_NEAR(cost_.online_bytes / to_seconds(get_load().scan_time) / bytes_per_s, 1, 0.1);
  }
  run_for(5s);
  const Duration scan_time = get_load().scan_time;
  for (int step = 0; step < 20; ++step) {
    measure_profile();
  }
  EXPECT_EQ(get_load().scan_time, scan_time);
}

TEST_F(LoadTrackerTest, LagBecomesAPenaltyThatDecays) {
  measure_profile();
  latency_ = 3s;
  start_scans(1);
  run_for(400ms);
  EXPECT_FALSE(tracker_.is_lagging(1));
  run_for(200ms);
  EXPECT_TRUE(tracker_.is_lagging(1));
  run_for(2400ms);
  EXPECT_NEAR(to_seconds(get_load().penalty), 2, 0.05);
  EXPECT_EQ(get_load().idle_latency, 1s);
  run_for(kPenaltyDecayTime);
  EXPECT_NEAR(to_seconds(get_load().penalty), 0.74, 0.02);
  run_for(kProfileLifetime - kPenaltyDecayTime);
  EXPECT_EQ(get_load().penalty, 0s);
  EXPECT_FALSE(get_load().is_profile_current);
}

TEST_F(LoadTrackerTest, PairWithSlowPingsHasAPenaltyWithoutAnyScanUntilItRecovers) {
  ping_interval_ = kStep;
  measure_profile();
  ping_interval_ = 3 * kStep;
  for (const Duration duration : {Duration(1s), Duration(10 * kProfileLifetime)}) {
    run_for(duration);
    EXPECT_NEAR(to_seconds(get_load().penalty), 2, 0.5);
  }
  ping_interval_ = kStep;
  run_for(4s);
  EXPECT_LT(get_load().penalty, kReportInterval);
}

TEST_F(LoadTrackerTest, LagThatThePingsExplainEndsWithTheirDelay) {
  ping_interval_ = kStep;
  measure_profile();
  ping_interval_ = 3 * kStep;
  latency_ = 3s;
  measure_profile();
  ping_interval_ = kStep;
  run_for(4s);
  EXPECT_LT(get_load().penalty, kReportInterval);
}

TEST_F(LoadTrackerTest, ProfileOfASlowPeriodCountsItsDelayOnceAndEndsWithIt) {
  ping_interval_ = kStep;
  run_for(1s);
  ping_interval_ = 2 * kStep;
  latency_ = 2s;
  measure_profile();
  EXPECT_TRUE(get_load().is_profile_current);
  EXPECT_LT(get_load().penalty, 2 * kReportInterval);
  ping_interval_ = kStep;
  run_for(2s);
  EXPECT_FALSE(get_load().is_profile_current);
}

TEST_F(LoadTrackerTest, RemainingTimeIncludesTheBacklogUntilTheScanHasWaitedForIt) {
  measure_profile();
  start_scans(1);
  const Duration backlog = get_load().backlog;
  start_scans(1);
  EXPECT_EQ(tracker_.get_remaining_time(2, now_), 1s + backlog);
  run_for(400ms);
  EXPECT_NEAR(to_seconds(tracker_.get_remaining_time(1, now_)), 0.6, 0.03);
  bytes_per_s_ = 0;
  run_for(backlog + 100ms);
  EXPECT_NEAR(to_seconds(tracker_.get_remaining_time(2, now_)), 0.6, 0.03);
}

TEST_F(LoadTrackerTest, SlowScanLagsOnlyIfANewAttemptWouldFinishFirst) {
  measure_profile();
  latency_ = 2s;
  start_scans(1);
  run_for(1500ms);
  EXPECT_GT(get_load().penalty, 2 * kLagLimit);
  EXPECT_FALSE(tracker_.is_lagging(1));
  bytes_per_s_ = 0;
  run_for(kLagLimit);
  EXPECT_TRUE(tracker_.is_lagging(1));
}

// A client may find spare capacity for a second attempt only later, when that would lose.
TEST_F(LoadTrackerTest, ScanStopsLaggingOnceItWouldFinishBeforeANewAttempt) {
  measure_profile();
  latency_ = 10s;
  start_scans(1);
  run_for(600ms);
  EXPECT_TRUE(tracker_.is_lagging(1));
  latency_ = 1s;
  run_for(kLagLimit);
  EXPECT_FALSE(tracker_.is_lagging(1));
  latency_ = 10s;
  run_for(2 * kLagLimit);
  EXPECT_TRUE(tracker_.is_lagging(1));
  run_for(5s);
  EXPECT_FALSE(tracker_.is_lagging(1));
}

TEST_F(LoadTrackerTest, FirstScanOfANewVersionCanLagButGivesNoPenalty) {
  measure_profile();
  cost_.version_id.bytes[0] = 1;
  latency_ = 10s;
  start_scans(1);
  run_for(400ms);
  EXPECT_TRUE(tracker_.is_lagging(1));
  EXPECT_EQ(get_load().penalty, 0s);
}

TEST_F(LoadTrackerTest, PauseOfTheLeaderIsNoLag) {
  measure_profile();
  start_scans(1);
  now_ += 4s;
  run_for(2s);
  EXPECT_EQ(get_load().penalty, 0s);
}

TEST_F(LoadTrackerTest, InterruptionRemovesThePenaltyOfItsOwnStop) {
  measure_profile();
  bytes_per_s_ = 0;
  start_scans(1);
  run_for(500ms);
  EXPECT_GT(get_load().penalty, kLagLimit);
  tracker_.record_interruption();
  EXPECT_EQ(get_load().penalty, 0s);
}

TEST_F(LoadTrackerTest, SlowModelAddsNoBacklogForAFastOne) {
  measure_profile();
  const ScanCost fast_cost = cost_;
  cost_.version_id.bytes[0] = 1;
  latency_ = 10s;
  measure_profile();
  start_scans(5);
  EXPECT_GT(get_load().backlog, 0s);
  EXPECT_EQ(tracker_.get_load(fast_cost, now_).backlog, 0s);
}

TEST_F(LoadTrackerTest, LiveScansOnSpareCapacityUseUpTheTokensAndBulkScansDoNot) {
  measure_profile();
  for (int index = 0; index < 20; ++index, now_ += 2 * get_load().scan_time) {
    tracker_.record_decision("flood", {}, Decision::kAdmitSpare, cost_, now_);
    tracker_.record_decision("backfill", {.is_bulk = true}, Decision::kAdmitSpare, cost_, now_);
  }
  EXPECT_EQ(tracker_.count_tokens("flood", now_), 0);
  EXPECT_EQ(tracker_.count_tokens("backfill", now_), kStudyScanCount);
}

TEST_F(LoadTrackerTest, InAShortageASlowerModelsTokensReturnOnlyWithItsOwnAdmissions) {
  ScanCost slower_cost = cost_;
  slower_cost.is_slower = true;
  for (uint32_t index = 0; index < kStudyScanCount; ++index) {
    tracker_.record_decision("flood", {}, Decision::kAdmitLive, slower_cost, now_);
  }
  tracker_.record_decision("flood", {.is_bulk = true}, Decision::kNoBundle, slower_cost, now_);
  EXPECT_EQ(tracker_.count_tokens("flood", now_), kStudyScanCount);
  for (ScanKey key = 0; key < 8; ++key) {
    tracker_.start_scan(key, key < 4 ? cost_ : slower_cost, now_);
    EXPECT_EQ(tracker_.count_tokens("flood", now_, /*is_slower=*/true), key < 7 ? 0 : 1);
  }
}

TEST_F(LoadTrackerTest, TokensReturnAtAQuarterOfTheRateOrAtAnEqualPartOfIt) {
  measure_profile();
  const Duration scan_time = get_load().scan_time;
  for (uint32_t index = 0; index < kStudyScanCount; ++index) {
    EXPECT_EQ(tracker_.count_tokens("first", now_ + 1us), kStudyScanCount - index);
    tracker_.record_decision("first", {}, Decision::kAdmitLive, cost_, now_);
  }
  EXPECT_EQ(tracker_.count_tokens("first", now_ + 3 * scan_time), 0);
  EXPECT_EQ(tracker_.count_tokens("first", now_ + 4 * scan_time + 1ms), 1);
  for (int index = 2; index <= 10; ++index) {
    tracker_.record_decision(std::to_string(index), {}, Decision::kBacklog, cost_, now_);
  }
  EXPECT_EQ(tracker_.count_tokens("first", now_ + 9 * scan_time), 0);
  EXPECT_EQ(tracker_.count_tokens("first", now_ + 10 * scan_time + 1ms), 1);
}

}  // namespace
}  // namespace twinfer::admission
