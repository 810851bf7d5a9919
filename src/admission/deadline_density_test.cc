#include "admission/deadline_density.h"

#include <gmock/gmock.h>

namespace twinfer::admission {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

// The pair starts 10 scans/s, so 200 until one target before kDeadline.
class DeadlineMonitorTest : public ::testing::Test {
 protected:
  static constexpr Duration kDeadline = 23s;

  YieldDecision run_reports(Duration duration) {
    LateRequestsByHospital late_requests;
    for (const auto& [name, requests] : requests_) {
      late_requests[name] = {&requests};
    }
    YieldDecision decision;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      monitor_.record_admission(served_name_, now_ += admission_interval_);
      decision = monitor_.decide_yielding(late_requests, {.scan_time = 100ms}, now_);
    }
    return decision;
  }
  std::vector<std::string> list_yielding_hospitals() {
    const YieldDecision decision = run_reports(10s);
    std::vector<std::string> names{"a", "b", "idle"};
    std::erase_if(names, [&](const std::string& name) { return !decision.must_yield(name); });
    return names;
  }

  std::map<std::string, LateRequests> requests_;
  std::string served_name_ = "other";
  Duration admission_interval_ = 100ms;
  TimePoint now_;
  DeadlineMonitor monitor_{now_};
};

TEST_F(DeadlineMonitorTest, NewScansPassUntilTheLateRequestsNeedMostOfThePair) {
  requests_ = {{"a", {{kDeadline}, 60}}, {"b", {{kDeadline}, 55}}};
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre());
  requests_["b"].group_scan_count = 65;
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a", "b", "idle"));
}

TEST_F(DeadlineMonitorTest, CapacityIsTheRateOfTheAdmissions) {
  requests_ = {{"a", {{kDeadline}, 40}}, {"b", {{kDeadline}, 40}}};
  admission_interval_ = 200ms;
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a", "b", "idle"));
}

TEST_F(DeadlineMonitorTest, HospitalThatHasItsShareDelaysOnlyItself) {
  requests_ = {{"a", {{kDeadline}, 180}}, {"b", {{kDeadline}, 20}}};
  served_name_ = "a";
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a"));
}

TEST_F(DeadlineMonitorTest, FloodDelaysOnlyItself) {
  requests_ = {{"a", {{1s, kDeadline}, 200}}, {"b", {{kDeadline}, 20}}};
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a"));
}

TEST_F(DeadlineMonitorTest, OverloadedHospitalYieldsOnlyToOthersAndBeforeThem) {
  requests_ = {{"a", {{0s, kDeadline}, 50, /*expiring_age=*/24s}}};
  served_name_ = "a";
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre());
  requests_["b"] = {{kDeadline}, 100};
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a"));
}

TEST_F(DeadlineMonitorTest, DueRequestCountsInFullAtEachPair) {
  requests_ = {{"a", {{2500ms}, 0.25}}};
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre());
  requests_["a"].deadlines = {1s};
  EXPECT_THAT(list_yielding_hospitals(), ElementsAre("a", "b", "idle"));
}

TEST_F(DeadlineMonitorTest, OnlyLastingExpiriesWithinAShareAreAnOverloadOfThePair) {
  requests_ = {{"a", {{0s, kDeadline}, 50, /*expiring_age=*/24s}}};
  EXPECT_FALSE(run_reports(5s).is_overloaded("a"));
  const YieldDecision decision = run_reports(2s);
  EXPECT_TRUE(decision.is_overloaded("a"));
  EXPECT_FALSE(decision.is_overloaded("idle"));
  requests_["a"].group_scan_count = 5;
  EXPECT_TRUE(run_reports(7s).is_overloaded("idle"));
  requests_["a"].expiring_age = {};
  EXPECT_FALSE(run_reports(25s).is_overloaded("a"));
}

TEST_F(DeadlineMonitorTest, ShortDeadlinesBeyondTheCapacityAreAnOverloadBeforeAnyExpiry) {
  for (const char* name : {"a", "b", "c", "d"}) {
    requests_[name] = {{10s}, 24};
  }
  EXPECT_FALSE(run_reports(5s).is_pair_overloaded);
  requests_["e"] = {{10s}, 24};
  EXPECT_TRUE(run_reports(100ms).is_pair_overloaded);
}

}  // namespace
}  // namespace twinfer::admission
