// Collects an engine's events and writes them in the Trace Event Format, which Perfetto opens. A trace holds times,
// sizes and stage names, all of which are public.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "pipeline/engine.h"

namespace twinfer::pipeline {

// Thread-safe.
class Trace {
 public:
  // Later events are discarded.
  static constexpr size_t kMaxEventCount = 200'000;

  void add_event(const TraceEvent& event);
  // One track per worker, one for sent frames and one for received frames. Times are those of the monotonic clock.
  std::string format_json() const;

 private:
  struct Entry {
    TraceEvent event;
    std::string stage_name;  // Replaces the event's view.
  };

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace twinfer::pipeline
