// The source of all nonces, seeds and shares. The seeded implementation is in base/testing.
#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"

namespace twinfer {

// A 128-bit PRG key. Wiped at destruction.
struct Seed {
  std::array<uint8_t, 16> bytes{};

  ~Seed() { explicit_bzero(bytes.data(), bytes.size()); }
};

class RandomSource {
 public:
  virtual ~RandomSource() = default;

  // Thread-safe.
  virtual void fill_bytes(MutableBytes output) = 0;

  Seed generate_seed();
  uint64_t generate_uint64();
  // Uniform in [0, 1).
  double generate_fraction();
};

// The operating system's randomness.
RandomSource& get_system_random();

}  // namespace twinfer
