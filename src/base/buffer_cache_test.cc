#include "base/buffer_cache.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>

#include "base/buffer.h"

namespace twinfer {
namespace {

constexpr size_t kMebibyte = 1 << 20;

size_t read_resident_bytes() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

void allocate_and_free_blocks(BufferCache& cache, size_t block_count, size_t block_bytes) {
  std::vector<void*> blocks(block_count);
  std::ranges::generate(blocks, [&] { return cache.allocate_block(block_bytes); });
  for (void* block : blocks) {
    cache.wipe_and_free_block(block, block_bytes);
  }
}

TEST(BufferCacheTest, ReusesAWipedBlockThatAnotherThreadFreed) {
  constexpr size_t kByteCount = 100'001;
  Buffer secret(kByteCount);
  std::ranges::fill(secret, 0xab);
  const uint8_t* address = secret.data();
  std::thread([&] { secret = {}; }).join();

  const Buffer reused(kByteCount);
  ASSERT_EQ(reused.data(), address);
  EXPECT_EQ(std::ranges::count(reused, 0), kByteCount);
}

TEST(BufferCacheTest, EvictsBlocksToKeepBothLimits) {
  BufferCache cache;
  cache.set_limits({.cached_bytes = 4 * kMebibyte, .total_bytes = 10 * kMebibyte});
  allocate_and_free_blocks(cache, 6, kMebibyte);
  EXPECT_EQ(cache.get_usage().cached_bytes, 4 * kMebibyte);

  void* block = cache.allocate_block(8 * kMebibyte);
  EXPECT_EQ(cache.get_usage().cached_bytes, 2 * kMebibyte);
  cache.wipe_and_free_block(block, 8 * kMebibyte);
  EXPECT_EQ(cache.get_usage().allocated_bytes, 0);
}

TEST(BufferCacheTest, EvictsOnlyTheBlocksThatWereIdleForAWholeInterval) {
  BufferCache cache;
  allocate_and_free_blocks(cache, 6, kMebibyte);
  cache.evict_idle_blocks();
  EXPECT_EQ(cache.get_usage().cached_bytes, 6 * kMebibyte);
  allocate_and_free_blocks(cache, 2, kMebibyte);
  cache.evict_idle_blocks();
  EXPECT_EQ(cache.get_usage().cached_bytes, 2 * kMebibyte);
  cache.evict_idle_blocks();
  EXPECT_EQ(cache.get_usage().cached_bytes, 0);
}

// Each thread keeps its last buffer, which stops glibc from shrinking that thread's arena.
TEST(BufferCacheTest, TheResidentSetIsNotTheSumOfEachThreadsPeak) {
  if (!std::string_view(TWINFER_SANITIZERS).empty()) {
    GTEST_SKIP() << "shadow memory counts as resident";
  }
  constexpr size_t kThreadCount = 8;
  constexpr size_t kPeakBytes = 48 * kMebibyte;
  const size_t initial_bytes = read_resident_bytes();
  std::mutex peak_mutex;
  std::latch peaks_ended(kThreadCount);
  std::vector<Buffer> last_buffers(kThreadCount);
  std::vector<std::jthread> threads(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      {
        const std::lock_guard lock(peak_mutex);
        const size_t buffer_bytes = (64 + 4 * index) << 10;
        std::vector<Buffer> buffers(kPeakBytes / buffer_bytes);
        std::ranges::generate(buffers, [&] { return Buffer::create_zeroed(buffer_bytes); });
        last_buffers[index] = std::move(buffers.back());
      }
      peaks_ended.arrive_and_wait();
    });
  }
  threads.clear();
  EXPECT_LT(read_resident_bytes(), initial_bytes + BufferCache::Limits().cached_bytes + kPeakBytes);
}

}  // namespace
}  // namespace twinfer
