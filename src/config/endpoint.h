// Where a node listens and who must answer there.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "identity/identity.h"

namespace twinfer::config {

struct Address {
  std::string host;  // A DNS name or an IP address.
  uint16_t port = 0;

  // "host:port" or "[IPv6]:port".
  static Result<Address> parse_text(std::string_view text);
  std::string to_string() const;
  auto operator<=>(const Address&) const = default;  // NOLINT(modernize-use-nullptr): a false positive
};

// "localhost", an address in 127.0.0.0/8, or "::1".
bool is_loopback_host(const std::string& host);

struct Endpoint {
  Address address;
  identity::Identity identity;

  auto operator<=>(const Endpoint&) const = default;  // NOLINT(modernize-use-nullptr): a false positive
};

}  // namespace twinfer::config
