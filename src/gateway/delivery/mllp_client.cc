#include "gateway/delivery/mllp_client.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <asio/connect.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace twinfer::gateway {
namespace {

constexpr Duration kMllpConnectionTimeout = std::chrono::seconds(10);
constexpr char kStartBlock = '\x0b';
constexpr std::string_view kEndBlock = "\x1c\r";
// For the acknowledgement of the receiver's application, after CA.
constexpr Duration kApplicationResponseTimeout = std::chrono::seconds(10);
// See accepts_concurrent_connection().
constexpr int kProbeRejectionTimeoutMs = 100;
constexpr int kProbeTimeoutMs = 650;
constexpr const char* kOtherControlIdMessage = "the acknowledgement has another message's control ID";

Error convert_transfer_error(std::error_code error) {
  if (error == asio::error::timed_out) {
    return {ErrorCode::kDeadlineExceeded, "no acknowledgement has arrived in time"};
  }
  if (error == asio::error::not_found) {
    return make_error(ErrorCode::kInvalidArgument, "the response exceeds {} bytes", MllpClient::kMaxResponseBytes);
  }
  return make_error(ErrorCode::kUnavailable, "the connection has ended without an acknowledgement: {}",
                    error.message());
}

// Opens a connection without data. True if the receiver keeps it open, and closes it at the end of its input. A
// receiver that serves one connection at a time does not read that end while another connection is open.
bool accepts_concurrent_connection(asio::ip::tcp::socket& open_socket) {
  std::error_code error;
  const asio::ip::tcp::endpoint endpoint = open_socket.remote_endpoint(error);
  asio::ip::tcp::socket probe(open_socket.get_executor());
  if (error || probe.open(endpoint.protocol(), error) || probe.native_non_blocking(true, error)) {
    return false;
  }
  const auto wait_for_event = [&](short event, int timeout_ms) {
    pollfd descriptor = {probe.native_handle(), event, 0};
    return poll(&descriptor, 1, timeout_ms) > 0;
  };
  return (::connect(probe.native_handle(), endpoint.data(), socklen_t(endpoint.size())) == 0 || errno == EINPROGRESS) &&
         wait_for_event(POLLOUT, kProbeTimeoutMs) && !wait_for_event(POLLIN, kProbeRejectionTimeoutMs) &&
         !probe.shutdown(asio::socket_base::shutdown_send, error) && wait_for_event(POLLIN, kProbeTimeoutMs);
}

}  // namespace

// The handler owns its result, since a stopped context destroys it later without running it.
template <typename Start>
std::error_code MllpClient::run_operation(TimePoint deadline, const Start& start_operation) {
  if (context_.stopped()) {
    return asio::error::operation_aborted;
  }
  const auto result = std::make_shared<std::optional<std::error_code>>();
  start_operation([result](std::error_code error, auto&&...) { *result = error; });
  while (!*result && context_.run_one_until(deadline) > 0) {
  }
  const std::error_code error = result->value_or(asio::error::timed_out);
  if (error) {
    close_connection();
    while (!*result && context_.run_one() > 0) {  // The cancelled operation still refers to the stream.
    }
  }
  return error;
}

Status MllpClient::open_connection() {
  const TimePoint deadline = std::chrono::steady_clock::now() + kMllpConnectionTimeout;
  std::error_code error;
  const auto endpoints =
      asio::ip::tcp::resolver(context_).resolve(peer_.address.host, std::to_string(peer_.address.port), error);
  if (!error) {
    error = run_operation(deadline, [&](auto handler) { asio::async_connect(socket_, endpoints, handler); });
  }
  std::string cause = error.message();
  if (!error && tls_layer_) {
    tls_stream_.emplace(socket_, create_tls_session(*tls_layer_));
    error = run_operation(deadline,
                          [&](auto handler) { tls_stream_->async_handshake(asio::ssl::stream_base::client, handler); });
    cause = find_certificate_error(tls_stream_->native_handle()).value_or("TLS: " + error.message());
  }
  if (error) {
    return make_error(ErrorCode::kUnavailable, "no connection with {}: {}", peer_.to_string(), cause);
  }
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), error);
  received_bytes_.clear();
  has_acknowledgement_ = is_half_closed_ = false;
  open_time_ = std::chrono::steady_clock::now();
  return {};
}

void MllpClient::close_connection() {
  std::error_code error;
  std::ignore = socket_.close(error);
  while (read_result_ && !*read_result_ && context_.run_one() > 0) {  // The cancelled read still refers to the stream.
  }
  read_result_.reset();
  const std::scoped_lock lock(commit_mutex_);
  committed_ids_.clear();
}

void MllpClient::cancel_transfers() {
  const std::scoped_lock lock(commit_mutex_);
  if (committed_ids_.empty()) {
    context_.stop();
  }
}

std::optional<Result<Acknowledgement>> MllpClient::receive_acknowledgement(TimePoint deadline) {
  if (!read_result_ && !context_.stopped()) {
    read_result_ = std::make_shared<std::optional<std::error_code>>();
    const auto start_read = [&](auto& stream) {
      asio::async_read_until(stream, asio::dynamic_buffer(received_bytes_, kMaxResponseBytes), kEndBlock,
                             [result = read_result_](std::error_code error, size_t) { *result = error; });
    };
    tls_stream_ ? start_read(*tls_stream_) : start_read(socket_);
  }
  while (read_result_ && !*read_result_ && (context_.poll_one() > 0 || context_.run_one_until(deadline) > 0)) {
  }
  const std::optional<std::error_code> error = read_result_ ? *read_result_ : std::nullopt;
  if (!error) {
    return std::nullopt;
  }
  read_result_.reset();
  if (*error) {
    close_connection();
    return convert_transfer_error(*error);
  }
  const size_t end_index = received_bytes_.find(kEndBlock);
  const std::string frame = received_bytes_.substr(0, end_index);
  received_bytes_.erase(0, end_index + kEndBlock.size());
  const size_t start_index = frame.find(kStartBlock);
  return parse_acknowledgement(start_index == std::string::npos ? "" : frame.substr(start_index + 1));
}

