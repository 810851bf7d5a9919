#include <gmock/gmock.h>
#include <openssl/conf.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <asio/ip/tcp.hpp>

#include "base/testing/error_matcher.h"
#include "transport/testing/tls_fixture.h"
#include "transport/tls_context.h"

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

TEST(TlsNetworkTest, AdmitsAnUnlistedServerOnlyForThePairUpdatesOfItsOperator) {
  using identity::Role;
  TlsFixture fixture;
  const auto other_authority = identity::Credentials::create_authority("other");
  const auto credentials = fixture.operator_authority.issue_credentials(Role::kServer, "removed");
  const auto create_store = [&](std::set<identity::Identity> nodes, std::set<std::string> revoked_serial_numbers) {
    nodes.insert(fixture.server_identity);
    return *identity::TrustStore::create_store(
        {{"operator",
          {Role::kServer},
          identity::encode_certificates(fixture.operator_authority.get_chain()),
          revoked_serial_numbers},
         {"other", {Role::kServer}, identity::encode_certificates(other_authority.get_chain())}},
        nodes);
  };
  const auto former_store =
      create_store({{Role::kServer, "operator", "removed"}, {Role::kServer, "other", "server"}}, {});
  fixture.server_network->replace_trust_store(create_store({{Role::kServer, "other", "server"}}, {}));
  const auto can_connect = [&](const identity::Credentials& client_credentials, Role role) {
    const auto client = *create_tls_network(fixture.loop, fixture.client_threads, client_credentials, former_store);
    Endpoint endpoint = fixture.get_endpoint();
    endpoint.identity.role = role;
    return fixture.connect_and_wait(*client, endpoint).is_ok();
  };
  EXPECT_FALSE(can_connect(credentials, Role::kServer));
  EXPECT_FALSE(can_connect(other_authority.issue_credentials(Role::kServer, "server"), Role::kPairUpdatePeer));
  EXPECT_TRUE(can_connect(credentials, Role::kPairUpdatePeer));
  ASSERT_TRUE(fixture.run_until([&] { return fixture.accepted.size() == 1; }));
  EXPECT_EQ(fixture.accepted[0]->get_peer(), (identity::Identity{Role::kPairUpdatePeer, "operator", "removed"}));
  fixture.server_network->replace_trust_store(
      create_store({}, {identity::get_serial_number(credentials.get_chain().front())}));
  EXPECT_FALSE(can_connect(credentials, Role::kPairUpdatePeer));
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
  EXPECT_THAT(fixture.connect_and_wait(*client, fixture.get_endpoint()),
              IsError(ErrorCode::kUnavailable, "cannot connect to server"));
  EXPECT_TRUE(fixture.connect_and_wait(*fixture.server_network, fixture.get_endpoint()).is_ok());
  first.reset();
  fixture.accepted.clear();
  bool is_admitted = false;
  EXPECT_TRUE(fixture.run_until(
      [&] { return is_admitted = is_admitted || fixture.connect_and_wait(*client, fixture.get_endpoint()).is_ok(); }));
}

// Returns where the reason for the connection's close will be stored.
std::shared_ptr<std::optional<Error>> watch_connection(Connection& connection) {
  auto reason = std::make_shared<std::optional<Error>>();
  connection.start_receiving({.max_payload_bytes = 1024},
                             {.on_message = [](Message) {}, .on_closed = [reason](Error error) { *reason = error; }});
  return reason;
}

