#include "transport/mailbox.h"

namespace twinfer::transport {
namespace {

// Includes an overhead, so that empty messages also fill a mailbox.
size_t get_charged_byte_count(const Mailbox::Event& event) {
  constexpr size_t kOverheadBytes = 1024;
  const auto* message = std::get_if<Message>(&event);
  return message == nullptr ? 0 : kOverheadBytes + message->header.size() + message->payload.size();
}

}  // namespace

void Mailbox::post_event(Event event) {
  undelivered_byte_count_ += get_charged_byte_count(event);
  loop_.post([self = shared_from_this(), event = std::move(event)]() mutable {
    self->events_.push_back(std::move(event));
    self->deliver_events();
  });
}

void Mailbox::post_sent_notification() {
  if (!is_sent_notification_posted_.exchange(true)) {
    loop_.post([self = shared_from_this()] {
      self->is_sent_notification_posted_ = false;
      if (const auto callbacks = self->callbacks_; callbacks && callbacks->on_sent) {
        callbacks->on_sent();
      }
    });
  }
}

void Mailbox::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused && !events_.empty()) {
    loop_.post([self = shared_from_this()] { self->deliver_events(); });
  }
}

void Mailbox::deliver_events() {
  while (callbacks_ && !is_paused_ && !events_.empty()) {
    const auto callbacks = callbacks_;  // A callback may destroy the connection.
    Event event = std::move(events_.front());
    events_.pop_front();
    const size_t byte_count = get_charged_byte_count(event);
    const size_t previous_byte_count = undelivered_byte_count_.fetch_sub(byte_count);
    if (previous_byte_count >= kCapacityBytes && previous_byte_count - byte_count < kCapacityBytes) {
      resume_reading_();
    }
    if (auto* message = std::get_if<Message>(&event)) {
      callbacks->on_message(std::move(*message));
    } else {
      callbacks_.reset();
      callbacks->on_closed(std::get<Error>(event));
    }
  }
}

}  // namespace twinfer::transport
