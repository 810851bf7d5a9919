#include "gateway/http/server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "gateway/http/multipart.h"
#include "gateway/request.h"
#include "transport/http_listener.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMaxPathLength = 512;

void write_response(HttpResponse source, httplib::Response& target) {
  target.status = source.status;
  target.body = std::move(source.body);
  if (!source.content_type.empty()) {
    target.set_header("Content-Type", source.content_type);
  }
  target.headers.insert(source.headers.begin(), source.headers.end());
}

HttpResponse make_size_response(size_t max_body_bytes) {
  return make_error_response(413,
                             fmt::format("the body exceeds the limit of {} bytes (http.max_body_mib)", max_body_bytes));
}

// Without either header the library would read until the client closes the connection.
bool has_body(const httplib::Request& message) {
  return message.has_header("Content-Length") || message.has_header("Transfer-Encoding");
}

// Backfill may use half of a resource, so that it cannot cause the refusal of live scans.
size_t get_limit(const httplib::Request& message, size_t live_limit) {
  return message.get_param_value("priority") == get_name(Priority::kBackfill) ? live_limit / 2 : live_limit;
}

Status select_form_file(RequestBody& body, const std::string& content_type) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<std::string_view> parts,
                           split_parts(body.get_contents(), parse_media_type(content_type).parameters["boundary"]));
  if (parts.size() != 1) {
    return Error{ErrorCode::kInvalidArgument, "the form has several parts, expected one file; options go in the query"};
  }
  body.select_part(parts.front());
  return {};
}

}  // namespace

std::string HttpRequest::get_header(const std::string& name) const { return message.get_header_value(name); }
std::string HttpRequest::get_parameter(const std::string& name) const { return message.get_param_value(name); }

HttpServer::HttpServer(HttpOptions options, ResponseObserver on_response)
    : options_(std::move(options)),
      access_policy_(options_.tls_credentials.has_value(), options_.tokens),
      on_response_(std::move(on_response)) {}

HttpServer::~HttpServer() = default;

void HttpServer::add_route(Method method, const std::string& pattern, Handler handler) {
  routes_.push_back({method, std::regex(pattern), std::move(handler)});
}

