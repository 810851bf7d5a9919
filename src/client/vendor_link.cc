#include "client/vendor_link.h"

namespace twinfer::client {
namespace {

// Holds the inventory of a full server.
constexpr size_t kMaxResponseBytes = size_t{16} << 20;

}  // namespace

VendorLink::VendorLink(EventLoop& loop, transport::Network& network, const transport::Endpoint& endpoint,
                       Callback<void()> on_connected, Callback<void(Error)> on_failed)
    : loop_(loop), on_failed_(std::move(on_failed)) {
  network.connect_to(endpoint, lifetime_.bind_callback([this, on_connected =
                                                                  std::move(on_connected)](auto connection) mutable {
    if (!connection.is_ok()) {
      fail_link(connection.get_error());
      return;
    }
    connection_ = *std::move(connection);
    connection_->start_receiving({.max_header_bytes = kMaxResponseBytes},
                                 {.on_message = [this](const transport::Message& message) { handle_message(message); },
                                  .on_closed = [this](Error error) { fail_link(std::move(error)); }});
    on_connected();
  }));
}

void VendorLink::send_request(const wire::VendorRequest& request, transport::Payload payload,
                              ResponseCallback on_response) {
  connection_->send_message(request, std::move(payload));
  pending_.push_back(std::move(on_response));
  restart_timer();
}

void VendorLink::handle_message(const transport::Message& message) {
  const auto response = message.parse_header<wire::VendorResponse>();
  if (response.is_ok() && response->has_error()) {
    fail_link({static_cast<ErrorCode>(response->error().code()), response->error().message()});
  } else if (!response.is_ok() || pending_.empty()) {
    fail_link(make_error(ErrorCode::kProtocolViolation, "the server sent a malformed or unrequested response"));
  } else {
    ResponseCallback on_response = std::move(pending_.front());
    pending_.pop_front();
    restart_timer();
    on_response(*response);
  }
}

void VendorLink::restart_timer() {
  timer_.cancel_callbacks();
  if (!pending_.empty()) {
    loop_.post_after(kResponseTimeout, timer_.bind_callback([this] {
      fail_link(make_error(ErrorCode::kDeadlineExceeded, "no response within {} s", to_seconds(kResponseTimeout)));
    }));
  }
}

void VendorLink::fail_link(Error error) {
  connection_.reset();
  timer_.cancel_callbacks();
  std::exchange(on_failed_, nullptr)(std::move(error));
}

}  // namespace twinfer::client
