// The framing of a TLS connection on loopback, and the parity groups of a pair's link.
#include <arpa/inet.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <csignal>

#include "fuzz/targets.h"
#include "model/digest.h"
#include "transport/parity.h"
#include "transport/testing/tls_fixture.h"
#include "transport/tls_context.h"

namespace twinfer::fuzz {
namespace {

constexpr size_t kMaxHeaderBytes = 64;
constexpr size_t kMaxPayloadBytes = 40'000;

bool is_discarded(size_t payload_bytes) { return payload_bytes % 2 == 1; }

// The header and the stored payload of each message that the receiver must deliver.
std::vector<std::string> split_messages(std::string_view input) {
  std::vector<std::string> messages;
  std::array<uint32_t, 2> sizes{};
  while (input.size() >= sizeof(sizes)) {
    std::memcpy(sizes.data(), input.data(), sizeof(sizes));
    input.remove_prefix(sizeof(sizes));
    const size_t stored_bytes = size_t{sizes[0]} + (is_discarded(sizes[1]) ? 0 : sizes[1]);
    if (sizes[0] > kMaxHeaderBytes || sizes[1] > kMaxPayloadBytes || stored_bytes > input.size()) {
      break;
    }
    messages.emplace_back(input.substr(0, stored_bytes));
    input.remove_prefix(std::min<size_t>(sizes[0] + sizes[1], input.size()));
  }
  return messages;
}

// Returns the socket, whose sending side is closed.
int send_plaintext(const transport::TlsContext& context, const transport::Endpoint& endpoint, std::string_view input) {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(endpoint.address.port), {htonl(INADDR_LOOPBACK)}};
  TWINFER_CHECK(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  transport::HandshakeState handshake{.expected_peer = endpoint.identity};
  const transport::TlsSession session = context.create_session(descriptor, handshake);
  uint8_t accepted_byte = 0;
  TWINFER_CHECK(SSL_do_handshake(session.get()) == 1 && SSL_read(session.get(), &accepted_byte, 1) == 1);
  // Two records, so that a part of a message can arrive alone.
  for (const std::string_view part : {input.substr(0, input.size() / 3), input.substr(input.size() / 3)}) {
    SSL_write(session.get(), part.data(), static_cast<int>(part.size()));
  }
  shutdown(descriptor, SHUT_WR);
  return descriptor;
}

// The input is the plaintext that an authenticated client writes.
void run_framing(std::string_view input) {
  std::signal(SIGPIPE, SIG_IGN);
  // libFuzzer's periodic alarm must not interrupt the blocking handshake.
  struct sigaction alarm_action = {};
  TWINFER_CHECK(sigaction(SIGALRM, nullptr, &alarm_action) == 0);
  alarm_action.sa_flags |= SA_RESTART;
  TWINFER_CHECK(sigaction(SIGALRM, &alarm_action, nullptr) == 0);
  static transport::testing::TlsFixture fixture;
  static const auto context = *transport::TlsContext::create_context(
      fixture.hospital_authority.issue_credentials(identity::Role::kHospital, "client"), fixture.trust_store, {});
  const int descriptor = send_plaintext(*context, fixture.get_endpoint(), input.substr(0, 50'000));
  TWINFER_CHECK(fixture.run_until([] { return !fixture.accepted.empty(); }));

  std::vector<std::string> messages;
  bool is_closed = false;
  const auto reserve_payload = [](size_t size) { return is_discarded(size) ? nullptr : std::make_shared<int>(); };
  fixture.accepted[0]->start_receiving(
      {kMaxHeaderBytes, kMaxPayloadBytes, reserve_payload},
      {.on_message =
           [&](transport::Message message) {
             messages.push_back(message.header.append(model::view_as_text(message.payload)));
           },
       .on_closed = [&](const Error& /*error*/) { is_closed = true; }});
  TWINFER_CHECK(fixture.run_until([&] { return is_closed; }));
  TWINFER_CHECK(messages == split_messages(input.substr(0, 50'000)));
  fixture.accepted.clear();
  close(descriptor);
}

std::string encode_message(uint32_t header_bytes, uint32_t payload_bytes) {
  const std::array sizes = {header_bytes, payload_bytes};
  return std::string(reinterpret_cast<const char*>(sizes.data()), sizeof(sizes)) +
         std::string(header_bytes + payload_bytes, 'x');
}

// Each message of the input is its payload's size in one byte, a header of one byte, a tag and the payload.
void run_parity(std::string_view input) {
  constexpr size_t kPrefixBytes = 2 + sizeof(transport::ParityTag);
  transport::ParityDecoder decoder(1);
  for (size_t received_count = 1, delivered_count = 0; input.size() >= kPrefixBytes; ++received_count) {
    const Bytes payload = model::view_as_bytes(input.substr(kPrefixBytes, uint8_t(input[0])));
    const auto messages =
        decoder.decode_message({std::string(input.substr(1, kPrefixBytes - 1)), Buffer::copy_from(payload)});
    if (!messages.is_ok()) {
      return;
    }
    delivered_count += messages->size();
    TWINFER_CHECK(delivered_count <= received_count);
    input.remove_prefix(kPrefixBytes + payload.size());
  }
}

// A group whose second member arrives after the parity.
std::vector<std::string> create_parity_seeds() {
  transport::ParityEncoder encoder;
  std::array<std::string, 2> members = {"a", "b"};
  for (std::string& member : members) {
    encoder.add_member(member, model::view_as_bytes("xy"));
    member = fmt::format("\2{}xy", member);
  }
  const transport::Message parity = encoder.take_parity_message();
  return {fmt::format("{}\2{}{}{}", members[0], parity.header, model::view_as_text(parity.payload), members[1])};
}

}  // namespace

void add_framing_targets(Targets& targets) {
  targets["parity"] = {run_parity, create_parity_seeds};
  targets["framing"] = {run_framing, [] {
                          return std::vector{
                              encode_message(3, 4) + encode_message(0, 0) + encode_message(1, 5) + encode_message(2, 2),
                              encode_message(8, 17'001) + encode_message(8, 100)};
                        }};
}

}  // namespace twinfer::fuzz
