// The production publisher, model service and store on a simulated network and simulated disks.
#pragma once

#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/publisher.h"
#include "config/cluster_scope.h"
#include "identity/testing/fake_signature.h"
#include "model/testing/test_models.h"
#include "model_store/replicator.h"
#include "model_store/service.h"
#include "model_store/testing/simulated_model_disk.h"
#include "server/testing/pausable_event_loop.h"
#include "transport/testing/simulated_network.h"

namespace twinfer {

using namespace std::chrono_literals;
using client::ServerReport;
using identity::Role;
using model::RecordKind;
using Shares = std::array<model::ModelShare, 2>;

inline constexpr uint64_t kSecondMs = 1000;

class LifecycleCluster {
 protected:
  struct Process {
    model_store::ModelCatalog catalog;
    std::unique_ptr<testing::SimulatedExecutor> executor;
    std::unique_ptr<transport::Network> network;
    std::unique_ptr<model_store::ModelStore> store;
    std::unique_ptr<model_store::ModelService> service;
    std::unique_ptr<transport::Listener> listener;
    config::NodeConfig config;
    std::unique_ptr<model_store::ModelReplicator> replicator;
  };

  explicit LifecycleCluster(size_t server_count = 6) : server_count_(server_count) {
    for (size_t index = 0; index < server_count_; ++index) {
      const std::string name = fmt::format("server{}", index);
      pairs_[index / 2].servers[index % 2] = {{name, 1}, {Role::kServer, fmt::format("operator{}", index % 2), name}};
      disks_[index] = std::make_shared<model_store::testing::SimulatedModelDisk>();
      restart_server(index);
    }
    use_vendor(vendor_);
  }

  void use_vendor(const identity::Identity& vendor) {
    publisher_.reset();
    signer_.emplace(vendor);
    network_ = internet_.create_network("vendor", vendor);
    publisher_ =
        std::make_unique<client::Publisher>(loop_, *network_, pairs_, vendor.organisation, *signer_, vendor_verifier_);
  }
  // Applies `verifier_` as a reloaded cluster file.
  void reload_servers() {
    for (const auto& process : processes_) {
      process->store->get_records().verify_records();
    }
    loop_.run_for(10ms);
  }

  void start_process(size_t index) {
    const config::Endpoint& endpoint = pairs_[index / 2].servers[index % 2];
    processes_[index] = std::make_unique<Process>();
    Process& process = *processes_[index];
    process.executor = std::make_unique<testing::SimulatedExecutor>(loop_);
    process.network = internet_.create_network(endpoint.address.host, endpoint.identity);
    process.store = std::make_unique<model_store::ModelStore>(
        loop_, *process.executor, disks_[index], verifier_, static_cast<Party>(index % 2), process.catalog,
        model_store::ModelStoreLimits{.max_record_count = max_record_count_,
                                      .check_model = [this](const auto& models) { return check_model_(models); },
                                      .get_transfer_bytes_per_s = [this] { return transfer_bytes_per_s_; }});
    process.service = std::make_unique<model_store::ModelService>(
        loop_, *process.store, endpoint.identity.organisation,
        [this, index](ModelVersionId) { return loop_.get_time() >= preparation_times_[index]; },
        [this](ModelVersionId) { return !has_bundles_; });
    process.listener = *process.network->listen_at(
        endpoint.address, [&process](auto connection) { process.service->accept_connection(std::move(connection)); });
  }
  void restart_server(size_t index) {
    start_process(index);
    loop_.run_for(1ms);
  }
  std::vector<config::PairEntry> list_pairs(size_t pair_count) const {
    return {pairs_.begin(), pairs_.begin() + static_cast<ptrdiff_t>(std::min(pair_count, pairs_.size()))};
  }
  // The server's cluster file lists the first `pair_count` pairs.
  void start_replication(size_t index, size_t pair_count = SIZE_MAX) {
    Process& process = *processes_[index];
    process.config = {.identity = pairs_[index / 2].servers[index % 2].identity,
                      .cluster = {.pairs = list_pairs(pair_count)}};
    process.replicator = std::make_unique<model_store::ModelReplicator>(loop_, *process.network, random_,
                                                                        process.config, *process.store);
  }
  // Returns the error that ends the request.
  std::string request_chunk(const identity::Identity& peer, size_t index, const Shares& shares) {
    wire::VendorRequest request;
    request.mutable_read_chunk()->set_version_id(shares[0].version->id.to_bytes());
    return send_request_as(peer, index, request);
  }
  // Returns the message of the error that ends `request`, or an empty string.
  std::string send_request_as(const identity::Identity& peer, size_t index, const wire::VendorRequest& request) {
    const auto network = internet_.create_network("reader", peer);
    std::unique_ptr<transport::ModelStoreLink> link;
    return wait_for_result<std::string>([&](auto on_done) {
      const auto send_request = [&, on_done] {
        link->send_request(request, {}, [on_done](const auto&, Buffer) { on_done(""); });
      };
      link = std::make_unique<transport::ModelStoreLink>(loop_, *network, pairs_[index / 2].servers[index % 2], 1s,
                                                         send_request,
                                                         [on_done](const Error& error) { on_done(error.message); });
    });
  }
  void cut_power() {
    for (size_t index = 0; index < server_count_; ++index) {
      processes_[index].reset();
      disks_[index]->lose_power();
      restart_server(index);
    }
  }

