// A vendor's connection to one server: requests and their responses, in order, with a timeout.
#pragma once

#include <deque>
#include <memory>

#include "publish.pb.h"
#include "transport/network.h"

namespace twinfer::client {

class VendorLink {
 public:
  static constexpr Duration kResponseTimeout = std::chrono::seconds(60);
  using ResponseCallback = Callback<void(const wire::VendorResponse&)>;

  // `on_failed` is called at most once, for a failed connection, a timeout or an error response, and is the last
  // callback. Any callback may destroy the link.
  VendorLink(EventLoop& loop, transport::Network& network, const transport::Endpoint& endpoint,
             Callback<void()> on_connected, Callback<void(Error)> on_failed);

  // Requires on_connected.
  void send_request(const wire::VendorRequest& request, transport::Payload payload, ResponseCallback on_response);
  size_t get_pending_count() const { return pending_.size(); }

 private:
  void handle_message(const transport::Message& message);
  void restart_timer();
  void fail_link(Error error);

  EventLoop& loop_;
  Callback<void(Error)> on_failed_;
  std::unique_ptr<transport::Connection> connection_;
  std::deque<ResponseCallback> pending_;
  Lifetime timer_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
