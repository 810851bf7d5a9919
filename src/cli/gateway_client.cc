#include "cli/gateway_client.h"

#include <regex>

#include "base/file.h"
#include "cli/field_output.h"
#include "config/text_lines.h"
#include "gateway/http/access_policy.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxTokenFileBytes = 4096;
constexpr size_t kMaxUrlBytes = 1024;

ErrorCode get_error_code(int http_status) {
  if (http_status == 400 || http_status == 413) {
    return ErrorCode::kInvalidArgument;
  }
  return http_status >= 500   ? ErrorCode::kUnavailable
         : http_status == 404 ? ErrorCode::kNotFound
                              : ErrorCode::kPermissionDenied;
}

}  // namespace

Result<std::string> read_authorization(const std::filesystem::path& token_file) {
  if (token_file.empty()) {
    return std::string();
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(token_file, kMaxTokenFileBytes));
  const std::vector<std::string> lines = config::split_text_lines(text);
  if (lines.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "--token-file {} has {} lines, expected only this client's token",
                      token_file.string(), lines.size());
  }
  // A line of http.token_file may start with a name.
  return "Bearer " + lines[0].substr(lines[0].find_last_of(" \t") + 1);
}

void add_gateway_options(CLI::App& command, GatewayOptions& options) {
  command.add_option("--gateway-url", options.url, "The gateway (default: http://127.0.0.1:8000)");
  command.add_option("--token-file", options.token_file, "A file with this client's token");
  command.add_option("--ca-certificate", options.ca_certificate, "The CA of the gateway's HTTPS certificate");
  CLI::Option* certificate =
      command.add_option("--certificate", options.credentials.certificate, "This client's HTTPS certificate");
  certificate->needs(
      command.add_option("--private-key", options.credentials.private_key, "Its private key")->needs(certificate));
}

Result<GatewayClient> GatewayClient::create(const GatewayOptions& options) {
  std::smatch match;
  if (options.url.size() > kMaxUrlBytes ||
      !std::regex_match(options.url, match,
                        std::regex(R"(http(s?)://([\w.-]+|\[[\w:.]+\])(:\d+)?((?:/[\w.~%-]+)*)/?)"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--gateway-url is '{}', expected http://HOST:PORT or https://HOST:PORT", options.url);
  }
  const bool uses_tls = match[1] == "s";
  const std::string port = match[3].matched ? match[3].str() : uses_tls ? ":443" : ":80";
  GatewayClient client;
  client.url_ = options.url;
  client.path_prefix_ = match[4];
  TWINFER_ASSIGN_OR_RETURN(client.address_, config::Address::parse_text(match[2].str() + port));
  if (uses_tls) {
    TWINFER_ASSIGN_OR_RETURN(client.tls_context_,
                             transport::load_https_client_context(options.ca_certificate, options.credentials));
  } else if (!gateway::is_loopback_host(client.address_.host)) {
    return make_error(ErrorCode::kInvalidArgument, "--gateway-url is '{}', expected https:// outside loopback",
                      options.url);
  }
  TWINFER_ASSIGN_OR_RETURN(client.authorization_, read_authorization(options.token_file));
  return client;
}

Result<nlohmann::ordered_json> GatewayClient::send_request(const std::string& target, const char* expected_key,
                                                           Duration timeout, transport::HttpUpload upload,
                                                           nlohmann::ordered_json* error_body) const {
  if (!authorization_.empty()) {
    upload.headers["Authorization"] = authorization_;
  }
  const auto response =
      transport::fetch_http_page(address_, path_prefix_ + target, timeout, &upload, tls_context_.get());
  if (!response.is_ok()) {
    return add_context(response.get_error(), "the gateway at " + url_);
  }
  auto body = nlohmann::ordered_json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status / 100 == 2 && body.contains(expected_key)) {
    return body;
  }
  if (body.contains("error") && body["error"].is_string()) {
    if (error_body != nullptr) {
      *error_body = body;
    }
    return Error{get_error_code(response->status),
                 response->status == 401 ? "the gateway expects a valid token in --token-file"
                                         : escape_text(body["error"].get<std::string>(), /*escapes_controls=*/true)};
  }
  // As from a proxy.
  return make_error(response->status >= 500 ? ErrorCode::kUnavailable : ErrorCode::kProtocolViolation,
                    "{} answered with status {} and a body that is not a gateway's", url_, response->status);
}

}  // namespace twinfer::cli
