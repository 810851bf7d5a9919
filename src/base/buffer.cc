#include "base/buffer.h"

#include <cstring>
#include <new>

namespace twinfer::internal {
namespace {
constexpr std::align_val_t kAlignment{64};
}  // namespace

void* allocate_secret(size_t byte_count) { return byte_count == 0 ? nullptr : ::operator new(byte_count, kAlignment); }

void wipe_and_free(void* data, size_t byte_count) {
  if (data != nullptr) {
    explicit_bzero(data, byte_count);
    ::operator delete(data, kAlignment);
  }
}

}  // namespace twinfer::internal
