#include "ot/parameter_choice.h"

#include <gmock/gmock.h>

namespace twinfer::ot {
namespace {

TEST(ParameterChoiceTest, TheTableShrinksOnlyWhileTheCoresLimitTheServer) {
  constexpr std::array kTimesNs{10.0, 7.5, 5.0, 4.0};
  const auto choose_name = [&](size_t core_count, double link_mbit_s) {
    return choose_parameters(kTimesNs, core_count, link_mbit_s).name;
  };
  EXPECT_EQ(choose_name(4, 100), "ferret_b12");
  EXPECT_EQ(choose_name(8, 1000), "ferret_b12");
  EXPECT_EQ(choose_name(4, 1000), "ferret_b12");
  EXPECT_EQ(choose_name(14, 5000), "ferret_b11");
  EXPECT_EQ(choose_name(3, 1000), "ferret_b11");
  EXPECT_EQ(choose_name(10, 5000), "ferret_b10");
  EXPECT_EQ(choose_name(4, 10000), "ferret_b9");
}

TEST(ParameterChoiceTest, ALargeCacheKeepsTheSetWithTheLeastTraffic) {
  EXPECT_EQ(choose_parameters(std::array{4.0, 4.0, 4.1, 4.2}, 4, 10000).name, "ferret_b12");
}

TEST(ParameterChoiceTest, AnAlmostEqualRateTakesTheSetWithLessTraffic) {
  EXPECT_EQ(choose_parameters(std::array{30.0, 20.0, 10.8, 10.0}, 4, 10000).name, "ferret_b10");
  EXPECT_EQ(choose_parameters(std::array{30.0, 20.0, 11.2, 10.0}, 4, 10000).name, "ferret_b9");
}

TEST(ParameterChoiceTest, EverySetHasATime) {
  EXPECT_THAT(measure_ot_times(2), ::testing::AllOf(::testing::SizeIs(4), ::testing::Each(::testing::Gt(0))));
}

}  // namespace
}  // namespace twinfer::ot
