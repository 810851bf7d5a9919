// The contract of network.h, on TLS and on the simulated network.
#include <gmock/gmock.h>

#include "base/testing/simulated_event_loop.h"
#include "transport/testing/simulated_network.h"
#include "transport/testing/tls_fixture.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;
using identity::Role;

struct TlsEnvironment : testing::TlsFixture {
  std::unique_ptr<Network> client_network = create_client(hospital_authority);
};

struct SimulatedEnvironment {
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    return loop.run_until(condition, timeout);
  }
  Endpoint get_endpoint() const { return {listener->get_address(), {Role::kServer, "operator", "server"}}; }

  twinfer::testing::SimulatedEventLoop loop;
  testing::SimulatedInternet internet{loop};
  std::unique_ptr<Network> server_network = internet.create_network("server", {Role::kServer, "operator", "server"});
  std::unique_ptr<Network> client_network = internet.create_network("client", {Role::kHospital, "hospital", "client"});
  std::vector<std::unique_ptr<Connection>> accepted;
  std::unique_ptr<Listener> listener =
      *server_network->listen_at({"server", 0}, [this](auto connection) { accepted.push_back(std::move(connection)); });
};

Buffer create_pattern(size_t size) {
  Buffer buffer(size);
  for (size_t index = 0; index < size; ++index) {
    buffer[index] = static_cast<uint8_t>(index % 251 + size);
  }
  return buffer;
}

template <typename Environment>
class NetworkTest : public ::testing::Test {
 protected:
  void SetUp() override {
    environment.client_network->connect_to(environment.get_endpoint(),
                                           [&](auto result) { client = *std::move(result); });
    ASSERT_TRUE(environment.run_until([&] { return client && !environment.accepted.empty(); }));
    server = std::move(environment.accepted.front());
  }
  void record_events(Connection& connection, size_t max_payload_bytes = 8 << 20) {
    connection.start_receiving({.max_payload_bytes = max_payload_bytes},
                               {[&](Message message) { messages.push_back(std::move(message)); },
                                [&](Error error) { errors.push_back(std::move(error)); }});
  }
  ErrorCode get_connect_error(const Endpoint& endpoint) {
    environment.client_network->connect_to(endpoint, [&](auto result) { errors.push_back(result.get_error()); });
    return wait_for_error();
  }
  ErrorCode wait_for_error() {
    environment.run_until([&] { return !errors.empty(); });
    return errors.at(0).code;
  }
  void run_for(Duration duration) {
    environment.run_until([] { return false; }, duration);
  }

  Environment environment;
  std::unique_ptr<Connection> client;
  std::unique_ptr<Connection> server;
  std::vector<Message> messages;
  std::vector<Error> errors;
};

using Environments = ::testing::Types<TlsEnvironment, SimulatedEnvironment>;
TYPED_TEST_SUITE(NetworkTest, Environments);

TYPED_TEST(NetworkTest, BothEndsKnowTheirPeer) {
  EXPECT_EQ(this->client->get_peer().to_string(), "server server of operator");
  EXPECT_EQ(this->server->get_peer().to_string(), "hospital client of hospital");
}

TYPED_TEST(NetworkTest, DeliversQueuedMessagesInOrderBeforeTheClose) {
  const std::vector<size_t> sizes = {0, 1, 16383, 16384, 16385, 131072, 524289, 3'000'001, 0, 7};
  this->record_events(*this->server);
  this->server->send_serialized("never read", {});
  for (const size_t size : sizes) {
    this->client->send_serialized(std::string(size % 1000, 'h'), create_pattern(size));
  }
  this->client.reset();
  EXPECT_EQ(this->wait_for_error(), ErrorCode::kUnavailable);
  ASSERT_EQ(this->messages.size(), sizes.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(this->messages[index].header, std::string(sizes[index] % 1000, 'h'));
    EXPECT_TRUE(std::ranges::equal(this->messages[index].payload, create_pattern(sizes[index])));
  }
}

TYPED_TEST(NetworkTest, AnOversizedMessageClosesTheConnection) {
  this->record_events(*this->server, 100);
  this->client->send_serialized("", create_pattern(100));
  this->client->send_serialized("", create_pattern(101));
  EXPECT_EQ(this->wait_for_error(), ErrorCode::kProtocolViolation);
  EXPECT_EQ(this->messages.size(), 1);
}

TYPED_TEST(NetworkTest, TheSenderOfAnOversizedMessageGetsTheLastAnswer) {
  this->server->start_receiving({}, {.on_closed = [&](const Error& error) {
                                  this->server->send_serialized(error.message, {});
                                  this->server.reset();
                                }});
  this->record_events(*this->client);
  this->client->send_serialized("", create_pattern(4 << 20));
  EXPECT_EQ(this->wait_for_error(), ErrorCode::kUnavailable);
  ASSERT_EQ(this->messages.size(), 1);
  EXPECT_THAT(this->messages[0].header, ::testing::HasSubstr("exceeds the limits"));
}

