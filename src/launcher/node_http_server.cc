#include "launcher/node_http_server.h"

#include <google/protobuf/util/json_util.h>
#include <prometheus/text_serializer.h>

#include <charconv>
#include <future>

#include "transport/http_listener.h"

namespace twinfer::launcher {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxTraceDurationS = 10;

std::string format_status(const wire::NodeStatus& status) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  TWINFER_CHECK(google::protobuf::util::MessageToJsonString(status, &text, options).ok());
  return text;
}

template <typename Outcome>
Outcome call_on_loop(EventLoop& loop, std::function<Outcome()> function) {
  std::packaged_task<Outcome()> task(std::move(function));
  std::future<Outcome> outcome = task.get_future();
  loop.post(std::move(task));
  if (outcome.wait_for(1s) != std::future_status::ready) {
    return Error{ErrorCode::kUnavailable, "the event loop did not respond within 1 s"};
  }
  return outcome.get();
}

void send_body(const Result<std::string>& body, const char* content_type, httplib::Response& response) {
  if (body.is_ok()) {
    response.set_content(*body, content_type);
    return;
  }
  response.status = body.get_error().code == ErrorCode::kInvalidArgument ? 400 : 503;
  response.set_content(body.get_error().message, "text/plain");
}

Result<std::string> record_trace(EventLoop& loop, const NodeHttpServer::TraceStarter& start_trace,
                                 const std::string& duration) {
  double duration_s = 0;
  const auto [end, error] = std::from_chars(duration.data(), duration.data() + duration.size(), duration_s);
  if (end != duration.data() + duration.size() || !(duration_s > 0 && duration_s <= kMaxTraceDurationS)) {
    return make_error(ErrorCode::kInvalidArgument, "expected duration_s above 0 and at most {}", kMaxTraceDurationS);
  }
  const auto trace = std::make_shared<pipeline::Trace>();
  TWINFER_RETURN_IF_ERROR(
      call_on_loop<Status>(loop, [start_trace, weak_trace = std::weak_ptr(trace)] { return start_trace(weak_trace); }));
  std::this_thread::sleep_for(from_seconds(duration_s));
  return trace->format_json();
}

}  // namespace

NodeHttpServer::NodeHttpServer(EventLoop& loop, prometheus::Registry& metrics,
                               std::function<wire::NodeStatus()> update_status, TraceStarter start_trace)
    : server_(std::make_unique<transport::HttpListener>(transport::HttpListenerOptions{
          .address_key = "metrics_address", .thread_count = 4, .header_timeout = 1s, .linger_timeout = 0s})) {
  using GetBody = std::function<Result<std::string>(const wire::NodeStatus&)>;
  const auto add_route = [&](const char* path, const char* content_type, GetBody get_body) {
    server_->Get(path, [=, &loop](const httplib::Request&, httplib::Response& response) {
      const Result<wire::NodeStatus> status = call_on_loop<Result<wire::NodeStatus>>(loop, update_status);
      send_body(status.is_ok() ? get_body(*status) : status.get_error(), content_type, response);
    });
  };
  add_route("/healthz", "text/plain", [](const wire::NodeStatus&) { return std::string("ok"); });
  add_route("/readyz", "text/plain", [](const wire::NodeStatus& status) {
    return status.is_ready() ? Result<std::string>("ok") : Error{ErrorCode::kUnavailable, status.unready_reason()};
  });
  add_route("/status", "application/json", format_status);
  add_route("/metrics", "text/plain; version=0.0.4",
            [&metrics](const wire::NodeStatus&) { return prometheus::TextSerializer().Serialize(metrics.Collect()); });
  server_->Get("/trace", [&loop, start_trace = std::move(start_trace)](const httplib::Request& request,
                                                                       httplib::Response& response) {
    send_body(record_trace(loop, start_trace, request.get_param_value("duration_s")), "application/json", response);
  });
}

NodeHttpServer::~NodeHttpServer() = default;

Status NodeHttpServer::start_listening(const config::Address& address) { return server_->start_listening(address); }

}  // namespace twinfer::launcher
