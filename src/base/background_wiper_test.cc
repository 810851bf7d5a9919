#include "base/background_wiper.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/buffer_cache.h"
#include "base/testing/simulated_event_loop.h"

namespace twinfer {
namespace {

using namespace std::chrono_literals;

class BackgroundWiperTest : public ::testing::Test {
 protected:
  static constexpr size_t kArrayBytes = size_t{1} << 20;

  // Returns the first array's storage, which the buffer cache keeps.
  const uint8_t* destroy_arrays(size_t count) {
    std::vector<Buffer> arrays;
    for (size_t index = 0; index < count; ++index) {
      std::ranges::fill(arrays.emplace_back(kArrayBytes), 0xff);
    }
    const uint8_t* data = arrays.front().data();
    const BackgroundWiper::Scope scope(*wiper_);
    arrays.clear();
    return data;
  }
  size_t count_allocated_arrays() const {
    return (get_buffer_cache().get_usage().allocated_bytes - initial_bytes_) / kArrayBytes;
  }

  size_t initial_bytes_ = get_buffer_cache().get_usage().allocated_bytes;
  testing::SimulatedEventLoop loop_;
  std::optional<testing::SimulatedExecutor> workers_{std::in_place, loop_, 10ms};
  std::optional<BackgroundWiper> wiper_{std::in_place, loop_, *workers_};
};

TEST_F(BackgroundWiperTest, AnotherTaskWaitsForOnlyOnePartOfAPool) {
  destroy_arrays(48);
  EXPECT_EQ(count_allocated_arrays(), 48);
  EXPECT_EQ(wiper_->get_pending_bytes(), 48 * kArrayBytes);
  size_t remaining_count = 0;
  workers_->submit(0, [&] { remaining_count = count_allocated_arrays(); });
  loop_.run_for(1s);
  EXPECT_EQ(remaining_count, 32);
  EXPECT_EQ(count_allocated_arrays(), 0);
  EXPECT_EQ(wiper_->get_pending_bytes(), 0);
}

TEST_F(BackgroundWiperTest, TheStorageIsZeroAtItsNextUse) {
  const uint8_t* data = destroy_arrays(1);
  loop_.run_for(1s);
  const Buffer array(kArrayBytes);
  ASSERT_EQ(array.data(), data);
  EXPECT_EQ(std::ranges::count(array, 0), kArrayBytes);
}

TEST_F(BackgroundWiperTest, AShutdownWipesTheRest) {
  destroy_arrays(48);
  wiper_.reset();
  workers_.reset();
  EXPECT_EQ(count_allocated_arrays(), 0);
}

}  // namespace
}  // namespace twinfer
