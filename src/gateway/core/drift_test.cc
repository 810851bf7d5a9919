#include "gateway/core/drift.h"

#include <gmock/gmock.h>

#include <random>

#include "model/testing/test_models.h"

namespace twinfer::gateway {
namespace {

constexpr uint32_t kToday = 20'000;

class DriftTest : public ::testing::Test {
 protected:
  // Logits from a normal distribution with the deviation 2.
  void add_day(const std::string& device_name, uint32_t age, size_t scan_count, double mean = -3,
               bool is_backfill = false) {
    wire::StatisticsGroup& group = groups_.emplace_back();
    group.mutable_key()->set_day(kToday - age);
    group.mutable_key()->set_device_name(device_name);
    group.mutable_key()->set_is_backfill(is_backfill);
    auto& counts = *group.add_labels()->mutable_score_counts();
    counts.Resize(kScoreBinCount, 0);
    std::normal_distribution<double> distribution(mean, 2);
    for (size_t index = 0; index < scan_count; ++index) {
      ++counts[std::clamp(int(std::floor(distribution(random_))) + 10, 0, 19)];
    }
  }

  std::vector<std::string> list_shifted_devices() {
    std::vector<std::string> names;
    for (const ScoreComparison& comparison : compare_scores(groups_, kToday)) {
      names.insert(names.end(), comparison.is_shifted() ? 1 : 0, comparison.key.device_name());
    }
    return names;
  }

  std::mt19937_64 random_{1};
  std::vector<wire::StatisticsGroup> groups_;
};

TEST_F(DriftTest, FlagsTodaysShiftOfABusyDeviceAndNoneOfAThousandUnchangedOnes) {
  for (size_t index = 0; index <= 1000; ++index) {
    const double mean = -5 + double(index % 5);  // Each device has its own patients.
    add_day(std::to_string(index), 30, 500, mean, /*is_backfill=*/true);
    for (uint32_t age = kRecentDayCount; age-- > 0;) {
      add_day(std::to_string(index), age, index % 10 == 0 ? 500 : 20, mean + (index == 0 && age == 0 ? 1.2 : 0));
    }
  }
  EXPECT_THAT(list_shifted_devices(), ::testing::ElementsAre("0"));
}

TEST_F(DriftTest, SmallChangeOfVeryManyScansIsNoShift) {
  add_day("device", 30, 100'000, -3, /*is_backfill=*/true);
  add_day("device", 0, 100'000, -2.7);
  EXPECT_THAT(list_shifted_devices(), ::testing::IsEmpty());
}

TEST_F(DriftTest, BaselineWithoutAStudyIsTheFirstDaysAndDoesNotFollowASlowDrift) {
  for (uint32_t age = 200; age-- > 0;) {
    add_day("device", age, 100, -3 - 0.006 * age);
  }
  EXPECT_THAT(list_shifted_devices(), ::testing::ElementsAre("device"));
}

TEST_F(DriftTest, DeviceIsSilentOnceItsPauseExceedsItsEarlierOnes) {
  for (uint32_t age = 28; age > 0; --age) {
    add_day("daily", age, 1);
    add_day("archive", age, 1, -3, /*is_backfill=*/true);
    if (age % 7 < 6 && age % 7 > 0) {
      add_day("weekdays", age, 1);
    }
  }
  add_day("new", 1, 1);
  const auto list_names = [&](uint32_t day) {
    std::vector<std::string> names;
    std::ranges::transform(find_silent_devices(groups_, day), std::back_inserter(names), &SilentDevice::device_name);
    return names;
  };
  EXPECT_THAT(list_names(kToday), ::testing::IsEmpty());
  EXPECT_THAT(list_names(kToday + 2), ::testing::ElementsAre("daily"));
  EXPECT_THAT(list_names(kToday + 3), ::testing::ElementsAre("daily", "weekdays"));
  EXPECT_THAT(list_names(kToday + 40), ::testing::IsEmpty());
}

// The database and its traffic show a document's size.
TEST(StatisticsRecorderTest, SizeOfTheCountsDoesNotDependOnTheResult) {
  auto version = std::make_shared<model::ModelVersion>();
  version->manifest = model::testing::build_tiny_model(1).manifest;
  version->manifest.outputs[0].activation = model::OutputActivation::kSigmoid;
  version->manifest.thresholds.assign(version->manifest.labels.size(), 0.5);
  std::set<std::string> contents;
  std::set<size_t> sizes;
  for (const int64_t logit : {-1'000'000, 0, 1'000'000}) {
    StatisticsRecorder recorder;
    recorder.count_outcome({.version = version,
                            .state = RequestState::kSucceeded,
                            .logits_fixed_point = std::vector(logit == 0 ? 0 : version->manifest.labels.size(), logit),
                            .is_out_of_range = logit == 0});
    sizes.insert(contents.insert(recorder.take_groups().at(0).SerializeAsString()).first->size());
  }
  EXPECT_EQ(contents.size(), 3);
  EXPECT_EQ(sizes.size(), 1);
}

}  // namespace
}  // namespace twinfer::gateway
