// A node's unauthenticated HTTP port, with /healthz, /readyz, /metrics, /status and /trace.
#pragma once

#include <prometheus/registry.h>

#include <functional>

#include "base/event_loop.h"
#include "config/endpoint.h"
#include "node_status.pb.h"
#include "pipeline/trace.h"

namespace twinfer::transport {
class HttpListener;
}

namespace twinfer::node {

class NodeHttpServer {
 public:
  using TraceStarter = std::function<Status(const std::weak_ptr<pipeline::Trace>&)>;

  // Both functions run on `loop`. `update_status` also brings `metrics` up to date.
  NodeHttpServer(EventLoop& loop, prometheus::Registry& metrics, std::function<wire::NodeStatus()> update_status,
                 TraceStarter start_trace);
  ~NodeHttpServer();

  Status start_listening(const config::Address& address);

 private:
  std::unique_ptr<transport::HttpListener> server_;
};

}  // namespace twinfer::node
