#include "transport/tls_network.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <map>
#include <mutex>

#include "transport/tls_stream.h"

namespace twinfer::transport {
namespace {

using asio::ip::tcp;
using identity::Identity;

template <typename Function>
void post_to_stream(const std::weak_ptr<TlsStream>& weak_stream, Function function) {
  if (auto stream = weak_stream.lock()) {
    const TlsStream::Strand strand = stream->get_strand();
    asio::post(strand, [stream = std::move(stream), function = std::move(function)]() mutable { function(*stream); });
  }
}

class TlsConnection final : public Connection {
 public:
  // On the stream's thread.
  TlsConnection(EventLoop& loop, TlsStream& stream, Identity peer)
      : stream_(stream.weak_from_this()),
        peer_(std::move(peer)),
        peer_authority_key_(stream.get_peer_authority_key()),
        protocol_version_(stream.get_protocol_version()),
        path_(stream.get_path()) {
    mailbox_ = std::make_shared<Mailbox>(
        loop, [stream = stream_] { post_to_stream(stream, std::mem_fn(&TlsStream::read_messages)); });
    stream.set_mailbox(mailbox_);
  }
  ~TlsConnection() override {
    mailbox_->set_callbacks(nullptr);
    post_to_stream(stream_, std::mem_fn(&TlsStream::close_gracefully));
  }

  const Identity& get_peer() const override { return peer_; }
  std::string get_peer_authority_key() const override { return peer_authority_key_; }
  int get_protocol_version() const override { return protocol_version_; }
  void start_receiving(MessageLimits limits, ConnectionCallbacks callbacks) override {
    mailbox_->set_callbacks(std::make_shared<ConnectionCallbacks>(std::move(callbacks)));
    post_to_stream(stream_, [limits](TlsStream& stream) { stream.start_reading(limits); });
  }
  void set_receiving_paused(bool is_paused) override { mailbox_->set_paused(is_paused); }
  void send_serialized(std::string header, Payload payload) override {
    TWINFER_CHECK(header.size() <= UINT32_MAX && payload.get_bytes().size() <= UINT32_MAX);
    sent_byte_count_ += header.size() + payload.get_bytes().size();
    mailbox_->add_queued_bytes(header.size() + payload.get_bytes().size());
    post_to_stream(stream_, [header = std::move(header), payload = std::move(payload)](TlsStream& stream) mutable {
      stream.queue_message(std::move(header), std::move(payload));
    });
  }
  void configure_path() override { post_to_stream(stream_, std::mem_fn(&TlsStream::configure_path)); }
  PathState read_path_state() const override { return path_->read_state(); }
  size_t get_queued_byte_count() const override { return mailbox_->get_queued_byte_count(); }
  uint64_t get_sent_byte_count() const override { return sent_byte_count_; }
  uint64_t read_delivered_byte_count() override {
    // In this order, a concurrent write can only lower the difference.
    const int64_t written_byte_count = mailbox_->get_written_byte_count();
    if (const std::optional<size_t> byte_count = path_->read_unacknowledged_byte_count()) {
      delivered_byte_count_ = std::max(delivered_byte_count_, written_byte_count - static_cast<int64_t>(*byte_count));
    }
    return delivered_byte_count_;
  }
  ReceiveProgress get_receive_progress() const override { return mailbox_->get_receive_progress(); }

 private:
  std::weak_ptr<TlsStream> stream_;
  Identity peer_;
  std::string peer_authority_key_;
  int protocol_version_;
  std::shared_ptr<Mailbox> mailbox_;
  std::shared_ptr<TcpPath> path_;
  uint64_t sent_byte_count_ = 0;
  int64_t delivered_byte_count_ = 0;
};

// Counts open sockets by a key. Thread-safe.
class SocketCounter : public std::enable_shared_from_this<SocketCounter> {
 public:
  // Returns a token that counts until its destruction, or null if `key` already has `limit` tokens.
  std::shared_ptr<void> acquire_token(const std::string& key, size_t limit) {
    const std::lock_guard lock(mutex_);
    if (counts_[key] >= limit) {
      return nullptr;
    }
    ++counts_[key];
    return {this, [self = shared_from_this(), key](void*) {
              const std::lock_guard release_lock(self->mutex_);
              --self->counts_[key];
            }};
  }

