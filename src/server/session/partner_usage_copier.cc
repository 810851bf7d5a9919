#include "server/session/partner_usage_copier.h"

#include "wire/protocol_versions.h"

namespace twinfer::server {

PartnerUsageCopier::PartnerUsageCopier(UsageRecorder& recorder, PeerLink& link, std::string partner_name)
    : recorder_(recorder), link_(link), partner_name_(std::move(partner_name)) {
  if (recorder_.has_store() && link_.get_protocol_version() >= wire::kFirstPeerVersionWithUsageCopies) {
    request_changes();
  }
}

void PartnerUsageCopier::request_changes() {
  wire::PeerMessage message;
  *message.mutable_usage_cursor() = recorder_.get_cursor(partner_name_);
  expects_changes_ = true;
  link_.send_control_message(message);
}

Status PartnerUsageCopier::handle_message(const wire::PeerMessage& message) {
  if (message.has_usage_changes() && std::exchange(expects_changes_, false)) {
    recorder_.merge_changes(partner_name_, message.usage_changes(),
                            lifetime_.bind_callback([this] { request_changes(); }));
    return {};
  }
  if (message.has_usage_cursor() && !std::exchange(is_reading_, true)) {
    recorder_.read_changes(message.usage_cursor(), lifetime_.bind_callback([this](wire::UsageChanges changes) {
      wire::PeerMessage response;
      *response.mutable_usage_changes() = std::move(changes);
      is_reading_ = false;
      link_.send_control_message(response);
    }));
    return {};
  }
  return make_error(ErrorCode::kProtocolViolation, "the partner sent a usage message of kind {} out of order",
                    static_cast<int>(message.kind_case()));
}

}  // namespace twinfer::server
