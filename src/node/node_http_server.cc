#include "node/node_http_server.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <prometheus/text_serializer.h>

#include "transport/http_listener.h"

namespace twinfer::node {
namespace {

using namespace std::chrono_literals;
using transport::HttpResponder;
using transport::HttpResponse;

constexpr double kMaxTraceDurationS = 10;
constexpr std::array<std::string_view, 5> kPaths = {"/healthz", "/readyz", "/metrics", "/status", "/trace"};

std::string format_status(const wire::NodeStatus& status) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  TWINFER_CHECK(google::protobuf::util::MessageToJsonString(status, &text, options).ok());
  return text;
}

HttpResponse make_error_response(const Error& error) {
  return {error.code == ErrorCode::kInvalidArgument ? 400 : 503, "text/plain", error.message};
}

// `responder` is the owner of a scheduled task, so the task needs no reference count.
void schedule_response(HttpResponder& responder, Duration delay, Callback<HttpResponse()> create_response) {
  responder.schedule_task(delay, [&responder, create_response = std::move(create_response)]() mutable {
    responder.send_response(create_response());
  });
}

struct NodePages {
  EventLoop& loop;
  prometheus::Registry& metrics;
  std::function<wire::NodeStatus()> update_status;
  NodeHttpServer::TraceStarter start_trace;
};

class NodeExchange final : public transport::HttpExchange, public std::enable_shared_from_this<NodeExchange> {
 public:
  explicit NodeExchange(NodePages pages) : pages_(std::move(pages)) {}

  std::optional<HttpResponse> check_head(const transport::HttpRequestHead& head) override {
    path_ = head.path;
    if ((head.method != "GET" && head.method != "HEAD") || std::ranges::count(kPaths, path_) == 0) {
      return HttpResponse{404, "text/plain", fmt::format("expected GET and one of {}", fmt::join(kPaths, ", "))};
    }
    if (path_ == "/trace" && !(absl::SimpleAtod(head.get_parameter("duration_s"), &trace_duration_s_) &&
                               trace_duration_s_ > 0 && trace_duration_s_ <= kMaxTraceDurationS)) {
      return HttpResponse{400, "text/plain",
                          fmt::format("expected duration_s above 0 and at most {}", kMaxTraceDurationS)};
    }
    return std::nullopt;
  }

  std::optional<HttpResponse> append_body(std::string_view) override {
    return HttpResponse{400, "text/plain", "expected no body"};
  }

  // The event loop only samples the node. Pages are formatted on the I/O thread.
  void handle_request(std::shared_ptr<HttpResponder> responder) override {
    schedule_response(*responder, 1s, [] {
      return HttpResponse{503, "text/plain", "the event loop did not respond within 1 s"};
    });
    pages_.loop.post([self = shared_from_this(), responder] {
      if (self->path_ == "/trace") {
        self->record_trace(*responder);
      } else {
        schedule_response(*responder, 0s,
                          [self, status = self->pages_.update_status()] { return self->format_page(status); });
      }
    });
  }

 private:
  void record_trace(HttpResponder& responder) const {
    const auto trace = std::make_shared<pipeline::Trace>();
    if (const Status status = pages_.start_trace(trace); !status.is_ok()) {
      responder.send_response(make_error_response(status.get_error()));
      return;
    }
    schedule_response(responder, from_seconds(trace_duration_s_), [trace] {
      return HttpResponse{200, "application/json", trace->format_json()};
    });
  }

  HttpResponse format_page(const wire::NodeStatus& status) const {
    if (path_ == "/status") {
      return {200, "application/json", format_status(status)};
    }
    if (path_ == "/metrics") {
      return {200, "text/plain; version=0.0.4", prometheus::TextSerializer().Serialize(pages_.metrics.Collect())};
    }
    if (path_ == "/readyz" && !status.is_ready()) {
      return {503, "text/plain", status.unready_reason()};
    }
    return {200, "text/plain", "ok"};
  }

  const NodePages pages_;
  std::string path_;
  double trace_duration_s_ = 0;
};

}  // namespace

NodeHttpServer::NodeHttpServer(EventLoop& loop, prometheus::Registry& metrics,
                               std::function<wire::NodeStatus()> update_status, TraceStarter start_trace)
    : server_(std::make_unique<transport::HttpListener>(
          transport::HttpListenerOptions{.address_key = "metrics_address", .thread_count = 2, .header_timeout = 5s},
          [pages = NodePages{loop, metrics, std::move(update_status), std::move(start_trace)}] {
            return std::make_shared<NodeExchange>(pages);
          })) {}

NodeHttpServer::~NodeHttpServer() = default;

Status NodeHttpServer::start_listening(const config::Address& address) { return server_->start_listening(address); }

}  // namespace twinfer::node
