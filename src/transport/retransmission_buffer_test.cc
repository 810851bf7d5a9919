#include "transport/retransmission_buffer.h"

#include <gmock/gmock.h>

namespace twinfer::transport {
namespace {

using Counts = std::vector<uint64_t>;

struct RecordingConnection final : Connection {
  const identity::Identity& get_peer() const override { return peer; }
  void start_receiving(MessageLimits /*limits*/, ConnectionCallbacks /*callbacks*/) override {}
  void set_receiving_paused(bool /*is_paused*/) override {}
  void send_serialized(std::string header, Payload /*payload*/) override { headers.push_back(std::move(header)); }
  size_t get_queued_byte_count() const override { return 0; }

  identity::Identity peer;
  std::vector<std::string> headers;
};

class RetransmissionBufferTest : public ::testing::Test {
 protected:
  void add_messages(size_t stream_index, const std::vector<std::string>& headers) {
    for (const std::string& header : headers) {
      buffer_.add_message(stream_index, header, Buffer::create_zeroed(1000));
    }
  }

  RetransmissionBuffer buffer_{/*stream_count=*/2, /*max_bytes=*/5000};
};

TEST_F(RetransmissionBufferTest, ReleasesWhatTheReceiverCountsAndIgnoresOutdatedCounts) {
  add_messages(0, {"a", "b", "c"});
  add_messages(1, {"d"});
  const size_t message_bytes = buffer_.get_byte_count() / 4;
  EXPECT_TRUE(buffer_.release_messages(Counts{2, 0}).is_ok());
  EXPECT_TRUE(buffer_.release_messages(Counts{1, 0}).is_ok());
  EXPECT_EQ(buffer_.get_byte_count(), 2 * message_bytes);
  EXPECT_TRUE(buffer_.prepare_retransmission(Counts{2, 1}).is_ok());
  EXPECT_EQ(buffer_.get_byte_count(), message_bytes);
}

TEST_F(RetransmissionBufferTest, RefusesCountsOfUnsentMessagesAndOfOtherStreams) {
  add_messages(0, {"a"});
  for (const Counts& counts : {Counts{2, 0}, Counts{0, 1}, Counts{0, UINT64_MAX}, Counts{0}, Counts{0, 0, 0}}) {
    EXPECT_EQ(buffer_.release_messages(counts).get_error().code, ErrorCode::kProtocolViolation);
    EXPECT_EQ(buffer_.prepare_retransmission(counts).get_error().code, ErrorCode::kProtocolViolation);
  }
}

TEST_F(RetransmissionBufferTest, RefusesToRetransmitFromBeforeAnAcknowledgement) {
  add_messages(0, {"a", "b"});
  EXPECT_TRUE(buffer_.release_messages(Counts{1, 0}).is_ok());
  EXPECT_EQ(buffer_.prepare_retransmission(Counts{0, 0}).get_error().code, ErrorCode::kUnavailable);
}

TEST_F(RetransmissionBufferTest, OverflowPreventsARetransmissionUntilTheReceiverHasThoseMessages) {
  add_messages(0, {"a", "b", "c"});
  add_messages(1, {"d", "e", "f"});
  EXPECT_LT(buffer_.get_byte_count(), 2000);
  EXPECT_FALSE(buffer_.prepare_retransmission(Counts{2, 2}).is_ok());
  EXPECT_FALSE(buffer_.is_complete());
  EXPECT_TRUE(buffer_.prepare_retransmission(Counts{3, 2}).is_ok());
  EXPECT_TRUE(buffer_.is_complete());
}

TEST_F(RetransmissionBufferTest, OverflowBeforeAStreamHasItsNewConnectionFailsItsRetransmission) {
  RecordingConnection connection;
  add_messages(0, {"a", "b", "c"});
  EXPECT_TRUE(buffer_.prepare_retransmission(Counts{1, 0}).is_ok());
  EXPECT_TRUE(buffer_.retransmit_messages(0, connection).is_ok());
  add_messages(1, {"d", "e", "f"});
  EXPECT_FALSE(buffer_.retransmit_messages(0, connection).is_ok());
  EXPECT_THAT(connection.headers, ::testing::ElementsAre("b", "c"));
}

}  // namespace
}  // namespace twinfer::transport
