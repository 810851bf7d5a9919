// Keeps a copy of this server's ledger on the next server of its operator, so that a pair that loses both disks gets
// its records back. It also holds the previous server's copy.
//
// Each round is a LedgerCatchUp between the ledger and its copy, whose messages travel in requests and responses.
// While the next server is unreachable, the first reachable one after it is the holder. The holder also changes with
// the cluster file, so each process has one round with every other server that has a copy.
#pragma once

#include <map>
#include <set>

#include "config/node_config.h"
#include "server/session/ledger_catch_up.h"
#include "transport/model_store_link.h"

namespace twinfer::server {

struct LedgerCopyStorage {
  Executor* executor = nullptr;  // Its tasks block on the copies. Without it, as in simulations, there are none.
  std::function<Result<std::unique_ptr<ledger::Ledger>>(const std::string& server_name)> open_copy;
  std::set<std::string> stored_names;  // Of the servers whose copies existed at the start.
};

// Used on the server's event loop. The references outlive it.
class LedgerReplicator {
 public:
  struct Callbacks {
    // The first round waits for this, since the partner's copy is the faster and the later one.
    Callback<bool()> has_partners_records;
    // The ledger has got records that the partner may lack.
    Callback<void()> on_restored;
  };

  LedgerReplicator(EventLoop& loop, transport::Network& network, const config::ServerConfig& config,
                   ledger::LedgerWriter& ledger_writer, LedgerCopyStorage storage, Callbacks callbacks);

  // For the server whose copy this one holds.
  Result<wire::LedgerExchange> answer_exchange(const wire::LedgerExchange& request);

 private:
  // One side of a round.
  class Exchange {
   public:
    explicit Exchange(ledger::LedgerWriter& ledger_writer);

    // Returns the messages since the last call.
    Result<wire::LedgerExchange> exchange_messages(const wire::LedgerExchange& received);
    bool has_received_records() const { return catch_up_.has_received_records(); }

   private:
    wire::LedgerExchange outgoing_;
    Status status_;
    LedgerCatchUp catch_up_;
  };
  struct Copy {
    std::optional<ledger::LedgerWriter> writer;  // Empty while the file is being opened.
    std::optional<Exchange> exchange;
  };
  struct Round {
    std::string server_name;
    bool is_with_holder = false;
    std::unique_ptr<transport::ModelStoreLink> link;
    std::optional<Exchange> exchange;
    Lifetime lifetime;
  };

  // In the order in which they are tried as the holder.
  std::vector<const config::Endpoint*> list_other_servers() const;
  void start_due_round();
  void start_round(const config::Endpoint& server, bool is_holder);
  void send_request(const wire::LedgerExchange& request);
  void handle_response(const wire::LedgerExchange& response);
  void schedule_holder_round(bool was_connected);
  void finish_round(const Status& status);
  void open_copy(const std::string& server_name);

  EventLoop& loop_;
  transport::Network& network_;
  const config::ServerConfig& config_;
  ledger::LedgerWriter& ledger_writer_;
  const LedgerCopyStorage storage_;
  Callbacks callbacks_;
  bool has_partners_records_ = false;
  TimePoint holder_round_time_;
  size_t holder_index_ = 0;  // Into list_other_servers(), for the next round with a holder.
  TimePoint next_server_contact_time_;
  std::set<std::string> visited_names_;
  size_t visit_count_ = 0;
  std::unique_ptr<Round> round_;
  std::map<std::string, Copy> copies_;  // By server name.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
