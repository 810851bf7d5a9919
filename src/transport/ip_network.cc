#include "transport/ip_network.h"

#include <absl/strings/numbers.h>

#include <asio/ip/address.hpp>

namespace twinfer::transport {

Result<IpNetwork> IpNetwork::parse_text(const std::string& text) {
  const size_t slash_index = text.find('/');
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(text.substr(0, slash_index), error);
  const size_t max_length = address.is_v4() ? 32 : 128;
  size_t length = max_length;
  if (error || (slash_index != std::string::npos && !absl::SimpleAtoi(text.substr(slash_index + 1), &length)) ||
      length > max_length) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is invalid, expected an IP address or a network, such as 10.0.0.7 or 10.0.1.0/24", text);
  }
  IpNetwork network;
  network.address_ =
      (address.is_v4() ? asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6()).to_bytes();
  network.prefix_bit_count_ = 128 - max_length + length;
  return network;
}

bool IpNetwork::contains_address(const std::string& address) const {
  const Result<IpNetwork> other = parse_text(address);
  bool is_contained = other.is_ok();
  for (size_t index = 0; is_contained && index < prefix_bit_count_; ++index) {
    is_contained = ((address_[index / 8] ^ other->address_[index / 8]) & (0x80U >> (index % 8))) == 0;
  }
  return is_contained;
}

}  // namespace twinfer::transport
