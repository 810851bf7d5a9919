// A connection to the partner whose receiver can change: the Connector reads its first message, and a PeerLink the
// rest.
#pragma once

#include <memory>

#include "pipeline/frame.h"
#include "transport/network.h"

namespace twinfer::server {

class PeerConnection {
 public:
  // Each method may destroy the connection.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void handle_message(PeerConnection& connection, transport::Message message) = 0;
    virtual void handle_close(PeerConnection& connection, const Error& error) = 0;
    virtual void handle_sent() {}
  };

  PeerConnection(std::unique_ptr<transport::Connection> connection, Receiver& receiver)
      : connection_(std::move(connection)), receiver_(&receiver) {
    connection_->start_receiving(
        {.max_header_bytes = size_t{1} << 20, .max_payload_bytes = pipeline::kMaxFramePayloadBytes},
        {.on_message = [this](transport::Message message) { receiver_->handle_message(*this, std::move(message)); },
         .on_closed = [this](const Error& error) { receiver_->handle_close(*this, error); },
         .on_sent = [this] { receiver_->handle_sent(); }});
  }
  PeerConnection(const PeerConnection&) = delete;
  PeerConnection& operator=(const PeerConnection&) = delete;

  void set_receiver(Receiver& receiver) { receiver_ = &receiver; }
  transport::Connection& get_transport() const { return *connection_; }

 private:
  std::unique_ptr<transport::Connection> connection_;
  Receiver* receiver_;
};

}  // namespace twinfer::server
