// Load only slows the shaper, so these tests assert lower bounds. shaping_forwarder_test.cc has the upper ones.

#include "local_cluster/link_shaper.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <numeric>
#include <thread>

namespace twinfer::local_cluster {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

struct SocketPair {
  tcp::socket client;
  tcp::socket server;
};

class LinkShaperTest : public ::testing::Test {
 protected:
  void start_shaper(const LinkShape& shape) {
    shaper_ = *LinkShaper::start_forwarding({{0, acceptor_.local_endpoint().port()}}, shape);
  }

  SocketPair connect_sockets() {
    tcp::socket client(context_);
    client.connect({asio::ip::address_v4::loopback(), shaper_->get_listen_port(0)});
    return {std::move(client), acceptor_.accept()};
  }

  // Sorted.
  std::vector<double> measure_round_trips_s(size_t count) {
    SocketPair sockets = connect_sockets();
    std::vector<double> round_trips_s;
    std::array<char, 1> byte{};
    for (size_t index = 0; index < count; ++index) {
      const TimePoint start_time = Clock::now();
      asio::write(sockets.client, asio::buffer(byte));
      asio::read(sockets.server, asio::buffer(byte));
      asio::write(sockets.server, asio::buffer(byte));
      asio::read(sockets.client, asio::buffer(byte));
      round_trips_s.push_back(to_seconds(Clock::now() - start_time));
    }
    std::ranges::sort(round_trips_s);
    return round_trips_s;
  }

  // Sends `byte_count` bytes each way on each connection at once, and checks the contents.
  double measure_transfer_s(size_t connection_count, size_t byte_count) {
    std::vector<uint32_t> sent(byte_count / sizeof(uint32_t));
    std::iota(sent.begin(), sent.end(), 0);
    std::vector<tcp::socket> sockets;
    for (size_t index = 0; index < connection_count; ++index) {
      SocketPair pair = connect_sockets();
      sockets.push_back(std::move(pair.client));
      sockets.push_back(std::move(pair.server));
    }
    std::vector<std::vector<uint32_t>> received(sockets.size(), std::vector<uint32_t>(sent.size()));
    const TimePoint start_time = Clock::now();
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < sockets.size(); ++index) {
      threads.emplace_back([&, index] { asio::write(sockets[index], asio::buffer(sent)); });
      threads.emplace_back([&, index] { asio::read(sockets[index], asio::buffer(received[index])); });
    }
    threads.clear();
    const double duration_s = to_seconds(Clock::now() - start_time);
    EXPECT_EQ(std::ranges::count(received, sent), std::ssize(received));
    return duration_s;
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::unique_ptr<LinkShaper> shaper_;
};

TEST_F(LinkShaperTest, NoRoundTripIsShorterThanTheGivenOne) {
  start_shaper({.round_trip = 30ms, .bandwidth_mbit_s = 1000});
  EXPECT_GE(measure_round_trips_s(10).front(), 0.030);
}

TEST_F(LinkShaperTest, ConnectionsTogetherDoNotExceedTheRate) {
  start_shaper({.round_trip = 30ms, .bandwidth_mbit_s = 100});
  EXPECT_GE(measure_transfer_s(4, 3'125'000), 1.015 - 1e-5);
}

TEST_F(LinkShaperTest, CloseArrivesAfterTheData) {
  start_shaper({.round_trip = 10ms});
  SocketPair sockets = connect_sockets();
  asio::write(sockets.client, asio::buffer(std::string("last")));
  sockets.client.close();
  std::string received;
  asio::error_code error;
  asio::read(sockets.server, asio::dynamic_buffer(received), error);
  EXPECT_EQ(received, "last");
  EXPECT_EQ(error, asio::error::eof);
}

TEST_F(LinkShaperTest, AReceiverThatStopsReadingBlocksNoOtherConnectionAndLosesNoData) {
  start_shaper({.round_trip = 10ms, .bandwidth_mbit_s = 1000});
  SocketPair sockets = connect_sockets();
  std::vector<uint32_t> sent(8 << 20);  // More than the sockets' buffers hold.
  std::iota(sent.begin(), sent.end(), 0);
  asio::write(sockets.client, asio::buffer(sent));
  EXPECT_GE(measure_round_trips_s(3).front(), 0.010);

  std::vector<uint32_t> received(sent.size());
  asio::read(sockets.server, asio::buffer(received));
  EXPECT_TRUE(received == sent);
}

}  // namespace
}  // namespace twinfer::local_cluster
