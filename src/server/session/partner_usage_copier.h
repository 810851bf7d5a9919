// Copies the partner's usage counters during a session, and gives it this server's. No scan waits for it.
#pragma once

#include "server/session/peer_link.h"
#include "server/usage_recorder.h"

namespace twinfer::server {

// The references outlive it.
class PartnerUsageCopier {
 public:
  PartnerUsageCopier(UsageRecorder& recorder, PeerLink& link, std::string partner_name);

  // For `usage_cursor` and `usage_changes`. Each side has one open request at a time.
  Status handle_message(const wire::PeerMessage& message);

 private:
  void request_changes();

  UsageRecorder& recorder_;
  PeerLink& link_;
  const std::string partner_name_;
  bool is_reading_ = false;
  bool expects_changes_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
