#include "transport/striped_sender.h"

#include <gmock/gmock.h>

#include "base/testing/simulated_event_loop.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHeaderBytes = 48;
constexpr size_t kSegmentBytes = 1448;
constexpr size_t kSegmentOverheadBytes = 52;
constexpr double kLinkBytesPerS = 125e6;

// Records its messages. Only the test opens its window.
struct MockConnection final : Connection {
  const identity::Identity& get_peer() const override { return peer; }
  void start_receiving(MessageLimits /*limits*/, ConnectionCallbacks /*callbacks*/) override {}
  void set_receiving_paused(bool /*is_paused*/) override {}
  size_t get_queued_byte_count() const override { return has_stalled_writer ? link_bytes : 0; }
  PathState read_path_state() const override { return state; }
  void send_serialized(std::string header, Payload payload) override {
    const size_t byte_count = std::max<size_t>(header.size() + payload.get_bytes().size(), 1);
    const size_t segment_count = (byte_count - 1) / kSegmentBytes + 1;
    EXPECT_LE(segment_count, state.free_segment_count);
    EXPECT_LE(byte_count, state.free_receive_bytes);
    state.free_segment_count -= segment_count;
    state.free_receive_bytes -= byte_count;
    link_bytes += byte_count + segment_count * kSegmentOverheadBytes;
    messages.push_back({std::move(header), Buffer::copy_from(payload.get_bytes())});
  }

  identity::Identity peer;
  PathState state{.segment_bytes = kSegmentBytes,
                  .segment_overhead_bytes = kSegmentOverheadBytes,
                  .free_segment_count = 1 << 20,
                  .unacknowledged_segment_count = 1};
  bool has_stalled_writer = false;
  size_t link_bytes = 0;
  std::vector<Message> messages;
};

class StripedSenderTest : public ::testing::Test {
 protected:
  StripedSenderTest() {
    for (size_t index = 0; index < connections_.size(); ++index) {
      sender_.attach_connection(index, connections_[index]);
    }
  }

  void send_backlog() {
    while (backlog_bytes_ > 0 && sender_.can_send_message(is_background_)) {
      const size_t byte_count = std::min(backlog_bytes_, sender_.get_max_payload_bytes());
      backlog_bytes_ -= byte_count;
      sender_.send_message(is_background_, std::string(kHeaderBytes, 'h'), Buffer::create_zeroed(byte_count));
    }
  }
  void send_for(size_t byte_count, Duration duration) {
    backlog_bytes_ += byte_count;
    send_backlog();
    loop_.run_for(duration);
  }
  double get_link_time_s() const {
    double link_bytes = 0;
    for (const MockConnection& connection : connections_) {
      link_bytes += static_cast<double>(connection.link_bytes);
    }
    return link_bytes / kLinkBytesPerS;
  }
  // Reports 100,000 segments, with `lost_count` losses in each `period` thousand. Then clears the recorded messages.
  void report_losses(uint32_t lost_count, uint32_t period) {
    send_for(1, 5ms);
    for (uint32_t index = 0; index < 100; ++index) {
      connections_[0].state.counters.sent_segment_count += 1000;
      connections_[0].state.counters.retransmitted_segment_count += index % period == 0 ? lost_count : 0;
      sender_.update_paths(1h);
    }
    for (MockConnection& connection : connections_) {
      connection.messages.clear();
    }
  }
  size_t measure_parity_bytes() {
    send_for(1 << 20, 20ms);
    return sender_.update_paths(1h).parity_bytes;
  }

  twinfer::testing::SimulatedEventLoop loop_;
  std::array<MockConnection, 32> connections_;
  StripedSender sender_{loop_, {connections_.size(), kLinkBytesPerS, kHeaderBytes, 1024}, [this] { send_backlog(); }};
  size_t backlog_bytes_ = 0;
  bool is_background_ = false;
};

TEST_F(StripedSenderTest, IdleConnectionFillsAWindowOfAnySize) {
  for (const size_t segment_bytes : {536, 1024, 1048}) {
    for (size_t segment_count = 1; segment_count < 10; ++segment_count) {
      for (MockConnection& connection : connections_) {
        connection.state = {.segment_bytes = segment_bytes, .free_segment_count = segment_count};
      }
      loop_.run_for(10ms);
      ASSERT_TRUE(sender_.can_send_message(false)) << segment_count << " segments of " << segment_bytes;
      // The loss probe takes the last segment.
      EXPECT_GT(kHeaderBytes + sender_.get_max_payload_bytes() + 2 * segment_bytes, segment_count * segment_bytes);
    }
  }
}

