// Keeps copies of the partner's failed OT checks on other servers of this operator, so that an empty, old or failing
// disk gives the partner no further guesses. It also stores the copies of those servers.
//
// A check only moves from failed to cleared, so the copies merge in any order. Deleting its file in `failed_checks`
// clears it.
#pragma once

#include <list>
#include <map>

#include "config/node_config.h"
#include "server/failed_check_log.h"
#include "transport/model_store_link.h"

namespace twinfer::server {

// By session id and partner name: whether the operator has cleared the check.
using FailedCheckStates = std::map<std::pair<SessionId, std::string>, bool>;

// Used on the server's event loop. The references outlive it.
class FailedCheckReplicator {
 public:
  // Tasks on `executor`, which must be that of `log`, block on both directories.
  FailedCheckReplicator(EventLoop& loop, Executor& executor, transport::Network& network,
                        const config::ServerConfig& config, FailedCheckLog& log,
                        std::shared_ptr<model_store::ModelDisk> copy_directory);

  // Stores another server's checks, and passes on all that this server has.
  void exchange_checks(const wire::FailedChecks& checks, Callback<void(wire::FailedChecks)> on_done);

 private:
  const std::string& get_partner_name() const;
  std::vector<const config::Endpoint*> list_holders() const;
  bool has_own_check(bool is_cleared) const;
  void merge_checks(const wire::FailedChecks& checks);
  wire::FailedChecks encode_checks() const;
  // Merges `states_` with both directories.
  void synchronize_directories(Callback<void(const Status&)> on_done);
  // Exchanges the checks with each holder. Replaces a running round.
  void start_round();
  void start_exchange(const config::Endpoint& holder);
  // Follows a round. Repeats while the partner has a check, to notice its clearing.
  void poll_directories(int remaining_poll_count);

  EventLoop& loop_;
  Executor& executor_;
  transport::Network& network_;
  const config::ServerConfig& config_;
  FailedCheckLog& log_;
  const std::shared_ptr<model_store::ModelDisk> copy_directory_;
  FailedCheckStates states_;
  std::list<std::unique_ptr<transport::ModelStoreLink>> exchanges_;
  Lifetime round_lifetime_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
