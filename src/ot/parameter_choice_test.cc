#include "ot/parameter_choice.h"

#include <gmock/gmock.h>

namespace twinfer::ot {
namespace {

size_t choose_table_mib(bool has_avx512, size_t core_count, double link_mbit_s) {
  return choose_parameters({has_avx512, core_count, link_mbit_s}).get_table_mib();
}

// The saturated pairs of journal/lpn-set-choice.md.
TEST(ParameterChoiceTest, TheMeasuredPairsGetTheirFastestTable) {
  EXPECT_EQ(choose_table_mib(false, 4, 1000), 4);
  EXPECT_EQ(choose_table_mib(false, 14, 5000), 4);
  EXPECT_EQ(choose_table_mib(true, 4, 1000), 8);
}

TEST(ParameterChoiceTest, TheTableShrinksOnlyWhileTheCoresLimitTheServer) {
  for (const bool has_avx512 : {false, true}) {
    std::vector<size_t> tables_mib;
    for (int link_mbit_s = 100; link_mbit_s < 10'000; link_mbit_s += 10) {
      tables_mib.push_back(choose_table_mib(has_avx512, 4, link_mbit_s));
      EXPECT_EQ(choose_table_mib(has_avx512, 16, 4 * link_mbit_s), tables_mib.back());
    }
    tables_mib.erase(std::unique(tables_mib.begin(), tables_mib.end()), tables_mib.end());
    EXPECT_THAT(tables_mib, ::testing::ElementsAre(32, 16, 8, 4));
  }
}

// With 8 MiB the cores allow one OT per 3.79 ns. With 4 MiB the link allows one per 3.75 ns, and then one per 3.48 ns.
TEST(ParameterChoiceTest, AnAlmostEqualRateTakesTheSetWithLessTraffic) {
  EXPECT_EQ(choose_table_mib(true, 4, 1300), 8);
  EXPECT_EQ(choose_table_mib(true, 4, 1400), 4);
}

TEST(ParameterChoiceTest, EverySetHasATime) {
  for (const Parameters& parameters : list_published_parameters()) {
    EXPECT_GT(get_typical_ot_ns(parameters, true), 0);
    EXPECT_GT(get_typical_ot_ns(parameters, false), get_typical_ot_ns(parameters, true));
  }
}

}  // namespace
}  // namespace twinfer::ot
