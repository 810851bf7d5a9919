#include "launcher/link_shaper.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/random.h"

namespace twinfer::launcher {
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

// One direction of a connection: a thread that reads and a thread that delivers.
class Forwarder {
 public:
  Forwarder(tcp::socket& source, tcp::socket& destination, Channel& channel)
      : source_(source),
        destination_(destination),
        channel_(channel),
        reader_([this] { read_segments(); }),
        writer_([this] { deliver_segments(); }) {}

  bool is_finished() const { return is_finished_; }

 private:
  struct Segment {
    TimePoint delivery_time;
    std::string data;  // Empty at the end of the stream.
  };

  void read_segments() {
    std::vector<char> buffer(channel_.get_segment_bytes());
    bool is_backlogged = false;
    for (bool is_open = true; is_open;) {
      asio::error_code error;
      Segment segment{.data = {buffer.data(), source_.read_some(asio::buffer(buffer), error)}};
      if (error == asio::error::interrupted) {
        continue;
      }
      is_open = !error;
      const TimePoint transmission_time = channel_.reserve_transmission(segment.data.size(), is_backlogged);
      is_backlogged = source_.available(error) > 0;
      segment.delivery_time = std::max(transmission_time, Clock::now()) + channel_.draw_delay();
      std::unique_lock lock(mutex_);
      queued_byte_count_ += segment.data.size();
      segments_.push_back(std::move(segment));
      changed_.notify_all();
      changed_.wait(lock, [this] { return queued_byte_count_ < kWindowBytes; });
      lock.unlock();
      std::this_thread::sleep_until(transmission_time - kMaxQueueDelay);
    }
  }

  Segment take_segment() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return !segments_.empty(); });
    Segment segment = std::move(segments_.front());
    segments_.pop_front();
    queued_byte_count_ -= segment.data.size();
    changed_.notify_all();
    return segment;
  }

  void deliver_segments() {
    asio::error_code error;
    while (true) {
      const Segment segment = take_segment();
      std::this_thread::sleep_until(segment.delivery_time);
      if (segment.data.empty()) {
        break;
      }
      asio::write(destination_, asio::buffer(segment.data), error);
      if (error) {
        source_.shutdown(tcp::socket::shutdown_receive, error);
      }
    }
    destination_.shutdown(tcp::socket::shutdown_send, error);
    is_finished_ = true;
  }

  tcp::socket& source_;
  tcp::socket& destination_;
  Channel& channel_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Segment> segments_;
  size_t queued_byte_count_ = 0;
  std::atomic<bool> is_finished_ = false;
  std::jthread reader_;
  std::jthread writer_;
};

class ShapedConnection {
 public:
  ShapedConnection(tcp::socket client, tcp::socket target, Channel& forward_channel, Channel& reverse_channel)
      : client_(std::move(client)),
        target_(std::move(target)),
        forward_(client_, target_, forward_channel),
        reverse_(target_, client_, reverse_channel) {}
  ~ShapedConnection() {
    asio::error_code error;
    client_.shutdown(tcp::socket::shutdown_both, error);
    target_.shutdown(tcp::socket::shutdown_both, error);
  }

  bool is_finished() const { return forward_.is_finished() && reverse_.is_finished(); }

 private:
  tcp::socket client_;
  tcp::socket target_;
  Forwarder forward_;
  Forwarder reverse_;
};

class ThreadedShaper final : public LinkShaper {
 public:
  explicit ThreadedShaper(const LinkShape& shape) : forward_channel_(shape), reverse_channel_(shape) {}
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
    connections_.remove_if([](const ShapedConnection& connection) { return connection.is_finished(); });
    try {
      tcp::socket target(context_, tcp::v4());
      target.set_option(get_receive_buffer_option());
      disable_pacing(target.native_handle());
      target.connect({asio::ip::address_v4::loopback(), target_port});
      client.set_option(tcp::no_delay(true));
      target.set_option(tcp::no_delay(true));
      connections_.emplace_back(std::move(client), std::move(target), forward_channel_, reverse_channel_);
    } catch (const asio::system_error&) {
      // The target is down, and the client sees its connection close.
    }
  }

  Channel forward_channel_;
  Channel reverse_channel_;
  asio::io_context context_;
  std::deque<tcp::acceptor> acceptors_;
  std::list<ShapedConnection> connections_;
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

}  // namespace twinfer::launcher
