// Accepts connections, and parses one request on each with the HTTP library.
//
// One request per connection: the library would parse the unread body of a refused request as the next request, past
// the access checks, and an idle connection would hold a thread.
#pragma once

#include <httplib.h>

#include <semaphore>

#include "base/event_loop.h"
#include "identity/credentials.h"
#include "transport/socket_acceptor.h"

namespace twinfer::transport {

// Holds the Content-Type of a multipart/form-data request. The library's form parser is slow and buffers without a
// limit, so the listener hides the type from it.
inline constexpr const char* kFormTypeHeader = "Form-Content-Type";

struct HttpListenerOptions {
  std::string address_key;  // The configuration key that an error names for the address.
  std::optional<identity::CredentialFiles> tls_credentials;
  std::filesystem::path client_ca_certificate;  // If set, clients must present a certificate from this CA.
  size_t thread_count = 1;
  size_t max_body_bytes = 0;
  Duration header_timeout = std::chrono::seconds(10);
  Duration linger_timeout = std::chrono::seconds(5);  // For the client's close, after the response.
};

class HttpListener final : public httplib::Server {
 public:
  explicit HttpListener(HttpListenerOptions options) : options_(std::move(options)) {}
  // Waits for the running handlers.
  ~HttpListener() override;

  // Does nothing without TLS credentials. start_listening() calls it.
  Status load_tls_files();
  // Called once, after the handlers are set.
  Status start_listening(const config::Address& address);

 private:
  void serve_connection(int socket);

  const HttpListenerOptions options_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_context_{nullptr, SSL_CTX_free};
  std::atomic<bool> is_stopping_ = false;
  std::counting_semaphore<> idle_threads_{ptrdiff_t(options_.thread_count)};
  httplib::ThreadPool threads_{options_.thread_count};
  SocketAcceptor acceptor_;  // The library's own loop closes the port after most errors of accept().
};

}  // namespace twinfer::transport
