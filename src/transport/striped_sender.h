// Sends messages over many connections to one peer, at the rate of the link that they share.
//
// A connection gets only what its TCP windows transmit at once, so no message waits in the kernel, and a loss delays
// and slows only one connection. The sender fills one window after the other, from the first connection on, because a
// window grows only when it is full. On a lossy path it gives each message the next connection instead, and adds parity
// messages, so the receiver passes everything through a ParityDecoder. See docs/internals/pipeline.md.
#pragma once

#include <vector>

#include "base/wakeup_timer.h"
#include "transport/network.h"
#include "transport/parity.h"
#include "transport/rate_controller.h"
#include "transport/retransmission_buffer.h"

namespace twinfer::transport {

class StripedSender {
 public:
  struct Options {
    size_t connection_count = 0;
    double link_bytes_per_s = 0;  // With packet headers. 0 turns pacing off.
    size_t header_bytes = 0;      // Of each message.
    size_t payload_unit_bytes = 1;
    // Optional. Gets each message that is not empty, with its connection's index as the stream.
    RetransmissionBuffer* retransmission_buffer = nullptr;
  };
  struct Statistics {
    PathCounters increase;  // Since the previous call of update_paths().
    Duration round_trip{};
    double pacing_bytes_per_s = 0;
    size_t parity_bytes = 0;  // Since the previous call.
  };

  // `on_writable` follows a false result of can_send_message(), as does a connection's on_sent.
  StripedSender(EventLoop& loop, const Options& options, Callback<void()> on_writable);

  // `connection` outlives the sender, or the next detach_connections().
  void attach_connection(size_t index, Connection& connection);
  // Closes the open parity group first.
  void detach_connections();

  // A background message uses only the link's idle time.
  bool can_send_message(bool is_background);
  // The next two need a true result of can_send_message(). The size is a multiple of `payload_unit_bytes`.
  size_t get_max_payload_bytes() const;
  void send_message(bool is_background, std::string header, Payload payload);

  // Call about every 25 ms. Sends an empty message on each connection that was idle for `keep_alive_interval`.
  Statistics update_paths(Duration keep_alive_interval);

 private:
  struct Path {
    Connection* connection = nullptr;
    PathState state;             // As of `read_time`, less what was sent since.
    size_t unwritten_bytes = 0;  // Not yet seen to have reached a TCP socket.
    TimePoint read_time;
    TimePoint send_time;
    TimePoint active_end_time;  // Until then, keep-alives preserve its window.
    TimePoint retry_time;       // Its window is not expected to open earlier.
  };

  void read_state(Path& path);
  size_t get_window_payload_bytes(const Path& path) const;
  size_t get_paced_payload_bytes() const;
  Duration get_transmission_time(size_t byte_count) const;
  Path* find_open_path(size_t payload_bytes);
  bool select_path();
  // Advances `drain_time_`, and returns the bytes that the kernel has not taken.
  size_t account_for_queued_bytes();
  void send_on_path(Path& path, std::string header, Payload payload);
  void send_parity_message();
  void finish_bursts();
  void update_loss(const PathCounters& increase);

  EventLoop& loop_;
  Options options_;
  std::vector<Path> paths_;
  Path* selected_path_ = nullptr;
  size_t last_path_index_ = 0;         // Of the last message.
  std::vector<Path*> unprobed_paths_;  // No empty message has followed their last message.
  RateController rate_controller_;
  TimePoint drain_time_;  // When the messages so far will have left, at the pacing rate.
  uint32_t block_segment_count_ = 0;
  uint32_t lossy_block_mask_ = 0;  // The lowest bit is the current block's.
  bool uses_parity_ = false;
  ParityEncoder parity_encoder_;
  TimePoint member_time_;  // When the open parity group last grew.
  Statistics statistics_;
  WakeupTimer writable_timer_;
  WakeupTimer burst_timer_;
};

}  // namespace twinfer::transport
