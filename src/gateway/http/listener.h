// Accepts connections, and parses one request on each with the HTTP library.
//
// One request per connection: the library would parse the unread body of a refused request as the next request, past
// the access checks, and an idle connection would hold a thread.
#pragma once

#include <httplib.h>

#include <future>

#include "gateway/http/server.h"

namespace twinfer::gateway {

// Holds the Content-Type of a multipart/form-data request. The library's form parser is slow and buffers without a
// limit, so the listener hides the type from it.
inline constexpr const char* kFormTypeHeader = "Form-Content-Type";

class HttpListener final : public httplib::Server {
 public:
  explicit HttpListener(HttpOptions options) : options_(std::move(options)) {}
  // Waits for the running handlers.
  ~HttpListener() override;

  // Called once, after the handlers are set.
  Status start_listening();

 private:
  Status create_tls_context(const identity::CredentialFiles& credentials);
  bool process_and_close_socket(socket_t descriptor) override;

  const HttpOptions options_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_context_{nullptr, SSL_CTX_free};
  std::future<void> accept_thread_;
};

}  // namespace twinfer::gateway
