#include "transport/ip_network.h"

#include <gtest/gtest.h>

namespace twinfer::transport {
namespace {

TEST(IpNetworkTest, ContainsExactlyTheAddressesWithItsPrefix) {
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {{"10.0.0.7", "10.0.0.7", true},
                                                                         {"10.0.0.7", "10.0.0.6", false},
                                                                         {"10.0.0.7", "::ffff:10.0.0.7", true},
                                                                         {"10.0.2.0/23", "10.0.3.255", true},
                                                                         {"10.0.2.0/23", "10.0.4.0", false},
                                                                         {"10.0.2.0/23", "10.0.1.255", false},
                                                                         {"0.0.0.0/0", "192.0.2.1", true},
                                                                         {"0.0.0.0/0", "fd00::1", false},
                                                                         {"fd00::/64", "fd00::1:2", true},
                                                                         {"fd00::/64", "fd00:0:0:1::2", false},
                                                                         {"0.0.0.0/0", "", false}};
  for (const auto& [network, address, is_contained] : cases) {
    EXPECT_EQ(IpNetwork::parse_text(network)->contains_address(address), is_contained) << network << ", " << address;
  }
}

TEST(IpNetworkTest, RefusesNamesPortsAndInvalidPrefixLengths) {
  for (const char* text : {"", "pacs.example", "10.0.0.7:104", "10.0.0", "10.0.0.0/", "10.0.0.0/33", "10.0.0.0/-1",
                           "10.0.0.0/255.255.255.0", "fd00::/129", "*"}) {
    EXPECT_FALSE(IpNetwork::parse_text(text).is_ok()) << text;
  }
}

}  // namespace
}  // namespace twinfer::transport
