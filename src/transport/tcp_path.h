// The kernel's side of a connection that a StripedSender uses. See docs/internals/pipeline.md.
#pragma once

#include <mutex>

#include "transport/network.h"

struct tcp_info;

namespace twinfer::transport {

PathState decode_path_state(const tcp_info& info);

// Thread-safe.
class TcpPath {
 public:
  void configure_socket(int descriptor);
  // Must precede the socket's close.
  void release_socket();
  bool is_configured() const;

  // The window is closed unless the socket is configured and open.
  PathState read_state() const;

 private:
  mutable std::mutex mutex_;
  int descriptor_ = -1;
};

}  // namespace twinfer::transport
