#include "base/buffer.h"

#include "base/background_wiper.h"
#include "base/buffer_cache.h"

namespace twinfer::internal {

void* allocate_secret(size_t byte_count) {
  return byte_count == 0 ? nullptr : get_buffer_cache().allocate_block(byte_count);
}

void wipe_and_free(void* data, size_t byte_count) {
  if (data != nullptr && !BackgroundWiper::take_block(data, byte_count)) {
    get_buffer_cache().wipe_and_free_block(data, byte_count);
  }
}

}  // namespace twinfer::internal
