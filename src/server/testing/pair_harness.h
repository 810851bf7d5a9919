// A pair of production servers and their dealers, on one simulated loop and network.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "dealer/dealer.h"
#include "identity/testing/fake_signature.h"
#include "ledger/testing/memory_ledger.h"
#include "model_store/testing/simulated_model_disk.h"
#include "server/server.h"
#include "server/testing/pausable_event_loop.h"
#include "transport/testing/simulated_network.h"

namespace twinfer::server::testing {

using ledger::testing::MemoryLedger;

// The node's host is its name.
config::Endpoint create_endpoint(identity::Role role, const std::string& organisation, const std::string& name);
void configure_node(config::NodeConfig& node, const config::Endpoint& endpoint, const config::ClusterConfig& cluster);
// Small and insecure.
supply::GenerationParameters get_test_generation_parameters();

struct HarnessOptions {
  uint64_t seed = 1;
  size_t dealer_count = 2;  // In alternating regions. With 0, the pair generates its bundles.
  double dealer_supply_bundles_per_s = 0;
  transport::testing::LinkConditions peer_link = {.delay = std::chrono::milliseconds(15),
                                                  .jitter = std::chrono::milliseconds(2)};
  // Called at each start of a server.
  std::function<void(config::ServerConfig&)> configure_server = [](config::ServerConfig& /*config*/) {};
};

// The parts of a simulated process that die with it.
struct SimulatedProcess {
  SimulatedProcess(EventLoop& simulation_loop, transport::testing::SimulatedInternet& internet,
                   const config::Endpoint& endpoint)
      : loop(simulation_loop),
        workers(loop),
        network(internet.create_network(endpoint.address.host, endpoint.identity, loop)) {}

  PausableEventLoop loop;
  twinfer::testing::SimulatedExecutor workers;
  std::unique_ptr<transport::Network> network;
};

struct ServerProcess : SimulatedProcess {
  using SimulatedProcess::SimulatedProcess;

  PausableEventLoop ledger_disk{static_cast<EventLoop&>(loop)};
  twinfer::testing::SimulatedExecutor ledger_executor{ledger_disk, std::chrono::milliseconds(2)};
  twinfer::testing::SimulatedExecutor model_executor{loop};
  prometheus::Registry metrics;
  std::unique_ptr<Server> server;
};

struct DealerProcess : SimulatedProcess {
  using SimulatedProcess::SimulatedProcess;

  std::unique_ptr<dealer::Dealer> dealer;
};

// Starts every node. A node's host is its name.
class PairHarness {
 public:
  explicit PairHarness(HarnessOptions options = {});

  twinfer::testing::SimulatedEventLoop& get_loop() { return loop_; }
  transport::testing::SimulatedInternet& get_internet() { return internet_; }
  RandomSource& get_random() { return random_; }
  const config::ClusterConfig& get_cluster() const { return cluster_; }
  const config::Endpoint& get_endpoint(Party party) const { return cluster_.pairs[0].servers[get_party_index(party)]; }

  // A start replaces the running process, as after a crash. The ledger and the published models stay.
  void start_server(Party party);
  void kill_server(Party party) { servers_[get_party_index(party)].reset(); }
  ServerProcess& get_process(Party party) { return *servers_[get_party_index(party)]; }
  Server& get_server(Party party) { return *get_process(party).server; }
  MemoryLedger& get_ledger(Party party) { return *ledgers_[get_party_index(party)]; }

  model_store::testing::SimulatedModelDisk& get_model_disk(Party party) {
    return *model_disks_[get_party_index(party)];
  }
  model_store::testing::SimulatedModelDisk& get_failed_check_directory(Party party) {
    return *failed_check_directories_[get_party_index(party)];
  }

  void start_dealer(size_t index);
  void kill_dealer(size_t index) { dealers_[index].reset(); }
  DealerProcess& get_dealer(size_t index) { return *dealers_[index]; }

  // Puts a fresh sharing of `model` into both catalogs, and activates it.
  ModelVersionId publish_model(const model::CompiledModel& model);

  bool is_ready() const;
  bool wait_until_ready(Duration timeout = std::chrono::seconds(10));
  // The leader's ready bundles, of all versions.
  size_t get_pool_bundle_count();

 private:
  struct PublishedShare {
    std::shared_ptr<const model_store::StoredModel> model;
    std::string file;
  };

  void fill_catalog(Party party);

  HarnessOptions options_;
  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SeededRandom random_;
  transport::testing::SimulatedInternet internet_;
  identity::testing::FakeSignatureVerifier verifier_;
  config::ClusterConfig cluster_;
  std::array<std::vector<PublishedShare>, 2> shares_;
  std::array<std::shared_ptr<model_store::testing::SimulatedModelDisk>, 2> model_disks_;
  std::array<std::shared_ptr<MemoryLedger>, 2> ledgers_;
  std::array<std::shared_ptr<model_store::testing::SimulatedModelDisk>, 2> failed_check_directories_{
      std::make_shared<model_store::testing::SimulatedModelDisk>(),
      std::make_shared<model_store::testing::SimulatedModelDisk>()};
  std::vector<std::unique_ptr<DealerProcess>> dealers_;
  std::array<std::unique_ptr<ServerProcess>, 2> servers_;
};

}  // namespace twinfer::server::testing
