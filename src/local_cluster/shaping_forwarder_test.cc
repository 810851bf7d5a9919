#include "local_cluster/shaping_forwarder.h"

#include <gtest/gtest.h>

#include <array>

namespace twinfer::local_cluster {
namespace {

using namespace std::chrono_literals;

// Unix sockets deliver within the sender's system call, so the result does not depend on the machine's speed.
std::array<std::shared_ptr<Socket>, 2> create_socket_pair() {
  std::array<int, 2> descriptors{};
  TWINFER_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  return {std::make_shared<Socket>(descriptors[0]), std::make_shared<Socket>(descriptors[1])};
}

// A sender and a receiver that are infinitely fast, with a forwarder between them.
class Transfer {
 public:
  Transfer(Channel& channel, size_t byte_count)
      : forwarder_(input_[1], output_[0], channel), unsent_count_(byte_count), unreceived_count_(byte_count) {}

  bool is_complete() const { return unreceived_count_ == 0; }

  // Returns the time of the next step.
  TimePoint run_step(TimePoint now) {
    const size_t size = std::min(unsent_count_, buffer_.size());
    unsent_count_ -= std::max<ssize_t>(0, send(input_[0]->get_descriptor(), buffer_.data(), size, 0));
    std::array events{forwarder_.get_source_request(now), forwarder_.get_destination_request()};
    const bool has_event = poll(events.data(), events.size(), 0) > 0;
    forwarder_.handle_events(events[0], events[1], now);
    const ssize_t received_count = recv(output_[1]->get_descriptor(), buffer_.data(), buffer_.size(), 0);
    unreceived_count_ -= std::max<ssize_t>(0, received_count);
    return has_event || received_count > 0 ? now : forwarder_.get_due_time(now);
  }

 private:
  std::array<std::shared_ptr<Socket>, 2> input_ = create_socket_pair();
  std::array<std::shared_ptr<Socket>, 2> output_ = create_socket_pair();
  Forwarder forwarder_;
  std::vector<char> buffer_ = std::vector<char>(kMaxSegmentBytes);
  size_t unsent_count_;
  size_t unreceived_count_;
};

class ShapingForwarderTest : public ::testing::Test {
 protected:
  // Returns the virtual time that `byte_count` bytes on each connection take, after an idle second.
  double measure_transfer_s(Channel& channel, size_t connection_count, size_t byte_count) {
    std::deque<Transfer> transfers;
    for (size_t index = 0; index < connection_count; ++index) {
      transfers.emplace_back(channel, byte_count);
    }
    const TimePoint start_time = now_ + 1s;
    for (TimePoint next_time = start_time; !std::ranges::all_of(transfers, &Transfer::is_complete);) {
      TWINFER_CHECK(next_time != TimePoint::max());
      now_ = std::exchange(next_time, TimePoint::max());
      for (Transfer& transfer : transfers) {
        next_time = std::min(next_time, transfer.run_step(now_));
      }
    }
    return to_seconds(now_ - start_time);
  }

  TimePoint now_;
};

TEST_F(ShapingForwarderTest, AByteTakesHalfOfTheRoundTrip) {
  Channel channel({.round_trip = 30ms, .bandwidth_mbit_s = 1000});
  EXPECT_NEAR(measure_transfer_s(channel, 1, 1), 0.015, 1e-6);
}

TEST_F(ShapingForwarderTest, JitterSpreadsTheDelayOverItsRange) {
  Channel channel({.round_trip = 4ms, .jitter = 20ms});
  std::vector<double> delays_s(1000);
  std::ranges::generate(delays_s, [&] { return measure_transfer_s(channel, 1, 1); });
  std::ranges::sort(delays_s);
  EXPECT_NEAR(delays_s.front(), 0.0025, 0.0005);
  EXPECT_NEAR(delays_s[500], 0.007, 0.001);
  EXPECT_NEAR(delays_s.back(), 0.0115, 0.0005);
}

TEST_F(ShapingForwarderTest, ConnectionsShareTheRate) {
  Channel channel({.round_trip = 30ms, .bandwidth_mbit_s = 1000});
  EXPECT_NEAR(measure_transfer_s(channel, 4, 31'250'000), 1.015, 0.001);
}

TEST_F(ShapingForwarderTest, OneConnectionGetsTheRateAndIdleTimeGivesNoCredit) {
  Channel channel({.round_trip = 80ms, .bandwidth_mbit_s = 200});
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_NEAR(measure_transfer_s(channel, 1, 25'000'000), 1.040, 0.001);
  }
}

}  // namespace
}  // namespace twinfer::local_cluster
