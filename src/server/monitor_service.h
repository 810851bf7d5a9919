// Answers a monitor's MonitorRequest (proto/fleet.proto). The monitors of a server operator, and of an organisation
// without another role, see everything. A hospital's see that hospital, and a vendor's the usage of its own models.
#pragma once

#include "server/client_service.h"

namespace twinfer::server {

class MonitorService {
 public:
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);
  static constexpr size_t kMaxConnectionsPerOrganisation = 16;
  static constexpr size_t kMaxUnreadBytes = size_t{512} << 10;

  MonitorService(const ServerContext& server, const ClientService& clients, UsageRecorder& usage)
      : server_(server), clients_(clients), usage_(usage) {}

  // `connection` is from a monitor, and has carried the NodeStatus.
  void accept_connection(std::unique_ptr<transport::Connection> connection);

 private:
  struct Monitor {
    std::unique_ptr<transport::Connection> connection;
    Lifetime pending_callbacks;  // The idle timer, or the completion of a read.
  };

  void handle_message(uint64_t monitor_id, const transport::Message& message);
  void send_usage(uint64_t monitor_id, const Result<wire::UsagePage>& page);
  void await_request(uint64_t monitor_id);
  bool sees_all_hospitals(const std::string& organisation) const;
  bool is_visible(uint64_t monitor_id, const std::string& hospital_name, const std::string& vendor_name = {}) const;

  const ServerContext& server_;
  const ClientService& clients_;
  UsageRecorder& usage_;
  std::map<uint64_t, Monitor> monitors_;
  uint64_t next_monitor_id_ = 0;
};

}  // namespace twinfer::server