 private:
  std::mutex mutex_;
  std::map<std::string, size_t> counts_;
};

struct NetworkSettings {
  EventLoop& loop;
  IoThreads::State& threads;
  std::shared_ptr<TlsContextHolder> context_holder;
  TlsOptions options;
};

// `start` is the first task of the new stream's strand.
void open_stream(const NetworkSettings& settings, TlsStream::HandshakeCallback on_handshake,
                 Callback<void(TlsStream&)> start) {
  const auto stream =
      std::make_shared<TlsStream>(settings.threads, settings.context_holder, settings.options, std::move(on_handshake));
  settings.threads.streams.add_stream(stream);
  post_to_stream(stream, std::move(start));
}

// Thread-safe.
class Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(NetworkSettings settings, tcp::acceptor socket, std::function<void(std::unique_ptr<Connection>)> on_accepted)
      : settings_(std::move(settings)),
        socket_(std::move(socket)),
        retry_timer_(socket_.get_executor()),
        on_accepted_(std::move(on_accepted)) {}

  void accept_next_socket() {
    const std::lock_guard lock(mutex_);
    if (socket_.is_open()) {
      socket_.async_accept(std::bind_front(&Acceptor::handle_socket, shared_from_this()));
    }
  }
  void close_socket() {
    const std::lock_guard lock(mutex_);
    socket_.close();
    retry_timer_.cancel();
  }

 private:
  void handle_socket(std::error_code error, tcp::socket socket) {
    const std::lock_guard lock(mutex_);
    if (!socket_.is_open()) {
      return;
    }
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      retry_timer_.expires_after(std::chrono::milliseconds(500));
      retry_timer_.async_wait([self = shared_from_this()](std::error_code) { self->accept_next_socket(); });
      return;
    }
    start_handshake(std::move(socket));
    // As a task of its own, so that a stream of connections cannot prolong one poll.
    settings_.threads.pool.submit_io_task([self = shared_from_this()] { self->accept_next_socket(); });
  }

  // Unauthenticated sockets have their own limit, and one organisation gets a quarter of the connections, so that
  // neither can use up the connections of the others.
  TlsStream::AdmissionCheck create_admission_check(std::shared_ptr<void> handshake_token) const {
    return [counter = counter_, limit = settings_.options.max_connection_count,
            reserved_count = settings_.options.reserved_server_connection_count,
            tokens = std::vector{std::move(handshake_token)}](const Identity& peer) mutable -> Status {
      if (peer.role == identity::Role::kServer) {
        tokens = {counter->acquire_token("servers " + peer.organisation, reserved_count)};
        if (tokens[0]) {
          return {};
        }
      }
      const size_t organisation_limit = (limit + 3) / 4;
      tokens = {counter->acquire_token("connections", limit),
                counter->acquire_token("organisation " + peer.organisation, organisation_limit)};
      if (!tokens[0] || !tokens[1]) {
        return make_error(ErrorCode::kResourceExhausted, "{} exceeds the limit of {} connections, {} per organisation",
                          peer.to_string(), limit, organisation_limit);
      }
      return {};
    };
  }

  void start_handshake(tcp::socket socket) {
    auto token = counter_->acquire_token("handshakes", std::max(settings_.options.max_connection_count,
                                                                settings_.options.reserved_server_connection_count));
    if (!token) {
      return;
    }
    auto on_handshake = [&loop = settings_.loop, on_accepted = on_accepted_](TlsStream& stream, Result<Identity> peer) {
      if (peer.is_ok()) {
        loop.post([on_accepted, connection = std::make_unique<TlsConnection>(loop, stream, *peer)]() mutable {
          on_accepted(std::move(connection));
        });
        return;
      }
      const ErrorCode code = peer.get_error().code;
      const bool is_refusal = code == ErrorCode::kPermissionDenied || code == ErrorCode::kFailedPrecondition ||
                              code == ErrorCode::kResourceExhausted;
      spdlog::log(is_refusal ? spdlog::level::warn : spdlog::level::debug, "an incoming handshake failed: {}",
                  peer.get_error().message);
    };
    open_stream(settings_, std::move(on_handshake),
                [socket = std::move(socket), admit_peer = create_admission_check(std::move(token))](
                    TlsStream& stream) mutable { stream.accept_socket(std::move(socket), std::move(admit_peer)); });
  }

  NetworkSettings settings_;
  std::mutex mutex_;
  tcp::acceptor socket_;
  asio::steady_timer retry_timer_;
  std::function<void(std::unique_ptr<Connection>)> on_accepted_;
  std::shared_ptr<SocketCounter> counter_ = std::make_shared<SocketCounter>();
};

