#include "gateway/http/server.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "gateway/http/content_decoder.h"
#include "gateway/http/multipart.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxPathLength = 512;
constexpr size_t kIoThreadCount = 4;
constexpr const char* kPrefixHeader = "X-Forwarded-Prefix";
constexpr const char* kRequestLimitMessage =
    "this priority's or this sender's share of the requests is uploading or waiting (http.max_connection_count)";

// Requests for a model that makes no progress then leave room for the same sender's other requests.
Claimant scope_claimant(Claimant claimant, const std::string& scope) {
  claimant.sender += '\n' + scope;
  return claimant;
}

// The prefix is copied into URLs, so it must not name another host.
bool is_valid_prefix(const std::string& prefix) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/-._~%").find(character) != std::string_view::npos;
  };
  return prefix.empty() || (prefix.starts_with('/') && prefix.find("//") == std::string::npos &&
                            prefix.size() <= kMaxPathLength && std::ranges::all_of(prefix, is_allowed));
}

Status select_form_file(HttpRequest& request) {
  MediaType type = parse_media_type(request.get_header("Content-Type"));
  if (type.name != "multipart/form-data") {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string_view> parts,
                           split_parts(request.body.get_contents(), type.parameters["boundary"]));
  if (parts.size() != 1) {
    return Error{ErrorCode::kInvalidArgument, "the form has several parts, expected one file; options go in the query"};
  }
  request.body.select_part(parts.front());
  return {};
}

}  // namespace

Status HttpRequest::transfer_reservation(Priority priority, const std::string& model_name) {
  claimant.priority = priority;
  if (!reservation->try_transfer(scope_claimant(claimant, model_name))) {
    return Error{ErrorCode::kUnavailable, kRequestLimitMessage};
  }
  return {};
}

std::string HttpRequest::get_external_path(std::string_view absolute_path) const {
  std::string prefix = get_header(kPrefixHeader);
  if (prefix.ends_with('/')) {
    prefix.pop_back();
  }
  return prefix.append(absolute_path);
}

HttpResponse catch_handler_exception(const std::function<HttpResponse()>& create_response) {
  try {
    return create_response();
  } catch (const std::exception&) {
    spdlog::error("an HTTP handler threw an exception");  // Its text could quote the request.
    return make_error_response(500, "internal error");
  }
}