Status MllpClient::wait_for_refusal(Duration timeout) {
  const auto response = receive_acknowledgement(std::chrono::steady_clock::now() + timeout);
  return is_open() || !response ? Status()
                                : add_context(response->get_error(), "no connection with " + peer_.to_string());
}

void MllpClient::record_late_acknowledgement(const Acknowledgement& acknowledgement) {
  const std::scoped_lock lock(commit_mutex_);
  if (committed_ids_.erase(acknowledgement.control_id) > 0 && acknowledgement.code == "AA" && !is_half_closed_) {
    *answers_each_commit_ = true;
  }
  if (!acknowledgement.is_positive()) {
    late_refusals_.push_back(acknowledgement);
  }
}

Result<Acknowledgement> MllpClient::exchange_frames(const std::string& request, const std::string& control_id,
                                                    TimePoint write_deadline, TimePoint deadline) {
  std::error_code error;
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), error);
  // Also ends the retransmissions while this process is paused.
  const auto timeout_ms =
      unsigned(std::max<int64_t>((deadline - std::chrono::steady_clock::now()) / std::chrono::milliseconds(1), 1));
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
  if (std::chrono::steady_clock::now() >= write_deadline) {
    return Error{ErrorCode::kDeadlineExceeded,
                 "the gateway was delayed before the write, so a newer message may exist"};
  }
  error = run_operation(deadline, [&](auto handler) {
    tls_stream_ ? asio::async_write(*tls_stream_, asio::buffer(request), handler)
                : asio::async_write(socket_, asio::buffer(request), handler);
  });
  if (error) {
    return convert_transfer_error(error);
  }
  Error timeout_error = convert_transfer_error(asio::error::timed_out);
  do {
    Result<Acknowledgement> response = receive_acknowledgement(deadline).value_or(timeout_error);
    if (!response.is_ok() || response->control_id == control_id) {
      return response;
    }
    if (response->control_id.size() != kControlIdLength) {
      return Error{ErrorCode::kInvalidArgument, kOtherControlIdMessage};
    }
    // An application may acknowledge any earlier message, also on another connection.
    if (!committed_ids_.contains(response->control_id)) {
      timeout_error.message = kOtherControlIdMessage;
    }
    record_late_acknowledgement(*response);
  } while (std::chrono::steady_clock::now() < deadline);
  return timeout_error;
}

Status MllpClient::send_message(std::string_view message, const std::string& control_id, TimePoint write_deadline,
                                Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const std::string request = fmt::format("{}{}{}", kStartBlock, message, kEndBlock);
  poll_acknowledgements();  // A write to a connection that the receiver has closed would discard them.
  Result<Acknowledgement> response = is_open() ? exchange_frames(request, control_id, write_deadline, deadline)
                                               : convert_transfer_error(asio::error::eof);
  // Some receivers close the connection after each message.
  if (!is_open() && has_acknowledgement_ && response.get_error().code == ErrorCode::kUnavailable) {
    TWINFER_RETURN_IF_ERROR(open_connection());
    response = exchange_frames(request, control_id, write_deadline, deadline);
  }
  if (!response.is_ok()) {
    close_connection();
    return response.get_error();
  }
  std::error_code error;
  std::ignore = socket_.set_option(asio::socket_base::linger(false, 0), error);
  has_acknowledgement_ = true;
  if (response->code == "CA") {
    const std::scoped_lock lock(commit_mutex_);
    if (context_.stopped()) {  // No later refusal could be read, so the message must be repeated.
      return convert_transfer_error(asio::error::operation_aborted);
    }
    committed_ids_.insert(control_id);
  }
  return response->is_positive() ? Status() : Error{ErrorCode::kUnavailable, response->describe_refusal()};
}

void MllpClient::poll_acknowledgements() {
  constexpr size_t kMaxFrameCount = 1024;  // A receiver that never stops sending must not block the caller.
  const TimePoint now = std::chrono::steady_clock::now();
  for (size_t count = 0; is_open() && count < kMaxFrameCount; ++count) {
    const std::optional<Result<Acknowledgement>> response = receive_acknowledgement(now);
    if (!response) {
      break;
    }
    if (response->is_ok()) {
      record_late_acknowledgement(**response);
    }
  }
}

bool MllpClient::expects_acknowledgement() {
  poll_acknowledgements();
  return !committed_ids_.empty() && !context_.stopped();
}

void MllpClient::finish_connection() {
  const TimePoint deadline = std::chrono::steady_clock::now() + kApplicationResponseTimeout;
  // The second call reads what has arrived during the probe.
  if (expects_acknowledgement() && !*answers_each_commit_ && !accepts_concurrent_connection(socket_) &&
      expects_acknowledgement() && !*answers_each_commit_) {
    is_half_closed_ = true;
    std::error_code error;
    std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, error);
  }
  while (expects_acknowledgement() && std::chrono::steady_clock::now() < deadline) {
    if (const auto response = receive_acknowledgement(deadline); response && response->is_ok()) {
      record_late_acknowledgement(**response);
    }
  }
  close_connection();
}

}  // namespace twinfer::gateway
