// The link shaper's timing. The caller supplies the time, and polls the descriptors.
#pragma once

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <mutex>

#include "base/buffer.h"
#include "base/random.h"
#include "local_cluster/link_shaper.h"

namespace twinfer::local_cluster {

// A segment takes about this long on the link, so that connections share the rate finely.
inline constexpr double kSegmentDurationS = 250e-6;
// The queue in front of the link. Beyond it, data waits in the sender, which can still reorder it.
inline constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(1);
inline constexpr Duration kMaxCatchUpTime = std::chrono::milliseconds(100);
inline constexpr size_t kMinSegmentBytes = 4 << 10;
inline constexpr size_t kMaxSegmentBytes = 256 << 10;
// The equivalent of TCP's window: what one direction of a connection holds if its receiver stops reading.
inline constexpr size_t kWindowBytes = 64 << 20;
// Reads and deliveries within a burst may be this late, so that they share a wake-up. A burst's last segment may not.
inline constexpr Duration kTimerSlack = std::chrono::microseconds(200);

// One direction of the emulated link.
class Channel {
 public:
  explicit Channel(const LinkShape& shape) : shape_(shape), bytes_per_s_(shape.bandwidth_mbit_s * 1e6 / 8) {}

  size_t get_segment_bytes() const {
    const auto byte_count = static_cast<size_t>(bytes_per_s_ * kSegmentDurationS);
    return bytes_per_s_ > 0 ? std::clamp(byte_count, kMinSegmentBytes, kMaxSegmentBytes) : kMaxSegmentBytes;
  }

  // Returns the time at which the last of `byte_count` bytes has entered the link. Bytes that have waited for the link
  // may use the time that it lost while the shaper's threads did not run.
  TimePoint reserve_transmission(size_t byte_count, bool is_backlogged, TimePoint now) {
    const std::lock_guard lock(mutex_);
    const double duration_s = bytes_per_s_ > 0 ? static_cast<double>(byte_count) / bytes_per_s_ : 0;
    idle_time_ =
        std::max(idle_time_, now - (is_backlogged ? kMaxCatchUpTime : Duration::zero())) + from_seconds(duration_s);
    return idle_time_;
  }

  Duration draw_delay() const {
    const double jitter_s =
        shape_.jitter > Duration::zero() ? to_seconds(shape_.jitter) * get_system_random().generate_fraction() : 0;
    return (shape_.round_trip + from_seconds(jitter_s)) / 2;
  }

 private:
  const LinkShape shape_;
  const double bytes_per_s_;
  std::mutex mutex_;
  TimePoint idle_time_;
};

// A connected socket outside Asio's reactor, which would wake its thread for every packet.
class Socket {
 public:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// One direction of a connection. No method blocks.
class Forwarder {
 public:
  Forwarder(std::shared_ptr<Socket> source, std::shared_ptr<Socket> destination, Channel& channel)
      : source_(std::move(source)), destination_(std::move(destination)), channel_(channel) {}

  bool is_finished() const { return !is_source_open_ && segments_.empty(); }
  // Only input can give it work.
  bool is_idle() const { return is_source_open_ && segments_.empty() && !is_backlogged_; }
  int get_source_descriptor() const { return source_->get_descriptor(); }

  // poll() ignores a negative descriptor.
  pollfd get_source_request(TimePoint now) const {
    return {can_read() && now >= read_time_ ? source_->get_descriptor() : -1, POLLIN, 0};
  }
  pollfd get_destination_request() const {
    return {is_destination_full_ ? destination_->get_descriptor() : -1, POLLOUT, 0};
  }
  // The next time at which there is work without an event on a socket.
  TimePoint get_due_time(TimePoint now) const {
    TimePoint due_time = TimePoint::max();
    if (can_read() && (is_backlogged_ || now < read_time_)) {
      due_time = read_time_ + kTimerSlack;
    }
    for (const Segment& segment : segments_) {
      if (is_destination_full_ || segment.delivery_time >= due_time) {
        break;
      }
      due_time = std::min(due_time, segment.delivery_time + (segment.ends_burst ? Duration::zero() : kTimerSlack));
    }
    return due_time;
  }

  // Takes the two requests after poll().
  void handle_events(const pollfd& source, const pollfd& destination, TimePoint now) {
    if (source.revents != 0) {
      read_segment(now);
    }
    if (destination.revents != 0 || !is_destination_full_) {
      deliver_segments(now);
    }
  }

 private:
  void read_segment(TimePoint now) {
    const ssize_t result = recv(source_->get_descriptor(), read_buffer_.data(), read_buffer_.size(), MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) {
      return;
    }
    is_source_open_ = result > 0;
    const Bytes data = Bytes(read_buffer_).first(is_source_open_ ? result : 0);
    const TimePoint transmission_time = channel_.reserve_transmission(data.size(), is_backlogged_, now);
    int unread_byte_count = 0;
    ioctl(source_->get_descriptor(), FIONREAD, &unread_byte_count);
    is_backlogged_ = unread_byte_count > 0;
    read_time_ = transmission_time - kMaxQueueDelay;
    queued_byte_count_ += data.size();
    last_delivery_time_ = std::max(last_delivery_time_, std::max(transmission_time, now) + channel_.draw_delay());
    segments_.push_back({last_delivery_time_, Buffer::copy_from(data), !is_backlogged_});
  }

  // Writes the segments that are due with one system call.
  void deliver_segments(TimePoint now) {
    std::vector<iovec> parts;
    for (Segment& segment : segments_) {
      if (segment.delivery_time > now || parts.size() == IOV_MAX) {
        break;
      }
      const size_t offset = parts.empty() ? delivered_byte_count_ : 0;
      parts.push_back({segment.data.data() + offset, segment.data.size() - offset});
    }
    if (parts.empty()) {
      return;
    }
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t result = sendmsg(destination_->get_descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) {
      is_source_open_ = false;
      segments_.clear();
      return;
    }
    delivered_byte_count_ += std::max<ssize_t>(result, 0);
    size_t due_count = parts.size();
    for (; due_count > 0 && delivered_byte_count_ >= segments_.front().data.size(); --due_count) {
      delivered_byte_count_ -= segments_.front().data.size();
      queued_byte_count_ -= segments_.front().data.size();
      segments_.pop_front();
    }
    is_destination_full_ = due_count > 0;
    if (is_finished()) {
      shutdown(destination_->get_descriptor(), SHUT_WR);
    }
  }

  struct Segment {
    TimePoint delivery_time;
    Buffer data;  // Empty at the end of the stream.
    bool ends_burst = false;
  };

  bool can_read() const { return is_source_open_ && queued_byte_count_ < kWindowBytes; }

  std::shared_ptr<Socket> source_;
  std::shared_ptr<Socket> destination_;
  Channel& channel_;
  Buffer read_buffer_{channel_.get_segment_bytes()};
  TimePoint read_time_;  // The earliest time of the next read.
  TimePoint last_delivery_time_;
  bool is_source_open_ = true;
  bool is_backlogged_ = false;
  bool is_destination_full_ = false;
  std::deque<Segment> segments_;
  size_t queued_byte_count_ = 0;
  size_t delivered_byte_count_ = 0;  // Of the first segment.
};

}  // namespace twinfer::local_cluster
