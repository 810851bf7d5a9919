// The pending response to one HTTP request.
#pragma once

#include <functional>
#include <mutex>

#include "base/event_loop.h"
#include "transport/http_message.h"

namespace twinfer::transport {

// Thread-safe. It may outlive its connection and the listener.
class HttpResponder {
 public:
  // Only the first response is sent.
  void send_response(HttpResponse response);
  // Runs `task` on an I/O thread after `delay`, unless a response was sent before. It runs early if the client closes
  // its side of the connection or the listener stops. Replaces a task that has not started. `task` must not block.
  void schedule_task(Duration delay, Task task);
  // Discards the task that has not started, and all later ones. The caller must then send a response.
  void cancel_tasks();
  // Whether the client has closed its side of the connection, or the connection has ended.
  bool has_client_closed();

  // The remaining members are for the connection.
  struct Progress {
    std::optional<HttpResponse> response;
    Task due_task;
    TimePoint task_time = TimePoint::max();
  };
  // `on_change` is called under a lock, and not after this method has replaced it. `socket` stays open until then.
  void set_connection(int socket, std::function<void()> on_change);
  // Takes the response, or else the task if it is due at `now`.
  Progress take_progress(TimePoint now);

 private:
  std::mutex mutex_;
  int socket_ = -1;
  std::function<void()> on_change_;
  bool has_responded_ = false;
  bool are_tasks_cancelled_ = false;
  std::optional<HttpResponse> response_;
  Task task_;
  TimePoint task_time_ = TimePoint::max();
};

}  // namespace twinfer::transport
