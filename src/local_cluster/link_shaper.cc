#include "local_cluster/link_shaper.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <climits>
#include <cmath>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/buffer.h"
#include "base/random.h"

namespace twinfer::local_cluster {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

// A segment takes about this long on the link, so that connections share the rate finely.
constexpr double kSegmentDurationS = 250e-6;
// The queue in front of the link. Beyond it, data waits in the sender, which can still reorder it.
constexpr Duration kMaxQueueDelay = 1ms;
constexpr Duration kMaxCatchUpTime = 100ms;
constexpr size_t kMinSegmentBytes = 4 << 10;
constexpr size_t kMaxSegmentBytes = 256 << 10;
// The equivalent of TCP's window: what one direction of a connection holds if its receiver stops reading.
constexpr size_t kWindowBytes = 64 << 20;
// Reads and deliveries within a burst may be this late, so that they share a wake-up. A burst's last segment may not.
constexpr Duration kTimerSlack = 200us;
constexpr double kBandwidthPerThreadMbitS = 1250;
constexpr double kMaxThreadCount = 8;

// A congestion control that paces, such as BBR, would delay segments that have already crossed the emulated link.
void disable_pacing(int descriptor) {
  constexpr std::string_view kAlgorithm = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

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
  TimePoint reserve_transmission(size_t byte_count, bool is_backlogged) {
    const std::lock_guard lock(mutex_);
    const double duration_s = bytes_per_s_ > 0 ? static_cast<double>(byte_count) / bytes_per_s_ : 0;
    idle_time_ = std::max(idle_time_, Clock::now() - (is_backlogged ? kMaxCatchUpTime : Duration::zero())) +
                 from_seconds(duration_s);
    return idle_time_;
  }

  Duration draw_delay() const {
    const double jitter_s =
        shape_.jitter > 0s ? to_seconds(shape_.jitter) * get_system_random().generate_fraction() : 0;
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
  explicit Socket(tcp::socket socket) : descriptor_(socket.release()) {}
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
  bool is_destination_full() const { return is_destination_full_; }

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

  void read_segment() {
    const ssize_t result = recv(source_->get_descriptor(), read_buffer_.data(), read_buffer_.size(), MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) {
      return;
    }
    is_source_open_ = result > 0;
    const Bytes data = Bytes(read_buffer_).first(is_source_open_ ? result : 0);
    const TimePoint transmission_time = channel_.reserve_transmission(data.size(), is_backlogged_);
    int unread_byte_count = 0;
    ioctl(source_->get_descriptor(), FIONREAD, &unread_byte_count);
    is_backlogged_ = unread_byte_count > 0;
    read_time_ = transmission_time - kMaxQueueDelay;
    queued_byte_count_ += data.size();
    last_delivery_time_ =
        std::max(last_delivery_time_, std::max(transmission_time, Clock::now()) + channel_.draw_delay());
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

 private:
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

// Runs forwarders until they finish. They share its wake-ups, which cost more CPU time than copying their bytes.
class ForwardingThread {
 public:
  ForwardingThread() { TWINFER_CHECK(wakeup_descriptor_ >= 0); }
  ~ForwardingThread() {
    thread_.request_stop();
    eventfd_write(wakeup_descriptor_, 1);
    thread_.join();
    close(wakeup_descriptor_);
  }

  void add_forwarder(Forwarder forwarder) {
    const std::lock_guard lock(mutex_);
    added_forwarders_.push_back(std::move(forwarder));
    eventfd_write(wakeup_descriptor_, 1);
  }

 private:
  // Returns the events of each forwarder's source and destination, and then those of `wakeup_descriptor_`.
  std::vector<pollfd> wait_for_events() const {
    const TimePoint now = Clock::now();
    TimePoint due_time = now + 1h;
    for (const Forwarder& forwarder : forwarders_) {
      due_time = std::min(due_time, forwarder.get_due_time(now));
    }
    std::vector<pollfd> events;
    for (const Forwarder& forwarder : forwarders_) {
      events.push_back(forwarder.get_source_request(now));
      events.push_back(forwarder.get_destination_request());
    }
    events.push_back({wakeup_descriptor_, POLLIN, 0});
    const Duration delay = std::max(due_time, now) - now;
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns};
    ppoll(events.data(), events.size(), &timeout, nullptr);
    return events;
  }

  void handle_events(const std::vector<pollfd>& events) {
    for (size_t index = 0; Forwarder & forwarder : forwarders_) {
      if (events[index].revents != 0) {
        forwarder.read_segment();
      }
      if (events[index + 1].revents != 0 || !forwarder.is_destination_full()) {
        forwarder.deliver_segments(Clock::now());
      }
      index += 2;
    }
    forwarders_.remove_if([](const Forwarder& forwarder) { return forwarder.is_finished(); });
    if (eventfd_t count = 0; events.back().revents != 0 && eventfd_read(wakeup_descriptor_, &count) == 0) {
      const std::lock_guard lock(mutex_);
      forwarders_.splice(forwarders_.end(), added_forwarders_);
    }
  }

  const int wakeup_descriptor_ = eventfd(0, EFD_CLOEXEC);
  std::mutex mutex_;  // Guards `added_forwarders_`.
  std::list<Forwarder> added_forwarders_;
  std::list<Forwarder> forwarders_;
  std::jthread thread_{[this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      handle_events(wait_for_events());
    }
  }};
};

size_t get_thread_count(const LinkShape& shape) {
  const double thread_count = std::ceil(shape.bandwidth_mbit_s / kBandwidthPerThreadMbitS);
  return static_cast<size_t>(thread_count > 0 ? std::min(thread_count, kMaxThreadCount) : kMaxThreadCount);
}

class ThreadedShaper final : public LinkShaper {
 public:
  explicit ThreadedShaper(const LinkShape& shape)
      : forward_channel_(shape), reverse_channel_(shape), forwarding_threads_(get_thread_count(shape)) {}
  ~ThreadedShaper() override { context_.stop(); }

  // Throws asio::system_error.
  void add_route(const ShapedRoute& route) {
    tcp::acceptor& acceptor = acceptors_.emplace_back(context_, tcp::v4());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    const int enabled = 1;
    TWINFER_CHECK(setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof(enabled)) == 0);
    acceptor.set_option(get_receive_buffer_option());
    disable_pacing(acceptor.native_handle());
    acceptor.bind({asio::ip::address_v4::loopback(), route.listen_port});
    acceptor.listen();
    accept_next(acceptor, route.target_port);
  }

  void start_accepting() {
    thread_ = std::jthread([this] { context_.run(); });
  }

  uint16_t get_listen_port(size_t route_index) const override {
    return acceptors_[route_index].local_endpoint().port();
  }

 private:
  // A larger buffer would be a queue that the sender cannot reorder. A smaller one stalls on loopback's 64 KiB packets.
  tcp::socket::receive_buffer_size get_receive_buffer_option() const {
    constexpr size_t kMinBufferBytes = 64 << 10;
    return tcp::socket::receive_buffer_size(
        static_cast<int>(std::max(kMinBufferBytes, 2 * forward_channel_.get_segment_bytes())));
  }

  void accept_next(tcp::acceptor& acceptor, uint16_t target_port) {
    acceptor.async_accept([this, &acceptor, target_port](asio::error_code error, tcp::socket client) {
      if (!error) {
        forward_connection(std::move(client), target_port);
      }
      accept_next(acceptor, target_port);
    });
  }

  void forward_connection(tcp::socket client, uint16_t target_port) {
    try {
      tcp::socket target(context_, tcp::v4());
      target.set_option(get_receive_buffer_option());
      disable_pacing(target.native_handle());
      target.connect({asio::ip::address_v4::loopback(), target_port});
      client.set_option(tcp::no_delay(true));
      target.set_option(tcp::no_delay(true));
      const auto client_socket = std::make_shared<Socket>(std::move(client));
      const auto target_socket = std::make_shared<Socket>(std::move(target));
      select_thread().add_forwarder({client_socket, target_socket, forward_channel_});
      select_thread().add_forwarder({target_socket, client_socket, reverse_channel_});
    } catch (const asio::system_error&) {
      // The target is down, and the client sees its connection close.
    }
  }

  ForwardingThread& select_thread() { return forwarding_threads_[forwarder_count_++ % forwarding_threads_.size()]; }

  Channel forward_channel_;
  Channel reverse_channel_;
  asio::io_context context_;
  std::deque<tcp::acceptor> acceptors_;
  std::vector<ForwardingThread> forwarding_threads_;
  size_t forwarder_count_ = 0;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<LinkShaper>> LinkShaper::start_forwarding(const std::vector<ShapedRoute>& routes,
                                                                 const LinkShape& shape) {
  auto shaper = std::make_unique<ThreadedShaper>(shape);
  for (const ShapedRoute& route : routes) {
    try {
      shaper->add_route(route);
    } catch (const asio::system_error& error) {
      return make_error(ErrorCode::kIoFailure, "cannot listen on port {}: {}", route.listen_port, error.what());
    }
  }
  shaper->start_accepting();
  return std::unique_ptr<LinkShaper>(std::move(shaper));
}

}  // namespace twinfer::local_cluster
