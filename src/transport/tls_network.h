// The production Network: mutual TLS 1.3 over TCP.
#pragma once

#include <memory>

#include "base/system_event_loop.h"
#include "identity/credentials.h"
#include "identity/trust_store.h"
#include "transport/network.h"

namespace twinfer::transport {

struct TlsOptions {
  // Covers name resolution, the TCP handshake and the TLS handshake.
  Duration handshake_timeout = std::chrono::seconds(5);
  // Per Listener. One organisation gets at most a quarter. Handshakes in progress have a separate, equal limit.
  size_t max_connection_count = 4096;
  // The servers of each organisation may open this many connections, and handshakes, whatever those limits are.
  size_t reserved_server_connection_count = 0;
  // A connection that receives nothing inside a message closes after one to two times this duration. One whose peer's
  // certificate expires closes within this duration.
  Duration message_stall_timeout = std::chrono::seconds(30);
  ProtocolVersions protocol_versions;
  // The sender replaces its key after this many bytes. RFC 8446, section 5.5, allows AES-GCM 362 GiB per key.
  size_t key_update_interval_bytes = size_t{32} << 30;
};

// The threads that encrypt, decrypt and call the kernel. The networks of many identities can share them. Destruction
// waits up to Connection::kLingerTimeout for queued messages; it must follow that of those networks.
class IoThreads {
 public:
  explicit IoThreads(size_t io_thread_count, size_t worker_count = 0);
  ~IoThreads();

  // The `worker_count` further threads, which do I/O between the tasks of this executor.
  Executor& get_workers();
  // Runs the tasks of `loop` on these threads, with the priority of I/O, until it is stopped.
  void run_loop(SystemEventLoop& loop);

  struct State;
  State& get_state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

class TlsNetwork : public Network {
 public:
  // Later handshakes use `credentials`. Open connections stay, unless `trust_store` refuses their peer: those close
  // with kPermissionDenied. Changes nothing on failure.
  virtual Status replace_credentials(const identity::Credentials& credentials,
                                     const identity::TrustStore& trust_store) = 0;
  // The same with the present credentials, even if they have expired or `trust_store` revokes them.
  virtual void replace_trust_store(const identity::TrustStore& trust_store) = 0;
};

// `loop` must outlive `threads`. Fails if `trust_store` does not authenticate `credentials`.
Result<std::unique_ptr<TlsNetwork>> create_tls_network(EventLoop& loop, IoThreads& threads,
                                                       const identity::Credentials& credentials,
                                                       const identity::TrustStore& trust_store,
                                                       const TlsOptions& options = {});

}  // namespace twinfer::transport
