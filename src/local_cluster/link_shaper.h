// A TCP proxy that adds delay and jitter and limits the rate, to emulate a wide-area link on one machine.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"

namespace twinfer::local_cluster {

// Connections to `listen_port` on 127.0.0.1 are forwarded to `target_port` on 127.0.0.1.
struct ShapedRoute {
  uint16_t listen_port = 0;  // 0 selects a free port.
  uint16_t target_port = 0;
};

// All connections of all routes share the rate of each direction.
struct LinkShape {
  Duration round_trip{};
  Duration jitter{};            // A random extra delay of up to this much per round trip. Keeps the order of bytes.
  double bandwidth_mbit_s = 0;  // Each way. 0 means no limit.
};

class LinkShaper {
 public:
  // Listens and forwards on its own threads until destruction.
  static Result<std::unique_ptr<LinkShaper>> start_forwarding(const std::vector<ShapedRoute>& routes,
                                                              const LinkShape& shape);
  virtual ~LinkShaper() = default;

  virtual uint16_t get_listen_port(size_t route_index) const = 0;
};

}  // namespace twinfer::local_cluster
