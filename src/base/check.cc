#include "base/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace twinfer {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  spdlog::critical("{}:{}: check failed: {}", file, line, condition);
  std::abort();
}

void check_memory_integrity(bool is_intact, const char* description) {
  if (!is_intact) {
    spdlog::critical("{} has changed in memory, which may be faulty", description);
    std::abort();
  }
}

}  // namespace twinfer
