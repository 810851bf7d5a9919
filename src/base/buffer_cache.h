// The allocator of large secret arrays. glibc keeps freed memory in the arena of the thread that allocated it, so the
// resident set would be the sum of every thread's peak. This cache is shared by all threads and bounded, and returns
// the pages of an evicted block to the kernel. See journal/buffer-cache.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <span>

namespace twinfer {

// Thread-safe.
class BufferCache {
 public:
  struct Limits {
    size_t cached_bytes = size_t{64} << 20;
    // Blocks are evicted while the allocated and the cached bytes together exceed this. No allocation is refused.
    size_t total_bytes = SIZE_MAX;
  };
  struct Usage {
    size_t allocated_bytes = 0;
    size_t cached_bytes = 0;
  };

  // Smaller blocks are neither cached nor counted.
  static constexpr size_t kMinCachedBlockBytes = 16 << 10;

  ~BufferCache() { set_limits({.cached_bytes = 0}); }

  // The block is 64-byte aligned.
  void* allocate_block(size_t byte_count);
  // `byte_count` is that of the allocation.
  void wipe_and_free_block(void* data, size_t byte_count);

  void set_limits(const Limits& limits);
  // Evicts the blocks that have stayed in the cache since the previous call.
  void evict_idle_blocks();
  Usage get_usage() const;

 private:
  struct Block {
    void* data;
    uint64_t sequence_number;  // The order of insertion.
  };

  // Evicts the oldest blocks until the limits hold and none precedes `min_sequence_number`.
  void evict_blocks(std::unique_lock<std::mutex>& lock, uint64_t min_sequence_number = 0);

  mutable std::mutex mutex_;
  Limits limits_;
  Usage usage_;
  std::map<size_t, std::deque<Block>> blocks_;  // By capacity, with the oldest first.
  uint64_t next_sequence_number_ = 0;
  uint64_t idle_sequence_number_ = 0;  // `next_sequence_number_` at the last evict_idle_blocks().
};

// Advises the kernel to use huge pages for the untouched part of `bytes`. For long-lived tables with random accesses.
void request_huge_pages(std::span<uint8_t> bytes);

// The cache behind every SecretArray.
BufferCache& get_buffer_cache();

}  // namespace twinfer
