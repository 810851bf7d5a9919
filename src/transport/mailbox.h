// Carries the events of one connection from its I/O thread to the owner's loop, and bounds the bytes between them.
#pragma once

#include <atomic>
#include <deque>
#include <variant>

#include "transport/network.h"

namespace twinfer::transport {

class Mailbox : public std::enable_shared_from_this<Mailbox> {
 public:
  using Event = std::variant<Message, Error>;

  // `resume_reading` runs on the loop when a full mailbox has room again.
  Mailbox(EventLoop& loop, Task resume_reading) : loop_(loop), resume_reading_(std::move(resume_reading)) {}

  // On the I/O thread.
  void post_event(Event event);
  bool is_full() const { return undelivered_byte_count_ >= kCapacityBytes; }
  void remove_queued_bytes(size_t byte_count) { queued_byte_count_ -= byte_count; }
  void post_sent_notification();
  void add_received_payload_bytes(size_t byte_count) { received_payload_byte_count_ += byte_count; }
  void set_inside_payload(bool is_inside_payload) { is_inside_payload_ = is_inside_payload; }
  void set_written_byte_count(int64_t byte_count) { written_byte_count_ = byte_count; }

  // On the loop. Null callbacks stop the delivery.
  void set_callbacks(std::shared_ptr<ConnectionCallbacks> callbacks) { callbacks_ = std::move(callbacks); }
  void set_paused(bool is_paused);
  void add_queued_bytes(size_t byte_count) { queued_byte_count_ += byte_count; }
  size_t get_queued_byte_count() const { return queued_byte_count_; }
  ReceiveProgress get_receive_progress() const { return {received_payload_byte_count_, is_inside_payload_}; }
  // The header and payload bytes that the kernel has taken. Too low by the overhead of the records that it has not.
  int64_t get_written_byte_count() const { return written_byte_count_; }

 private:
  // The last message may exceed it.
  static constexpr size_t kCapacityBytes = 4 << 20;

  void deliver_events();

  EventLoop& loop_;
  std::atomic<size_t> undelivered_byte_count_ = 0;
  std::atomic<size_t> queued_byte_count_ = 0;
  std::atomic<int64_t> written_byte_count_ = 0;
  std::atomic<uint64_t> received_payload_byte_count_ = 0;
  std::atomic<bool> is_inside_payload_ = false;
  std::atomic<bool> is_sent_notification_posted_ = false;

  Task resume_reading_;
  std::deque<Event> events_;
  std::shared_ptr<ConnectionCallbacks> callbacks_;
  bool is_paused_ = false;
};

}  // namespace twinfer::transport