TEST(TlsNetworkTest, ARevocationClosesOnlyTheRevokedPeersConnection) {
  TlsFixture fixture;
  const auto revoked = fixture.hospital_authority.issue_credentials(identity::Role::kHospital, "revoked");
  const auto revoked_client = *create_tls_network(fixture.loop, fixture.client_threads, revoked, fixture.trust_store);
  const auto other_client = fixture.create_client(fixture.hospital_authority);
  const auto other_connection = *fixture.connect_and_wait(*other_client, fixture.get_endpoint());
  const auto revoked_connection = *fixture.connect_and_wait(*revoked_client, fixture.get_endpoint());
  const auto other_reason = watch_connection(*fixture.accepted.at(0));
  const auto revoked_reason = watch_connection(*fixture.accepted.at(1));

  ASSERT_TRUE(
      fixture.server_network
          ->replace_credentials(fixture.operator_authority.issue_credentials(identity::Role::kServer, "server"),
                                fixture.create_trust_store(fixture.hospital_authority,
                                                           {identity::get_serial_number(revoked.get_chain().front())}))
          .is_ok());
  ASSERT_TRUE(fixture.run_until([&] { return revoked_reason->has_value(); }));
  EXPECT_THAT(revoked_reason->value_or(Error()).message, ::testing::HasSubstr("revokes"));
  EXPECT_THAT(fixture.connect_and_wait(*revoked_client, fixture.get_endpoint()),
              IsError(ErrorCode::kPermissionDenied, "rejected the local certificate"));
  EXPECT_TRUE(fixture.connect_and_wait(*other_client, fixture.get_endpoint()).is_ok());
  EXPECT_FALSE(other_reason->has_value());
}

TEST(TlsNetworkTest, ClosesAConnectionOnceItsPeersCertificateHasExpired) {
  TlsFixture fixture({.message_stall_timeout = 100ms});
  const auto other_client = fixture.create_client(fixture.hospital_authority);
  const auto other_connection = *fixture.connect_and_wait(*other_client, fixture.get_endpoint());
  const auto expiring = fixture.hospital_authority.issue_credentials(identity::Role::kHospital, "expiring");
  X509* fields = expiring.get_chain().front().get();
  X509_gmtime_adj(X509_getm_notAfter(fields), 5);
  ASSERT_GT(X509_sign(fields, fixture.hospital_authority.get_private_key().get(), nullptr), 0);
  const auto expiring_client = *create_tls_network(fixture.loop, fixture.client_threads, expiring, fixture.trust_store);
  const auto expiring_connection = *fixture.connect_and_wait(*expiring_client, fixture.get_endpoint());
  const auto other_reason = watch_connection(*fixture.accepted.at(0));
  const auto expiring_reason = watch_connection(*fixture.accepted.at(1));

  ASSERT_TRUE(fixture.run_until([&] { return expiring_reason->has_value(); }, 20s));
  EXPECT_THAT(expiring_reason->value_or(Error()).message, ::testing::HasSubstr("expired"));
  EXPECT_GE(std::chrono::system_clock::now(), identity::get_expiry_time(expiring.get_chain()));
  EXPECT_FALSE(other_reason->has_value());
}

TEST(TlsNetworkTest, ClosesAConnectionOnceItsPeersListedAuthorityHasExpired) {
  TlsFixture fixture({.message_stall_timeout = 100ms});
  const auto authority = identity::Credentials::create_authority("expiring");
  const auto client = fixture.create_client(authority);
  X509* fields = authority.get_chain().front().get();
  X509_gmtime_adj(X509_getm_notAfter(fields), 5);
  ASSERT_GT(X509_sign(fields, authority.get_private_key().get(), nullptr), 0);
  const auto server_credentials = fixture.operator_authority.issue_credentials(identity::Role::kServer, "server");
  ASSERT_TRUE(
      fixture.server_network->replace_credentials(server_credentials, fixture.create_trust_store(authority)).is_ok());
  const auto connection = *fixture.connect_and_wait(*client, fixture.get_endpoint());
  const auto reason = watch_connection(*fixture.accepted.at(0));

  ASSERT_TRUE(fixture.run_until([&] { return reason->has_value(); }, 20s));
  EXPECT_THAT(reason->value_or(Error()).message, ::testing::HasSubstr("expired"));
  EXPECT_GE(std::chrono::system_clock::now(), identity::get_expiry_time(authority.get_chain()));
}

