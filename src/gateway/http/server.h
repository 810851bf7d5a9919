// The HTTP server: access checks, size limits, quotas and routing.
#pragma once

#include <filesystem>
#include <functional>
#include <regex>

#include "base/worker_pool.h"
#include "gateway/core/request_body.h"
#include "gateway/http/access_policy.h"
#include "gateway/http/response.h"
#include "gateway/http/result_memory.h"
#include "transport/http_listener.h"

namespace twinfer::gateway {

struct HttpOptions {
  config::Address address = {"127.0.0.1", 8000};
  std::optional<identity::CredentialFiles> tls_credentials;
  std::filesystem::path client_ca_certificate;  // If set, clients must present a certificate from this CA.
  std::vector<ClientToken> tokens;              // If not empty, clients must present one.
  std::vector<std::string> administrators;      // The clients that may find, cancel, erase, drop, release and readmit.
  size_t max_body_bytes = size_t{128} << 20;
  size_t max_buffered_bytes = size_t{1} << 30;  // Of all request bodies together.
  size_t max_connection_count = 1024;           // Three quarters of them may upload or wait.
  size_t max_result_bytes = size_t{768} << 20;  // See ResultMemory.
  size_t thread_count = 64;                     // For handlers, which decode files and use the spool.
};

struct HttpRequest : transport::HttpRequestHead {
  std::vector<std::string> path_groups;  // The route's capture groups, from index 0. Empty if not matched.
  Claimant claimant;                     // From the query parameter `priority`, the client's address and its token.
  Caller caller;
  bool is_administrator = false;
  Receipt receipt;
  RequestBody body;                       // Decompressed. Of multipart/form-data, the one file.
  ResultMemory* result_memory = nullptr;  // The server's.
  std::optional<ResourceQuota::Reservation> reservation;

  // A handler that waits for an event sets these two, and sends the event's response through `responder`. The response
  // that it returns is sent after the timeout, or when the client or the server closes the connection.
  Duration wait_timeout{};
  std::shared_ptr<void> subscription;  // Released after the response.
  std::shared_ptr<transport::HttpResponder> responder;
  // If set, the handler runs again after the timeout, with `has_waited`, and that response replaces the first.
  bool repeats_after_wait = false;
  bool has_waited = false;

  // Runs a task on a handler's thread. Does not block, and a copy may outlive the request.
  std::function<void(const Claimant&, Task)> run_on_thread;

  // Counts the request under another priority and model. kUnavailable if their share of the connections is in use.
  Status transfer_reservation(Priority priority, const std::string& model_name);
  // The address by which the client reaches `absolute_path`, after a proxy's X-Forwarded-Prefix.
  std::string get_external_path(std::string_view absolute_path) const;
};

// The status 500 if `create_response` throws.
HttpResponse catch_handler_exception(const std::function<HttpResponse()>& create_response);
// kInvalidArgument unless `text` is the name of a priority.
Result<Priority> parse_priority(std::string_view text);

class HttpServer {
 public:
  // Runs after the access checks, on a thread that it may block.
  using Handler = std::function<HttpResponse(HttpRequest&)>;
  enum class Method { kGet, kPost };
  using ResponseObserver = std::function<void(int status)>;

  HttpServer(HttpOptions options, ResponseObserver on_response, const AccessLog& access_log,
             std::function<Receipt()> create_receipt);
  // Waits for the running handlers.
  ~HttpServer();

  // `pattern` is a regular expression for the whole path. Both are called before start_listening().
  void add_route(Method method, const std::string& pattern, Handler handler);
  // A GET route whose handler never blocks. It needs no quota, so it answers under any load.
  void add_immediate_route(const std::string& pattern, Handler handler);
  Status start_listening();
  void set_allows_anonymous(bool allows_anonymous) { access_policy_.set_allows_anonymous(allows_anonymous); }

 private:
  struct Route {
    Method method;
    std::regex pattern;
    Handler handler;
    bool is_immediate = false;
  };
  class Exchange;

  void run_on_thread(const Claimant& claimant, Task task);

  const HttpOptions options_;
  AccessPolicy access_policy_;
  const ResponseObserver on_response_;
  const AccessLog& access_log_;
  const std::function<Receipt()> create_receipt_;
  std::vector<Route> routes_;
  ResourceQuota memory_quota_;
  ResultMemory result_memory_{options_.max_result_bytes};
  ResourceQuota request_quota_;
  ResourceQuota thread_quota_;
  WorkerPool threads_;
  std::unique_ptr<transport::HttpListener> listener_;
};

}  // namespace twinfer::gateway
