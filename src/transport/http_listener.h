// An HTTP/1.1 server on Boost.Beast, with keep-alive and optional TLS. A connection holds no thread, and its memory is
// bounded by its read buffer and the header limit.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "config/endpoint.h"
#include "identity/credentials.h"
#include "transport/http_responder.h"

namespace twinfer::transport {

// The application's side of one request. The methods run in this order on an I/O thread, and must not block. If one
// returns a refusal before the end of the body, the connection is closed after it, so no body is parsed as a request.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual std::optional<HttpResponse> check_head(const HttpRequestHead& head) = 0;
  virtual std::optional<HttpResponse> append_body(std::string_view data) = 0;
  // Leads to one response through `responder`. The exchange is destroyed when the listener has that response.
  virtual void handle_request(std::shared_ptr<HttpResponder> responder) = 0;
};

struct HttpListenerOptions {
  std::string address_key;  // The configuration key that an error names for the address.
  std::optional<identity::CredentialFiles> tls_credentials;
  std::filesystem::path client_ca_certificate;  // If set, clients must present a certificate from this CA.
  size_t thread_count = 1;
  // A further connection replaces the one that has been without a request for the longest time.
  size_t max_connection_count = 64;
  size_t max_transferred_body_bytes = 0;  // Including the framing of chunks.
  // From the connection's start, including the TLS handshake, or from the first byte of a later request.
  Duration header_timeout = std::chrono::seconds(10);
  std::map<std::string, std::string> default_headers;
  std::function<void(int status)> on_response = [](int) {};
};

// A resumed session verifies no certificate, and so would outlast an expired one.
void disable_session_resumption(SSL_CTX* context);
// Whether a certificate of the chain that the handshake of `session` has verified has expired since.
bool has_peer_chain_expired(const SSL* session);

// Null without TLS credentials.
Result<std::shared_ptr<SSL_CTX>> load_https_context(const std::optional<identity::CredentialFiles>& credentials,
                                                    const std::filesystem::path& client_ca_certificate);

class HttpListener {
 public:
  using ExchangeFactory = std::function<std::shared_ptr<HttpExchange>()>;

  HttpListener(HttpListenerOptions options, ExchangeFactory create_exchange);
  // Sends the responses to the requests that were received whole, and closes every connection.
  ~HttpListener();

  // Called once.
  Status start_listening(const config::Address& address);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinfer::transport
