// Wipes large secret arrays on a worker. A whole bundle pool takes seconds, which an event loop cannot spare.
#pragma once

#include <deque>

#include "base/event_loop.h"

namespace twinfer {

// Used on `loop`. It occupies one worker at most, for milliseconds at a time. Its destructor wipes the rest.
class BackgroundWiper {
 public:
  // The wiper takes the storage of each large SecretArray that this thread destroys during the scope's lifetime.
  class Scope {
   public:
    explicit Scope(BackgroundWiper& wiper);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    BackgroundWiper& wiper_;
    BackgroundWiper* previous_wiper_;
  };

  BackgroundWiper(EventLoop& loop, Executor& workers) : loop_(loop), workers_(workers) {}

  // The bytes that are still allocated.
  size_t get_pending_bytes() const { return pending_bytes_; }
  // Returns false outside a scope, and for a small block.
  static bool take_block(void* data, size_t byte_count);

 private:
  struct BlockDeleter {
    size_t byte_count = 0;
    void operator()(void* data) const;
  };
  using Block = std::unique_ptr<void, BlockDeleter>;

  void start_next_task();

  EventLoop& loop_;
  Executor& workers_;
  std::deque<Block> blocks_;
  size_t pending_bytes_ = 0;
  bool is_task_running_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer
