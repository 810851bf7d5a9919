#include "gateway/delivery/mllp_client.h"

#include <asio/connect.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace twinfer::gateway {
namespace {

constexpr Duration kMllpConnectionTimeout = std::chrono::seconds(10);
constexpr char kStartBlock = '\x0b';
constexpr std::string_view kEndBlock = "\x1c\r";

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
  previous_control_id_.clear();
  return {};
}

void MllpClient::close_connection() {
  std::error_code error;
  std::ignore = socket_.close(error);
}

Result<std::string> MllpClient::exchange_frames(const std::string& request, TimePoint deadline) {
  const auto run_exchange = [&](auto& stream) {
    const std::error_code error =
        run_operation(deadline, [&](auto handler) { asio::async_write(stream, asio::buffer(request), handler); });
    return error ? error : run_operation(deadline, [&](auto handler) {
      asio::async_read_until(stream, asio::dynamic_buffer(received_bytes_, kMaxResponseBytes), kEndBlock, handler);
    });
  };
  const std::error_code error = tls_stream_ ? run_exchange(*tls_stream_) : run_exchange(socket_);
  if (error == asio::error::timed_out) {
    return Error{ErrorCode::kDeadlineExceeded, "no acknowledgement has arrived in time"};
  }
  if (error == asio::error::not_found) {
    return make_error(ErrorCode::kInvalidArgument, "the response exceeds {} bytes", kMaxResponseBytes);
  }
  if (error) {
    return make_error(ErrorCode::kUnavailable, "the connection has ended without an acknowledgement: {}",
                      error.message());
  }
  const size_t end_index = received_bytes_.find(kEndBlock);
  const std::string frame = received_bytes_.substr(0, end_index);
  received_bytes_.erase(0, end_index + kEndBlock.size());
  const size_t start_index = frame.find(kStartBlock);
  return start_index == std::string::npos ? "" : frame.substr(start_index + 1);
}

Status MllpClient::send_message(std::string_view message, const std::string& control_id, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const std::string request = fmt::format("{}{}{}", kStartBlock, message, kEndBlock);
  const auto receive_acknowledgement = [&](const std::string& bytes) -> Result<Acknowledgement> {
    TWINFER_ASSIGN_OR_RETURN(const std::string response, exchange_frames(bytes, deadline));
    return parse_acknowledgement(response);
  };
  Result<Acknowledgement> response = receive_acknowledgement(request);
  // After CA, a receiver may also send its application's acknowledgement.
  while (response.is_ok() && response->control_id != control_id && !previous_control_id_.empty() &&
         response->control_id == previous_control_id_) {
    response = receive_acknowledgement("");
  }
  // Some receivers close the connection after each message.
  if (!is_open() && !previous_control_id_.empty() && response.get_error().code == ErrorCode::kUnavailable) {
    TWINFER_RETURN_IF_ERROR(open_connection());
    response = receive_acknowledgement(request);
  }
  if (!response.is_ok() || response->control_id != control_id) {
    close_connection();
    return response.is_ok() ? Error{ErrorCode::kUnavailable, "the acknowledgement has another message's control ID"}
                            : response.get_error();
  }
  previous_control_id_ = control_id;
  if (!response->is_positive()) {
    return make_error(ErrorCode::kUnavailable, "the receiver answered with {}{}{}", response->code,
                      response->error_code.empty() ? "" : " and the error code ", response->error_code);
  }
  return {};
}

}  // namespace twinfer::gateway
