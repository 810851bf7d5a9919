// One request of a vendor's command to all servers in parallel, and the rules that count the responses.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "client/model_listing.h"
#include "config/cluster_config.h"
#include "transport/model_store_link.h"

namespace twinfer::client {

// kUnavailable, with the first few failures of `report`.
Error describe_failures(std::string summary, const ServerReport& report);

// More than half. Two majorities of whole pairs then share two servers, so one lost disk is harmless.
bool is_majority(size_t count, size_t server_count);

// Used on `loop`, one call at a time. The servers keep their state until the next call.
class QuorumCall {
 public:
  struct Server : ServerInventory {
    size_t index = 0;  // 2 * pair + party.
    config::Endpoint endpoint;
    std::unique_ptr<transport::ModelStoreLink> link;  // Null once the server is finished.
    std::unique_ptr<Lifetime> timer;                  // Ends with `link`.
    int attempt_count = 0;
    bool was_connected = false;
    bool has_succeeded = false;
  };

  QuorumCall(EventLoop& loop, transport::Network& network, const std::vector<config::PairEntry>& pairs);

  // Calls `start` for each connection, and reconnects after a transient failure. Calls `on_done` when all servers are
  // finished. A server for which `is_skipped` returns true counts as a success.
  void call_servers(std::function<void(Server&)> start, Callback<void(ServerReport)> on_done,
                    const std::function<bool(const Server&)>& is_skipped = nullptr);
  void finish_server(Server& server, const Status& status);
  void finish_open_servers(const Status& status = {});

  const std::vector<Server>& get_servers() const { return servers_; }
  std::vector<Server>& get_servers() { return servers_; }
  std::vector<ServerInventory> list_inventories() const { return {servers_.begin(), servers_.end()}; }
  std::set<std::string> list_successful_names() const;
  bool has_majority() const;
  // Fails unless two servers of each operator have succeeded, or its only one. That one is not needed if two servers of
  // its partner's operator and two of its party have.
  Status check_copies(const ServerReport& report) const;

 private:
  void connect_server(Server& server);

  EventLoop& loop_;
  transport::Network& network_;
  std::vector<Server> servers_;
  std::function<void(Server&)> start_server_;
  Callback<void(ServerReport)> on_servers_done_;
  ServerReport report_;
  Lifetime lifetime_;
};

inline constexpr size_t kMinCopiesPerOperator = 2;

}  // namespace twinfer::client
