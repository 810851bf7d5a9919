// The HTTP client of the commands that use a running gateway.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "transport/http_client.h"

namespace twinfer::cli {

struct GatewayOptions {
  std::string url = "http://127.0.0.1:8000";
  std::filesystem::path token_file;
  std::filesystem::path ca_certificate;
  identity::CredentialFiles credentials;
};

void add_gateway_options(CLI::App& command, GatewayOptions& options);

// The value of the header Authorization. Empty if `token_file` is.
Result<std::string> read_authorization(const std::filesystem::path& token_file);

// Thread-safe.
class GatewayClient {
 public:
  static Result<GatewayClient> create(const GatewayOptions& options);

  // Returns the response's JSON object, which has `expected_key`. Errors:
  // kUnavailable (a repetition may succeed), kInvalidArgument (the gateway refuses this body), and others.
  // A gateway's error response is also stored in `error_body`.
  Result<nlohmann::ordered_json> send_request(const std::string& target, const char* expected_key, Duration timeout,
                                              transport::HttpUpload upload = {.is_post = false},
                                              nlohmann::ordered_json* error_body = nullptr) const;

 private:
  std::string url_;
  config::Address address_;
  std::string path_prefix_;
  std::string authorization_;
  std::shared_ptr<SSL_CTX> tls_context_;
};

}  // namespace twinfer::cli
