// A connection to one server's model store (proto/publish.proto): requests and their responses, in order, with a
// timeout.
#pragma once

#include <deque>
#include <memory>

#include "publish.pb.h"
#include "transport/network.h"

namespace twinfer::transport {

class ModelStoreLink {
 public:
  using ResponseCallback = Callback<void(const wire::VendorResponse&, Buffer payload)>;

  // `on_failed` is called at most once, for a failed connection, a timeout or an error response, and is the last
  // callback. Any callback may destroy the link.
  ModelStoreLink(EventLoop& loop, Network& network, const Endpoint& endpoint, Duration response_timeout,
                 Callback<void()> on_connected, Callback<void(Error)> on_failed);

  // Fails the link unless it connects within `timeout`. A blocked event loop or a pause uses little of that time.
  void set_connect_timeout(Duration timeout);
  // Requires on_connected.
  std::string get_peer_authority_key() const { return connection_->get_peer_authority_key(); }
  // Requires on_connected.
  void send_request(const wire::VendorRequest& request, Payload payload, ResponseCallback on_response);
  // Returns whether bytes have reached the server since the last call, and then restarts the timeout. Requires
  // on_connected.
  bool check_upload_progress();
  size_t get_pending_count() const { return pending_.size(); }

 private:
  void handle_message(Message message);
  void restart_timer();
  void fail_link(Error error);

  EventLoop& loop_;
  Duration response_timeout_;
  Callback<void(Error)> on_failed_;
  std::unique_ptr<Connection> connection_;
  std::deque<ResponseCallback> pending_;
  uint64_t delivered_byte_count_ = 0;
  Lifetime timer_;
  Lifetime lifetime_;
};

}  // namespace twinfer::transport
