#include "ot/prefetch_selector.h"

#include <gtest/gtest.h>

namespace twinfer::ot {
namespace {

using namespace std::chrono_literals;

// Returns the fraction of the groups that ran at `faster_level`. A preemption lengthens every seventh group.
double run_periods(PrefetchSelector& selector, PrefetchLevel faster_level, size_t period_count) {
  const size_t group_count = period_count * PrefetchSelector::kPeriodGroupCount;
  size_t faster_count = 0;
  for (size_t index = 0; index < group_count; ++index) {
    const bool is_faster = selector.get_level() == faster_level;
    faster_count += is_faster ? 1 : 0;
    selector.record_duration((is_faster ? 14us : 15us) + (index % 7 == 0 ? 3ms : 0ms));
  }
  return static_cast<double>(faster_count) / static_cast<double>(group_count);
}

TEST(PrefetchSelectorTest, FollowsTheFasterLevelDespitePreemptions) {
  PrefetchSelector selector;
  for (const PrefetchLevel level : {PrefetchLevel::kL1, PrefetchLevel::kL2, PrefetchLevel::kL1}) {
    run_periods(selector, level, 20);
    EXPECT_GT(run_periods(selector, level, 100), 0.995);
  }
}

}  // namespace
}  // namespace twinfer::ot
