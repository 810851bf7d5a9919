// One outgoing connection of HL7's Minimal Lower Layer Protocol, with optional TLS.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/stream.hpp>
#include <mutex>

#include "gateway/dicom/socket_layer.h"

namespace twinfer::gateway {

// Used by one thread, except for cancel_transfers(). It can be opened again after it has closed.
class MllpClient {
 public:
  static constexpr size_t kMaxResponseBytes = 65536;
  static constexpr Duration kMaxConnectionAge = std::chrono::seconds(2);

  // `peer` outlives this object. `tls_layer` is null without TLS. The connections to one receiver share
  // `answers_each_commit`, which each sets once an application's AA has followed a CA.
  MllpClient(const Peer& peer, std::shared_ptr<DcmTLSTransportLayer> tls_layer,
             std::shared_ptr<std::atomic<bool>> answers_each_commit = std::make_shared<std::atomic<bool>>())
      : peer_(peer), tls_layer_(std::move(tls_layer)), answers_each_commit_(std::move(answers_each_commit)) {}

  bool is_open() const { return socket_.is_open(); }
  Status open_connection();
  // Fails if the receiver ends the open connection within `timeout`. With TLS 1.3, it refuses the client's certificate
  // only after the client's side of the handshake.
  Status wait_for_refusal(Duration timeout);
  void close_connection();
  // Succeeds only if the receiver accepts `control_id` within `timeout`. Starts no write from `write_deadline` on.
  // After any other outcome than an acknowledgement of that id, it aborts the connection, so that the kernel sends
  // nothing later. So does the end of the process.
  Status send_message(std::string_view message, const std::string& control_id, TimePoint write_deadline,
                      Duration timeout);
  // Whether a message has CA, but no acknowledgement of the receiver's application yet.
  bool expects_acknowledgement();
  // Closes the connection in order, after up to 10 s for those acknowledgements. Many receivers discard them at the end
  // of their input, so it half-closes first only if it may block a receiver that serves one connection at a time, and
  // that may never answer.
  void finish_connection();
  // Such a receiver still reads an aborted connection once that reaches the head of its queue. So no connection may be
  // used for as long as a response's timeout, or a newer message could pass the aborted one.
  bool has_expired() const { return std::chrono::steady_clock::now() >= open_time_ + kMaxConnectionAge; }
  // The negative acknowledgements of earlier messages that have arrived since the last call.
  std::vector<Acknowledgement> take_late_refusals() { return std::exchange(late_refusals_, {}); }
  // Makes the current transfer and all later ones fail. Does nothing while a message with CA may still be refused,
  // since it already counts as delivered.
  void cancel_transfers();

 private:
  // Calls `start_operation` with a completion handler, and waits for that. Closes the connection after an error.
  template <typename Start>
  std::error_code run_operation(TimePoint deadline, const Start& start_operation);
  // Absent if no frame is complete by `deadline`, and the read then continues.
  std::optional<Result<Acknowledgement>> receive_acknowledgement(TimePoint deadline);
  Result<Acknowledgement> exchange_frames(const std::string& request, const std::string& control_id,
                                          TimePoint write_deadline, TimePoint deadline);
  // Reads those that have arrived, without blocking.
  void poll_acknowledgements();
  void record_late_acknowledgement(const Acknowledgement& acknowledgement);

  const Peer& peer_;
  const std::shared_ptr<DcmTLSTransportLayer> tls_layer_;
  const std::shared_ptr<std::atomic<bool>> answers_each_commit_;
  bool is_half_closed_ = false;
  asio::io_context context_{1};
  const asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  asio::ip::tcp::socket socket_{context_};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream_;
  std::string received_bytes_;
  std::shared_ptr<std::optional<std::error_code>> read_result_;  // Null unless a read has started.
  bool has_acknowledgement_ = false;                             // On this connection.
  std::mutex commit_mutex_;              // Orders the changes of `committed_ids_` and cancel_transfers().
  std::set<std::string> committed_ids_;  // The control IDs with CA, but no acknowledgement of the application.
  std::vector<Acknowledgement> late_refusals_;
  TimePoint open_time_;
};

}  // namespace twinfer::gateway
