// The HTTP server: access checks, size limits and routing.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <regex>

#include "base/result.h"
#include "config/endpoint.h"
#include "gateway/http/access_policy.h"
#include "gateway/http/response.h"
#include "gateway/request_body.h"
#include "identity/credentials.h"

namespace httplib {
struct Request;
class ContentReader;
}  // namespace httplib

namespace twinfer::transport {
class HttpListener;
}

namespace twinfer::gateway {

struct HttpOptions {
  config::Address address = {"127.0.0.1", 8000};
  std::optional<identity::CredentialFiles> tls_credentials;
  std::filesystem::path client_ca_certificate;  // If set, clients must present a certificate from this CA.
  std::vector<std::string> tokens;              // If not empty, clients must present one.
  size_t max_body_bytes = size_t{128} << 20;
  size_t max_buffered_bytes = size_t{1} << 30;  // Of all request bodies together.
  size_t thread_count = 256;
};

struct HttpRequest {
  const httplib::Request& message;
  std::vector<std::string> path_groups;  // The route's capture groups, from index 0. Empty if not matched.
  RequestBody body;                      // Decompressed. Of multipart/form-data, the one file.

  // Empty if absent.
  std::string get_header(const std::string& name) const;
  std::string get_parameter(const std::string& name) const;
};

class HttpServer {
 public:
  // Runs on a connection's own thread, after the access checks, and may block.
  using Handler = std::function<HttpResponse(HttpRequest&)>;
  enum class Method { kGet, kPost };
  using ResponseObserver = std::function<void(int status)>;

  HttpServer(HttpOptions options, ResponseObserver on_response);
  // Waits for the running handlers.
  ~HttpServer();

  // `pattern` is a regular expression for the whole path. Called before start_listening().
  void add_route(Method method, const std::string& pattern, Handler handler);
  Status start_listening();

 private:
  struct Route {
    Method method;
    std::regex pattern;
    Handler handler;
  };

  std::optional<HttpResponse> check_headers(const httplib::Request& message) const;
  // Sets the path groups, or else `refusal`.
  const Route* find_route(HttpRequest& request, std::optional<HttpResponse>& refusal) const;
  std::optional<HttpResponse> read_body(HttpRequest& request, const httplib::ContentReader& reader) const;
  HttpResponse handle_request(const httplib::Request& message, const httplib::ContentReader* reader);

  const HttpOptions options_;
  const AccessPolicy access_policy_;
  const ResponseObserver on_response_;
  std::vector<Route> routes_;
  std::atomic<size_t> buffered_bytes_ = 0;
  std::atomic<size_t> blocking_request_count_ = 0;
  std::unique_ptr<transport::HttpListener> listener_;
};

}  // namespace twinfer::gateway
