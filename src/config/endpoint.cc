#include "config/endpoint.h"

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

}  // namespace twinfer::config
