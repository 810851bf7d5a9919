#include "base/background_wiper.h"

#include <vector>

#include "base/buffer_cache.h"

namespace twinfer {
namespace {

// A few milliseconds.
constexpr size_t kWipeTaskBytes = size_t{16} << 20;

thread_local BackgroundWiper* current_wiper = nullptr;

}  // namespace

BackgroundWiper::Scope::Scope(BackgroundWiper& wiper)
    : wiper_(wiper), previous_wiper_(std::exchange(current_wiper, &wiper)) {}

BackgroundWiper::Scope::~Scope() {
  current_wiper = previous_wiper_;
  wiper_.start_next_task();
}

void BackgroundWiper::BlockDeleter::operator()(void* data) const {
  get_buffer_cache().wipe_and_free_block(data, byte_count);
}

bool BackgroundWiper::take_block(void* data, size_t byte_count) {
  if (current_wiper == nullptr || byte_count < BufferCache::kMinCachedBlockBytes) {
    return false;
  }
  current_wiper->blocks_.emplace_back(data, BlockDeleter{byte_count});
  current_wiper->pending_bytes_ += byte_count;
  return true;
}

void BackgroundWiper::start_next_task() {
  if (blocks_.empty() || std::exchange(is_task_running_, true)) {
    return;
  }
  std::vector<Block> blocks;
  size_t byte_count = 0;
  for (; !blocks_.empty() && byte_count < kWipeTaskBytes; blocks_.pop_front()) {
    byte_count += blocks_.front().get_deleter().byte_count;
    blocks.push_back(std::move(blocks_.front()));
  }
  auto wipe_blocks = [blocks = std::move(blocks), byte_count]() mutable {
    blocks.clear();
    return byte_count;
  };
  run_in_background(workers_, 0, loop_, std::move(wipe_blocks), lifetime_.bind_callback([this](size_t wiped_bytes) {
    pending_bytes_ -= wiped_bytes;
    is_task_running_ = false;
    start_next_task();
  }));
}

}  // namespace twinfer
