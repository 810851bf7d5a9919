// One outgoing connection of HL7's Minimal Lower Layer Protocol, with optional TLS.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/stream.hpp>

#include "gateway/dicom/socket_layer.h"

namespace twinfer::gateway {

// Used by one thread, except for cancel_transfers(). It can be opened again after it has closed.
class MllpClient {
 public:
  static constexpr size_t kMaxResponseBytes = 65536;

  // `peer` outlives this object. `tls_layer` is null without TLS.
  MllpClient(const Peer& peer, std::shared_ptr<DcmTLSTransportLayer> tls_layer)
      : peer_(peer), tls_layer_(std::move(tls_layer)) {}

  bool is_open() const { return socket_.is_open(); }
  Status open_connection();
  void close_connection();
  // Succeeds only if the receiver accepts `control_id` within `timeout`. Closes the connection after any other response
  // than a rejection of that id.
  Status send_message(std::string_view message, const std::string& control_id, Duration timeout);
  // Makes the current transfer and all later ones fail.
  void cancel_transfers() { context_.stop(); }

 private:
  // Calls `start_operation` with a completion handler, and waits for that. Closes the connection after an error.
  template <typename Start>
  std::error_code run_operation(TimePoint deadline, const Start& start_operation);
  // The contents of the next frame, after sending `request` unless that is empty.
  Result<std::string> exchange_frames(const std::string& request, TimePoint deadline);

  const Peer& peer_;
  const std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  asio::io_context context_{1};
  const asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  asio::ip::tcp::socket socket_{context_};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream_;
  std::string received_bytes_;
  std::string previous_control_id_;  // Of the last acknowledgement on this connection.
};

}  // namespace twinfer::gateway
