#include "transport/tcp_path.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace twinfer::transport {
namespace {

// Linux always has Reno, lets every process select it, and does not pace it.
constexpr std::string_view kCongestionControl = "reno";
constexpr uint32_t kInitialWindowSegmentCount = 10;
// Ethernet framing, the IPv4 and TCP headers with timestamps, and half of an acknowledgement for the other direction.
constexpr size_t kSegmentOverheadBytes = 38 + 52 + 26;
// A TLS record's header, content type and tag, and a message's size prefix.
constexpr size_t kRecordOverheadBytes = 30;

// At the next write, the kernel halves the window for each retransmission timeout for which the connection was idle.
uint32_t get_next_window(const tcp_info& info) {
  const uint32_t timeout_count = info.tcpi_last_data_sent / std::max(info.tcpi_rto / 1000, 1U);
  return std::max(info.tcpi_snd_cwnd >> std::min(timeout_count, 31U),
                  std::min(info.tcpi_snd_cwnd, kInitialWindowSegmentCount));
}

}  // namespace

void TcpPath::attach_socket(int descriptor) {
  const std::lock_guard lock(mutex_);
  descriptor_ = descriptor;
}

void TcpPath::configure_socket() {
  const std::lock_guard lock(mutex_);
  setsockopt(descriptor_, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  is_configured_ = descriptor_ >= 0;
}

void TcpPath::release_socket() {
  const std::lock_guard lock(mutex_);
  descriptor_ = -1;
  is_configured_ = false;
}

bool TcpPath::is_configured() const {
  const std::lock_guard lock(mutex_);
  return is_configured_;
}

std::optional<size_t> TcpPath::read_unacknowledged_byte_count() const {
  const std::lock_guard lock(mutex_);
  int byte_count = 0;
  return ioctl(descriptor_, SIOCOUTQ, &byte_count) == 0 ? std::optional<size_t>(byte_count) : std::nullopt;
}

PathState TcpPath::read_state() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (const std::lock_guard lock(mutex_);
      !is_configured_ || getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {.free_segment_count = 0};
  }
  if (size < offsetof(tcp_info, tcpi_snd_wnd) + sizeof(info.tcpi_snd_wnd) || info.tcpi_snd_mss == 0) {
    return {};  // Linux before 5.4 and user-space kernels do not report the windows.
  }
  return decode_path_state(info);
}

PathState decode_path_state(const tcp_info& info) {
  const uint32_t window = get_next_window(info);
  const bool is_blocked = info.tcpi_ca_state != TCP_CA_Open || info.tcpi_notsent_bytes > 0;
  // Two upper bounds: tcpi_bytes_sent also counts each segment that the host itself has dropped, and segments may be
  // short. tcpi_bytes_acked may include the SYN.
  const uint64_t stream_bytes =
      std::min<uint64_t>(info.tcpi_bytes_sent - info.tcpi_bytes_retrans + 1,
                         info.tcpi_bytes_acked + uint64_t{info.tcpi_unacked} * info.tcpi_snd_mss);
  const uint64_t window_end = info.tcpi_bytes_acked + info.tcpi_snd_wnd;
  return {.segment_bytes = info.tcpi_snd_mss,
          .segment_overhead_bytes = kSegmentOverheadBytes,
          .record_overhead_bytes = kRecordOverheadBytes,
          .free_segment_count = is_blocked ? 0 : window - std::min(window, info.tcpi_unacked),
          .unacknowledged_segment_count = info.tcpi_unacked,
          .unacknowledged_bytes = stream_bytes - std::min<uint64_t>(stream_bytes, info.tcpi_bytes_acked),
          .free_receive_bytes = window_end - std::min(window_end, stream_bytes),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .min_round_trip = std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .counters = {.sent_segment_count = info.tcpi_data_segs_out,
                       .retransmitted_segment_count = info.tcpi_total_retrans,
                       .sent_bytes = static_cast<int64_t>(info.tcpi_bytes_sent),
                       .delivered_bytes = static_cast<int64_t>(info.tcpi_bytes_acked) +
                                          int64_t{info.tcpi_sacked} * info.tcpi_snd_mss}};
}

}  // namespace twinfer::transport
