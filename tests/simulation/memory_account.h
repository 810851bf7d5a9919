// Measures the SecretArray storage (shares, weights, bundles, tensors, frames) that each simulated process allocates.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace twinfer::simulation {

struct MemoryAccount {
  size_t allocated_bytes = 0;
  size_t peak_bytes = 0;
};

// Charges this thread's allocations to `account`, or to none if it is null, for the lifetime of the scope.
class AccountScope {
 public:
  explicit AccountScope(MemoryAccount* account);
  ~AccountScope();
  AccountScope(const AccountScope&) = delete;
  AccountScope& operator=(const AccountScope&) = delete;

 private:
  MemoryAccount* previous_account_;
};

// In the order of their allocation.
std::vector<std::span<uint8_t>> list_arrays(const MemoryAccount& account);

// Must precede the destruction of `account`.
void close_account(const MemoryAccount& account);

}  // namespace twinfer::simulation
