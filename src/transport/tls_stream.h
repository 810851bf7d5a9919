// One TLS connection, confined to one strand. OpenSSL reads the non-blocking socket itself; Asio only waits. It writes
// its records to a buffer, so that several share a system call, and a key update never blocks a read.
//
// After the handshake the accepting side sends one byte, because a TLS 1.3 client otherwise finishes before its
// certificate is checked. A message is its header size and payload size (4 bytes each, little-endian), the header and
// the payload.
#pragma once

#include <asio/bind_executor.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/strand.hpp>
#include <deque>
#include <set>

#include "transport/mailbox.h"
#include "transport/reactor_pool.h"
#include "transport/tcp_path.h"
#include "transport/tls_context.h"
#include "transport/tls_network.h"

namespace twinfer::transport {

class TlsStream;

// Owns the open streams. Connections hold only weak pointers to them. Thread-safe.
class StreamRegistry {
 public:
  void add_stream(std::shared_ptr<TlsStream> stream);
  void remove_stream(const std::shared_ptr<TlsStream>& stream);
  std::set<std::shared_ptr<TlsStream>> list_streams();
  void wait_until_empty();

 private:
  std::mutex mutex_;
  std::condition_variable removed_;
  std::set<std::shared_ptr<TlsStream>> streams_;
};

struct IoThreads::State {
  StreamRegistry streams;
  ReactorPool pool;
};

class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  using HandshakeCallback = Callback<void(TlsStream&, Result<identity::Identity>)>;
  using Strand = asio::strand<ReactorPool::IoExecutor>;
  using AdmissionCheck = Callback<Status(const identity::Identity&)>;

  TlsStream(IoThreads::State& threads, std::shared_ptr<const TlsContextHolder> holder, const TlsOptions& options,
            HandshakeCallback on_handshake);

  void connect_to(const Endpoint& endpoint);
  // `admit_peer` is kept until the socket closes.
  void accept_socket(asio::ip::tcp::socket socket, AdmissionCheck admit_peer);

  // Must be called by a successful handshake's callback.
  void set_mailbox(std::shared_ptr<Mailbox> mailbox) { mailbox_ = std::move(mailbox); }
  void start_reading(MessageLimits limits);
  void read_messages();
  void configure_path() { path_->configure_socket(); }
  void queue_message(std::string header, Payload payload);
  // Sends the queue, then waits for the peer's close, within Connection::kLingerTimeout.
  void close_gracefully();

  // Closes an open stream of `holder` whose peer the current trust store refuses.
  void reauthenticate_peer(const TlsContextHolder& holder);

  // Thread-safe. Every other method runs on this strand.
  const Strand& get_strand() const { return strand_; }
  const std::shared_ptr<TcpPath>& get_path() const { return path_; }
  int get_protocol_version() const { return protocol_version_; }
  const std::string& get_peer_authority_key() const { return handshake_.authority_key; }

 private:
  enum class Phase { kHandshake, kOpen, kClosing, kClosed };
  using Step = void (TlsStream::*)();
  struct OutgoingMessage {
    std::string prefixed_header;
    Payload payload;
    size_t encrypted_byte_count = 0;
  };

  template <typename Handler>
  auto bind_to_strand(Handler handler) const {
    return asio::bind_executor(strand_, std::move(handler));
  }
  void start_timer(Duration timeout, const char* operation);
  void connect_socket(const std::vector<asio::ip::tcp::endpoint>& addresses);
  void start_tls();
  void continue_handshake();
  void fail_handshake(int ssl_error);
  void finish_handshake();
  Status check_peer_trust() const;
  void schedule_stall_check();

  // Returns whether `part`, the next bytes of the input, is complete.
  bool read_part(void* part, size_t size);
  bool read_message();
  void set_read_threshold(size_t missing_byte_count);
  // Returns whether the rest of a discarded payload has been read.
  bool skip_payload();
  void write_messages();
  void encrypt_messages();
  void encrypt_record(Bytes plaintext);
  // Returns whether the kernel has taken all records.
  bool flush_output();
  void stop_writing();
  void discard_input();

  // Runs `step` when the socket is ready, or after the other I/O tasks. At most one step waits per direction.
  void wait_for_socket(asio::socket_base::wait_type direction, Step step);
  void yield_thread(asio::socket_base::wait_type direction, Step step);
  void run_step(asio::socket_base::wait_type direction, Step step);
  bool& get_waiting_flag(asio::socket_base::wait_type direction);
  void close_socket(const Error& error);

  StreamRegistry& registry_;
  Strand strand_;
  std::shared_ptr<const TlsContextHolder> holder_;
  std::shared_ptr<const TlsContext> context_;  // That of the handshake.
  TlsOptions options_;
  int protocol_version_ = 0;
  HandshakeCallback on_handshake_;
  AdmissionCheck admit_peer_;
  asio::ip::tcp::socket socket_;
  asio::ip::tcp::resolver resolver_;
  asio::steady_timer timer_;
  HandshakeState handshake_;
  TlsSession session_{nullptr, nullptr};
  std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<TcpPath> path_ = std::make_shared<TcpPath>();
  Phase phase_ = Phase::kHandshake;

  MessageLimits limits_;
  enum class Part { kSizes, kHeader, kPayload, kDiscardedPayload, kOversizedMessage } next_part_ = Part::kSizes;
  std::array<uint32_t, 2> incoming_sizes_{};
  Message incoming_;
  size_t part_offset_ = 0;
  size_t skipped_byte_count_ = 0;  // What remains of a discarded payload.
  size_t read_budget_bytes_ = 0;
  int read_threshold_bytes_ = 1;
  bool is_read_waiting_ = false;
  bool has_read_since_stall_check_ = false;

  std::deque<OutgoingMessage> outgoing_;
  std::unique_ptr<BIO, void (*)(BIO*)> output_{nullptr, nullptr};  // The records that the kernel has not taken.
  size_t bytes_since_key_update_ = 0;
  int64_t encrypted_byte_count_ = 0;  // Of all headers and payloads.
  // The messages that have left `outgoing_` since the last complete flush, and their header and payload bytes.
  size_t unflushed_message_count_ = 0;
  size_t unflushed_byte_count_ = 0;
  bool is_write_waiting_ = false;
  bool has_write_failed_ = false;
};

}  // namespace twinfer::transport
