#include "gateway/http/server.h"

#include <absl/cleanup/cleanup.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

constexpr int kListenBacklog = 1024;
constexpr size_t kMaxPathLength = 512;
// The time for which the body of a refused request is read and discarded.
constexpr auto kDiscardTimeout = 5s;
constexpr auto kUploadTimeout = 300s;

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

// Closing a connection with unread data resets it, and the client would not see the response.
void discard_body(const httplib::Request& message, const httplib::ContentReader& reader) {
  const auto discard = [deadline = std::chrono::steady_clock::now() + kDiscardTimeout](const char*, size_t) {
    return std::chrono::steady_clock::now() < deadline;
  };
  if (message.is_multipart_form_data()) {
    reader([](const httplib::MultipartFormData&) { return true; }, discard);
  } else {
    reader(discard);
  }
}

bool configure_tls(const HttpOptions& options, SSL_CTX& context) {
  if (!options.client_ca_certificate.empty()) {
    SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    if (SSL_CTX_load_verify_file(&context, options.client_ca_certificate.c_str()) != 1) {
      return false;
    }
  }
  // A client that verifies certificates resumes a session only within a named context.
  constexpr std::array<unsigned char, 1> kSessionContext = {1};
  return options.tls_credentials && SSL_CTX_set_min_proto_version(&context, TLS1_2_VERSION) == 1 &&
         SSL_CTX_set_session_id_context(&context, kSessionContext.data(), kSessionContext.size()) == 1 &&
         SSL_CTX_use_certificate_chain_file(&context, options.tls_credentials->certificate.c_str()) == 1 &&
         SSL_CTX_use_PrivateKey_file(&context, options.tls_credentials->private_key.c_str(), SSL_FILETYPE_PEM) == 1 &&
         SSL_CTX_check_private_key(&context) == 1;
}

}  // namespace

size_t RequestBody::append_data(std::string_view data) {
  contents_.append(data);
  return buffered_bytes_ += data.size();
}

void RequestBody::release_contents() {
  buffered_bytes_ -= contents_.size();
  explicit_bzero(contents_.data(), contents_.size());
  std::string().swap(contents_);
}

std::string HttpRequest::get_header(const std::string& name) const { return message.get_header_value(name); }
std::string HttpRequest::get_parameter(const std::string& name) const { return message.get_param_value(name); }

std::string format_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

HttpResponse make_json_response(const Json& value, int status) {
  return {status, "application/json", format_json(value) + "\n"};
}

HttpResponse make_error_response(int status, std::string_view message) {
  HttpResponse response = make_json_response({{"error", message}}, status);
  if (status == 503 || status == 507) {
    response.headers["Retry-After"] = "1";
  }
  return response;
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kFailedPrecondition:
      return 409;
    case ErrorCode::kUnavailable:
    case ErrorCode::kIoFailure:
      return 503;
    case ErrorCode::kDeadlineExceeded:
      return 504;
    case ErrorCode::kResourceExhausted:
      return 507;
    default:
      return 500;
  }
}

HttpResponse make_error_response(const Error& error) {
  return make_error_response(get_http_status(error.code), error.message);
}

HttpServer::HttpServer(HttpOptions options, ResponseObserver on_response)
    : options_(std::move(options)),
      access_policy_(options_.tls_credentials.has_value(), options_.tokens),
      on_response_(std::move(on_response)) {}

HttpServer::~HttpServer() {
  // stop() has no effect before the listener runs, and must not be called twice.
  while (listener_thread_.valid() && !listener_->is_running() &&
         listener_thread_.wait_for(1ms) != std::future_status::ready) {
  }
  if (listener_thread_.valid()) {
    listener_->stop();
    listener_thread_.wait();
  }
}

void HttpServer::add_route(Method method, const std::string& pattern, Handler handler) {
  routes_.push_back({method, std::regex(pattern), std::move(handler)});
}

Status HttpServer::start_listening() {
  TWINFER_RETURN_IF_ERROR(create_listener());
  int descriptor = -1;
  listener_->set_socket_options([&descriptor](int socket) {  // The default, SO_REUSEPORT, would share the port.
    const int enabled = 1;
    setsockopt(descriptor = socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  // The library's backlog of 5 drops connections in a burst, each of which then waits 1 s.
  if (!listener_->bind_to_port(options_.address.host, options_.address.port) ||
      listen(descriptor, kListenBacklog) != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot listen at listen_address {}", options_.address.to_string());
  }
  listener_thread_ = std::async(std::launch::async, [this] { listener_->listen_after_bind(); });
  return {};
}

Status HttpServer::create_listener() {
  using httplib::Request;
  using httplib::Response;
  if (options_.tls_credentials) {
    listener_ =
        std::make_unique<httplib::SSLServer>([&](SSL_CTX& context) { return configure_tls(options_, context); });
  } else {
    listener_ = std::make_unique<httplib::Server>();
  }
  if (!listener_->is_valid()) {
    const char* reason = ERR_reason_error_string(ERR_peek_last_error());
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot load http.certificate, http.private_key or http.client_ca_certificate: {}",
                      reason == nullptr ? "unknown cause" : reason);
  }
  listener_->new_task_queue = [this] { return new httplib::ThreadPool(options_.thread_count); };
  // One request per connection. The library would parse the unread body of a refused request as the next request,
  // past the origin check, and an idle connection would hold a thread.
  listener_->set_keep_alive_max_count(1).set_tcp_nodelay(true).set_read_timeout(10).set_write_timeout(10);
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
  return {};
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
  const size_t max_blocking_count = options_.thread_count - options_.thread_count / 8;
  const size_t increment = message.method == "POST" || message.has_param("wait_s") ? 1 : 0;
  const absl::Cleanup decrement = [&] { blocking_request_count_ -= increment; };
  if ((blocking_request_count_ += increment) > max_blocking_count && increment > 0 && !refusal) {
    refusal = make_error_response(
        503, fmt::format("{} requests are already uploading or waiting (http.thread_count)", max_blocking_count));
  }
  if (reader != nullptr && refusal) {
    discard_body(message, *reader);
  } else if (reader != nullptr) {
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
  using std::chrono::steady_clock;
  std::optional<HttpResponse> refusal;
  steady_clock::time_point deadline = steady_clock::now() + kUploadTimeout;
  const auto refuse = [&](HttpResponse response) {
    refusal = std::move(response);
    request.body.release_contents();
    deadline = steady_clock::now() + kDiscardTimeout;
  };
  const auto receive_data = [&](const char* data, size_t size) {
    if (!refusal && request.body.get_contents().size() + size > options_.max_body_bytes) {
      refuse(make_size_response(options_.max_body_bytes));
    } else if (!refusal && request.body.append_data({data, size}) > options_.max_buffered_bytes) {
      refuse(make_error_response(503, "concurrent uploads exceed the memory limit (http.max_buffered_mib)"));
    }
    return steady_clock::now() < deadline;
  };
  size_t part_count = 0;
  const auto receive_part_header = [&](const httplib::MultipartFormData&) {
    if (++part_count == 2) {
      refuse(make_error_response(400, "the form has several parts, expected one file; options go in the query"));
    }
    return steady_clock::now() < deadline;
  };
  request.body.reserve_capacity(request.message.get_header_value<uint64_t>("Content-Length"));
  const bool is_complete =
      request.message.is_multipart_form_data() ? reader(receive_part_header, receive_data) : reader(receive_data);
  if (!refusal && !is_complete) {
    return make_error_response(400, "the body is incomplete, or does not match its Content-Type or Content-Encoding");
  }
  return refusal;
}

}  // namespace twinfer::gateway