class TlsListener final : public Listener {
 public:
  TlsListener(const NetworkSettings& settings, tcp::acceptor socket, Address address, AcceptCallback on_accepted)
      : address_(std::move(address)), on_accepted_(std::move(on_accepted)) {
    acceptor_ = std::make_shared<Acceptor>(settings, std::move(socket),
                                           lifetime_.bind_callback([this](std::unique_ptr<Connection> connection) {
                                             on_accepted_(std::move(connection));
                                           }));
    acceptor_->accept_next_socket();
  }
  ~TlsListener() override { acceptor_->close_socket(); }

  Address get_address() const override { return address_; }

 private:
  Address address_;
  AcceptCallback on_accepted_;
  std::shared_ptr<Acceptor> acceptor_;
  Lifetime lifetime_;
};

class AsioNetwork final : public TlsNetwork {
 public:
  explicit AsioNetwork(NetworkSettings settings) : settings_(std::move(settings)) {}

  Status replace_credentials(const identity::Credentials& credentials,
                             const identity::TrustStore& trust_store) override {
    TWINFER_ASSIGN_OR_RETURN(auto context,
                             TlsContext::create_context(credentials, trust_store, settings_.options.protocol_versions));
    apply_context(std::move(context));
    return {};
  }

  void replace_trust_store(const identity::TrustStore& trust_store) override {
    apply_context(settings_.context_holder->get_context()->replace_trust_store(trust_store));
  }

  void apply_context(std::shared_ptr<const TlsContext> context) const {
    settings_.context_holder->set_context(std::move(context));
    for (const auto& listed_stream : settings_.threads.streams.list_streams()) {
      post_to_stream(listed_stream,
                     [holder = settings_.context_holder](TlsStream& stream) { stream.reauthenticate_peer(*holder); });
    }
  }

  Result<std::unique_ptr<Listener>> listen_at(const Address& address, AcceptCallback on_accepted) override {
    asio::io_context& context = settings_.threads.pool.get_context();
    try {
      const auto results =
          tcp::resolver(context).resolve(address.host, std::to_string(address.port), tcp::resolver::passive);
      tcp::acceptor socket(context, *results.begin());
      const Address bound_address{address.host, socket.local_endpoint().port()};
      return std::unique_ptr<Listener>(
          std::make_unique<TlsListener>(settings_, std::move(socket), bound_address, std::move(on_accepted)));
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kUnavailable, "cannot listen at {}: {}", address.to_string(),
                        error.code().message());
    }
  }

  void connect_to(const Endpoint& endpoint, ConnectCallback on_done) override {
    auto on_handshake = [&loop = settings_.loop, endpoint, on_done = lifetime_.bind_callback(std::move(on_done))](
                            TlsStream& stream, Result<Identity> peer) mutable {
      using Outcome = Result<std::unique_ptr<Connection>>;
      Outcome outcome =
          peer.is_ok() ? Outcome(std::make_unique<TlsConnection>(loop, stream, *peer))
                       : add_context(peer.get_error(), fmt::format("cannot connect to {} at {}", endpoint.identity.name,
                                                                   endpoint.address.to_string()));
      loop.post(
          [on_done = std::move(on_done), outcome = std::move(outcome)]() mutable { on_done(std::move(outcome)); });
    };
    open_stream(settings_, std::move(on_handshake), [endpoint](TlsStream& stream) { stream.connect_to(endpoint); });
  }

 private:
  NetworkSettings settings_;
  Lifetime lifetime_;
};

}  // namespace

IoThreads::IoThreads(size_t io_thread_count, size_t worker_count)
    : state_(new State{.pool{worker_count, io_thread_count}}) {}

IoThreads::~IoThreads() {
  for (const auto& stream : state_->streams.list_streams()) {
    post_to_stream(stream, std::mem_fn(&TlsStream::close_gracefully));
  }
  state_->streams.wait_until_empty();
}

Executor& IoThreads::get_workers() { return state_->pool; }

void IoThreads::run_loop(SystemEventLoop& loop) {
  loop.run_until_stopped(std::bind_front(&ReactorPool::submit_io_task_after, &state_->pool));
}

Result<std::unique_ptr<TlsNetwork>> create_tls_network(EventLoop& loop, IoThreads& threads,
                                                       const identity::Credentials& credentials,
                                                       const identity::TrustStore& trust_store,
                                                       const TlsOptions& options) {
  std::unique_ptr<TlsNetwork> network = std::make_unique<AsioNetwork>(
      NetworkSettings{loop, threads.get_state(), std::make_shared<TlsContextHolder>(), options});
  TWINFER_RETURN_IF_ERROR(network->replace_credentials(credentials, trust_store));
  return network;
}

}  // namespace twinfer::transport
