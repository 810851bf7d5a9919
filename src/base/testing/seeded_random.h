// Reproducible randomness for tests. Not cryptographic.
#pragma once

#include <mutex>
#include <random>

#include "base/random.h"

namespace twinfer::testing {

class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(uint64_t seed) : generator_(seed) {}

  void fill_bytes(MutableBytes output) override {
    const std::lock_guard lock(mutex_);
    for (size_t offset = 0; offset < output.size(); offset += sizeof(uint64_t)) {
      const uint64_t word = generator_();
      std::memcpy(output.data() + offset, &word, std::min(sizeof(word), output.size() - offset));
    }
  }

 private:
  std::mutex mutex_;
  std::mt19937_64 generator_;
};

}  // namespace twinfer::testing
