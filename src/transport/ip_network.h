// A range of IPv4 or IPv6 addresses.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/result.h"

namespace twinfer::transport {

class IpNetwork {
 public:
  // "ADDRESS" or "ADDRESS/PREFIX_LENGTH".
  static Result<IpNetwork> parse_text(const std::string& text);

  // An IPv4 address equals its IPv4-mapped IPv6 form, which a dual-stack listener reports.
  bool contains_address(const std::string& address) const;

 private:
  std::array<uint8_t, 16> address_{};
  size_t prefix_bit_count_ = 0;
};

}  // namespace twinfer::transport
