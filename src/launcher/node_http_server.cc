#include "launcher/node_http_server.h"

#include <google/protobuf/util/json_util.h>
#include <httplib.h>
#include <prometheus/text_serializer.h>

namespace twinfer::launcher {
namespace {

using namespace std::chrono_literals;

std::string format_status(const wire::NodeStatus& status) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  TWINFER_CHECK(google::protobuf::util::MessageToJsonString(status, &text, options).ok());
  return text;
}

}  // namespace

NodeHttpServer::NodeHttpServer(EventLoop& loop, prometheus::Registry& metrics,
                               std::function<wire::NodeStatus()> update_status)
    : server_(std::make_unique<httplib::Server>()) {
  using GetBody = std::function<Result<std::string>(const wire::NodeStatus&)>;
  const auto add_route = [&](const char* path, const char* content_type, GetBody get_body) {
    server_->Get(path, [=, &loop](const httplib::Request&, httplib::Response& response) {
      std::packaged_task<wire::NodeStatus()> task(update_status);
      std::future<wire::NodeStatus> status = task.get_future();
      loop.post(std::move(task));
      const Result<std::string> body =
          status.wait_for(1s) == std::future_status::ready
              ? get_body(status.get())
              : Error{ErrorCode::kUnavailable, "the event loop did not respond within 1 s"};
      response.status = body.is_ok() ? 200 : 503;
      response.set_content(body.is_ok() ? *body : body.get_error().message, body.is_ok() ? content_type : "text/plain");
    });
  };
  add_route("/healthz", "text/plain", [](const wire::NodeStatus&) { return std::string("ok"); });
  add_route("/readyz", "text/plain", [](const wire::NodeStatus& status) {
    return status.is_ready() ? Result<std::string>("ok") : Error{ErrorCode::kUnavailable, status.unready_reason()};
  });
  add_route("/status", "application/json", format_status);
  add_route("/metrics", "text/plain; version=0.0.4",
            [&metrics](const wire::NodeStatus&) { return prometheus::TextSerializer().Serialize(metrics.Collect()); });
  server_->new_task_queue = [] { return new httplib::ThreadPool(4); };
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1).set_payload_max_length(0);
  server_->set_socket_options([](int descriptor) {  // The default, SO_REUSEPORT, would let two nodes share the port.
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
}

NodeHttpServer::~NodeHttpServer() {
  if (thread_.valid()) {
    // stop() has no effect before the server runs.
    while (!server_->is_running() && thread_.wait_for(1ms) != std::future_status::ready) {
    }
    server_->stop();
    thread_.wait();
  }
}

Status NodeHttpServer::start_listening(const config::Address& address) {
  if (!server_->bind_to_port(address.host, address.port)) {
    return make_error(ErrorCode::kUnavailable, "cannot listen at metrics_address {}", address.to_string());
  }
  thread_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
  return {};
}

}  // namespace twinfer::launcher
