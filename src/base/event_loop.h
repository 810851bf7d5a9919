// The clock and threads of a node. State machines run on one EventLoop and give heavy or blocking work to an
// Executor, so a seeded simulator (base/testing) runs the same code as production.
#pragma once

#include <absl/functional/any_invocable.h>
#include <chrono>
#include <cstdint>
#include <memory>
#include <utility>

namespace twinfer {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;
using Task = Callback<void()>;

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Monotonic. Thread-safe.
  virtual TimePoint get_time() const = 0;
  // Runs `task` on the loop's thread after `delay`, never inside this call. Tasks with equal due times run in the
  // order of posting. Thread-safe.
  virtual void post_after(Duration delay, Task task) = 0;

  void post(Task task) { post_after(Duration::zero(), std::move(task)); }
};

class Executor {
 public:
  // For tasks that are long enough to delay the I/O that their thread would do next.
  static constexpr uint64_t kBackgroundPriority = UINT64_MAX;

  virtual ~Executor() = default;

  // Runs `task` on a worker thread, never inside this call. The lowest `priority` runs first, and equal priorities
  // run in the order of submission. Thread-safe.
  virtual void submit(uint64_t priority, Task task) = 0;
  virtual size_t get_thread_count() const = 0;
};

// A member of an object that posts callbacks to its loop: a bound callback does nothing after the object's
// destruction. The object is destroyed, and the callbacks are called, on the loop's thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename Function>
  auto bind_callback(Function function) const {
    return [token = std::weak_ptr<bool>(token_), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }
  // Disables every callback bound so far.
  void cancel_callbacks() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

// Runs `work()` on `executor`, then `on_done(result)` on `loop`. `work` must own everything that it uses.
template <typename Work, typename Completion>
void run_in_background(Executor& executor, uint64_t priority, EventLoop& loop, Work work, Completion on_done) {
  executor.submit(priority, [&loop, work = std::move(work), on_done = std::move(on_done)]() mutable {
    loop.post([result = work(), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); });
  });
}

}  // namespace twinfer
