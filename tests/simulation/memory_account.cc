#include "simulation/memory_account.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

namespace twinfer::simulation {
namespace {

struct Allocation {
  MemoryAccount* account = nullptr;
  size_t byte_count = 0;
  uint64_t index = 0;
};

thread_local uint64_t allocation_count = 0;
thread_local MemoryAccount* current_account = nullptr;
// A pointer, so that an array that is freed during the thread's exit finds null and not a destroyed map.
thread_local std::unordered_map<void*, Allocation>* owners = nullptr;

}  // namespace

AccountScope::AccountScope(MemoryAccount* account) : previous_account_(std::exchange(current_account, account)) {}

AccountScope::~AccountScope() { current_account = previous_account_; }

std::vector<std::span<uint8_t>> list_arrays(const MemoryAccount& account) {
  std::map<uint64_t, std::span<uint8_t>> arrays_by_index;
  for (const auto& [data, allocation] : *owners) {
    if (allocation.account == &account) {
      arrays_by_index[allocation.index] = {static_cast<uint8_t*>(data), allocation.byte_count};
    }
  }
  std::vector<std::span<uint8_t>> arrays;
  arrays.reserve(arrays_by_index.size());
  for (const auto& [index, array] : arrays_by_index) {
    arrays.push_back(array);
  }
  return arrays;
}

void close_account(const MemoryAccount& account) {
  if (owners != nullptr) {
    std::erase_if(*owners, [&](const auto& entry) { return entry.second.account == &account; });
    if (owners->empty()) {
      delete std::exchange(owners, nullptr);
    }
  }
}

// The linker's --wrap option routes the two functions of base/buffer.h here.
void* allocate_untracked(size_t byte_count) asm("__real__ZN7twinfer8internal15allocate_secretEm");
void* allocate_tracked(size_t byte_count) asm("__wrap__ZN7twinfer8internal15allocate_secretEm");
void free_untracked(void* data, size_t byte_count) asm("__real__ZN7twinfer8internal13wipe_and_freeEPvm");
void free_tracked(void* data, size_t byte_count) asm("__wrap__ZN7twinfer8internal13wipe_and_freeEPvm");

void* allocate_tracked(size_t byte_count) {
  void* data = allocate_untracked(byte_count);
  if (data != nullptr && current_account != nullptr) {
    if (owners == nullptr) {
      owners = new std::unordered_map<void*, Allocation>();
    }
    owners->emplace(data, Allocation{current_account, byte_count, allocation_count++});
    current_account->allocated_bytes += byte_count;
    current_account->peak_bytes = std::max(current_account->peak_bytes, current_account->allocated_bytes);
  }
  return data;
}

void free_tracked(void* data, size_t byte_count) {
  if (data != nullptr && owners != nullptr) {
    if (const auto owner = owners->extract(data)) {
      owner.mapped().account->allocated_bytes -= byte_count;
    }
  }
  free_untracked(data, byte_count);
}

}  // namespace twinfer::simulation