TEST(TlsNetworkTest, IgnoresAnOpenSslErrorThatOtherCodeLeftOnTheThread) {
  TlsFixture fixture;
  const auto client = fixture.create_client(fixture.hospital_authority);
  const auto connection = *fixture.connect_and_wait(*client, fixture.get_endpoint());
  const auto raise_error = [](size_t) {
    ERR_raise(ERR_LIB_EVP, ERR_R_INTERNAL_ERROR);
    return std::make_shared<int>();
  };
  size_t message_count = 0;
  bool is_closed = false;
  fixture.accepted.at(0)->start_receiving(
      {.max_payload_bytes = 1, .reserve_payload = raise_error},
      {.on_message = [&](Message) { ++message_count; }, .on_closed = [&](const Error&) { is_closed = true; }});
  for (size_t sent_count = 1; sent_count <= 10; ++sent_count) {
    connection->send_serialized("", Buffer::create_zeroed(1));
    ASSERT_TRUE(fixture.run_until([&] { return message_count == sent_count || is_closed; }));
  }
  EXPECT_FALSE(is_closed);
}

TEST(TlsNetworkTest, SelectsTheHighestCommonClientVersionWhateverTheOtherProtocolsVersions) {
  TlsFixture fixture({.protocol_versions = {.client = {2, 4}, .peer = {7, 7}, .dealer = {8, 8}}});
  const auto connect = [&](wire::VersionRange versions) {
    const auto client = fixture.create_client(fixture.hospital_authority, {.protocol_versions = {.client = versions}});
    const auto connection = fixture.connect_and_wait(*client, fixture.get_endpoint());
    return connection.is_ok() ? std::to_string((*connection)->get_protocol_version()) : connection.get_error().message;
  };
  EXPECT_EQ(connect({1, 3}), "3");
  EXPECT_EQ(fixture.accepted.at(0)->get_protocol_version(), 3);
  EXPECT_EQ(connect({3, 5}), "4");
  EXPECT_THAT(connect({5, 6}), ::testing::HasSubstr("none of the protocol versions 5 to 6"));
}

TEST(TlsNetworkTest, ClosesAConnectionThatStallsInsideAMessageButNotAnIdleOne) {
  TlsFixture fixture({.message_stall_timeout = 100ms});
  const auto idle_client = fixture.create_client(fixture.hospital_authority);
  const auto idle_connection = *fixture.connect_and_wait(*idle_client, fixture.get_endpoint());
  const auto idle_reason = watch_connection(*fixture.accepted.at(0));

  asio::io_context context;
  tcp::socket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), fixture.listener->get_address().port});
  const auto tls = *TlsContext::create_context(
      fixture.hospital_authority.issue_credentials(identity::Role::kHospital, "stalled"), fixture.trust_store, {});
  HandshakeState handshake{fixture.server_identity};
  const TlsSession session = tls->create_session(socket.native_handle(), handshake);
  const std::array<uint32_t, 3> sizes_and_first_bytes = {0, 1024, 0};
  ASSERT_GT(SSL_write(session.get(), sizes_and_first_bytes.data(), sizeof(sizes_and_first_bytes)), 0);

  ASSERT_TRUE(fixture.run_until([&] { return fixture.accepted.size() == 2; }));
  const auto stalled_reason = watch_connection(*fixture.accepted.at(1));
  ASSERT_TRUE(fixture.run_until([&] { return stalled_reason->has_value(); }));
  EXPECT_EQ(stalled_reason->value_or(Error()).code, ErrorCode::kDeadlineExceeded);
  EXPECT_FALSE(idle_reason->has_value());
}

// A blocking client whose session the test drives itself.
struct DirectClient {
  explicit DirectClient(TlsFixture& fixture)
      : tls(*TlsContext::create_context(
            fixture.hospital_authority.issue_credentials(identity::Role::kHospital, "direct"), fixture.trust_store,
            {})),
        handshake{fixture.server_identity} {
    socket.connect({asio::ip::address_v4::loopback(), fixture.listener->get_address().port});
    session = tls->create_session(socket.native_handle(), handshake);
    uint8_t accepted_byte = 0;
    TWINFER_CHECK(SSL_read(session.get(), &accepted_byte, 1) == 1);
    TWINFER_CHECK(fixture.run_until([&] { return !fixture.accepted.empty(); }));
  }

  asio::io_context context;
  tcp::socket socket{context};
  std::shared_ptr<const TlsContext> tls;
  HandshakeState handshake;
  TlsSession session{nullptr, nullptr};
};

