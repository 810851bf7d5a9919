#include "config/endpoint.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>

#include <charconv>

namespace twinfer::config {

Result<Address> Address::parse_text(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator != std::string_view::npos) {
    std::string_view host = text.substr(0, separator);
    const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
    if (is_bracketed) {
      host = host.substr(1, host.size() - 2);
    }
    Address address{std::string(host)};
    const char* end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + separator + 1, end, address.port);
    if (parsed.ec == std::errc() && parsed.ptr == end && !host.empty() &&
        host.find_first_of(is_bracketed ? " /" : " /:") == std::string_view::npos) {
      return address;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not host:port or [IPv6]:port with a port up to 65535", text);
}

std::string Address::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return absl::EqualsIgnoreCase(host, "localhost") || host == "::1";
}

}  // namespace twinfer::config
