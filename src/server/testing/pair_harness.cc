#include "server/testing/pair_harness.h"

#include "server/model_admission.h"

#include "lattice/testing/parameters.h"
#include "ot/testing/parameters.h"

namespace twinfer::server::testing {

config::Endpoint create_endpoint(identity::Role role, const std::string& organisation, const std::string& name) {
  return {.address = {.host = name, .port = 7000}, .identity = {role, organisation, name}};
}

void configure_node(config::NodeConfig& node, const config::Endpoint& endpoint, const config::ClusterConfig& cluster) {
  node.identity = endpoint.identity;
  node.listen_address = endpoint.address;
  node.cluster = cluster;
}

supply::GenerationParameters get_test_generation_parameters() {
  return {&ot::testing::get_test_parameters(), &lattice::testing::kSmallParameters};
}

PairHarness::PairHarness(HarnessOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      internet_(loop_, options_.seed),
      ledgers_{std::make_shared<MemoryLedger>(), std::make_shared<MemoryLedger>()},
      dealers_(options_.dealer_count) {
  cluster_.pairs.push_back({.id = 0,
                            .servers = {create_endpoint(identity::Role::kServer, "operator0", "leader"),
                                        create_endpoint(identity::Role::kServer, "operator1", "follower")}});
  internet_.set_link_conditions("leader", "follower", options_.peer_link);
  for (size_t index = 0; index < dealers_.size(); ++index) {
    cluster_.dealers.push_back(
        {.endpoint = create_endpoint(identity::Role::kDealer, "dealers", fmt::format("dealer{}", index)),
         .region = static_cast<Party>(index % 2)});
  }
  for (size_t index = 0; index < dealers_.size(); ++index) {
    start_dealer(index);
  }
  start_server(Party::kFollower);
  start_server(Party::kLeader);
}

void PairHarness::start_server(Party party) {
  const size_t index = get_party_index(party);
  config::ServerConfig config;
  configure_node(config.node, get_endpoint(party), cluster_);
  config.location = {.pair_index = 0, .party = party};
  options_.configure_server(config);

  kill_server(party);
  servers_[index] = std::make_unique<ServerProcess>(loop_, internet_, get_endpoint(party));
  ServerProcess& process = *servers_[index];
  model_disks_[index] = std::make_shared<model_store::testing::SimulatedModelDisk>();
  process.server = *Server::start_server(
      std::move(config), {.loop = process.loop,
                          .workers = process.workers,
                          .ledger_executor = process.ledger_executor,
                          .model_executor = process.model_executor,
                          .usage_executor = process.model_executor,
                          .random = random_,
                          .network = *process.network,
                          .verifier = verifier_,
                          .metrics = process.metrics,
                          .ledger = ledgers_[index],
                          .model_disk = model_disks_[index],
                          .failed_check_directory = failed_check_directories_[index],
                          .failed_check_copy_directory = std::make_shared<model_store::testing::SimulatedModelDisk>(),
                          .generation_parameters = get_test_generation_parameters()});
  fill_catalog(party);
}

void PairHarness::start_dealer(size_t index) {
  const config::DealerEntry& entry = cluster_.dealers[index];
  config::DealerConfig config;
  configure_node(config.node, entry.endpoint, cluster_);
  config.region = entry.region;
  config.supply_limit_bundles_per_s = options_.dealer_supply_bundles_per_s;

  kill_dealer(index);
  dealers_[index] = std::make_unique<DealerProcess>(loop_, internet_, entry.endpoint);
  DealerProcess& process = *dealers_[index];
  process.dealer = std::make_unique<dealer::Dealer>(std::move(config), process.loop, process.workers, process.workers,
                                                    *process.network, random_);
  TWINFER_CHECK(process.dealer->start_listening().is_ok());
}

ModelVersionId PairHarness::publish_model(const model::CompiledModel& model) {
  std::array<model::ModelShare, 2> shares = *model::share_model(model, random_.generate_seed());
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const size_t index = get_party_index(party);
    std::string file(model::view_as_text(model::serialize_share(shares[index])));
    const auto served = *model_store::create_served_model(std::move(shares[index]), get_mode(cluster_));
    shares_[index].push_back(
        {model_store::create_stored_model(*served, create_supply_measurement({}, get_test_generation_parameters(), 1)),
         std::move(file)});
    if (servers_[index] != nullptr) {
      fill_catalog(party);
    }
  }
  return shares_[0].back().model->version->id;
}

void PairHarness::fill_catalog(Party party) {
  model_store::ModelCatalog& catalog = get_server(party).get_catalog();
  uint64_t sequence = 0;
  for (const auto& [served, file] : shares_[get_party_index(party)]) {
    model_disks_[get_party_index(party)]->files[model_store::get_share_name(served->version->id)] = file;
    catalog.add_version(served);
    const model::LifecycleRecord activation = {
        .model_name = served->version->manifest.name, .sequence = ++sequence, .version_id = served->version->id};
    const identity::testing::FakeSigner signer({identity::Role::kVendor, "vendor", "vendor"});
    const wire::SignedRecord record = model::sign_lifecycle_record(activation, signer);
    catalog.put_record(*model::verify_lifecycle_record(record, verifier_));
    // A starting server replaces the catalog's records with those of its disk.
    model_disks_[get_party_index(party)]->files[model::get_record_key(activation)] = record.SerializeAsString();
  }
}

bool PairHarness::is_ready() const {
  return std::ranges::all_of(
      servers_, [](const auto& process) { return process != nullptr && process->server->check_readiness().is_ok(); });
}

bool PairHarness::wait_until_ready(Duration timeout) {
  return loop_.run_until([this] { return is_ready(); }, timeout);
}

size_t PairHarness::get_pool_bundle_count() {
  const wire::LoadReport report = get_server(Party::kLeader).report_load();
  size_t bundle_count = 0;
  for (const wire::VersionLoad& version : report.versions()) {
    bundle_count += version.bundle_count();
  }
  return bundle_count;
}

}  // namespace twinfer::server::testing
