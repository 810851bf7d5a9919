// Finds a bit that flips in memory between an array's write and its last read.
#pragma once

#include <algorithm>
#include <atomic>

#include "ring/elementwise.h"

namespace twinfer::ring {

// Each part of an array is added after its write, and subtracted after its last read or before it is overwritten.
// Whether the balance is then zero depends on no value. Thread-safe.
class ChecksumBalance {
 public:
  void add_checksum(uint64_t checksum) { balance_ += checksum; }
  void subtract_checksum(uint64_t checksum) { balance_ -= checksum; }
  void add_values(std::span<const uint32_t> values) { balance_ += compute_checksum(values); }
  void subtract_values(std::span<const uint32_t> values) { balance_ -= compute_checksum(values); }
  void add_values(std::span<const uint64_t> values) { balance_ += compute_checksum(values); }
  void subtract_values(std::span<const uint64_t> values) { balance_ -= compute_checksum(values); }
  // Each part starts at a multiple of 8 bytes.
  void add_values(std::span<const uint8_t> bytes) { balance_ += compute_array_checksum(bytes); }
  void subtract_values(std::span<const uint8_t> bytes) { balance_ -= compute_array_checksum(bytes); }
  // Calls `run_round`, which reads and writes a gate's `state`.
  template <typename Round>
  void update_state(std::span<uint8_t> state, bool is_first_round, bool is_last_round, const Round& run_round) {
    if (is_first_round) {
      std::ranges::fill(state, 0);
    } else {
      subtract_values(state);
    }
    run_round();
    if (!is_last_round) {
      add_values(state);
    }
  }
  uint64_t get_balance() const { return balance_; }

 private:
  std::atomic<uint64_t> balance_ = 0;
};

}  // namespace twinfer::ring
