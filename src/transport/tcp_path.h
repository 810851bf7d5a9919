// The kernel's side of a connection, mainly for a StripedSender. See docs/internals/pipeline.md.
#pragma once

#include <mutex>
#include <optional>

#include "transport/network.h"

struct tcp_info;

namespace twinfer::transport {

PathState decode_path_state(const tcp_info& info);

// Thread-safe.
class TcpPath {
 public:
  void attach_socket(int descriptor);
  void configure_socket();
  // Must precede the socket's close.
  void release_socket();
  bool is_configured() const;

  // The window is closed unless the socket is configured and open.
  PathState read_state() const;
  // The written bytes that the peer has not acknowledged. Empty unless the socket is open.
  std::optional<size_t> read_unacknowledged_byte_count() const;

 private:
  mutable std::mutex mutex_;
  int descriptor_ = -1;
  bool is_configured_ = false;
};

}  // namespace twinfer::transport
