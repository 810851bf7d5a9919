#include "transport/tls_stream.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <asio/connect.hpp>
#include <asio/post.hpp>
#include <bit>
#include <tuple>

#include "base/snapshot_detector.h"

namespace twinfer::transport {
namespace {

using asio::ip::tcp;

static_assert(std::endian::native == std::endian::little);
constexpr size_t kPrefixBytes = 8;
// The bytes that one connection transfers before other tasks get their turn.
constexpr size_t kTurnBytes = 512 << 10;
constexpr size_t kMaxReadThresholdBytes = 512 << 10;
constexpr size_t kOutputBufferBytes = 256 << 10;
// Holds one full record in the smallest fragments that a peer can request, and a key update.
constexpr size_t kMinFreeOutputBytes = size_t{2} * SSL3_RT_MAX_PLAIN_LENGTH;
constexpr uint8_t kAcceptedByte = 1;

void set_socket_options(int descriptor) {
  struct Option {
    int level, name, value;
  };
  for (const Option& option : {Option{IPPROTO_TCP, TCP_NODELAY, 1},
                               {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 1 << 20},
                               {SOL_SOCKET, SO_KEEPALIVE, 1},
                               {IPPROTO_TCP, TCP_KEEPIDLE, 15},
                               {IPPROTO_TCP, TCP_KEEPINTVL, 5},
                               {IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000}}) {
    setsockopt(descriptor, option.level, option.name, &option.value, sizeof(option.value));
  }
}

}  // namespace

void StreamRegistry::add_stream(std::shared_ptr<TlsStream> stream) {
  const std::lock_guard lock(mutex_);
  streams_.insert(std::move(stream));
}

void StreamRegistry::remove_stream(const std::shared_ptr<TlsStream>& stream) {
  const std::lock_guard lock(mutex_);
  streams_.erase(stream);
  removed_.notify_all();
}

std::set<std::shared_ptr<TlsStream>> StreamRegistry::list_streams() {
  const std::lock_guard lock(mutex_);
  return streams_;
}

void StreamRegistry::wait_until_empty() {
  std::unique_lock lock(mutex_);
  removed_.wait(lock, [this] { return streams_.empty(); });
}

TlsStream::TlsStream(IoThreads::State& threads, std::shared_ptr<const TlsContextHolder> holder,
                     const TlsOptions& options, HandshakeCallback on_handshake)
    : registry_(threads.streams),
      strand_(ReactorPool::IoExecutor{&threads.pool}),
      holder_(std::move(holder)),
      options_(options),
      on_handshake_(std::move(on_handshake)),
      socket_(threads.pool.get_context()),
      resolver_(threads.pool.get_context()),
      timer_(threads.pool.get_context()) {}

void TlsStream::start_timer(Duration timeout, const char* operation) {
  timer_.expires_after(timeout);
  timer_.async_wait(
      bind_to_strand([self = shared_from_this(), phase = phase_, timeout, operation](std::error_code error) {
        if (!error && self->phase_ == phase) {
          self->close_socket(
              make_error(ErrorCode::kDeadlineExceeded, "{} timed out after {} s", operation, to_seconds(timeout)));
        }
      }));
}

void TlsStream::connect_to(const Endpoint& endpoint) {
  start_timer(options_.handshake_timeout, "the handshake");
  handshake_.expected_peer = endpoint.identity;
  std::error_code parse_error;
  const auto numeric_address = asio::ip::make_address(endpoint.address.host, parse_error);
  if (!parse_error) {  // Does not queue behind a slow name resolution.
    connect_socket({{numeric_address, endpoint.address.port}});
    return;
  }
  resolver_.async_resolve(
      endpoint.address.host, std::to_string(endpoint.address.port),
      bind_to_strand([self = shared_from_this()](std::error_code error, const tcp::resolver::results_type& results) {
        if (error) {
          self->close_socket({ErrorCode::kUnavailable, error.message()});
        } else if (self->phase_ == Phase::kHandshake) {
          self->connect_socket({results.begin(), results.end()});
        }
      }));
}

void TlsStream::connect_socket(const std::vector<tcp::endpoint>& addresses) {
  asio::async_connect(socket_, addresses,
                      bind_to_strand([self = shared_from_this()](std::error_code error, const tcp::endpoint&) {
                        if (error) {
                          self->close_socket({ErrorCode::kUnavailable, error.message()});
                        } else if (self->phase_ == Phase::kHandshake) {
                          self->start_tls();
                        }
                      }));
}

void TlsStream::accept_socket(tcp::socket socket, AdmissionCheck admit_peer) {
  start_timer(options_.handshake_timeout, "the handshake");
  socket_ = std::move(socket);
  admit_peer_ = std::move(admit_peer);
  wait_for_socket(tcp::socket::wait_read, &TlsStream::start_tls);  // A silent peer costs no TLS buffers.
}

void TlsStream::start_tls() {
  socket_.non_blocking(true);
  set_socket_options(socket_.native_handle());
  path_->attach_socket(socket_.native_handle());
  context_ = holder_->get_context();
  session_ = context_->create_session(socket_.native_handle(), handshake_);
  continue_handshake();
}

void TlsStream::continue_handshake() {
  exit_if_restored_from_snapshot();
  int result = SSL_do_handshake(session_.get());
  if (result == 1 && handshake_.expected_peer) {
    uint8_t accepted_byte = 0;
    result = SSL_read(session_.get(), &accepted_byte, 1);
  }
  const int ssl_error = SSL_get_error(session_.get(), result);
  if (ssl_error == SSL_ERROR_NONE) {
    finish_handshake();
  } else if (ssl_error == SSL_ERROR_WANT_READ) {
    wait_for_socket(tcp::socket::wait_read, &TlsStream::continue_handshake);
  } else if (ssl_error == SSL_ERROR_WANT_WRITE) {
    wait_for_socket(tcp::socket::wait_write, &TlsStream::continue_handshake);
  } else {
    fail_handshake(ssl_error);
  }
}

void TlsStream::fail_handshake(int ssl_error) {
  const Error tls_error = context_->take_tls_error(ssl_error);
  const auto& peer = handshake_.result;
  close_socket(peer && !peer->is_ok() ? peer->get_error() : tls_error);
}

void TlsStream::finish_handshake() {
  // Client certificates are required and sessions are never resumed, so each handshake verifies a certificate.
  if (!handshake_.result || !handshake_.result->is_ok()) {
    close_socket(make_error(ErrorCode::kPermissionDenied, "the peer was not authenticated"));
    return;
  }
  const identity::Identity peer = **handshake_.result;
  const Result<int> version = context_->get_protocol_version(session_.get(), peer.role);
  Status status = version.is_ok() ? check_peer_trust() : version.get_error();
  if (status.is_ok() && admit_peer_) {
    status = admit_peer_(peer);
  }
  if (!status.is_ok()) {
    close_socket(status.get_error());
    return;
  }
  BIO* session_end = nullptr;
  BIO* socket_end = nullptr;
  TWINFER_CHECK(BIO_new_bio_pair(&session_end, kOutputBufferBytes, &socket_end, 1) == 1);
  SSL_set0_wbio(session_.get(), session_end);
  output_ = identity::adopt_pointer(socket_end, BIO_free_all);
  phase_ = Phase::kOpen;
  protocol_version_ = *version;
  schedule_stall_check();
  std::exchange(on_handshake_, nullptr)(*this, peer);
  if (admit_peer_) {
    encrypt_record({&kAcceptedByte, 1});
    write_messages();
  }
}

Status TlsStream::check_peer_trust() const {
  const auto current_context = holder_->get_context();
  if (current_context == context_ && std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) <
                                         context_->get_trust_store().get_revalidation_time(handshake_.chain)) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const auto peer, current_context->authenticate_peer(session_.get(), handshake_.chain));
  if (peer != **handshake_.result) {
    return make_error(ErrorCode::kPermissionDenied, "the peer's CA now belongs to {}", peer.organisation);
  }
  return {};
}

