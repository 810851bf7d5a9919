// A TLS listener on loopback with its own CAs, for tests and benchmarks.
#pragma once

#include "base/system_event_loop.h"
#include "transport/tls_network.h"

namespace twinfer::transport::testing {

struct TlsFixture {
  using Credentials = identity::Credentials;
  using Role = identity::Role;

  explicit TlsFixture(const TlsOptions& options = {}) {
    server_network = *create_tls_network(
        loop, server_threads, operator_authority.issue_credentials(Role::kServer, "server"), trust_store, options);
    listener = *server_network->listen_at({"127.0.0.1", 0},
                                          [this](auto connection) { accepted.push_back(std::move(connection)); });
  }

  identity::TrustStore create_trust_store(const Credentials& trusted_hospital_authority,
                                          const std::set<std::string>& revoked_serial_numbers = {}) const {
    return *identity::TrustStore::create_store(
        {{"operator", {Role::kServer}, identity::encode_certificates(operator_authority.get_chain())},
         {"hospital",
          {Role::kHospital},
          identity::encode_certificates(trusted_hospital_authority.get_chain()),
          revoked_serial_numbers}},
        {server_identity});
  }
  std::unique_ptr<Network> create_client(const Credentials& authority, const TlsOptions& options = {}) {
    return *create_tls_network(loop, client_threads, authority.issue_credentials(Role::kHospital, "client"),
                               create_trust_store(authority), options);
  }
  Endpoint get_endpoint() const { return {listener->get_address(), server_identity}; }

  // Returns the condition.
  bool run_until(const std::function<bool()>& condition, Duration timeout = std::chrono::seconds(60)) {
    const TimePoint deadline = loop.get_time() + timeout;
    while (!condition() && loop.get_time() < deadline) {
      loop.post_after(std::chrono::milliseconds(1), [this] { loop.request_stop(); });
      loop.run_until_stopped();
    }
    return condition();
  }
  Result<std::unique_ptr<Connection>> connect_and_wait(Network& network, const Endpoint& endpoint) {
    Result<std::unique_ptr<Connection>> outcome = Error{};
    bool is_done = false;
    network.connect_to(endpoint, [&](auto result) {
      outcome = std::move(result);
      is_done = true;
    });
    TWINFER_CHECK(run_until([&] { return is_done; }));
    return outcome;
  }

  const identity::Identity server_identity{Role::kServer, "operator", "server"};
  const Credentials operator_authority = Credentials::create_authority("operator");
  const Credentials hospital_authority = Credentials::create_authority("hospital");
  const identity::TrustStore trust_store = create_trust_store(hospital_authority);
  SystemEventLoop loop;
  IoThreads server_threads{1};
  IoThreads client_threads{1};
  std::unique_ptr<TlsNetwork> server_network;
  std::unique_ptr<Listener> listener;
  std::vector<std::unique_ptr<Connection>> accepted;
};

}  // namespace twinfer::transport::testing
