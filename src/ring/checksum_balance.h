// Finds a bit that flips in memory between an array's write and its last read.
#pragma once

#include <atomic>

#include "ring/elementwise.h"

namespace twinfer::ring {

// Each part of an array is added after its write, and subtracted after its last read or before it is overwritten.
// Whether the balance is then zero depends on no value. Thread-safe.
class ChecksumBalance {
 public:
  void add_checksum(uint64_t checksum) { balance_ += checksum; }
  void add_values(std::span<const uint32_t> values) { balance_ += compute_checksum(values); }
  void subtract_values(std::span<const uint32_t> values) { balance_ -= compute_checksum(values); }
  // Each part starts at a multiple of 8 bytes.
  void add_values(std::span<const uint8_t> bytes) { balance_ += compute_array_checksum(bytes); }
  void subtract_values(std::span<const uint8_t> bytes) { balance_ -= compute_array_checksum(bytes); }
  uint64_t get_balance() const { return balance_; }

 private:
  std::atomic<uint64_t> balance_ = 0;
};

}  // namespace twinfer::ring
