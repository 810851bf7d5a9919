// Cooperative preemption of background tasks. See journal/link-idle-time.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/event_loop.h"

namespace twinfer {

// A background task calls this about every 100 us, while it holds no lock. Its executor may then run I/O, the event
// loop, and tasks with a priority above 0 and below Executor::kBackgroundPriority on this thread. So such tasks must be
// short. Does nothing outside run_with_yield_handler().
void yield_to_urgent_tasks();

// Calls `task`, whose yield points call `on_yield`. That returns the time that it took. Yield points inside `on_yield`
// do nothing.
void run_with_yield_handler(absl::FunctionRef<void()> task, absl::FunctionRef<Duration()> on_yield);

// The sum of the results of `on_yield` on this thread.
Duration get_yielded_time();

}  // namespace twinfer
