#include "base/yield_point.h"

namespace twinfer {
namespace {

thread_local const absl::FunctionRef<Duration()>* yield_handler = nullptr;
thread_local Duration yielded_time{};

}  // namespace

void yield_to_urgent_tasks() {
  if (const auto* handler = std::exchange(yield_handler, nullptr)) {
    yielded_time += (*handler)();
    yield_handler = handler;
  }
}

void run_with_yield_handler(absl::FunctionRef<void()> task, absl::FunctionRef<Duration()> on_yield) {
  const auto* previous_handler = std::exchange(yield_handler, &on_yield);
  task();
  yield_handler = previous_handler;
}

Duration get_yielded_time() { return yielded_time; }

}  // namespace twinfer
