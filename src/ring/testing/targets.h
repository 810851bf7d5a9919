// Runs a test on each Highway target.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace twinfer::ring::testing {

// Calls `body` once for each compiled target that the CPU supports, with dispatch fixed to that target.
template <typename Body>
void for_each_target(const Body& body) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    body();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace twinfer::ring::testing
