// Copies the shares, lifecycle records and ballots that this server lacks from the other servers of its own operator.
#pragma once

#include <deque>
#include <memory>
#include <set>

#include "config/node_config.h"
#include "model_store/store.h"
#include "transport/model_store_link.h"

namespace twinfer::model_store {

// Each round asks one random server, so the cost does not grow with the fleet, and a change reaches n servers in about
// log(n) rounds. Before the first round, and before the server answers hospitals, it takes the records of several
// servers at once, since any one of them may have been down too. It awaits each one that completes the handshake
// until the link's timeout. Since its disk may be old or empty, it votes only after it has copied the records and
// ballots of one server that votes, or of all other servers of its operator. Used on the server's event loop.
class ModelReplicator {
 public:
  // The references outlive the replicator. Each round reads the current cluster from `config`.
  ModelReplicator(EventLoop& loop, transport::Network& network, RandomSource& random, const config::NodeConfig& config,
                  ModelStore& store);

  // `listener` gets each inventory that a round has fetched.
  void set_inventory_listener(Callback<void(const wire::ModelInventory&)> listener) {
    on_inventory_ = std::move(listener);
  }

 private:
  struct Round {
    std::string source_name;
    std::unique_ptr<transport::ModelStoreLink> link;
    std::deque<std::pair<wire::SignedRecord, RecordSource>> missing_records;
    wire::ModelInventory offered;
    // Of the share that is being copied.
    ModelVersionId version_id;
    size_t byte_count = 0;
    size_t requested_byte_count = 0;
    size_t pending_chunk_count = 0;
    Lifetime lifetime;
  };

  // Of a complete copy, by the memory check.
  struct Refusal {
    TimePoint time;
    std::set<std::string> stored_version_ids;
  };

  struct CatchUp {
    std::map<size_t, std::unique_ptr<transport::ModelStoreLink>> links;  // Those that have not answered.
    std::set<std::string> seen_records;
    wire::ModelInventory offered;        // Only the names, the registers and whether any source has caught up.
    std::set<std::string> source_names;  // Those that have answered.
  };

  std::vector<const config::Endpoint*> list_sources() const;
  std::vector<const config::Endpoint*> list_uncopied_sources() const;
  // Repeats until the server votes.
  void start_catch_up();
  void request_records(size_t link_index, const config::Endpoint& source);
  void finish_catch_up();
  void copy_registers(const wire::ModelInventory& offered, std::set<std::string> source_names);
  void schedule_round(Duration mean_delay);
  void start_round();
  void fail_round(const Error& error);
  void compare_inventories(const wire::ModelInventory& own, const wire::ModelInventory& offered);
  void copy_next_item();
  std::set<std::string> list_stored_version_ids() const;
  // Forgets each refusal that is old, or since which a stored version has been deleted.
  void expire_refusals();
  void copy_next_share();
  void copy_share(const std::string& model_name, ModelVersionId version_id, size_t byte_count);
  void request_chunks();
  void store_chunk(size_t offset, Buffer chunk);
  void finish_share();

  EventLoop& loop_;
  transport::Network& network_;
  RandomSource& random_;
  const config::NodeConfig& config_;
  ModelStore& store_;
  Callback<void(const wire::ModelInventory&)> on_inventory_ = [](const wire::ModelInventory& /*inventory*/) {};
  std::unique_ptr<CatchUp> catch_up_;
  size_t catch_up_count_ = 0;
  std::set<std::string> copied_source_names_;  // Since the start: the servers whose ballots are copied.
  std::unique_ptr<Round> round_;
  std::map<ModelVersionId, size_t> failure_counts_;  // Of the copies that have not succeeded.
  std::map<ModelVersionId, Refusal> refusals_;
  Lifetime lifetime_;
};

}  // namespace twinfer::model_store
