#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace twinfer::lattice {

// Into the second-level cache. `index` may exceed the array.
template <typename Value>
[[gnu::always_inline]] inline void prefetch_element(const Value* values, size_t index) {
  __builtin_prefetch(std::bit_cast<const void*>(reinterpret_cast<uintptr_t>(values) + index * sizeof(Value)), 0, 2);
}

}  // namespace twinfer::lattice
