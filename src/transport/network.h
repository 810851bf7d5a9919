// Authenticated, ordered, message-oriented connections: the one transport of every link.
//
// A Network belongs to one identity and one EventLoop. Every method is called, and every object is destroyed, on that
// loop's thread. Callbacks run there too, never inside a call to this interface, and never after their Connection,
// Listener or Network is destroyed. A callback may destroy its Connection. Connections and Listeners must not be used
// after their Network is destroyed.
//
// Implementations: transport/tls_network.h and transport/testing/simulated_network.h.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "config/endpoint.h"
#include "identity/identity.h"
#include "wire/protocol_versions.h"

namespace twinfer::transport {

using config::Address;
using config::Endpoint;
using wire::ProtocolVersions;

// Bytes to send, which stay alive and unchanged until the last copy of the Payload is destroyed, on any thread.
class Payload {
 public:
  Payload() = default;
  Payload(Buffer buffer) : Payload(std::make_shared<const Buffer>(std::move(buffer))) {}
  Payload(const std::shared_ptr<const Buffer>& buffer) : Payload(buffer, *buffer) {}
  // A part of the memory of `owner`.
  Payload(std::shared_ptr<const void> owner, Bytes bytes) : owner_(std::move(owner)), bytes_(bytes) {}

  Bytes get_bytes() const { return bytes_; }

 private:
  std::shared_ptr<const void> owner_;
  Bytes bytes_;
};

struct Message {
  std::string header;  // A serialized protobuf message.
  Buffer payload;
  // See MessageLimits::reserve_payload.
  std::shared_ptr<void> payload_reservation;
  size_t discarded_payload_bytes = 0;

  template <typename Header>
  Result<Header> parse_header() const {
    Header parsed;
    if (!parsed.ParseFromString(header)) {
      return make_error(ErrorCode::kProtocolViolation, "the message header is not a {}", parsed.GetTypeName());
    }
    return parsed;
  }
};

// A larger message gives on_closed(kProtocolViolation) before anything is allocated for it. The receiver can still send
// a last message from that callback.
struct MessageLimits {
  size_t max_header_bytes = 64 << 10;
  size_t max_payload_bytes = 0;
  // Optional. Called on any thread before a payload is allocated; the message holds the result. If that is null, the
  // message is delivered as soon as its header is complete, and its payload is discarded.
  std::function<std::shared_ptr<void>(size_t payload_bytes)> reserve_payload;
  // ReceiveProgress advances with each TLS record instead of every 512 KiB, which costs more wake-ups.
  bool needs_exact_progress = false;

  // Sets the reservation of `message`, or marks its payload as discarded. Returns the bytes to store.
  size_t admit_payload(Message& message, size_t payload_bytes) const {
    if (reserve_payload && payload_bytes > 0) {
      message.payload_reservation = reserve_payload(payload_bytes);
      message.discarded_payload_bytes = message.payload_reservation == nullptr ? payload_bytes : 0;
    }
    return payload_bytes - message.discarded_payload_bytes;
  }

  Status check_sizes(size_t header_bytes, size_t payload_bytes) const {
    if (header_bytes > max_header_bytes || payload_bytes > max_payload_bytes) {
      return make_error(ErrorCode::kProtocolViolation,
                        "a message with {} header bytes and {} payload bytes exceeds the limits of {} and {}",
                        header_bytes, payload_bytes, max_header_bytes, max_payload_bytes);
    }
    return {};
  }
};

struct ConnectionCallbacks {
  Callback<void(Message)> on_message;
  // The last callback. Follows every message that arrived before the failure or the peer's close.
  Callback<void(Error)> on_closed;
  // Optional. get_queued_byte_count() has decreased because at least one message has left the queue.
  Callback<void()> on_sent;
};

struct ReceiveProgress {
  uint64_t payload_byte_count = 0;  // Of all messages, with the received part of an incomplete one.
  bool is_inside_payload = false;
};

struct PathCounters {
  // The kernel's segment counters wrap.
  uint32_t sent_segment_count = 0;
  uint32_t retransmitted_segment_count = 0;
  int64_t sent_bytes = 0;
  int64_t delivered_bytes = 0;  // With an estimate of those that arrived out of order.

