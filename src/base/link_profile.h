// The link between the servers of a pair, as far as the choice of gates depends on it. See docs/internals/gates.md.
#pragma once

#include <cstdint>

namespace twinfer {

// Integers, so that every machine derives the same plan.
struct LinkProfile {
  uint32_t round_trip_ms = 30;
  uint32_t bandwidth_mbit_s = 1000;  // Each way.
  uint32_t latency_target_ms = 3000;

  bool operator==(const LinkProfile&) const = default;
};

inline constexpr LinkProfile kMaxLinkProfile{10'000, 1'000'000, 3'600'000};

}  // namespace twinfer
