// A seed that stays in memory between tasks. Each read aborts the process if a bit has flipped meanwhile.
#pragma once

#include "base/random.h"

namespace twinfer {

class StoredSeed {
 public:
  StoredSeed() = default;
  StoredSeed(const Seed& seed) : seed_(seed), copy_(seed) {}

  const Seed& get_seed() const;
  operator const Seed&() const { return get_seed(); }

 private:
  Seed seed_;
  Seed copy_;
};

}  // namespace twinfer
