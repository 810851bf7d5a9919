#include "transport/reactor_pool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <asio/steady_timer.hpp>
#include <future>
#include <latch>

#include "base/system_event_loop.h"
#include "base/yield_point.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 30s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

TEST(ReactorPoolTest, RunsComputeTasksByPriorityAndThenInOrder) {
  std::vector<int> order;
  std::latch completed(4);
  ReactorPool pool(1, 0);
  pool.submit(0, [&] {
    for (const int value : {20, 10, 21, 11}) {
      pool.submit(value / 10, [&, value] {
        order.push_back(value);
        completed.count_down();
      });
    }
  });
  completed.wait();
  EXPECT_THAT(order, ::testing::ElementsAre(10, 11, 20, 21));
}

TEST(ReactorPoolTest, LongTasksUseExactlyTheWorkersAndDoNotStopTheIo) {
  constexpr size_t kWorkerCount = 3;
  std::atomic<size_t> started_count = 0;
  std::atomic<bool> has_run_io_task = false;
  std::latch release(1);
  ReactorPool pool(kWorkerCount, 0);
  std::this_thread::sleep_for(100ms);  // The stall monitor suspends itself.
  for (size_t index = 0; index <= kWorkerCount; ++index) {
    pool.submit(0, [&] {
      ++started_count;
      release.wait();
    });
  }
  EXPECT_TRUE(wait_until([&] { return started_count >= kWorkerCount; }));
  asio::steady_timer timer(pool.get_context(), 50ms);
  timer.async_wait([&](std::error_code) { pool.submit_io_task([&] { has_run_io_task = true; }); });
  EXPECT_TRUE(wait_until([&] { return has_run_io_task.load(); }));
  EXPECT_EQ(started_count, kWorkerCount);
  release.count_down();
  EXPECT_TRUE(wait_until([&] { return started_count > kWorkerCount; }));
}

// Beside any other task, the first poll follows the stall timeout of 16 ms. One fast trial suffices.
TEST(ReactorPoolTest, AFreeWorkerPollsBesideABackgroundTask) {
  EXPECT_TRUE(wait_until([] {
    std::promise<Duration> delay;
    std::latch release(1);
    ReactorPool pool(2, 0);
    std::this_thread::sleep_for(50ms);
    const auto start_time = std::chrono::steady_clock::now();
    pool.submit(Executor::kBackgroundPriority, [&] {
      pool.submit_io_task_after(1ms, [&] { delay.set_value(std::chrono::steady_clock::now() - start_time); });
      release.wait();
    });
    const bool is_fast = delay.get_future().get() < 15ms;
    release.count_down();
    return is_fast;
  }));
}

// The only worker is taken, so a compute task can run only inside the background task.
TEST(ReactorPoolTest, OnlyShortTasksRunAtTheYieldPointsOfABackgroundTask) {
  constexpr uint64_t kBackgroundPriority = Executor::kBackgroundPriority;
  std::vector<uint64_t> order;
  std::atomic<size_t> completed_count = 0;
  std::latch completed(5);
  ReactorPool pool(1, 0);
  pool.submit(kBackgroundPriority, [&] {
    for (const uint64_t priority : {kBackgroundPriority, uint64_t{0}, uint64_t{2}, uint64_t{1}}) {
      pool.submit(priority, [&, priority] {
        std::this_thread::sleep_for(1ms);
        yield_to_urgent_tasks();  // Must not start the next task.
        order.push_back(priority);
        ++completed_count;
        completed.count_down();
      });
    }
    const Duration initial_yielded_time = get_yielded_time();
    EXPECT_TRUE(wait_until([&, extra_count = 0]() mutable {
      yield_to_urgent_tasks();
      return completed_count >= 2 && ++extra_count > 5;
    }));
    EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
    EXPECT_GE(get_yielded_time() - initial_yielded_time, 2ms);
    completed.count_down();
  });
  completed.wait();
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 0, kBackgroundPriority));
}

TEST(ReactorPoolTest, ABackgroundTaskDoesNotYieldWhileAWorkerIsFree) {
  std::promise<Duration> yielded_time;
  std::atomic<bool> has_run = false;
  ReactorPool pool(2, 0);
  pool.submit(Executor::kBackgroundPriority, [&] {
    const Duration initial_yielded_time = get_yielded_time();
    std::this_thread::sleep_for(1ms);
    pool.submit_io_task([&] { has_run = true; });
    while (!has_run) {
      yield_to_urgent_tasks();
    }
    yielded_time.set_value(get_yielded_time() - initial_yielded_time);
  });
  EXPECT_EQ(yielded_time.get_future().get(), Duration::zero());
}