Result<Priority> parse_priority(std::string_view text) {
  for (const Priority priority : kPriorities) {
    if (text == get_name(priority)) {
      return priority;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "priority is '{:.32}', expected urgent, live or backfill", text);
}

class HttpServer::Exchange final : public transport::HttpExchange, public std::enable_shared_from_this<Exchange> {
 public:
  explicit Exchange(HttpServer& server) : server_(server) {}

  std::optional<HttpResponse> check_head(const transport::HttpRequestHead& head) override {
    static_cast<transport::HttpRequestHead&>(request_) = head;
    request_.receipt = server_.create_receipt_();
    request_.receipt.is_abandoned = [this] { return request_.responder->has_client_closed(); };
    request_.caller = server_.access_policy_.identify_caller(request_);
    request_.is_administrator = std::ranges::count(server_.options_.administrators, request_.caller.name) > 0;
    std::optional<HttpResponse> refusal = check_headers();
    if (refusal && (refusal->status == 401 || refusal->status == 403)) {
      server_.access_log_.record_event(request_.caller, {.action = "connect", .outcome = "denied"});
    }
    refusal = refusal ? refusal : find_route();
    return refusal ? refusal : reserve_resources();
  }

  std::optional<HttpResponse> append_body(std::string_view data) override {
    if (route_->method != Method::kPost) {
      return make_error_response(400, "a GET request has a body, expected none");
    }
    std::optional<HttpResponse> refusal;
    const bool is_valid = decoder_->decode_data(data, [&](std::string_view decoded) {
      if (request_.body.get_contents().size() + decoded.size() > server_.options_.max_body_bytes) {
        refusal = make_size_response();
      } else if (!request_.body.append_data(decoded)) {
        refusal = make_error_response(503, "concurrent uploads exceed the memory limit (http.max_buffered_mib)");
      }
      return !refusal;
    });
    return is_valid || refusal ? refusal : make_encoding_response();
  }

  void handle_request(std::shared_ptr<transport::HttpResponder> responder) override {
    request_.responder = std::move(responder);
    request_.result_memory = &server_.result_memory_;
    request_.run_on_thread = [&server = server_](const Claimant& claimant, Task task) {
      server.run_on_thread(scope_claimant(claimant, "/GET"), std::move(task));
    };
    if (!std::exchange(decoder_, nullptr)->is_complete()) {
      request_.responder->send_response(make_encoding_response());
    } else if (route_->is_immediate) {
      request_.responder->send_response(call_handler());
    } else {
      schedule_handler();
    }
  }

 private:
  void schedule_handler() {
    server_.run_on_thread(get_scoped_claimant(), [self = shared_from_this()] { self->run_handler(); });
  }

  HttpResponse make_size_response() const {
    return make_error_response(413, fmt::format("the body exceeds the limit of {} bytes (http.max_body_mib)",
                                                server_.options_.max_body_bytes));
  }
  static HttpResponse make_encoding_response() {
    return make_error_response(400, "the body is incomplete, or does not match its Content-Encoding");
  }

  // A submission's first path group names its model.
  Claimant get_scoped_claimant() const {
    const bool has_model = route_->method == Method::kPost && request_.path.find("/models/") != std::string::npos;
    return scope_claimant(request_.claimant, has_model ? request_.path_groups.at(0) : '/' + request_.method);
  }

  std::optional<HttpResponse> check_headers() const {
    if (const Status status = server_.access_policy_.check_origin(request_); !status.is_ok()) {
      return make_error_response(status.get_error());
    }
    if (!server_.access_policy_.is_authenticated(request_)) {
      HttpResponse response = make_error_response(401, "send 'Authorization: Bearer TOKEN' with a configured token");
      response.headers["WWW-Authenticate"] = R"(Basic realm="twinfer gateway")";
      return response;
    }
    if (request_.path.size() > kMaxPathLength) {
      return make_error_response(414, fmt::format("the path exceeds {} bytes", kMaxPathLength));
    }
    if (!is_valid_prefix(request_.get_header(kPrefixHeader))) {
      return make_error_response(400, fmt::format("{} is invalid, expected one path such as /ai", kPrefixHeader));
    }
    if (request_.content_length > server_.options_.max_body_bytes) {
      return make_size_response();
    }
    return std::nullopt;
  }

  std::optional<HttpResponse> find_route() {
    HttpResponse refusal = make_error_response(404, "unknown path; see /openapi.json");
    for (const Route& route : server_.routes_) {
      std::smatch match;
      if (!std::regex_match(request_.path, match, route.pattern)) {
        continue;
      }
      const std::string method = route.method == Method::kGet ? "GET" : "POST";
      if (request_.method == method || (request_.method == "HEAD" && route.method == Method::kGet)) {
        request_.path_groups.assign(match.begin() + 1, match.end());
        route_ = &route;
        return std::nullopt;
      }
      refusal = make_error_response(405, "this path expects the method " + method);
      refusal.headers["Allow"] = method;
    }
    return refusal;
  }

  std::optional<HttpResponse> reserve_resources() {
    decoder_ = ContentDecoder::create_decoder(request_.get_header("Content-Encoding"));
    if (decoder_ == nullptr) {
      return make_error_response(415, "Content-Encoding is not supported, expected gzip, deflate or none");
    }
    if (route_->is_immediate) {
      return std::nullopt;
    }
    request_.claimant.sender = server_.access_policy_.identify_sender(request_);
    if (request_.parameters.contains("priority")) {
      const Result<Priority> priority = parse_priority(request_.get_parameter("priority"));
      if (!priority.is_ok()) {
        return make_error_response(priority.get_error());
      }
      request_.claimant.priority = *priority;
    }
    request_.reservation = server_.request_quota_.try_reserve(get_scoped_claimant());
    if (!request_.reservation) {
      return make_error_response(503, kRequestLimitMessage);
    }
    request_.body = RequestBody(server_.memory_quota_, request_.claimant, request_.content_length.value_or(0));
    return std::nullopt;
  }

  HttpResponse call_handler() {
    if (const Status status = select_form_file(request_); !status.is_ok()) {
      return make_error_response(status.get_error());
    }
    return catch_handler_exception([this] { return route_->handler(request_); });
  }

  void run_handler() {
    HttpResponse response = call_handler();
    request_.body.release_contents();
    transport::HttpResponder& responder = *request_.responder;
    if (std::exchange(request_.repeats_after_wait, false)) {
      request_.has_waited = true;
      responder.schedule_task(std::exchange(request_.wait_timeout, {}), [exchange = weak_from_this()] {
        if (const auto self = exchange.lock()) {
          self->schedule_handler();
        }
      });
      return;
    }
    responder.schedule_task(request_.wait_timeout, [&responder, response = std::move(response)]() mutable {
      responder.send_response(std::move(response));
    });
  }

  HttpServer& server_;
  HttpRequest request_;
  const Route* route_ = nullptr;
  std::unique_ptr<ContentDecoder> decoder_;
};

HttpServer::HttpServer(HttpOptions options, ResponseObserver on_response, const AccessLog& access_log,
                       std::function<Receipt()> create_receipt)
    : options_(std::move(options)),
      access_policy_(options_.tls_credentials.has_value(), options_.tokens),
      on_response_(std::move(on_response)),
      access_log_(access_log),
      create_receipt_(std::move(create_receipt)),
      memory_quota_(options_.max_buffered_bytes),
      request_quota_(options_.max_connection_count * 3 / 4),
      thread_quota_(options_.thread_count),
      threads_(options_.thread_count) {}

HttpServer::~HttpServer() = default;

void HttpServer::run_on_thread(const Claimant& claimant, Task task) {
  thread_quota_.reserve_when_available(
      claimant, [this, task = std::move(task)](ResourceQuota::Reservation thread) mutable {
        threads_.submit(0, [task = std::move(task), thread = std::move(thread)]() mutable { task(); });
      });
}

void HttpServer::add_route(Method method, const std::string& pattern, Handler handler) {
  routes_.push_back({method, std::regex(pattern), std::move(handler)});
}

void HttpServer::add_immediate_route(const std::string& pattern, Handler handler) {
  routes_.push_back({Method::kGet, std::regex(pattern), std::move(handler), /*is_immediate=*/true});
}

Status HttpServer::start_listening() {
  transport::HttpListenerOptions options = {
      .address_key = "listen_address",
      .tls_credentials = options_.tls_credentials,
      .client_ca_certificate = options_.client_ca_certificate,
      .thread_count = kIoThreadCount,
      .max_connection_count = options_.max_connection_count,
      .max_transferred_body_bytes = 2 * options_.max_body_bytes,
      .default_headers = {{"Cache-Control", "no-store"},
                          {"X-Content-Type-Options", "nosniff"},
                          {"Cross-Origin-Resource-Policy", "same-origin"},
                          {"Content-Security-Policy",
                           "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
                           "img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"}},
      .on_response = on_response_};
  listener_ = std::make_unique<transport::HttpListener>(std::move(options),
                                                        [this] { return std::make_shared<Exchange>(*this); });
  return listener_->start_listening(options_.address);
}

}  // namespace twinfer::gateway
