// One server's side of the ping that a pair passes back and forth for admission::DelayEstimator. Like a scan's flight,
// it goes through the event loop and a worker.
#pragma once

#include "server/session/peer_link.h"

namespace twinfer::server {

// The references outlive it.
class PingRelay {
 public:
  // Of its empty task. It waits as the oldest scan's would: for a running task's end or yield point.
  static constexpr uint64_t kTaskPriority = 1;

  // `on_send` precedes each ping that this server sends.
  PingRelay(ServerContext& server, PeerLink& link, Callback<void()> on_send)
      : server_(server), link_(link), on_send_(std::move(on_send)) {}

  // Leader only, once the pair is ready. Later calls do nothing, and so does one with a partner that knows no pings.
  void start_pings();
  Status handle_ping();
  // For how long this server's workers have left the ping's task waiting.
  Duration get_worker_delay() const {
    return server_.loop.get_time() - submission_time_.value_or(server_.loop.get_time());
  }

 private:
  void send_ping();

  ServerContext& server_;
  PeerLink& link_;
  Callback<void()> on_send_;
  bool holds_ping_ = server_.is_leader();
  std::optional<TimePoint> send_time_;
  std::optional<TimePoint> submission_time_;  // Of the task, until the ping is sent on.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