// After the stall timeout another thread takes over, so one trial suffices.
TEST(ReactorPoolTest, ABackgroundTasksThreadPollsAtItsYieldPoints) {
  EXPECT_TRUE(wait_until([] {
    std::atomic<std::thread::id> io_thread;
    std::promise<bool> is_same_thread;
    ReactorPool pool(1, 0);
    pool.submit(Executor::kBackgroundPriority, [&] {
      pool.submit_io_task_after(1ms, [&] { io_thread = std::this_thread::get_id(); });
      while (io_thread.load() == std::thread::id()) {
        yield_to_urgent_tasks();
      }
      is_same_thread.set_value(io_thread.load() == std::this_thread::get_id());
    });
    return is_same_thread.get_future().get();
  }));
}

TEST(ReactorPoolTest, AnEndlessBacklogDoesNotStarveAYieldingTask) {
  std::atomic<bool> is_finished = false;
  std::function<void()> submit_task;
  ReactorPool pool(1, 0);
  submit_task = [&] {
    if (!is_finished) {
      pool.submit(1, submit_task);
    }
  };
  pool.submit(Executor::kBackgroundPriority, [&] {
    submit_task();
    for (int index = 0; index < 10; ++index) {
      std::this_thread::sleep_for(1ms);
      yield_to_urgent_tasks();
    }
    is_finished = true;
  });
  EXPECT_TRUE(wait_until([&] { return is_finished.load(); }));
  is_finished = true;
}

TEST(ReactorPoolTest, AnEndlessIoBacklogDoesNotStarveComputeTasks) {
  std::atomic<bool> is_finished = false;
  std::function<void()> submit_io_task;
  ReactorPool pool(1, 0);
  submit_io_task = [&] {
    if (!is_finished) {
      pool.submit_io_task(submit_io_task);
    }
  };
  for (int index = 0; index < 8; ++index) {
    submit_io_task();
  }
  pool.submit(0, [&] { is_finished = true; });
  EXPECT_TRUE(wait_until([&] { return is_finished.load(); }));
  is_finished = true;
}

TEST(ReactorPoolTest, ARoundTripBetweenTheLoopAndAWorkerWakesNoThread) {
  constexpr int64_t kRoundTripCount = 20'000;
  const auto count_context_switches = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  };
  SystemEventLoop loop;
  ReactorPool pool(4, 0);
  std::function<void(int64_t)> continue_at = [&](int64_t index) {
    if (index == kRoundTripCount) {
      loop.request_stop();
    } else {
      run_in_background(
          pool, 0, loop, [index] { return index + 1; }, continue_at);
    }
  };
  loop.post([&] { continue_at(0); });
  const int64_t initial_count = count_context_switches();
  loop.run_until_stopped(std::bind_front(&ReactorPool::submit_io_task_after, &pool));
  EXPECT_LT(count_context_switches() - initial_count, kRoundTripCount / 4);
}

TEST(ReactorPoolTest, ALoopOnThePoolRunsTasksOneAtATimeAndInOrder) {
  constexpr size_t kPosterCount = 4;
  constexpr size_t kTasksPerPoster = 5000;
  SystemEventLoop loop;
  std::array<size_t, kPosterCount> next_indices{};
  size_t completed_count = 0;
  std::atomic<bool> is_inside_task = false;
  ReactorPool pool(kPosterCount, 0);
  for (size_t poster = 0; poster < kPosterCount; ++poster) {
    pool.submit(0, [&, poster] {
      for (size_t index = 0; index < kTasksPerPoster; ++index) {
        loop.post_after(poster % 2 * 1ms, [&, poster, index] {
          EXPECT_FALSE(is_inside_task.exchange(true));
          EXPECT_EQ(next_indices[poster]++, index);
          if (++completed_count == kPosterCount * kTasksPerPoster) {
            loop.request_stop();
          }
          is_inside_task = false;
        });
        std::this_thread::sleep_for(index % 16 == 0 ? 100us : 0us);
      }
    });
  }
  loop.run_until_stopped(std::bind_front(&ReactorPool::submit_io_task_after, &pool));
  EXPECT_FALSE(is_inside_task);
}

}  // namespace
}  // namespace twinfer::transport
