#include "transport/tcp_path.h"

#include <gtest/gtest.h>
#include <linux/tcp.h>

namespace twinfer::transport {
namespace {

TEST(TcpPathTest, SegmentsThatTheHostDroppedDoNotCloseTheReceiveWindow) {
  tcp_info info{};
  info.tcpi_snd_mss = 1448;
  info.tcpi_snd_wnd = 65'536;
  info.tcpi_bytes_acked = 1'000'001;
  info.tcpi_bytes_sent = 1'000'100;
  info.tcpi_unacked = 1;
  EXPECT_EQ(decode_path_state(info).free_receive_bytes, 65'436);
  EXPECT_EQ(decode_path_state(info).unacknowledged_bytes, 100);
  info.tcpi_bytes_sent += 100'000;
  EXPECT_EQ(decode_path_state(info).free_receive_bytes, 65'536 - 1448);
  info.tcpi_unacked = 0;
  EXPECT_EQ(decode_path_state(info).free_receive_bytes, 65'536);
}

}  // namespace
}  // namespace twinfer::transport
