// A node's unauthenticated HTTP port, with /healthz, /readyz, /metrics and /status.
#pragma once

#include <prometheus/registry.h>

#include <functional>
#include <future>

#include "base/event_loop.h"
#include "config/endpoint.h"
#include "node_status.pb.h"

namespace httplib {
class Server;
}

namespace twinfer::launcher {

class NodeHttpServer {
 public:
  // `update_status` runs on `loop`, and also brings `metrics` up to date.
  NodeHttpServer(EventLoop& loop, prometheus::Registry& metrics, std::function<wire::NodeStatus()> update_status);
  ~NodeHttpServer();

  Status start_listening(const config::Address& address);

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<void> thread_;
};

}  // namespace twinfer::launcher