  void add_increase(const PathCounters& previous, const PathCounters& current) {
    sent_segment_count += current.sent_segment_count - previous.sent_segment_count;
    retransmitted_segment_count += current.retransmitted_segment_count - previous.retransmitted_segment_count;
    sent_bytes += current.sent_bytes - previous.sent_bytes;
    delivered_bytes += current.delivered_bytes - previous.delivered_bytes;
  }
};

// The kernel's view of a connection. The defaults describe one without TCP, which takes one message at a time.
struct PathState {
  size_t segment_bytes = 33 << 10;
  size_t segment_overhead_bytes = 0;  // On the link.
  size_t record_overhead_bytes = 0;   // In the stream, for a message's header and for each 16 KiB of its payload.
  size_t free_segment_count = 2;      // Of the congestion window. 0 while TCP repairs a loss or holds unsent bytes.
  size_t unacknowledged_segment_count = 0;
  size_t unacknowledged_bytes = 0;
  size_t free_receive_bytes = SIZE_MAX;  // Of the peer's receive window.
  Duration round_trip{};
  Duration min_round_trip{};
  PathCounters counters;
};

class Connection {
 public:
  // Closes the connection. Queued messages still have kLingerTimeout to reach the peer.
  virtual ~Connection() = default;
  static constexpr Duration kLingerTimeout = std::chrono::seconds(2);

  virtual const identity::Identity& get_peer() const = 0;
  // Of the CA that verified the peer, as in TrustStore::list_authority_keys(). Empty without TLS.
  virtual std::string get_peer_authority_key() const { return {}; }
  // Of the protocol that the two sides' roles select.
  virtual int get_protocol_version() const { return ProtocolVersions().client.maximum; }

  // Called once, with limits that suit the peer's role. Nothing is read or reported before.
  virtual void start_receiving(MessageLimits limits, ConnectionCallbacks callbacks) = 0;
  // While paused, neither on_message nor on_closed is called, and the peer's queue stops draining.
  virtual void set_receiving_paused(bool is_paused) = 0;

  // Queues a message; discards it if the connection has failed. The caller bounds the queue with
  // get_queued_byte_count() and on_sent. About 256 KiB in the queue keep a link busy.
  void send_message(const google::protobuf::MessageLite& header, Payload payload = {}) {
    send_serialized(header.SerializeAsString(), std::move(payload));
  }
  virtual void send_serialized(std::string header, Payload payload) = 0;
  // Header and payload bytes of the messages that the kernel has not yet taken whole. The kernel holds about 1 MiB of
  // unsent bytes.
  virtual size_t get_queued_byte_count() const = 0;
  // Header and payload bytes of all messages that were ever queued.
  virtual uint64_t get_sent_byte_count() const { return 0; }
  // Those that the peer's kernel has acknowledged, also of an incomplete message. Never decreases. Costs a system call.
  virtual uint64_t read_delivered_byte_count() { return 0; }
  virtual ReceiveProgress get_receive_progress() const { return {}; }
  // Prepares the connection for a StripedSender.
  virtual void configure_path() {}
  // Needs configure_path(). Costs a system call.
  virtual PathState read_path_state() const { return {}; }
};

class Listener {
 public:
  // Stops accepting. Accepted connections stay open.
  virtual ~Listener() = default;

  // With the selected port if port 0 was requested.
  virtual Address get_address() const = 0;
};

using AcceptCallback = Callback<void(std::unique_ptr<Connection>)>;
using ConnectCallback = Callback<void(Result<std::unique_ptr<Connection>>)>;

class Network {
 public:
  virtual ~Network() = default;

  // `on_accepted` gets every peer that the cluster file authenticates, of any role.
  virtual Result<std::unique_ptr<Listener>> listen_at(const Address& address, AcceptCallback on_accepted) = 0;
  // Calls `on_done` once, within the handshake timeout. Fails with kPermissionDenied unless the peer is exactly
  // `endpoint.identity` and accepts this identity. Bind `on_done` to a Lifetime to cancel.
  virtual void connect_to(const Endpoint& endpoint, ConnectCallback on_done) = 0;
};

}  // namespace twinfer::transport
