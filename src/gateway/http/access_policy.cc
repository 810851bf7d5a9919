#include "gateway/http/access_policy.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

namespace twinfer::gateway {
namespace {

// Of "host", "host:port" or "[IPv6]:port".
std::string extract_host(const std::string& authority) {
  return authority.starts_with('[') ? authority.substr(1, authority.find(']') - 1)
                                    : authority.substr(0, authority.find(':'));
}

std::string extract_token(const std::string& authorization) {
  std::string value = authorization.substr(authorization.find(' ') + 1);
  if (absl::StartsWithIgnoreCase(authorization, "Bearer ")) {
    return value;
  }
  std::string credentials;
  if (absl::StartsWithIgnoreCase(authorization, "Basic ") && absl::Base64Unescape(value, &credentials)) {
    return credentials.substr(credentials.find(':') + 1);
  }
  return {};
}

}  // namespace

AccessPolicy::AccessPolicy(bool uses_tls, const std::vector<ClientToken>& tokens) : uses_tls_(uses_tls) {
  for (const auto& [client_name, token] : tokens) {
    client_names_.push_back(client_name);
    token_digests_.push_back(model::compute_digest({model::view_as_bytes(token)}));
  }
}

Status AccessPolicy::check_origin(const transport::HttpRequestHead& request) const {
  const std::string host = request.get_header("Host");
  if (!uses_tls_ && !is_loopback_host(extract_host(host))) {
    return Error{ErrorCode::kPermissionDenied, "without TLS, the Host header must be localhost or a loopback address"};
  }
  const bool has_other_origin =
      request.headers.contains("origin") &&
      !absl::EqualsIgnoreCase(request.get_header("Origin"), (uses_tls_ ? "https://" : "http://") + host);
  const std::string site = request.get_header("Sec-Fetch-Site");
  const bool is_from_other_site = !site.empty() && site != "same-origin" && site != "none";
  const bool is_link_to_page =
      request.method == "GET" && request.path == "/" && request.get_header("Sec-Fetch-Dest") == "document";
  if (has_other_origin || (is_from_other_site && !is_link_to_page)) {
    return Error{ErrorCode::kPermissionDenied, "requests from web pages of other origins are refused"};
  }
  return {};
}

bool AccessPolicy::is_authenticated(const transport::HttpRequestHead& request) const {
  return token_digests_.empty() ? uses_tls_ || allows_anonymous_ : find_token(request) < token_digests_.size();
}

std::string AccessPolicy::identify_sender(const transport::HttpRequestHead& request) const {
  return fmt::format("{} {}", request.peer_address, find_token(request));
}

Caller AccessPolicy::identify_caller(const transport::HttpRequestHead& request) const {
  const size_t index = find_token(request);
  const std::string& name = index < client_names_.size() ? client_names_[index] : request.certificate_name;
  return {"http", name.empty() ? "anonymous" : name, request.peer_address, request.certificate_name};
}

size_t AccessPolicy::find_token(const transport::HttpRequestHead& request) const {
  const std::string token = extract_token(request.get_header("Authorization"));
  return std::ranges::find(token_digests_, model::compute_digest({model::view_as_bytes(token)})) -
         token_digests_.begin();
}

}  // namespace twinfer::gateway
