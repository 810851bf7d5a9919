#include "transport/model_store_link.h"

#include "wire/error_codec.h"

namespace twinfer::transport {
namespace {

// Holds the inventory of a full server.
constexpr size_t kMaxResponseBytes = size_t{64} << 20;
// The connect timeout is counted in these steps, so that any blockage uses only one of them.
constexpr Duration kConnectTimerInterval = std::chrono::milliseconds(50);

}  // namespace

ModelStoreLink::ModelStoreLink(EventLoop& loop, Network& network, const Endpoint& endpoint, Duration response_timeout,
                               Callback<void()> on_connected, Callback<void(Error)> on_failed)
    : loop_(loop), response_timeout_(response_timeout), on_failed_(std::move(on_failed)) {
  network.connect_to(
      endpoint, lifetime_.bind_callback([this, on_connected = std::move(on_connected)](auto connection) mutable {
        if (!connection.is_ok()) {
          fail_link(connection.get_error());
          return;
        }
        timer_.cancel_callbacks();
        connection_ = *std::move(connection);
        connection_->start_receiving({.max_header_bytes = kMaxResponseBytes, .max_payload_bytes = kMaxResponseBytes},
                                     {.on_message = [this](Message message) { handle_message(std::move(message)); },
                                      .on_closed = [this](Error error) { fail_link(std::move(error)); }});
        on_connected();
      }));
}

void ModelStoreLink::set_connect_timeout(Duration timeout) {
  loop_.post_after(kConnectTimerInterval, timer_.bind_callback([this, timeout] {
    timeout > kConnectTimerInterval ? set_connect_timeout(timeout - kConnectTimerInterval)
                                    : fail_link(make_error(ErrorCode::kDeadlineExceeded, "the handshake timed out"));
  }));
}

void ModelStoreLink::send_request(const wire::VendorRequest& request, Payload payload, ResponseCallback on_response) {
  connection_->send_message(request, std::move(payload));
  pending_.push_back(std::move(on_response));
  restart_timer();
}

bool ModelStoreLink::check_upload_progress() {
  const uint64_t byte_count = connection_->read_delivered_byte_count();
  if (std::exchange(delivered_byte_count_, byte_count) == byte_count) {
    return false;
  }
  restart_timer();
  return true;
}

void ModelStoreLink::handle_message(Message message) {
  const auto response = message.parse_header<wire::VendorResponse>();
  if (response.is_ok() && response->has_error()) {
    fail_link(decode_error(response->error()));
  } else if (!response.is_ok() || pending_.empty()) {
    fail_link(make_error(ErrorCode::kProtocolViolation, "the server sent a malformed or unrequested response"));
  } else {
    ResponseCallback on_response = std::move(pending_.front());
    pending_.pop_front();
    restart_timer();
    on_response(*response, std::move(message.payload));
  }
}

void ModelStoreLink::restart_timer() {
  timer_.cancel_callbacks();
  if (!pending_.empty()) {
    loop_.post_after(response_timeout_, timer_.bind_callback([this] {
      fail_link(make_error(ErrorCode::kDeadlineExceeded, "no response within {} s", to_seconds(response_timeout_)));
    }));
  }
}

void ModelStoreLink::fail_link(Error error) {
  connection_.reset();
  timer_.cancel_callbacks();
  lifetime_.cancel_callbacks();
  std::exchange(on_failed_, nullptr)(std::move(error));
}

}  // namespace twinfer::transport
