// The production servers and dealers of one run, and the disks that outlive their processes.
#pragma once

#include "dealer/dealer.h"
#include "identity/testing/fake_signature.h"
#include "model_store/testing/simulated_model_disk.h"
#include "server/server.h"
#include "simulation/process.h"
#include "simulation/scenario.h"

namespace twinfer::simulation {

// A ledger with a page cache. A successful append syncs everything that was written before.
class SimulatedLedger final : public ledger::Ledger {
 public:
  SimulatedLedger(WireChecker& checker, std::string server_name)
      : checker_(checker), server_name_(std::move(server_name)) {}

  Status append_records(const std::vector<ledger::LedgerRecord>& records) override;
  void buffer_seed_uses(const std::vector<ledger::SeedUse>& /*uses*/) override {}
  Result<std::vector<ledger::Watermark>> read_watermarks(std::optional<SessionId> previous_id,
                                                         size_t max_count) override {
    return contents.read_watermarks(previous_id, max_count);
  }
  Result<std::vector<ledger::LedgerRecord>> read_records(ledger::Watermark start, size_t max_record_count) override {
    return contents.read_records(start, max_record_count);
  }
  // Keeps at most `record_count` records, and none that is unsynced.
  void roll_back(size_t record_count);

  ledger::testing::MemoryLedger contents;
  bool has_failing_syncs = false;

 private:
  WireChecker& checker_;
  std::string server_name_;
  size_t synced_count_ = 0;
};

struct ServerProcess : Process {
  ServerProcess(Environment& environment, const config::NodeConfig& config, const Scenario& scenario)
      : Process(environment, config.identity),
        workers(loop, environment.generator, config.worker_thread_count, scenario.max_task_duration),
        ledger_executor(loop, environment.generator, 1, scenario.max_sync_duration),
        model_executor(loop, environment.generator, 1, scenario.max_sync_duration) {}
  ~ServerProcess() { network.stop_sending(); }

  RandomizedExecutor workers;
  RandomizedExecutor ledger_executor;
  RandomizedExecutor model_executor;
  prometheus::Registry metrics;
  std::unique_ptr<server::Server> server;
  std::shared_ptr<void> drain_token;  // Set from the start of a drain.
};

struct ServerNode {
  config::ServerConfig config;
  std::shared_ptr<SimulatedLedger> ledger;
  std::shared_ptr<model_store::testing::SimulatedModelDisk> model_disk;
  std::shared_ptr<model_store::testing::SimulatedModelDisk> failed_checks =
      std::make_shared<model_store::testing::SimulatedModelDisk>();
  std::shared_ptr<model_store::testing::SimulatedModelDisk> failed_check_copies =
      std::make_shared<model_store::testing::SimulatedModelDisk>();
  std::shared_ptr<usage::CounterStore> usage_store;  // Null without Scenario::counts_usage.
  std::map<std::string, std::string> model_backup;   // The files of an old disk.
  std::unique_ptr<ServerProcess> process;
  size_t peak_memory_bytes = 0;  // Of the processes that have ended.

  const std::string& get_name() const { return config.node.identity.name; }
  size_t get_peak_memory_bytes() const {
    return std::max(peak_memory_bytes, process == nullptr ? 0 : process->loop.memory.peak_bytes);
  }
};

struct DealerProcess : Process {
  DealerProcess(Environment& environment, const identity::Identity& identity, const Scenario& scenario)
      : Process(environment, identity),
        workers(loop, environment.generator, scenario.worker_thread_count, scenario.max_task_duration) {}

  RandomizedExecutor workers;
  std::unique_ptr<dealer::Dealer> dealer;
};

class Cluster {
 public:
  // Starts every node.
  Cluster(Environment& environment, const Scenario& scenario);

  // That of all servers. Server::set_cluster() applies a change.
  identity::testing::FakeSignatureVerifier& get_verifier() { return verifier_; }
  const config::ClusterConfig& get_config() const { return config_; }
  // By 2 * pair index + party index.
  std::vector<ServerNode>& get_servers() { return servers_; }
  DealerProcess* find_dealer(size_t index) { return dealers_[index].get(); }

  // A start does nothing to a running node.
  void start_server(size_t index);
  void kill_server(size_t index, DiskLoss disk_loss);
  void start_dealer(size_t index);
  void kill_dealer(size_t index) { dealers_[index].reset(); }
  // Applies from each dealer's next start.
  void set_dealer_memory_limit(size_t byte_count) { dealer_memory_limit_bytes_ = byte_count; }

 private:
  Environment& environment_;
  const Scenario& scenario_;
  identity::testing::FakeSignatureVerifier verifier_;
  config::ClusterConfig config_;
  std::vector<ServerNode> servers_;
  std::vector<std::unique_ptr<DealerProcess>> dealers_;
  size_t dealer_memory_limit_bytes_ = config::DealerConfig().node.memory_limit_bytes;
};

}  // namespace twinfer::simulation