  template <typename T, typename Start>
  T wait_for_result(Start start) {
    std::optional<T> result;
    start([&](T value) { result.emplace(std::move(value)); });
    loop_.run_until([&] { return result.has_value(); }, 10min);
    TWINFER_CHECK(result.has_value());
    return std::move(*result);
  }
  Result<ServerReport> publish_version(const Shares& shares) {
    return wait_for_result<Result<ServerReport>>([&](auto on_done) { publisher_->publish_version(shares, on_done); });
  }
  client::ModelListing list_models() {
    return *wait_for_result<Result<client::ModelListing>>([&](auto on_done) { publisher_->list_models(on_done); });
  }
  Result<ServerReport> change_version(RecordKind kind, const Shares& shares, uint64_t sequence = 0,
                                      bool is_forced = false) {
    const client::ModelListing listing = list_models();
    return wait_for_result<Result<ServerReport>>([&](auto on_done) {
      publisher_->change_version(listing, {kind, "", sequence, shares[0].version->id, is_forced}, on_done);
    });
  }
  Result<ServerReport> force_retirement(const Shares& shares) {
    return change_version(RecordKind::kRetirement, shares, 0, /*is_forced=*/true);
  }
  Result<ServerReport> renew_records(const client::ModelListing& listing, bool includes_revoked = false) {
    return wait_for_result<Result<ServerReport>>(
        [&](auto on_done) { publisher_->renew_records(listing, includes_revoked, on_done); });
  }
  Status apply_record(const model::LifecycleRecord& record, const identity::Identity& signer, size_t index = 0) {
    const auto signed_record = model::sign_lifecycle_record(record, identity::testing::FakeSigner(signer));
    return wait_for_result<Status>(
        [&](auto on_done) { processes_[index]->store->get_records().apply_record(signed_record, on_done); });
  }
  // Only a command of release 0.2.1 or earlier activates a version whose retirement is no longer valid.
  void activate_formerly_retired_version(const Shares& shares) {
    ASSERT_THAT(change_version(RecordKind::kActivation, shares).get_error().message,
                ::testing::HasSubstr("was retired"));
    for (size_t index = 0; index < server_count_; ++index) {
      ASSERT_TRUE(
          apply_record({RecordKind::kActivation, "tiny", kSecondMs, shares[0].version->id}, renewed_vendor_, index)
              .is_ok());
    }
  }
  // Gives server 0 a record that is in no register, as a command of release 0.2.1 could leave one.
  void apply_before_commit(const model::LifecycleRecord& record) {
    internet_.set_message_observer(
        [=, this](const auto& sender, const auto& /*receiver*/, transport::Message& message) {
          if (sender == vendor_ && message.parse_header<wire::VendorRequest>()->has_commit()) {
            processes_[0]->store->get_records().apply_record(model::sign_lifecycle_record(record, *signer_),
                                                             [](const Status& /*status*/) {});
          }
        });
  }
  // Publishes both versions, and activates the first.
  void publish_versions() {
    ASSERT_TRUE(publish_version(first_).is_ok() && publish_version(second_).is_ok());
    ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  }
  bool has_share_file(size_t index, const Shares& shares) const {
    return disks_[index]->files.contains(shares[0].version->id.to_hex() + ".share");
  }
  Result<ServerReport> restrict_model(const std::set<std::string>& hospital_names, uint64_t sequence = 0) {
    const client::ModelListing listing = list_models();
    return wait_for_result<Result<ServerReport>>([&](auto on_done) {
      publisher_->change_version(listing, {RecordKind::kRestriction, "tiny", sequence, {}, false, hospital_names},
                                 on_done);
    });
  }
  Status check_access(size_t index, const std::string& hospital_name) const {
    return processes_[index]->catalog.get_records().check_access("tiny", hospital_name);
  }
  void replace_disk(size_t index) {
    disks_[index] = std::make_shared<model_store::testing::SimulatedModelDisk>();
    restart_server(index);
    start_replication(index);
  }
  void set_isolated(std::initializer_list<size_t> indices, bool is_isolated) {
    for (const size_t index : indices) {
      internet_.set_isolated(fmt::format("server{}", index), is_isolated);
    }
  }
  bool is_serving(size_t index, const Shares& shares, bool names_version = false) const {
    wire::ModelQuery query;
    query.set_version_id(names_version ? shares[0].version->id.to_bytes() : "");
    query.set_model_name(shares[0].version->manifest.name);
    return model_store::answer_model_query(processes_[index]->catalog, query).answer.version_id() ==
           shares[0].version->id.to_bytes();
  }

  const size_t server_count_;
  const Shares first_ = *model::share_model(model::testing::build_tiny_model(1), Seed{});
  const Shares second_ = *model::share_model(model::testing::build_tiny_model(2), Seed{});
  const identity::Identity vendor_{Role::kVendor, "vendor", "vendor"};
  const identity::Identity renewed_vendor_{Role::kVendor, "vendor", "renewed"};
  const identity::Identity other_vendor_{Role::kVendor, "other-vendor", "other"};
  std::optional<identity::testing::FakeSigner> signer_;
  identity::testing::FakeSignatureVerifier verifier_;  // The servers' cluster file.
  identity::testing::FakeSignatureVerifier vendor_verifier_;
  double transfer_bytes_per_s_ = HUGE_VAL;
  std::vector<TimePoint> preparation_times_{server_count_};
  bool has_bundles_ = true;
  model_store::ModelCheck check_model_ = model_store::ModelStoreLimits().check_model;
  size_t max_record_count_ = model_store::ModelStoreLimits().max_record_count;
  testing::SeededRandom random_{1};
  testing::SimulatedEventLoop loop_;
  transport::testing::SimulatedInternet internet_{loop_};
  std::vector<config::PairEntry> pairs_{server_count_ / 2};
  std::vector<std::shared_ptr<model_store::testing::SimulatedModelDisk>> disks_{server_count_};
  std::vector<std::unique_ptr<Process>> processes_{server_count_};
  std::unique_ptr<transport::Network> network_;
  std::unique_ptr<client::Publisher> publisher_;
};

}  // namespace twinfer
