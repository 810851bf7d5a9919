#include "gateway/delivery/exposure_search.h"

#include <gtest/gtest.h>

namespace twinfer::gateway {
namespace {

constexpr TimePoint kFirstFailureTime{};
constexpr TimePoint kRefusalTime = kFirstFailureTime + SearchFailures::kMinRefusalDuration;

TEST(SearchFailuresTest, LastingFailureIsARefusalOfEverySearchUntilASuccess) {
  SearchFailures failures;
  EXPECT_FALSE(failures.record_failure("first", kFirstFailureTime));
  EXPECT_FALSE(failures.record_failure("first", kRefusalTime - Duration(1)));
  EXPECT_TRUE(failures.record_failure("second", kRefusalTime));
  failures.record_success("first");
  EXPECT_FALSE(failures.record_failure("first", kRefusalTime));
}

TEST(SearchFailuresTest, OtherSuccessesDoNotDeferOneSearchWithoutEnd) {
  SearchFailures failures;
  EXPECT_FALSE(failures.record_failure("failing", kFirstFailureTime));
  failures.record_success("other");
  EXPECT_TRUE(failures.record_failure("failing", kRefusalTime));
  EXPECT_FALSE(failures.record_failure("other", kRefusalTime));
}

}  // namespace
}  // namespace twinfer::gateway