void TlsStream::reauthenticate_peer(const TlsContextHolder& holder) {
  if (&holder == holder_.get() && phase_ == Phase::kOpen) {
    if (const Status status = check_peer_trust(); !status.is_ok()) {
      spdlog::warn("closing a connection: {}", status.get_error().message);
      close_socket(status.get_error());
    }
  }
}

// An incomplete message holds its whole buffer, so a peer must not keep one open indefinitely. The same timer
// notices that the peer's certificate has expired.
void TlsStream::schedule_stall_check() {
  timer_.expires_after(options_.message_stall_timeout);
  timer_.async_wait(bind_to_strand([self = shared_from_this(), this](std::error_code error) {
    if (error || phase_ != Phase::kOpen) {
      return;
    }
    const bool is_inside_message = next_part_ != Part::kSizes || part_offset_ > 0;
    if (!std::exchange(has_read_since_stall_check_, false) && is_inside_message) {
      close_socket(make_error(ErrorCode::kDeadlineExceeded, "the peer sent nothing for {} s inside a message",
                              to_seconds(options_.message_stall_timeout)));
    } else {
      schedule_stall_check();
      reauthenticate_peer(*holder_);
    }
  }));
}

void TlsStream::start_reading(MessageLimits limits) {
  limits_ = std::move(limits);
  read_messages();
}

