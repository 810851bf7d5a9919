#include "simulation/cluster.h"

#include "server/testing/pair_harness.h"

namespace twinfer::simulation {

using server::testing::configure_node;
using server::testing::create_endpoint;

Status SimulatedLedger::append_records(const std::vector<ledger::LedgerRecord>& records) {
  Status status = contents.append_records(records);
  if (!status.is_ok()) {
    if (status.get_error().code != ErrorCode::kIoFailure) {
      checker_.report_violation(promise::kSingleUse, server_name_ + ": " + status.get_error().message);
    }
    return status;
  }
  if (has_failing_syncs) {
    return make_error(ErrorCode::kIoFailure, "the simulated sync failed");
  }
  for (; synced_count_ < contents.get_log().size(); ++synced_count_) {
    checker_.observe_synced_record(server_name_, contents.get_log()[synced_count_]);
  }
  return {};
}

void SimulatedLedger::roll_back(size_t record_count) {
  synced_count_ = std::min(synced_count_, record_count);
  contents.truncate_log(synced_count_);
}

Cluster::Cluster(Environment& environment, const Scenario& scenario)
    : environment_(environment),
      scenario_(scenario),
      servers_(2 * scenario.pair_count),
      dealers_(scenario.dealer_count) {
  config_.link = scenario.planned_link;
  environment.internet.set_default_conditions(scenario.other_links);
  environment.checker.set_scans_per_weight_mask(scenario.server.scans_per_weight_mask);
  for (uint32_t pair_id = 0; pair_id < scenario.pair_count; ++pair_id) {
    const std::array names = {fmt::format("pair{}-party0", pair_id), fmt::format("pair{}-party1", pair_id)};
    config_.pairs.push_back({.id = pair_id,
                             .servers = {create_endpoint(identity::Role::kServer, "operator0", names[0]),
                                         create_endpoint(identity::Role::kServer, "operator1", names[1])}});
    environment.internet.set_link_conditions(names[0], names[1], scenario.peer_link);
  }
  for (size_t index = 0; index < dealers_.size(); ++index) {
    config_.dealers.push_back(
        {.endpoint = create_endpoint(identity::Role::kDealer, "dealers", fmt::format("dealer{}", index)),
         .region = static_cast<Party>((index + scenario.seed) % 2)});
  }
  for (size_t index = 0; index < dealers_.size(); ++index) {
    start_dealer(index);
  }
  for (size_t index = 0; index < servers_.size(); ++index) {
    const auto& endpoints = config_.pairs[index / 2].servers;
    ServerNode& node = servers_[index];
    node.config = scenario.server;
    node.config.node.worker_thread_count = scenario.worker_thread_count;
    node.config.link_rate_mbit_s = scenario.peer_link.bandwidth_mbit_s;
    configure_node(node.config.node, endpoints[index % 2], config_);
    node.config.location = {.pair_index = index / 2, .party = static_cast<Party>(index % 2)};
    node.ledger = std::make_shared<SimulatedLedger>(environment.checker, node.get_name());
    node.model_disk = std::make_shared<model_store::testing::SimulatedModelDisk>();
    node.usage_store = scenario.counts_usage ? *usage::CounterStore::create_temporary() : nullptr;
    WireChecker::ServerState& state = environment.checker.get_server(node.get_name());
    state.partner_name = endpoints[1 - index % 2].identity.name;
    state.ledger = &node.ledger->contents;
    start_server(index);
  }
}

void Cluster::start_server(size_t index) {
  ServerNode& node = servers_[index];
  if (node.process != nullptr) {
    return;
  }
  node.process = std::make_unique<ServerProcess>(environment_, node.config.node, scenario_);
  ServerProcess& process = *node.process;
  process.server = *server::Server::start_server(
      node.config, {.loop = process.loop,
                    .workers = process.workers,
                    .ledger_executor = process.ledger_executor,
                    .model_executor = process.model_executor,
                    .usage_executor = process.model_executor,
                    .random = process.random,
                    .network = process.network,
                    .verifier = verifier_,
                    .metrics = process.metrics,
                    .ledger = node.ledger,
                    .model_disk = node.model_disk,
                    .failed_check_directory = node.failed_checks,
                    .failed_check_copy_directory = node.failed_check_copies,
                    .generation_parameters = server::testing::get_test_generation_parameters(),
                    .usage_store = node.usage_store,
                    .planner = &process.model_executor});
}

void Cluster::kill_server(size_t index, DiskLoss disk_loss) {
  ServerNode& node = servers_[index];
  node.peak_memory_bytes = node.get_peak_memory_bytes();
  node.process.reset();
  if (disk_loss == DiskLoss::kNone) {
    return;
  }
  size_t record_count = node.ledger->contents.get_log().size();
  if (disk_loss == DiskLoss::kOldDisk) {
    record_count = environment_.generator.draw_index(record_count + 1);
    node.model_disk->durable_files = node.model_backup;
  } else if (disk_loss == DiskLoss::kEmptyDisk) {
    record_count = 0;
    node.model_disk->durable_files.clear();
    node.failed_checks->durable_files.clear();
    node.failed_check_copies->durable_files.clear();
  }
  if (disk_loss != DiskLoss::kUnsyncedWrites && node.usage_store != nullptr) {
    node.usage_store = *usage::CounterStore::create_temporary();  // A backup has no usage file.
  }
  node.ledger->roll_back(record_count);
  node.model_disk->lose_power();
  node.failed_checks->lose_power();
  node.failed_check_copies->lose_power();
}

void Cluster::start_dealer(size_t index) {
  if (dealers_[index] != nullptr) {
    return;
  }
  const config::DealerEntry& entry = config_.dealers[index];
  config::DealerConfig config{.region = entry.region,
                              .supply_limit_bundles_per_s = scenario_.dealer_supply_bundles_per_s};
  configure_node(config.node, entry.endpoint, config_);
  config.node.memory_limit_bytes = dealer_memory_limit_bytes_;
  dealers_[index] = std::make_unique<DealerProcess>(environment_, entry.endpoint.identity, scenario_);
  DealerProcess& process = *dealers_[index];
  process.dealer = std::make_unique<dealer::Dealer>(std::move(config), process.loop, process.workers, process.workers,
                                                    process.network, process.random);
  TWINFER_CHECK(process.dealer->start_listening().is_ok());
}

}  // namespace twinfer::simulation
