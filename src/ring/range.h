#pragma once

#include <cstddef>

namespace twinfer::ring {

// The half-open interval [begin, end).
struct Range {
  size_t begin = 0;
  size_t end = 0;

  size_t get_size() const { return end - begin; }
  bool operator==(const Range&) const = default;
};

constexpr size_t divide_rounding_up(size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace twinfer::ring
