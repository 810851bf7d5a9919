#include "transport/http_responder.h"

#include "transport/peer_closure.h"

namespace twinfer::transport {

// A task may own this object, so each method destroys the task that it replaces after the lock.

void HttpResponder::send_response(HttpResponse response) {
  Task replaced_task;
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(has_responded_, true)) {
    response_ = std::move(response);
    replaced_task = std::exchange(task_, nullptr);
    if (on_change_) {
      on_change_();
    }
  }
}

void HttpResponder::schedule_task(Duration delay, Task task) {
  Task replaced_task;
  const std::scoped_lock lock(mutex_);
  if (!has_responded_ && !are_tasks_cancelled_) {
    replaced_task = std::exchange(task_, std::move(task));
    task_time_ = std::chrono::steady_clock::now() + delay;
    if (on_change_) {
      on_change_();
    }
  }
}

void HttpResponder::cancel_tasks() {
  Task replaced_task;
  const std::scoped_lock lock(mutex_);
  are_tasks_cancelled_ = true;
  replaced_task = std::exchange(task_, nullptr);
}

bool HttpResponder::has_client_closed() {
  const std::scoped_lock lock(mutex_);
  return has_peer_closed(socket_);
}

void HttpResponder::set_connection(int socket, std::function<void()> on_change) {
  const std::scoped_lock lock(mutex_);
  socket_ = socket;
  on_change_ = std::move(on_change);
}

HttpResponder::Progress HttpResponder::take_progress(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Progress progress = {.response = std::exchange(response_, std::nullopt)};
  if (now >= task_time_) {
    progress.due_task = std::exchange(task_, nullptr);
    task_time_ = TimePoint::max();
  }
  progress.task_time = task_time_;
  return progress;
}

}  // namespace twinfer::transport