TEST(TlsNetworkTest, ClosesTheConnectionAtAChangedOrRepeatedRecord) {
  constexpr size_t kRecordBytes = 5 + 12 + 1 + 16;  // The header, one message, the content type and the tag.
  // The message, the content type, and both ends of the tag. The last case changes nothing and repeats the record.
  for (const size_t changed_offset : {size_t{13}, size_t{17}, size_t{18}, kRecordBytes - 1, kRecordBytes}) {
    TlsFixture fixture;
    DirectClient client(fixture);
    size_t message_count = 0;
    std::optional<Error> reason;
    fixture.accepted[0]->start_receiving({.max_payload_bytes = 4}, {.on_message = [&](Message) { ++message_count; },
                                                                    .on_closed = [&](Error error) { reason = error; }});
    SSL_set0_wbio(client.session.get(), BIO_new(BIO_s_mem()));
    const std::array<uint32_t, 3> sizes_and_payload = {0, 4, 0};
    ASSERT_GT(SSL_write(client.session.get(), sizes_and_payload.data(), sizeof(sizes_and_payload)), 0);
    std::array<uint8_t, kRecordBytes + 1> record{};
    ASSERT_EQ(BIO_read(SSL_get_wbio(client.session.get()), record.data(), record.size()), kRecordBytes);
    record[changed_offset] ^= 1;
    const auto buffer = asio::buffer(record, kRecordBytes);
    client.socket.send(std::array{buffer, buffer});
    ASSERT_TRUE(fixture.run_until([&] { return reason.has_value(); }));
    EXPECT_THAT(reason.value_or(Error()).message, ::testing::HasSubstr("bad record mac"));
    EXPECT_EQ(message_count, changed_offset == kRecordBytes ? 1 : 0);
  }
}

// Has the effect of `Options = <options>` in the system_default section of openssl.cnf.
void configure_default_options(const std::string& options) {
  const std::string text =
      "openssl_conf = modules\n[modules]\nssl_conf = ssl\n[ssl]\nsystem_default = defaults\n"
      "[defaults]\nOptions = " +
      options;
  const auto input = identity::adopt_pointer(BIO_new_mem_buf(text.c_str(), -1), BIO_free_all);
  const auto configuration = identity::adopt_pointer(NCONF_new(nullptr), NCONF_free);
  TWINFER_CHECK(NCONF_load_bio(configuration.get(), input.get(), nullptr) == 1);
  TWINFER_CHECK(CONF_modules_load(configuration.get(), nullptr, 0) == 1);
}

TEST(TlsNetworkTest, DisablesKernelTlsThatTheSystemConfigurationEnables) {
  const TlsFixture fixture;
  configure_default_options("KTLS");
  const auto default_context = identity::adopt_pointer(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  const auto tls = *TlsContext::create_context(
      fixture.operator_authority.issue_credentials(identity::Role::kServer, "server"), fixture.trust_store, {});
  configure_default_options("-KTLS");
  ASSERT_NE(SSL_CTX_get_options(default_context.get()) & SSL_OP_ENABLE_KTLS, 0);
  HandshakeState handshake;
  EXPECT_EQ(SSL_get_options(tls->create_session(-1, handshake).get()) & SSL_OP_ENABLE_KTLS, 0);
}

TEST(TlsNetworkTest, DeliversMessagesThatEndAroundARecordBoundary) {
  TlsFixture fixture;
  DirectClient client(fixture);
  for (const uint32_t header_bytes : {0, 1, 16'375, 16'376, 16'377, 40'000}) {
    for (const uint32_t payload_bytes : {0, 1, 16'375, 16'376, 16'384, 300'000}) {
      std::vector<uint8_t> expected(8 + header_bytes + payload_bytes);
      ASSERT_EQ(RAND_bytes(expected.data(), static_cast<int>(expected.size())), 1);
      std::memcpy(expected.data(), std::array{header_bytes, payload_bytes}.data(), 8);
      fixture.accepted[0]->send_serialized({expected.begin() + 8, expected.end() - payload_bytes},
                                           Buffer::copy_from(Bytes(expected).last(payload_bytes)));
      std::vector<uint8_t> received(expected.size());
      for (size_t offset = 0, byte_count = 0; offset < received.size(); offset += byte_count) {
        ASSERT_EQ(SSL_read_ex(client.session.get(), &received[offset], received.size() - offset, &byte_count), 1);
      }
      EXPECT_EQ(received, expected);
    }
  }
}

void count_received_key_updates(SSL* session, size_t& update_count) {
  SSL_set_msg_callback_arg(session, &update_count);
  SSL_set_msg_callback(session, [](int is_sent, int, int type, const void* data, size_t, SSL*, void* count) {
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(data) == SSL3_MT_KEY_UPDATE) {
      ++*static_cast<size_t*>(count);
    }
  });
}

