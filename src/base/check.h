// Invariants. A failed check is a bug and aborts in every build. Bad input gets a Status instead.
#pragma once

namespace twinfer {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

// For what is cheaper to restore by a restart. Aborts unless `is_intact`. `description` names the data.
void check_memory_integrity(bool is_intact, const char* description);

}  // namespace twinfer

#define TWINFER_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::twinfer::abort_on_failed_check(#condition, __FILE__, __LINE__))
