// A RandomSource that expands one seed, so that a worker can draw the secrets of a lattice writer.
#pragma once

#include "base/random.h"
#include "ring/prg.h"

namespace twinfer::supply {

// Not thread-safe, since one task at a time uses it.
class ExpandedRandom final : public RandomSource {
 public:
  explicit ExpandedRandom(const Seed& seed) : prg_(seed) {}

  void fill_bytes(MutableBytes output) override;

 private:
  ring::Prg prg_;
  uint32_t next_stream_index_ = 0;
};

}  // namespace twinfer::supply