void TlsStream::read_messages() {
  read_budget_bytes_ = kTurnBytes;
  while (phase_ == Phase::kOpen && !is_read_waiting_ && !mailbox_->is_full() && read_message()) {
    if (incoming_sizes_ == std::array<uint32_t, 2>{}) {
      // A delayed acknowledgement of each keep-alive would double the sender's estimate of the round trip.
      const int is_enabled = 1;
      setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
    }
    mailbox_->set_inside_payload(false);
    mailbox_->post_event(std::exchange(incoming_, {}));
  }
  mailbox_->set_inside_payload(next_part_ == Part::kPayload || next_part_ == Part::kDiscardedPayload);
}

bool TlsStream::skip_payload() {
  std::array<uint8_t, 16 << 10> scratch;
  while (skipped_byte_count_ > 0) {
    const size_t byte_count = std::min(skipped_byte_count_, scratch.size());
    if (!read_part(scratch.data(), byte_count)) {
      break;
    }
    skipped_byte_count_ -= byte_count;
  }
  explicit_bzero(scratch.data(), scratch.size());
  return skipped_byte_count_ == 0;
}

bool TlsStream::read_message() {
  if (next_part_ == Part::kDiscardedPayload && skip_payload()) {
    next_part_ = Part::kSizes;
  }
  if (next_part_ == Part::kDiscardedPayload || next_part_ == Part::kOversizedMessage) {
    return false;
  }
  if (next_part_ == Part::kSizes) {
    if (!read_part(incoming_sizes_.data(), kPrefixBytes)) {
      return false;
    }
    if (const Status status = limits_.check_sizes(incoming_sizes_[0], incoming_sizes_[1]); !status.is_ok()) {
      next_part_ = Part::kOversizedMessage;
      mailbox_->post_event(status.get_error());
      return false;
    }
    incoming_.header.resize(incoming_sizes_[0]);
    incoming_.payload = Buffer(limits_.admit_payload(incoming_, incoming_sizes_[1]));
    next_part_ = Part::kHeader;
  }
  if (next_part_ == Part::kHeader) {
    if (!read_part(incoming_.header.data(), incoming_.header.size())) {
      return false;
    }
    next_part_ = Part::kPayload;
  }
  if (!read_part(incoming_.payload.data(), incoming_.payload.size())) {
    return false;
  }
  skipped_byte_count_ = incoming_.discarded_payload_bytes;
  next_part_ = skipped_byte_count_ > 0 ? Part::kDiscardedPayload : Part::kSizes;
  return true;
}

