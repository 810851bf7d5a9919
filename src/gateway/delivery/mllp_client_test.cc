#include "gateway/delivery/mllp_client.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <thread>

namespace twinfer::gateway {
namespace {

// The kernel completes the connection and buffers the bytes.
class MllpClientTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.open_connection().is_ok());
    acceptor_.accept(receiver_);
  }
  // Returns how the connection has ended.
  std::error_code read_remaining_bytes() {
    std::error_code error;
    asio::read(receiver_, asio::dynamic_buffer(received_bytes_), error);
    return error;
  }
  void write_acknowledgement(std::string_view code, const std::string& control_id) {
    asio::write(receiver_,
                asio::buffer(fmt::format("\vMSH|^~\\&|RIS||TWINFER||20270110||ACK|1|P|2.5.1\rMSA|{}|{}\r\x1c\r", code,
                                         control_id)));
  }
  // `timeout_ms` is above the duration of the probe.
  void refuse_unless_input_ends(const std::string& control_id, int timeout_ms) {
    pollfd descriptor = {receiver_.native_handle(), POLLRDHUP, 0};
    if (poll(&descriptor, 1, timeout_ms) == 0) {
      write_acknowledgement("AE", control_id);
    }
    receiver_.close();
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::socket receiver_{context_};
  const Peer peer_ = {.address = {"127.0.0.1", acceptor_.local_endpoint().port()}};
  MllpClient client_{peer_, nullptr};
  std::string received_bytes_;
};

TEST_F(MllpClientTest, WritesNothingAfterTheWriteDeadline) {
  EXPECT_FALSE(client_.send_message("message", "1", std::chrono::steady_clock::now(), std::chrono::seconds(1)).is_ok());
  EXPECT_TRUE(read_remaining_bytes());
  EXPECT_EQ(received_bytes_, "");
}

// A reset shows that the sender's kernel has discarded its queue, and so retransmits nothing.
TEST_F(MllpClientTest, AbortsTheConnectionAfterATimeout) {
  const Status status = client_.send_message("message", "1", TimePoint::max(), std::chrono::milliseconds(10));
  EXPECT_EQ(status.get_error().code, ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(read_remaining_bytes(), asio::error::connection_reset);
}

// The receiver accepts no second connection, and answers after the end of its input.
TEST_F(MllpClientTest, HalfClosesForASerialReceiverAndReadsItsRefusal) {
  const std::string control_id(kControlIdLength, '1');
  std::jthread receiver_thread([&] {
    receiver_.wait(asio::socket_base::wait_read);
    write_acknowledgement("CA", control_id);
    EXPECT_EQ(read_remaining_bytes(), asio::error::eof);
    write_acknowledgement("AE", control_id);
  });
  EXPECT_TRUE(client_.send_message("message", control_id, TimePoint::max(), std::chrono::seconds(60)).is_ok());
  client_.finish_connection();
  EXPECT_EQ(client_.take_late_refusals().size(), 1U);
}

TEST_F(MllpClientTest, ReadsTheRefusalOfACommittedMessageAfterACancellation) {
  const std::string control_id(kControlIdLength, '1');
  std::jthread receiver_thread([&] {
    receiver_.wait(asio::socket_base::wait_read);
    write_acknowledgement("CA", control_id);
  });
  ASSERT_TRUE(client_.send_message("message", control_id, TimePoint::max(), std::chrono::seconds(60)).is_ok());
  receiver_thread.join();
  client_.cancel_transfers();
  write_acknowledgement("AE", control_id);
  client_.finish_connection();
  EXPECT_EQ(client_.take_late_refusals().size(), 1U);
}

// The receiver accepts no second connection, and would discard its answer at the end of its input.
TEST_F(MllpClientTest, AwaitsTheRefusalOfASerialReceiverThatAnswersEachCommit) {
  const std::array control_ids = {std::string(kControlIdLength, '1'), std::string(kControlIdLength, '2')};
  std::jthread receiver_thread;
  for (const std::string& control_id : control_ids) {
    receiver_thread = std::jthread([&] {
      asio::read_until(receiver_, asio::dynamic_buffer(received_bytes_), control_id);
      if (control_id == control_ids[1]) {
        write_acknowledgement("AA", control_ids[0]);
      }
      write_acknowledgement("CA", control_id);
    });
    ASSERT_TRUE(client_.send_message(control_id, control_id, TimePoint::max(), std::chrono::seconds(60)).is_ok());
    receiver_thread.join();
  }
  receiver_thread = std::jthread([&] { refuse_unless_input_ends(control_ids[1], /*timeout_ms=*/2000); });
  client_.finish_connection();
  EXPECT_EQ(client_.take_late_refusals().size(), 1U);
}

TEST_F(MllpClientTest, DISABLED_HearsTheFirstRefusalOfASerialReceiverThatDiscardsIt) {
  const std::string control_id(kControlIdLength, '1');
  const std::jthread receiver_thread([&] {
    receiver_.wait(asio::socket_base::wait_read);
    write_acknowledgement("CA", control_id);
    refuse_unless_input_ends(control_id, /*timeout_ms=*/9000);
  });
  EXPECT_TRUE(client_.send_message("message", control_id, TimePoint::max(), std::chrono::seconds(60)).is_ok());
  client_.finish_connection();
  EXPECT_EQ(client_.take_late_refusals().size(), 1U);
}

}  // namespace
}  // namespace twinfer::gateway
