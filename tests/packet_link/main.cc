// Forwards TCP packets between two network devices through a LinkModel in each direction. Prints "ready", runs until
// its standard input closes, and then prints each direction's counters as JSON.
//
// The model gets the kernel's timestamp of each frame. If this process lacks CPU time, it therefore delivers packets
// late, but does not mistake its own backlog for a burst that overflows the queue.

#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <system_error>
#include <thread>

#include "link_model.h"
#include "tcp_frame.h"

namespace twinfer::packet_link {
namespace {

using namespace std::chrono_literals;

// As in a network card's receive coalescing, consecutive packets within this time are delivered with the last one.
constexpr Duration kCoalescingTime = 100us;
constexpr Duration kLateThreshold = 1ms;
constexpr Duration kStopCheckInterval = 100ms;
constexpr int kReceiveBufferBytes = 128 << 20;

template <typename Value>
Value check_call(Value result, const std::string& description) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), description);
  }
  return result;
}

// The clock of SO_TIMESTAMPNS.
Duration get_time() { return std::chrono::system_clock::now().time_since_epoch(); }

int open_device(const std::string& name) {
  const int descriptor = check_call(socket(AF_PACKET, SOCK_RAW, 0), "cannot open a packet socket");
  const auto set_option = [&](int level, int option, int value) {
    check_call(setsockopt(descriptor, level, option, &value, sizeof(value)), "cannot configure the socket of " + name);
  };
  set_option(SOL_PACKET, PACKET_VNET_HDR, 1);
  set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferBytes);
  const int index = static_cast<int>(if_nametoindex(name.c_str()));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETHERTYPE_IP), .sll_ifindex = index};
  check_call(index == 0 ? -1 : bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
             "cannot use the device " + name);
  return descriptor;
}

class Forwarder {
 public:
  Forwarder(int input_descriptor, int output_descriptor, in_addr_t source, const LinkOptions& options)
      : input_descriptor_(input_descriptor), output_descriptor_(output_descriptor), source_(source), model_(options) {}

  // Returns the counters. `missed_frame_count` counts the frames that overflowed the socket, outside the model.
  nlohmann::json stop_forwarding() {
    thread_ = {};
    tpacket_stats statistics{};
    socklen_t size = sizeof(statistics);
    check_call(getsockopt(input_descriptor_, SOL_PACKET, PACKET_STATISTICS, &statistics, &size), "PACKET_STATISTICS");
    const LinkCounters& counters = model_.get_counters();
    return {{"offered_count", counters.offered_count},
            {"overflow_count", counters.overflow_count},
            {"lost_count", counters.lost_count},
            {"late_count", late_count_},
            {"missed_frame_count", statistics.tp_drops}};
  }

 private:
  struct Delivery {
    Duration time;
    size_t packet_count;
    std::vector<uint8_t> frame;
  };

  void forward_frames(const std::stop_token& stop_token) {
    const sched_param priority{.sched_priority = 1};
    sched_setscheduler(0, SCHED_FIFO, &priority);  // If this is refused, late_count shows the effect.
    while (!stop_token.stop_requested()) {
      const Duration wait_time = deliveries_.empty() ? kStopCheckInterval : deliveries_.front().time - get_time();
      if (wait_time <= 0s) {
        const Delivery& delivery = deliveries_.front();
        late_count_ += -wait_time > kLateThreshold ? delivery.packet_count : 0;
        check_call(send(output_descriptor_, delivery.frame.data(), delivery.frame.size(), 0), "send");
        deliveries_.pop_front();
      } else if (!receive_frame()) {
        // A new frame is due after all queued ones and has a timestamp, so it needs no wake-up of its own.
        pollfd request{deliveries_.empty() ? input_descriptor_ : -1, POLLIN, 0};
        const timespec timeout{.tv_sec = wait_time / 1s, .tv_nsec = wait_time % 1s / 1ns};
        ppoll(&request, 1, &timeout, nullptr);
      }
    }
  }