bool TlsStream::read_part(void* part, size_t size) {
  while (part_offset_ < size) {
    if (read_budget_bytes_ == 0) {
      yield_thread(tcp::socket::wait_read, &TlsStream::read_messages);
      return false;
    }
    // SSL_get_error() needs an empty queue, and other tasks on this thread, such as a reload, also call OpenSSL.
    if (ERR_peek_error() != 0) {
      ERR_clear_error();
    }
    size_t byte_count = 0;
    if (SSL_read_ex(session_.get(), static_cast<uint8_t*>(part) + part_offset_, size - part_offset_, &byte_count) !=
        1) {
      if (const int ssl_error = SSL_get_error(session_.get(), 0); ssl_error == SSL_ERROR_WANT_READ) {
        set_read_threshold(limits_.needs_exact_progress ? 0 : size - part_offset_);
        wait_for_socket(tcp::socket::wait_read, &TlsStream::read_messages);
      } else {
        close_socket(context_->take_tls_error(ssl_error));
      }
      return false;
    }
    part_offset_ += byte_count;
    has_read_since_stall_check_ = true;
    if (next_part_ == Part::kPayload || next_part_ == Part::kDiscardedPayload) {
      mailbox_->add_received_payload_bytes(byte_count);
    }
    read_budget_bytes_ -= std::min(read_budget_bytes_, byte_count);
  }
  part_offset_ = 0;
  return true;
}

// Waking the thread costs more than decrypting a packet, so it sleeps until most of a large part has arrived. OpenSSL
// may already hold one incomplete record of it.
void TlsStream::set_read_threshold(size_t missing_byte_count) {
  const size_t pending_byte_count = missing_byte_count - std::min<size_t>(missing_byte_count, SSL3_RT_MAX_PACKET_SIZE);
  const int threshold = static_cast<int>(std::clamp<size_t>(pending_byte_count, 1, kMaxReadThresholdBytes));
  if (std::exchange(read_threshold_bytes_, threshold) != threshold) {
    setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &threshold, sizeof(threshold));
  }
}

void TlsStream::queue_message(std::string header, Payload payload) {
  if (phase_ != Phase::kOpen || has_write_failed_) {
    return;
  }
  const std::array sizes = {static_cast<uint32_t>(header.size()), static_cast<uint32_t>(payload.get_bytes().size())};
  header.insert(0, reinterpret_cast<const char*>(sizes.data()), kPrefixBytes);
  outgoing_.push_back({std::move(header), std::move(payload)});
  yield_thread(tcp::socket::wait_write, &TlsStream::write_messages);  // Messages already posted share one system call.
}

void TlsStream::write_messages() {
  for (size_t turn_bytes = 0; !has_write_failed_ && flush_output(); turn_bytes += BIO_ctrl_pending(output_.get())) {
    // A message counts as queued until the kernel has it, so that the sender does not add another too early.
    if (std::exchange(unflushed_message_count_, 0) > 0) {
      mailbox_->remove_queued_bytes(std::exchange(unflushed_byte_count_, 0));
      mailbox_->post_sent_notification();
    }
    if (outgoing_.empty()) {
      if (phase_ == Phase::kClosing) {
        shutdown(socket_.native_handle(), SHUT_WR);
      }
      return;
    }
    if (turn_bytes >= kTurnBytes) {
      yield_thread(tcp::socket::wait_write, &TlsStream::write_messages);
      return;
    }
    encrypt_messages();
  }
}

void TlsStream::encrypt_messages() {
  while (!has_write_failed_ && !outgoing_.empty() &&
         BIO_ctrl_get_write_guarantee(SSL_get_wbio(session_.get())) >= kMinFreeOutputBytes) {
    auto& [prefixed_header, payload, offset] = outgoing_.front();
    const Bytes header(reinterpret_cast<const uint8_t*>(prefixed_header.data()), prefixed_header.size());
    const Bytes rest =
        offset < header.size() ? header.subspan(offset) : payload.get_bytes().subspan(offset - header.size());
    const Bytes plaintext = rest.first(std::min<size_t>(rest.size(), SSL3_RT_MAX_PLAIN_LENGTH));
    encrypt_record(plaintext);
    encrypted_byte_count_ += static_cast<int64_t>(plaintext.size() - (offset == 0 ? kPrefixBytes : 0));
    offset += plaintext.size();
    if (offset == header.size() + payload.get_bytes().size()) {
      ++unflushed_message_count_;
      unflushed_byte_count_ += offset - kPrefixBytes;
      outgoing_.pop_front();
      if (path_->is_configured()) {
        return;  // A StripedSender counts whole segments for each message.
      }
    }
  }
}

