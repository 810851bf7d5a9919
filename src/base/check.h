// Invariants. A failed check is a bug and aborts in every build. Bad input gets a Status instead.
#pragma once

namespace twinfer {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace twinfer

#define TWINFER_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::twinfer::abort_on_failed_check(#condition, __FILE__, __LINE__))