TYPED_TEST(NetworkTest, APayloadWithoutAReservationIsDiscarded) {
  const auto token = std::make_shared<int>();
  this->server->start_receiving(
      {.max_payload_bytes = 8 << 20, .reserve_payload = [=](size_t size) { return size <= 100 ? token : nullptr; }},
      {.on_message = [&](Message message) { this->messages.push_back(std::move(message)); },
       .on_closed = [](const Error& /*error*/) {}});
  this->client->send_serialized("large", create_pattern(3'000'001));
  this->client->send_serialized("small", create_pattern(100));
  ASSERT_TRUE(this->environment.run_until([&] { return this->messages.size() == 2; }));
  EXPECT_EQ(this->messages[0].header, "large");
  EXPECT_EQ(this->messages[0].discarded_payload_bytes, 3'000'001);
  EXPECT_TRUE(this->messages[0].payload.empty());
  EXPECT_EQ(this->messages[1].payload_reservation, token);
  EXPECT_TRUE(std::ranges::equal(this->messages[1].payload, create_pattern(100)));
}

TYPED_TEST(NetworkTest, APausedReceiverStopsTheSender) {
  constexpr size_t kMessageCount = 128;
  this->record_events(*this->server);
  this->server->set_receiving_paused(true);
  size_t notified_byte_count = SIZE_MAX;
  this->client->start_receiving({}, {.on_closed = [](Error) { FAIL(); },
                                     .on_sent = [&] { notified_byte_count = this->client->get_queued_byte_count(); }});
  const auto payload = std::make_shared<const Buffer>(create_pattern(1 << 20));
  for (size_t index = 0; index < kMessageCount; ++index) {
    this->client->send_serialized("", payload);
  }
  this->run_for(300ms);
  EXPECT_TRUE(this->messages.empty());
  EXPECT_GT(this->client->get_queued_byte_count(), 64 << 20);
  this->server->set_receiving_paused(false);
  EXPECT_TRUE(
      this->environment.run_until([&] { return this->messages.size() == kMessageCount && notified_byte_count == 0; }));
}

TYPED_TEST(NetworkTest, CountsDeliveredAndReceivedBytes) {
  constexpr size_t kByteCount = (3 << 20) + 111;
  this->record_events(*this->server);
  this->client->send_serialized("first", create_pattern(3 << 20));
  this->client->send_serialized("second", create_pattern(100));
  EXPECT_EQ(this->client->get_sent_byte_count(), kByteCount);
  ASSERT_TRUE(this->environment.run_until([&] { return this->messages.size() == 2; }));
  // An acknowledgement causes no event.
  for (int index = 0; index < 6000 && this->client->read_delivered_byte_count() < kByteCount; ++index) {
    this->environment.run_until([] { return false; }, 10ms);
  }
  EXPECT_EQ(this->client->read_delivered_byte_count(), kByteCount);
  EXPECT_EQ(this->server->get_receive_progress().payload_byte_count, (3 << 20) + 100);
  EXPECT_FALSE(this->server->get_receive_progress().is_inside_payload);
}

TYPED_TEST(NetworkTest, ACallbackMayDestroyItsConnection) {
  size_t message_count = 0;
  this->server->start_receiving({}, {[&](Message) {
                                       this->server->send_serialized("refusal", {});
                                       this->server.reset();
                                       ++message_count;
                                     },
                                     [](Error) { FAIL(); }});
  this->record_events(*this->client);
  this->client->send_serialized("first", {});
  this->client->send_serialized("second", {});
  EXPECT_EQ(this->wait_for_error(), ErrorCode::kUnavailable);
  EXPECT_EQ(message_count, 1);
  EXPECT_EQ(this->messages.at(0).header, "refusal");
}

TYPED_TEST(NetworkTest, RefusesAnotherNodeAtTheAddress) {
  Endpoint endpoint = this->environment.get_endpoint();
  endpoint.identity.name = "other";
  EXPECT_EQ(this->get_connect_error(endpoint), ErrorCode::kPermissionDenied);
}

using SimulatedNetworkTest = NetworkTest<SimulatedEnvironment>;

TEST_F(SimulatedNetworkTest, AppliesDelayAndBandwidth) {
  environment.internet.set_link_conditions("client", "server", {.delay = 15ms, .bandwidth_mbit_s = 8});
  record_events(*server);
  const TimePoint start_time = environment.loop.get_time();
  client->send_serialized("", create_pattern(1'000'000));
  ASSERT_TRUE(environment.run_until([&] { return !messages.empty(); }));
  EXPECT_EQ(environment.loop.get_time() - start_time, 1015ms);
}

TEST_F(SimulatedNetworkTest, AOneWayPartitionHoldsOneDirection) {
  environment.internet.set_partitioned("client", "server", true);
  record_events(*server);
  record_events(*client);
  client->send_serialized("held", {});
  server->send_serialized("delivered", {});
  EXPECT_EQ(get_connect_error(environment.get_endpoint()), ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(messages.size(), 1);
  environment.internet.set_partitioned("client", "server", false);
  run_for(1ms);
  EXPECT_EQ(messages.at(1).header, "held");
}

TEST_F(SimulatedNetworkTest, AResetFailsBothEnds) {
  record_events(*server);
  record_events(*client);
  client->send_serialized("lost", {});
  environment.internet.reset_connections("server", "client");
  run_for(1s);
  EXPECT_EQ(errors.size(), 2);
  EXPECT_TRUE(messages.empty());
}

}  // namespace
}  // namespace twinfer::transport
