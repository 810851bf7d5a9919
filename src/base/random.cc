#include "base/random.h"

#include <sys/random.h>
#include <unistd.h>

#include <cerrno>
#include <cmath>

#include "base/check.h"

namespace twinfer {
namespace {

// Keeps no state in this process, where a restored memory snapshot would repeat it.
class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableBytes output) override {
    while (!output.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(getrandom(output.data(), output.size(), 0));
      TWINFER_CHECK(byte_count > 0);
      output = output.subspan(static_cast<size_t>(byte_count));
    }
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
