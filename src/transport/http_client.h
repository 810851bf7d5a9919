// A blocking HTTP client for GET and POST requests.
#pragma once

#include <openssl/types.h>

#include <filesystem>

#include "base/event_loop.h"
#include "config/endpoint.h"
#include "identity/credentials.h"
#include "transport/http_message.h"

namespace twinfer::transport {

struct HttpUpload {
  std::map<std::string, std::string> headers;
  std::string body;
  bool is_post = true;  // Otherwise a GET with these headers.
};

// Trusts `ca_certificate`, or the system's CAs if that is empty. `credentials` may be empty.
Result<std::shared_ptr<SSL_CTX>> load_https_client_context(const std::filesystem::path& ca_certificate,
                                                           const identity::CredentialFiles& credentials);

// Sends a POST if there is an `upload`.
// Returns the status and the body. Fails with kUnavailable if the response is not complete within `timeout`.
// With `tls_context`, fails with kPermissionDenied if either side refuses the other's certificate.
Result<HttpResponse> fetch_http_page(const config::Address& address, const std::string& target, Duration timeout,
                                     const HttpUpload* upload = nullptr, SSL_CTX* tls_context = nullptr);

}  // namespace twinfer::transport
