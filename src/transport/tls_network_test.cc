#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>

#include "transport/testing/tls_fixture.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::TlsFixture;

TEST(TlsNetworkTest, RefusesAClientOfAnUnknownAuthority) {
  TlsFixture fixture;
  const auto client = fixture.create_client(identity::Credentials::create_authority("hospital"));
  EXPECT_EQ(fixture.connect_and_wait(*client, fixture.get_endpoint()).get_error().code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(fixture.accepted.empty());
}

TEST(TlsNetworkTest, TimesOutOnASilentServer) {
  TlsFixture fixture;
  asio::io_context context;
  const tcp::acceptor silent_server(context, {asio::ip::address_v4::loopback(), 0});
  const auto client = fixture.create_client(fixture.hospital_authority, {.handshake_timeout = 100ms});
  const Endpoint endpoint{{"127.0.0.1", silent_server.local_endpoint().port()}, fixture.server_identity};
  EXPECT_EQ(fixture.connect_and_wait(*client, endpoint).get_error().code, ErrorCode::kDeadlineExceeded);
}

TEST(TlsNetworkTest, ClosesPlainTcpClientsAndKeepsServing) {
  TlsFixture fixture({.handshake_timeout = 1s});
  asio::io_context context;
  for (const std::string request : {"", "GET / HTTP/1.1\r\n\r\n"}) {
    tcp::socket probe(context);
    probe.connect({asio::ip::address_v4::loopback(), fixture.listener->get_address().port});
    probe.send(asio::buffer(request));
    std::array<char, 64> response{};
    std::error_code error;
    while (!error) {
      probe.read_some(asio::buffer(response), error);
    }
  }
  const auto client = fixture.create_client(fixture.hospital_authority);
  EXPECT_TRUE(fixture.connect_and_wait(*client, fixture.get_endpoint()).is_ok());
}

TEST(TlsNetworkTest, LimitsTheConnectionsOfOneOrganisation) {
  TlsFixture fixture({.max_connection_count = 4});
  const auto client = fixture.create_client(fixture.hospital_authority);
  auto first = *fixture.connect_and_wait(*client, fixture.get_endpoint());
  EXPECT_FALSE(fixture.connect_and_wait(*client, fixture.get_endpoint()).is_ok());
  EXPECT_TRUE(fixture.connect_and_wait(*fixture.server_network, fixture.get_endpoint()).is_ok());
  first.reset();
  fixture.accepted.clear();
  bool is_admitted = false;
  EXPECT_TRUE(fixture.run_until(
      [&] { return is_admitted = is_admitted || fixture.connect_and_wait(*client, fixture.get_endpoint()).is_ok(); }));
}

TEST(TlsNetworkTest, ReportsAnAddressInUse) {
  const TlsFixture fixture;
  EXPECT_THAT(fixture.server_network->listen_at(fixture.listener->get_address(), nullptr).get_error().message,
              ::testing::HasSubstr("in use"));
}

}  // namespace
}  // namespace twinfer::transport