void TlsStream::encrypt_record(Bytes plaintext) {
  size_t byte_count = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    stop_writing();
    return;
  }
  bytes_since_key_update_ += byte_count;
  if (bytes_since_key_update_ >= options_.key_update_interval_bytes) {
    bytes_since_key_update_ = 0;
    if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1 || SSL_do_handshake(session_.get()) != 1) {
      stop_writing();
    }
  }
}

bool TlsStream::flush_output() {
  while (BIO_ctrl_pending(output_.get()) > 0) {
    char* records = nullptr;
    const int record_bytes = BIO_nread0(output_.get(), &records);
    exit_if_restored_from_snapshot();
    const ssize_t byte_count = write(socket_.native_handle(), records, record_bytes);
    if (byte_count >= 0) {
      BIO_nread(output_.get(), &records, static_cast<int>(byte_count));
      mailbox_->set_written_byte_count(encrypted_byte_count_ - static_cast<int64_t>(BIO_ctrl_pending(output_.get())));
    } else if (errno == EAGAIN || errno == EINTR) {
      wait_for_socket(tcp::socket::wait_write, &TlsStream::write_messages);
      return false;
    } else {
      stop_writing();
      return false;
    }
  }
  return true;
}

// The reader reports the failure, after the messages that the peer sent before it closed.
void TlsStream::stop_writing() {
  has_write_failed_ = true;
  ERR_clear_error();
  shutdown(socket_.native_handle(), SHUT_RDWR);
}

void TlsStream::close_gracefully() {
  if (phase_ == Phase::kHandshake) {
    close_socket(make_error(ErrorCode::kUnavailable, "the network is stopping"));
  } else if (phase_ == Phase::kOpen) {
    phase_ = Phase::kClosing;
    start_timer(Connection::kLingerTimeout, "closing");
    set_read_threshold(0);
    yield_thread(tcp::socket::wait_write, &TlsStream::write_messages);
    yield_thread(tcp::socket::wait_read, &TlsStream::discard_input);
  }
}

// Closing a socket with unread input would reset the connection and could discard the last messages sent.
void TlsStream::discard_input() {
  const ssize_t byte_count = recv(socket_.native_handle(), nullptr, kTurnBytes, MSG_TRUNC);
  if (byte_count > 0 || (byte_count < 0 && errno == EAGAIN)) {
    wait_for_socket(tcp::socket::wait_read, &TlsStream::discard_input);
  } else {
    close_socket(make_error(ErrorCode::kUnavailable, "the connection is closed"));
  }
}

bool& TlsStream::get_waiting_flag(asio::socket_base::wait_type direction) {
  return direction == tcp::socket::wait_read ? is_read_waiting_ : is_write_waiting_;
}

void TlsStream::run_step(asio::socket_base::wait_type direction, Step step) {
  get_waiting_flag(direction) = false;
  if (phase_ == Phase::kClosing && direction == tcp::socket::wait_read) {
    discard_input();
  } else if (phase_ != Phase::kClosed) {
    (this->*step)();
  }
}

void TlsStream::wait_for_socket(asio::socket_base::wait_type direction, Step step) {
  if (!std::exchange(get_waiting_flag(direction), true)) {
    socket_.async_wait(direction, bind_to_strand([self = shared_from_this(), direction, step](std::error_code) {
                         self->run_step(direction, step);
                       }));
  }
}

void TlsStream::yield_thread(asio::socket_base::wait_type direction, Step step) {
  if (!std::exchange(get_waiting_flag(direction), true)) {
    asio::post(strand_, [self = shared_from_this(), direction, step] { self->run_step(direction, step); });
  }
}

void TlsStream::close_socket(const Error& error) {
  const Phase previous_phase = std::exchange(phase_, Phase::kClosed);
  if (previous_phase == Phase::kHandshake) {
    std::exchange(on_handshake_, nullptr)(*this, error);
  } else if (previous_phase == Phase::kOpen) {
    mailbox_->post_event(error);
  }
  path_->release_socket();
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
  resolver_.cancel();
  timer_.cancel();
  admit_peer_ = nullptr;
  registry_.remove_stream(shared_from_this());
}

}  // namespace twinfer::transport