Status HttpServer::start_listening() {
  using httplib::Request;
  using httplib::Response;
  listener_ = std::make_unique<transport::HttpListener>(
      transport::HttpListenerOptions{.address_key = "listen_address",
                                     .tls_credentials = options_.tls_credentials,
                                     .client_ca_certificate = options_.client_ca_certificate,
                                     .thread_count = options_.thread_count,
                                     .max_body_bytes = options_.max_body_bytes});
  listener_->set_default_headers(
      {{"Cache-Control", "no-store"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cross-Origin-Resource-Policy", "same-origin"},
       {"Content-Security-Policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' blob:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"}});
  // Every request that the library would otherwise buffer is answered here.
  listener_->set_pre_routing_handler([this](const Request& message, Response& response) {
    if (message.method == "POST" && has_body(message) && message.path.size() <= kMaxPathLength) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    write_response(handle_request(message, nullptr), response);
    return httplib::Server::HandlerResponse::Handled;
  });
  listener_->Post(R"([\s\S]*)",
                  [this](const Request& message, Response& response, const httplib::ContentReader& reader) {
                    write_response(handle_request(message, &reader), response);
                  });
  listener_->set_expect_100_continue_handler([this](const Request& message, Response& response) {
    const std::optional<HttpResponse> refusal = check_headers(message);
    if (!refusal) {
      return 100;
    }
    write_response(*refusal, response);
    response.set_header("Content-Length", std::to_string(response.body.size()));
    return response.status;
  });
  listener_->set_exception_handler([](const Request&, Response& response, const std::exception_ptr&) {
    spdlog::error("an HTTP handler threw an exception");  // Its text could quote the request.
    write_response(make_error_response(500, "internal error"), response);
  });
  listener_->set_logger([this](const Request&, const Response& response) { on_response_(response.status); });
  return listener_->start_listening(options_.address);
}

std::optional<HttpResponse> HttpServer::check_headers(const httplib::Request& message) const {
  if (const Status status = access_policy_.check_origin(message); !status.is_ok()) {
    return make_error_response(status.get_error());
  }
  if (!access_policy_.is_authenticated(message)) {
    HttpResponse response = make_error_response(401, "send 'Authorization: Bearer TOKEN' with a configured token");
    response.headers["WWW-Authenticate"] = R"(Basic realm="twinfer gateway")";
    return response;
  }
  if (message.path.size() > kMaxPathLength) {
    return make_error_response(414, fmt::format("the path exceeds {} bytes", kMaxPathLength));
  }
  if (message.get_header_value<uint64_t>("Content-Length") > options_.max_body_bytes) {
    return make_size_response(options_.max_body_bytes);
  }
  return std::nullopt;
}

HttpResponse HttpServer::handle_request(const httplib::Request& message, const httplib::ContentReader* reader) {
  HttpRequest request{message, {}, RequestBody(buffered_bytes_)};
  std::optional<HttpResponse> refusal = check_headers(message);
  const Route* route = refusal ? nullptr : find_route(request, refusal);
  // Some threads stay free for the health checks and the status page.
  const size_t max_blocking_count = get_limit(message, options_.thread_count - options_.thread_count / 8);
  const size_t increment = message.method == "POST" || message.has_param("wait_s") ? 1 : 0;
  const absl::Cleanup decrement = [&] { blocking_request_count_ -= increment; };
  if ((blocking_request_count_ += increment) > max_blocking_count && increment > 0 && !refusal) {
    refusal = make_error_response(
        503, fmt::format("{} requests are already uploading or waiting (http.thread_count)", max_blocking_count));
  }
  if (reader != nullptr && !refusal) {
    refusal = read_body(request, *reader);
  }
  return refusal ? *std::move(refusal) : route->handler(request);
}

const HttpServer::Route* HttpServer::find_route(HttpRequest& request, std::optional<HttpResponse>& refusal) const {
  const httplib::Request& message = request.message;
  refusal = make_error_response(404, "unknown path; see /openapi.json");
  for (const Route& route : routes_) {
    std::smatch match;
    if (!std::regex_match(message.path, match, route.pattern)) {
      continue;
    }
    const std::string method = route.method == Method::kGet ? "GET" : "POST";
    if (message.method == method || (message.method == "HEAD" && route.method == Method::kGet)) {
      request.path_groups.assign(match.begin() + 1, match.end());
      refusal.reset();
      return &route;
    }
    refusal = make_error_response(405, "this path expects the method " + method);
    refusal->headers["Allow"] = method;
  }
  return nullptr;
}

std::optional<HttpResponse> HttpServer::read_body(HttpRequest& request, const httplib::ContentReader& reader) const {
  std::optional<HttpResponse> refusal;
  const size_t max_buffered_bytes = get_limit(request.message, options_.max_buffered_bytes);
  request.body.set_expected_size(request.message.get_header_value<uint64_t>("Content-Length"));
  const bool is_complete = reader([&](const char* data, size_t size) {
    if (request.body.get_contents().size() + size > options_.max_body_bytes) {
      refusal = make_size_response(options_.max_body_bytes);
    } else if (request.body.append_data({data, size}) > max_buffered_bytes) {
      refusal = make_error_response(503, "concurrent uploads exceed the memory limit (http.max_buffered_mib)");
    }
    return !refusal;
  });
  if (!refusal && !is_complete) {
    refusal = make_error_response(400, "the body is incomplete, or does not match its Content-Encoding");
  }
  if (const std::string form_type = request.get_header(transport::kFormTypeHeader); !refusal && !form_type.empty()) {
    if (const Status status = select_form_file(request.body, form_type); !status.is_ok()) {
      refusal = make_error_response(status.get_error());
    }
  }
  return refusal;
}

}  // namespace twinfer::gateway
