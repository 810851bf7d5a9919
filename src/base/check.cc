#include "base/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace twinfer {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  spdlog::critical("{}:{}: check failed: {}", file, line, condition);
  std::abort();
}

}  // namespace twinfer
