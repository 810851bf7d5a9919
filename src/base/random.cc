#include "base/random.h"

#include <openssl/rand.h>

#include <cmath>

#include "base/check.h"

namespace twinfer {
namespace {

class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableBytes output) override {
    TWINFER_CHECK(RAND_priv_bytes_ex(nullptr, output.data(), output.size(), 0) == 1);
  }
};

}  // namespace

Seed RandomSource::generate_seed() {
  Seed seed;
  fill_bytes(seed.bytes);
  return seed;
}

uint64_t RandomSource::generate_uint64() {
  uint64_t value = 0;
  fill_bytes({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
  return value;
}

double RandomSource::generate_fraction() { return std::ldexp(static_cast<double>(generate_uint64() >> 11), -53); }

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

}  // namespace twinfer
