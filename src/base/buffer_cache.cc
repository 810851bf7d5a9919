#include "base/buffer_cache.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <new>
#include <utility>

namespace twinfer {
namespace {

constexpr std::align_val_t kAlignment{64};
constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kSizeClassesPerDoubling = 16;

size_t round_up_to_size_class(size_t byte_count) {
  const size_t step = std::bit_floor(byte_count) / kSizeClassesPerDoubling;
  return std::max(byte_count, (byte_count + step - 1) / step * step);  // The sum can overflow.
}

// The start of a large block can then be on a huge page too.
std::align_val_t get_alignment(size_t capacity) {
  return capacity >= 2 * kHugePageBytes ? std::align_val_t{kHugePageBytes} : kAlignment;
}

void advise_whole_pages(void* data, size_t byte_count, int advice) {
  static const auto kPageBytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  if (std::align(kPageBytes, kPageBytes, data, byte_count) != nullptr) {
    madvise(data, byte_count / kPageBytes * kPageBytes, advice);
  }
}

// The address range returns to malloc, so the number of mappings does not grow with the number of blocks.
void free_pages_and_block(void* data, size_t capacity) {
  advise_whole_pages(data, capacity, MADV_DONTNEED);
  ::operator delete(data, get_alignment(capacity));
}

}  // namespace

void* BufferCache::allocate_block(size_t byte_count) {
  if (byte_count < kMinCachedBlockBytes) {
    return ::operator new(byte_count, kAlignment);
  }
  const size_t capacity = round_up_to_size_class(byte_count);
  void* data = nullptr;
  std::unique_lock lock(mutex_);
  if (std::deque<Block>& blocks = blocks_[capacity]; !blocks.empty()) {
    data = blocks.back().data;  // The newest block is the most likely to be in a CPU cache.
    blocks.pop_back();
    usage_.cached_bytes -= capacity;
  } else {
    lock.unlock();
    data = ::operator new(capacity, get_alignment(capacity));
    ASAN_POISON_MEMORY_REGION(data, capacity);
    lock.lock();
  }
  ASAN_UNPOISON_MEMORY_REGION(data, byte_count);
  usage_.allocated_bytes += capacity;
  evict_blocks(lock);
  return data;
}

void BufferCache::wipe_and_free_block(void* data, size_t byte_count) {
  explicit_bzero(data, byte_count);
  if (byte_count < kMinCachedBlockBytes) {
    ::operator delete(data, kAlignment);
    return;
  }
  const size_t capacity = round_up_to_size_class(byte_count);
  ASAN_POISON_MEMORY_REGION(data, capacity);
  std::unique_lock lock(mutex_);
  blocks_[capacity].push_back({data, next_sequence_number_++});
  usage_.allocated_bytes -= capacity;
  usage_.cached_bytes += capacity;
  evict_blocks(lock);
}

void BufferCache::set_limits(const Limits& limits) {
  std::unique_lock lock(mutex_);
  limits_ = limits;
  evict_blocks(lock);
}

void BufferCache::evict_idle_blocks() {
  std::unique_lock lock(mutex_);
  evict_blocks(lock, std::exchange(idle_sequence_number_, next_sequence_number_));
}

BufferCache::Usage BufferCache::get_usage() const {
  const std::lock_guard lock(mutex_);
  return usage_;
}

void BufferCache::evict_blocks(std::unique_lock<std::mutex>& lock, uint64_t min_sequence_number) {
  const auto exceeds_limits = [this] {
    return usage_.cached_bytes > limits_.cached_bytes ||
           usage_.allocated_bytes + usage_.cached_bytes > limits_.total_bytes;
  };
  const auto get_oldest_sequence_number = [](const auto& entry) {
    return entry.second.empty() ? UINT64_MAX : entry.second.front().sequence_number;
  };
  while (usage_.cached_bytes > 0 && (min_sequence_number > 0 || exceeds_limits())) {
    auto& [capacity, blocks] = *std::ranges::min_element(blocks_, {}, get_oldest_sequence_number);
    const Block block = blocks.front();
    if (block.sequence_number >= min_sequence_number && !exceeds_limits()) {
      return;
    }
    blocks.pop_front();
    usage_.cached_bytes -= capacity;
    lock.unlock();
    free_pages_and_block(block.data, capacity);
    lock.lock();
  }
}

void request_huge_pages(std::span<uint8_t> bytes) {
  if (bytes.size() >= kHugePageBytes) {
    advise_whole_pages(bytes.data(), bytes.size(), MADV_HUGEPAGE);
  }
}

BufferCache& get_buffer_cache() {
  static BufferCache& cache = *new BufferCache();  // Outlives every static SecretArray.
  return cache;
}

}  // namespace twinfer