TEST_F(StripedSenderTest, FillsTheLinkWithoutOverflowingAQueueOfTwoMilliseconds) {
  send_for(1 << 30, 0s);
  for (int step = 0; step < 500; ++step) {
    ASSERT_GT(get_link_time_s(), 0.999 * step * 1e-4);
    ASSERT_LT(get_link_time_s(), step * 1e-4 + 2e-3);
    loop_.run_for(100us);
  }
}

TEST_F(StripedSenderTest, BackgroundTrafficFillsTheLinkAndLeavesTheNextMessageToTheForeground) {
  is_background_ = true;
  send_for(1 << 30, 50ms);
  EXPECT_GT(get_link_time_s(), 0.999 * 50e-3);
  const size_t backlog_bytes = backlog_bytes_;
  ASSERT_TRUE(loop_.run_until([&] { return sender_.can_send_message(false); }, 1ms));
  EXPECT_EQ(backlog_bytes_, backlog_bytes);
}

TEST_F(StripedSenderTest, QueuesNoBurstBehindAStalledWriter) {
  for (MockConnection& connection : connections_) {
    connection.has_stalled_writer = true;
  }
  send_for(1 << 30, 50ms);
  EXPECT_LT(get_link_time_s(), 2e-3);
}

TEST_F(StripedSenderTest, CountsTheMessagesOfALateWriterFromTheTimeOfTheWrite) {
  connections_[0].state.counters.sent_bytes = 1;
  connections_[0].has_stalled_writer = true;
  send_for(100'000, 900us);
  connections_[0].has_stalled_writer = false;
  send_for(1 << 30, 0s);
  EXPECT_LT(get_link_time_s(), 1.6e-3);
}

TEST_F(StripedSenderTest, FillsEachOpenWindowExactlyAndEndsItWithALossProbe) {
  for (size_t index = 0; index < connections_.size(); ++index) {
    connections_[index].state.free_segment_count = 3 * index;
  }
  send_for(4 << 20, 100ms);
  EXPECT_TRUE(connections_[0].messages.empty());
  for (const MockConnection& connection : std::span(connections_).subspan(1)) {
    ASSERT_EQ(connection.state.free_segment_count, 0);
    EXPECT_EQ(connection.messages.back().header, "");
  }
  EXPECT_GT(backlog_bytes_, 0);

  connections_[0].state.free_segment_count = connections_[1].state.free_segment_count = 1 << 20;
  connections_[0].state.free_receive_bytes = 10'000;
  loop_.run_for(100ms);
  EXPECT_EQ(connections_[0].messages.at(0).payload.size(), 9 * 1024);
  EXPECT_EQ(backlog_bytes_, 0);
}

TEST_F(StripedSenderTest, KeepsOnlyRecentlyUsedWindowsOpen) {
  const auto count_messages_after = [&](Duration duration) {
    for (const TimePoint end_time = loop_.get_time() + duration; loop_.get_time() < end_time; loop_.run_for(25ms)) {
      sender_.update_paths(1h);
    }
    return connections_[0].messages.size();
  };
  send_for(1, 0s);
  EXPECT_GE(count_messages_after(2s), 2 + 2s / 200ms);
  const size_t message_count = count_messages_after(10s);
  EXPECT_EQ(count_messages_after(60s), message_count);
  EXPECT_TRUE(connections_[1].messages.empty());
}

TEST_F(StripedSenderTest, SendsParityOnlyForForegroundTrafficWhileLossesAreFrequent) {
  report_losses(0, 1);
  EXPECT_EQ(measure_parity_bytes(), 0);
  report_losses(300, 10);
  EXPECT_EQ(measure_parity_bytes(), 0);
  report_losses(1, 1);
  EXPECT_THAT(measure_parity_bytes(), ::testing::AllOf(::testing::Gt(0), ::testing::Lt((1 << 20) / 7)));
  is_background_ = true;
  EXPECT_EQ(measure_parity_bytes(), 0);
  is_background_ = false;
  report_losses(1, 10);
  EXPECT_EQ(measure_parity_bytes(), 0);
}

TEST_F(StripedSenderTest, WithParityAFlightArrivesWhileAnyOneConnectionStalls) {
  constexpr size_t kFlightBytes = 300'000;
  report_losses(1, 1);
  send_for(kFlightBytes, 6ms);
  for (const MockConnection& stalled : connections_) {
    ParityDecoder decoder(kHeaderBytes);
    size_t received_bytes = 0;
    for (const MockConnection& connection : connections_) {
      for (const Message& message : &connection == &stalled ? std::span<const Message>() : connection.messages) {
        const auto decoded = decoder.decode_message({message.header, Buffer::copy_from(message.payload)});
        for (const Message& member : *decoded) {
          received_bytes += member.payload.size();
        }
      }
    }
    EXPECT_EQ(received_bytes, kFlightBytes);
  }
}

}  // namespace
}  // namespace twinfer::transport