  // Returns false if the socket is empty.
  bool receive_frame() {
    iovec part{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
    const ssize_t byte_count = recvmsg(input_descriptor_, &message, MSG_DONTWAIT);
    if (byte_count < 0 && errno == EAGAIN) {
      return false;
    }
    if (const auto frame = TcpFrame::parse_frame(std::span(buffer_).first(check_call(byte_count, "recvmsg")))) {
      timespec time{};
      std::memcpy(&time, control.data() + CMSG_LEN(0), sizeof(time));
      transmit_frame(*frame, time.tv_sec * 1s + time.tv_nsec * 1ns);
    }
    return true;
  }

  void transmit_frame(const TcpFrame& frame, Duration send_time) {
    std::vector<std::optional<Duration>> arrival_times(frame.get_packet_count());
    for (size_t index = 0; index < arrival_times.size(); ++index) {
      arrival_times[index] = model_.transmit_packet(send_time, frame.get_ip_bytes(index, index + 1));
    }
    for (size_t begin = 0, end = 1; begin < arrival_times.size(); begin = end++) {
      if (const std::optional<Duration> first_time = arrival_times[begin]) {
        while (end < arrival_times.size() && arrival_times[end] && arrival_times[end] < *first_time + kCoalescingTime) {
          ++end;
        }
        deliveries_.push_back({*arrival_times[end - 1], end - begin, frame.reflect_packets(begin, end, source_)});
      }
    }
  }

  const int input_descriptor_;
  const int output_descriptor_;
  const in_addr_t source_;
  LinkModel model_;
  std::vector<uint8_t> buffer_ = std::vector<uint8_t>(2 * IP_MAXPACKET);
  std::deque<Delivery> deliveries_;
  uint64_t late_count_ = 0;
  std::jthread thread_{std::bind_front(&Forwarder::forward_frames, this)};
};

int run_link(int argument_count, char** arguments) {
  CLI::App command("Emulates a wide-area link between two network devices");
  std::array<std::string, 2> devices;
  std::array<std::string, 2> sources;
  double round_trip_ms = 0, bandwidth_mbit_s = 0, queue_ms = 0, loss_percent = 0;
  uint64_t seed = 0;
  command.option_defaults()->required();
  command.add_option("--devices", devices);
  command.add_option("--sources", sources, "The source address of what each device sends")->check(CLI::ValidIPV4);
  command.add_option("--round-trip-ms", round_trip_ms)->check(CLI::Range(0.0, 1e4));
  command.add_option("--bandwidth-mbit-s", bandwidth_mbit_s, "Of IP packets, each way")->check(CLI::Range(0.01, 1e5));
  command.add_option("--queue-ms", queue_ms)->check(CLI::Range(0.0, 1e4));
  command.add_option("--loss-percent", loss_percent, "Each way")->check(CLI::Range(0.0, 100.0));
  command.add_option("--seed", seed);
  CLI11_PARSE(command, argument_count, arguments);

  const std::array descriptors{open_device(devices[0]), open_device(devices[1])};
  const auto start_forwarder = [&](size_t input_index, size_t output_index) {
    return Forwarder(descriptors[input_index], descriptors[output_index], inet_addr(sources[output_index].c_str()),
                     {.delay = from_seconds(round_trip_ms / 2000),
                      .bandwidth_mbit_s = bandwidth_mbit_s,
                      .max_queue_delay = from_seconds(queue_ms / 1000),
                      .loss_probability = loss_percent / 100,
                      .seed = 2 * seed + input_index});
  };
  Forwarder forward = start_forwarder(0, 1);
  Forwarder reverse = start_forwarder(1, 0);
  std::cout << "ready" << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  std::cout << nlohmann::json::array({forward.stop_forwarding(), reverse.stop_forwarding()}) << std::endl;
  return 0;
}

}  // namespace
}  // namespace twinfer::packet_link

int main(int argument_count, char** arguments) {
  try {
    return twinfer::packet_link::run_link(argument_count, arguments);
  } catch (const std::system_error& error) {
    std::cerr << "packet_link: " << error.what() << std::endl;
    return 1;
  }
}