TEST(TlsNetworkTest, UpdatesTheSendingKeyAtThePeersRequest) {
  TlsFixture fixture;
  DirectClient client(fixture);
  size_t update_count = 0;
  count_received_key_updates(client.session.get(), update_count);
  bool is_received = false;
  fixture.accepted[0]->start_receiving(
      {}, {.on_message = [&](Message) { is_received = true; }, .on_closed = [](const Error&) {}});
  ASSERT_EQ(SSL_key_update(client.session.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  std::array<uint32_t, 2> sizes{};
  ASSERT_EQ(SSL_write(client.session.get(), sizes.data(), sizeof(sizes)), sizeof(sizes));
  ASSERT_TRUE(fixture.run_until([&] { return is_received; }));
  fixture.accepted[0]->send_serialized({}, {});
  ASSERT_EQ(SSL_read(client.session.get(), sizes.data(), sizeof(sizes)), sizeof(sizes));
  EXPECT_EQ(update_count, 1);
}

TEST(TlsNetworkTest, UpdatesTheSendingKeyAtEachInterval) {
  TlsFixture fixture({.key_update_interval_bytes = 2000});
  DirectClient client(fixture);
  size_t update_count = 0;
  count_received_key_updates(client.session.get(), update_count);
  std::array<uint8_t, 1000> header{};
  for (int index = 0; index < 7; ++index) {
    fixture.accepted[0]->send_serialized(std::string(header.size(), 'x'), {});
    ASSERT_EQ(SSL_read(client.session.get(), header.data(), 8), 8);
    ASSERT_EQ(SSL_read(client.session.get(), header.data(), header.size()), header.size());
  }
  EXPECT_EQ(update_count, 3);
}

TEST(TlsNetworkTest, KeyUpdatesLoseNothingWhileBothDirectionsAreFull) {
  constexpr size_t kMessageCount = 200;
  constexpr size_t kPayloadBytes = 300'000;
  TlsFixture fixture({.key_update_interval_bytes = 1});
  const auto client = fixture.create_client(fixture.hospital_authority, {.key_update_interval_bytes = 1});
  const auto connection = *fixture.connect_and_wait(*client, fixture.get_endpoint());
  ASSERT_TRUE(fixture.run_until([&] { return !fixture.accepted.empty(); }));
  const std::array ends = {connection.get(), fixture.accepted[0].get()};
  for (size_t index = 0; index < kMessageCount; ++index) {
    for (Connection* end : ends) {
      end->send_serialized(std::to_string(index), Buffer::create_zeroed(kPayloadBytes));
    }
  }
  std::array<size_t, 2> received_counts{};
  for (const size_t side : {0, 1}) {
    ends[side]->start_receiving(
        {.max_payload_bytes = kPayloadBytes},
        {.on_message = [&,
                        side](Message message) { EXPECT_EQ(message.header, std::to_string(received_counts[side]++)); },
         .on_closed = [](const Error& error) { ADD_FAILURE() << error.message; }});
  }
  EXPECT_TRUE(fixture.run_until([&] { return received_counts == std::array{kMessageCount, kMessageCount}; }));
}

TEST(TlsNetworkTest, ReportsAnAddressInUse) {
  const TlsFixture fixture;
  EXPECT_THAT(fixture.server_network->listen_at(fixture.listener->get_address(), nullptr).get_error().message,
              ::testing::HasSubstr("in use"));
}

}  // namespace
}  // namespace twinfer::transport
