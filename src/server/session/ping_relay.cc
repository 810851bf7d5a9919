#include "server/session/ping_relay.h"

#include "admission/parameters.h"
#include "wire/protocol_versions.h"

namespace twinfer::server {

void PingRelay::start_pings() {
  if (!send_time_ && link_.get_protocol_version() >= wire::kFirstPeerVersionWithPings) {
    send_ping();
  }
}

Status PingRelay::handle_ping() {
  if (std::exchange(holds_ping_, true)) {
    return make_error(ErrorCode::kProtocolViolation, "the partner sent a ping out of turn");
  }
  const TimePoint due_time = server_.is_leader() ? *send_time_ + admission::kMinPingInterval : TimePoint();
  submission_time_ = server_.loop.get_time();
  server_.workers.submit(kTaskPriority, [&loop = server_.loop, due_time, send = lifetime_.bind_callback([this] {
                           send_ping();
                         })] { loop.post_after(std::max(due_time - loop.get_time(), Duration::zero()), send); });
  return {};
}

void PingRelay::send_ping() {
  on_send_();
  holds_ping_ = false;
  submission_time_.reset();
  send_time_ = server_.loop.get_time();
  wire::PeerMessage message;
  message.set_ping(true);
  link_.send_control_message(message);
}

}  // namespace twinfer::server
