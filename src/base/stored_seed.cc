#include "base/stored_seed.h"

#include "base/check.h"

namespace twinfer {

const Seed& StoredSeed::get_seed() const {
  uint8_t difference = 0;
  for (size_t index = 0; index < seed_.bytes.size(); ++index) {
    difference |= seed_.bytes[index] ^ copy_.bytes[index];
  }
  check_memory_integrity(difference == 0, "a seed");
  return seed_;
}

}  // namespace twinfer
