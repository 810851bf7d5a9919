// Decides from its headers whether a request may be served.
//
// A browser lets any web page send requests to a loopback port, so the address alone does not protect the listener:
// - A request that a browser marks as coming from another origin is refused.
// - Without TLS the Host header must name the loopback interface, which defeats DNS rebinding.
#pragma once

#include <atomic>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/endpoint.h"
#include "gateway/core/access_log.h"
#include "model/digest.h"
#include "transport/http_message.h"

namespace twinfer::gateway {

using config::is_loopback_host;

struct ClientToken {
  std::string client_name;
  std::string secret;
};

class AccessPolicy {
 public:
  AccessPolicy(bool uses_tls, const std::vector<ClientToken>& tokens);

  // Whether a listener with neither tokens nor client certificates serves requests. Thread-safe.
  void set_allows_anonymous(bool allows_anonymous) { allows_anonymous_ = allows_anonymous; }

  Status check_origin(const transport::HttpRequestHead& request) const;
  // Accepts "Bearer TOKEN", and Basic credentials with any user name and a token as the password.
  bool is_authenticated(const transport::HttpRequestHead& request) const;
  // Tells clients apart by their address and, if tokens are configured, by their token.
  std::string identify_sender(const transport::HttpRequestHead& request) const;
  // The name is that of the token, or else of the client certificate, or else "anonymous".
  Caller identify_caller(const transport::HttpRequestHead& request) const;

 private:
  // The size of `token_digests_` if the request has none of the tokens.
  size_t find_token(const transport::HttpRequestHead& request) const;

  bool uses_tls_;  // Without tokens, TLS then requires a client certificate.
  std::atomic<bool> allows_anonymous_ = false;
  std::vector<model::Digest> token_digests_;  // Comparing digests reveals nothing about a token through timing.
  std::vector<std::string> client_names_;
};

}  // namespace twinfer::gateway
