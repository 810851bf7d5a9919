#include "local_cluster/link_shaper.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <cmath>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "local_cluster/shaping_forwarder.h"

namespace twinfer::local_cluster {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr double kBandwidthPerThreadMbitS = 1250;
constexpr double kMaxThreadCount = 8;

// A congestion control that paces, such as BBR, would delay segments that have already crossed the emulated link.
void disable_pacing(int descriptor) {
  constexpr std::string_view kAlgorithm = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

// Runs forwarders until they finish. They share its wake-ups, which cost more CPU time than copying their bytes.
class ForwardingThread {
 public:
  ForwardingThread() { TWINFER_CHECK(wakeup_descriptor_ >= 0 && idle_set_.get_descriptor() >= 0); }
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
  // Returns the events of each forwarder's source and destination, and then those of `idle_set_` and
  // `wakeup_descriptor_`.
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
    events.push_back({idle_set_.get_descriptor(), POLLIN, 0});
    events.push_back({wakeup_descriptor_, POLLIN, 0});
    const Duration delay = std::max(due_time, now) - now;
    const timespec timeout{.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns};
    ppoll(events.data(), events.size(), &timeout, nullptr);
    return events;
  }

  void handle_events(const std::vector<pollfd>& events) {
    for (size_t index = 0; Forwarder & forwarder : forwarders_) {
      forwarder.handle_events(events[index], events[index + 1], Clock::now());
      index += 2;
    }
    forwarders_.remove_if([](const Forwarder& forwarder) { return forwarder.is_finished(); });
    suspend_idle_forwarders();
    if (events[events.size() - 2].revents != 0) {
      resume_readable_forwarders();
    }
    if (eventfd_t count = 0; events.back().revents != 0 && eventfd_read(wakeup_descriptor_, &count) == 0) {
      const std::lock_guard lock(mutex_);
      forwarders_.splice(forwarders_.end(), added_forwarders_);
    }
  }

  // Most of a pair's connections are idle, and poll() takes time for each descriptor.
  void suspend_idle_forwarders() {
    for (auto next = forwarders_.begin(); next != forwarders_.end();) {
      if (const auto forwarder = next++; forwarder->is_idle()) {
        const int descriptor = forwarder->get_source_descriptor();
        epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
        TWINFER_CHECK(epoll_ctl(idle_set_.get_descriptor(), EPOLL_CTL_ADD, descriptor, &event) == 0);
        idle_forwarders_.emplace(descriptor, std::move(*forwarder));
        forwarders_.erase(forwarder);
      }
    }
  }

  void resume_readable_forwarders() {
    std::array<epoll_event, 64> events{};
    const int event_count = epoll_wait(idle_set_.get_descriptor(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      const int descriptor = event.data.fd;
      epoll_ctl(idle_set_.get_descriptor(), EPOLL_CTL_DEL, descriptor, nullptr);
      forwarders_.push_back(std::move(idle_forwarders_.extract(descriptor).mapped()));
    }
  }

  const Socket idle_set_{epoll_create1(EPOLL_CLOEXEC)};
  std::map<int, Forwarder> idle_forwarders_;  // By source descriptor.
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
      const auto client_socket = std::make_shared<Socket>(client.release());
      const auto target_socket = std::make_shared<Socket>(target.release());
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
