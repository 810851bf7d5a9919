// The production publisher, model service and store on a simulated network and simulated disks.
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
namespace {

using namespace std::chrono_literals;
using client::ServerReport;
using identity::Role;
using model::RecordKind;
using Shares = std::array<model::ModelShare, 2>;
using ::testing::HasSubstr;

constexpr uint64_t kSecondMs = 1000;

class ModelLifecycleTest : public ::testing::Test {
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

  explicit ModelLifecycleTest(size_t server_count = 6) : server_count_(server_count) {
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
      process->store->verify_records();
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
  void start_replication(size_t index) {
    Process& process = *processes_[index];
    process.config = {.identity = pairs_[index / 2].servers[index % 2].identity, .cluster = {.pairs = pairs_}};
    process.replicator = std::make_unique<model_store::ModelReplicator>(loop_, *process.network, random_,
                                                                        process.config, *process.store);
  }
  // Returns the error that ends the request.
  std::string request_chunk(const identity::Identity& peer, size_t index, const Shares& shares) {
    const auto network = internet_.create_network("reader", peer);
    std::unique_ptr<transport::ModelStoreLink> link;
    return wait_for_result<std::string>([&](auto on_done) {
      const auto send_request = [&, on_done] {
        wire::VendorRequest request;
        request.mutable_read_chunk()->set_version_id(shares[0].version->id.to_bytes());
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
  Status apply_record(const model::LifecycleRecord& record, const identity::Identity& signer) {
    const auto signed_record = model::sign_lifecycle_record(record, identity::testing::FakeSigner(signer));
    return wait_for_result<Status>([&](auto on_done) { processes_[0]->store->apply_record(signed_record, on_done); });
  }
  // Publishes both versions, and activates the first.
  void publish_versions() {
    ASSERT_TRUE(publish_version(first_).is_ok() && publish_version(second_).is_ok());
    ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  }
  bool has_share_file(size_t index, const Shares& shares) const {
    return disks_[index]->files.contains(shares[0].version->id.to_hex() + ".share");
  }
  Result<ServerReport> restrict_model(const std::set<std::string>& hospital_names) {
    const client::ModelListing listing = list_models();
    return wait_for_result<Result<ServerReport>>([&](auto on_done) {
      publisher_->change_version(
          listing, {.kind = RecordKind::kRestriction, .model_name = "tiny", .hospital_names = hospital_names}, on_done);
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

TEST_F(ModelLifecycleTest, ActivationThatReplacesAVersionWaitsForTheLeadersUpToThirtySeconds) {
  preparation_times_[2] = loop_.get_time() + 10s;
  publish_versions();
  EXPECT_LT(loop_.get_time(), preparation_times_[2] - 9s);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_NEAR(to_seconds(loop_.get_time() - preparation_times_[2]), 0.1, 0.1);

  const TimePoint start_time = std::exchange(preparation_times_[2], TimePoint::max());
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  EXPECT_NEAR(to_seconds(loop_.get_time() - start_time), 30, 0.5);
  EXPECT_TRUE(is_serving(2, first_));
}

TEST_F(ModelLifecycleTest, UploadKeepsToTheServersTransferRate) {
  transfer_bytes_per_s_ = static_cast<double>(model::serialize_share(first_[0]).size()) / 0.4;
  const TimePoint start_time = loop_.get_time();
  ASSERT_TRUE(publish_version(first_).is_ok());
  EXPECT_NEAR(to_seconds(loop_.get_time() - start_time), 0.45, 0.06);
}

TEST_F(ModelLifecycleTest, ConfirmedChangesSurvivePowerLossAndEachPartyHoldsOnlyItsShare) {
  ASSERT_TRUE(publish_version(first_).is_ok());
  EXPECT_FALSE(is_serving(0, first_));
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  cut_power();
  for (size_t index = 0; index < server_count_; ++index) {
    EXPECT_TRUE(is_serving(index, first_));
    EXPECT_EQ(disks_[index]->files.at(first_[0].version->id.to_hex() + ".share"),
              model::view_as_text(model::serialize_share(first_[index % 2])));
  }
}

TEST_F(ModelLifecycleTest, AVersionIsUnavailableAndNotUnknownWhileItIsLoadedOrCopied) {
  const auto expect_query_errors = [&](ErrorCode expected_code) {
    for (const std::string& version_id : {std::string(), first_[0].version->id.to_bytes()}) {
      wire::ModelQuery query;
      query.set_model_name(first_[0].version->manifest.name);
      query.set_version_id(version_id);
      const wire::ModelAnswer answer = model_store::answer_model_query(processes_[0]->catalog, query).answer;
      EXPECT_EQ(answer.error().code(), static_cast<uint32_t>(expected_code));
    }
  };
  expect_query_errors(ErrorCode::kNotFound);
  ASSERT_TRUE(publish_version(first_).is_ok());
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  start_process(0);
  expect_query_errors(ErrorCode::kUnavailable);
  disks_[0]->files.erase(first_[0].version->id.to_hex() + ".share");
  restart_server(0);
  expect_query_errors(ErrorCode::kUnavailable);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, first_).is_ok());
  expect_query_errors(ErrorCode::kNotFound);
}

TEST_F(ModelLifecycleTest, ARenewalSkipsOtherVendorsRecordsAndUndoesNoLaterActivation) {
  publish_versions();
  const client::ModelListing listing = list_models();
  use_vendor(other_vendor_);
  EXPECT_THAT(renew_records(listing).get_error().message, HasSubstr("nothing to renew"));
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_, 1000).is_ok());
  EXPECT_THAT(renew_records(listing).get_error().message, HasSubstr("another record supersedes"));
  EXPECT_TRUE(is_serving(0, second_));

  ASSERT_TRUE(renew_records(list_models()).is_ok());
  verifier_.revoked_names = {vendor_.name};
  cut_power();
  EXPECT_TRUE(is_serving(0, second_));
  EXPECT_EQ(processes_[0]->store->get_inventory().revoked_records_size(), 0);
}

TEST_F(ModelLifecycleTest, ARenewalAfterARevocationFailsUnlessItIncludesTheRevokedRecords) {
  publish_versions();
  verifier_.revoked_names = {vendor_.name};  // The vendor's own cluster file is stale.
  reload_servers();
  EXPECT_FALSE(is_serving(0, first_));
  EXPECT_THAT(processes_[0]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
  use_vendor(other_vendor_);
  EXPECT_THAT(publish_version(second_).get_error().message, HasSubstr("belongs to organisation vendor"));

  use_vendor(renewed_vendor_);
  EXPECT_THAT(renew_records(list_models()).get_error().message,
              HasSubstr("the activation of model tiny version " + first_[0].version->id.to_hex()));
  EXPECT_FALSE(is_serving(0, first_));
  ASSERT_TRUE(renew_records(list_models(), /*includes_revoked=*/true).is_ok());
  cut_power();
  EXPECT_TRUE(is_serving(0, first_));
  EXPECT_TRUE(processes_[0]->catalog.list_unserved_names().empty());
}

TEST_F(ModelLifecycleTest, ARollbackWinsOverARevokedRecordOfAnySequence) {
  publish_versions();
  int certificate_index = 0;
  for (const uint64_t sequence : {86'400 * kSecondMs, uint64_t{1} << 62, UINT64_MAX - 1, UINT64_MAX}) {
    for (const bool is_vendor_file_stale : {false, true}) {
      const identity::Identity stolen{Role::kVendor, "vendor", fmt::format("stolen{}", ++certificate_index)};
      use_vendor(stolen);
      ASSERT_TRUE(change_version(RecordKind::kActivation, second_, sequence).is_ok());
      verifier_.revoked_names.insert(stolen.name);
      if (!is_vendor_file_stale) {
        vendor_verifier_ = verifier_;
      }
      reload_servers();
      use_vendor(vendor_);
      EXPECT_EQ(change_version(RecordKind::kActivation, first_)->failures.size(), 0);
      EXPECT_TRUE(is_serving(0, first_));
    }
  }
}

TEST_F(ModelLifecycleTest, ASupersededChangeFailsAndNamesTheRecordInForce) {
  publish_versions();
  const client::ModelListing listing = list_models();
  ASSERT_TRUE(
      apply_record({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id}, vendor_).is_ok());
  const auto report = wait_for_result<Result<ServerReport>>(
      [&](auto on_done) { publisher_->change_version(listing, {.version_id = first_[0].version->id}, on_done); });
  EXPECT_THAT(report.get_error().message, HasSubstr(second_[0].version->id.to_hex() + " is in force"));
}

TEST_F(ModelLifecycleTest, TheSequenceOfOneNameBlocksNoOther) {
  publish_versions();
  ASSERT_TRUE(apply_record({RecordKind::kActivation, "other", UINT64_MAX}, other_vendor_).is_ok());
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelLifecycleTest, OnlyTheOwnerOfANameChangesItUntilTheClusterFileAssignsIt) {
  ASSERT_TRUE(publish_version(first_).is_ok());
  cut_power();
  use_vendor(other_vendor_);
  const auto has_other_owner = HasSubstr("model name tiny belongs to organisation vendor");
  EXPECT_THAT(publish_version(second_).get_error().message, has_other_owner);
  EXPECT_FALSE(has_share_file(0, second_));
  for (const RecordKind kind : {RecordKind::kActivation, RecordKind::kRetirement}) {
    EXPECT_THAT(change_version(kind, first_).get_error().message, has_other_owner);
    EXPECT_THAT(apply_record({kind, "tiny", 9, first_[0].version->id}, other_vendor_).get_error().message,
                has_other_owner);
  }
  // A record under the other vendor's own name does not reach the version.
  ASSERT_TRUE(apply_record({RecordKind::kRetirement, "other", 9, first_[0].version->id, true}, other_vendor_).is_ok());
  use_vendor(vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  EXPECT_TRUE(is_serving(0, first_));

  verifier_.assigned_owners = vendor_verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  reload_servers();
  EXPECT_FALSE(is_serving(0, first_));
  use_vendor(other_vendor_);
  ASSERT_TRUE(publish_version(second_).is_ok() && change_version(RecordKind::kActivation, second_).is_ok());
  cut_power();
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelLifecycleTest, ARetiredShareOutlastsAnyOutageOfAGatewayUntilAForcedRetirement) {
  publish_versions();
  EXPECT_EQ(change_version(RecordKind::kRetirement, first_)->retaining_server_count, server_count_);
  EXPECT_FALSE(is_serving(0, first_));
  // Release 0.2.0 had begun the retention on this server.
  const std::string retention_name = model_store::get_retention_name(first_[0].version->id);
  disks_[0]->durable_files[retention_name] = "1";
  for (size_t start_count = 0; start_count < 2; ++start_count) {
    loop_.run_for(49h);
    EXPECT_TRUE(has_share_file(0, first_));
    EXPECT_NE(processes_[0]->catalog.find_version(first_[0].version->id), nullptr);
    cut_power();
  }
  EXPECT_EQ(force_retirement(first_)->retaining_server_count, 0);
  EXPECT_FALSE(has_share_file(0, first_) || disks_[0]->files.contains(retention_name));
  EXPECT_EQ(processes_[0]->catalog.find_version(first_[0].version->id), nullptr);
}

TEST_F(ModelLifecycleTest, ANewServerCopiesARetainedShareAndDoesNotReturnItAfterItsDeletion) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  loop_.run_for(25h);
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(has_share_file(0, second_));
  restart_server(0);
  set_isolated({0}, true);
  ASSERT_TRUE(force_retirement(second_).is_ok());
  set_isolated({0}, false);
  start_replication(2);
  loop_.run_for(1min);
  EXPECT_TRUE(has_share_file(0, second_));
  EXPECT_FALSE(has_share_file(2, second_));
  start_replication(0);
  loop_.run_for(1min);
  EXPECT_FALSE(has_share_file(0, second_));
}

TEST_F(ModelLifecycleTest, ANewServerStoresOneFileForEachPastRetirement) {
  publish_versions();
  for (uint8_t index = 1; index <= 100; ++index) {
    const auto record = model::sign_lifecycle_record({RecordKind::kRetirement, "tiny", 9, {{index}}}, *signer_);
    processes_[2]->store->apply_record(record, [](const Status& /*status*/) {});
  }
  loop_.run_for(1s);
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, first_));
  EXPECT_EQ(disks_[0]->files.size(), disks_[4]->files.size() + 100);
}

TEST_F(ModelLifecycleTest, AServerWithAFullDiskDeletesARetiredShareAndSavesTheRecordLater) {
  publish_versions();
  disks_[0]->is_full = true;
  EXPECT_THAT(change_version(RecordKind::kRetirement, first_)->failures.at(0).message, HasSubstr("the disk is full"));
  EXPECT_EQ(force_retirement(second_)->failures.size(), 1);
  EXPECT_TRUE(has_share_file(0, first_));
  EXPECT_FALSE(is_serving(0, first_) || has_share_file(0, second_));
  disks_[0]->is_full = false;
  loop_.run_for(1s);
  cut_power();
  EXPECT_FALSE(is_serving(0, first_) || has_share_file(0, second_));
}

TEST_F(ModelLifecycleTest, ConfirmationNeedsTwoServersOfEachParty) {
  internet_.set_isolated("server1", true);
  disks_[3]->is_full = true;
  EXPECT_THAT(publish_version(first_).get_error().message, HasSubstr("server3: the disk is full"));
  EXPECT_THAT(change_version(RecordKind::kActivation, first_),
              IsError(ErrorCode::kFailedPrecondition, "publish it again"));
  disks_[3]->is_full = false;
  EXPECT_EQ(publish_version(first_)->failures.size(), 1);
}

TEST_F(ModelLifecycleTest, AnOperatorsOnlyServerIsNotNeededIfItsPartnersOperatorConfirms) {
  pairs_[2].servers[1].identity.organisation = "operator2";
  use_vendor(vendor_);
  set_isolated({5}, true);
  publish_versions();
  EXPECT_TRUE(restrict_model({"north"}).is_ok());
  // Neither server of that pair could learn of a record.
  pairs_[2].servers[0].identity.organisation = "operator3";
  use_vendor(vendor_);
  set_isolated({4}, true);
  EXPECT_THAT(restrict_model({"south"}), IsError(ErrorCode::kUnavailable, "servers of operator2"));
}

TEST_F(ModelLifecycleTest, RollbackWinsAndRetirementIsPermanent) {
  ASSERT_TRUE(publish_version(first_).is_ok() && publish_version(second_).is_ok());
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  const auto old_files = disks_[0]->files;
  const wire::SignedRecord old_record = processes_[0]->store->get_inventory().records(0);  // The activation.
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  ASSERT_TRUE(force_retirement(second_).is_ok());
  disks_[0]->durable_files = old_files;
  cut_power();
  ASSERT_TRUE(is_serving(0, second_));

  const wire::ModelInventory partner_inventory = processes_[1]->store->get_inventory();
  std::vector records(partner_inventory.records().begin(), partner_inventory.records().end());
  records.push_back(old_record);
  for (const wire::SignedRecord& record : records) {
    ASSERT_TRUE(
        wait_for_result<Status>([&](auto on_done) { processes_[0]->store->apply_record(record, on_done); }).is_ok());
  }
  for (size_t index = 0; index < server_count_; ++index) {
    EXPECT_TRUE(is_serving(index, first_));
    EXPECT_EQ(processes_[index]->catalog.get_versions().size(), 1);
    EXPECT_FALSE(disks_[index]->files.contains(second_[0].version->id.to_hex() + ".share"));
  }
  EXPECT_THAT(publish_version(second_).get_error().message, HasSubstr("is retired"));
}

TEST_F(ModelLifecycleTest, UploadResumesAndCorruptDataIsSentAgain) {
  const Shares shares = *model::share_model(model::testing::build_residual_model(1, 16, 128), Seed{});
  const Buffer file = model::serialize_share(shares[0]);
  const std::string partial_name = shares[0].version->id.to_hex() + ".partial";
  disks_[0]->files[partial_name] = model::view_as_text(Bytes(file).first(file.size() / 2));
  disks_[2]->files[partial_name] = disks_[0]->files[partial_name];
  disks_[2]->files[partial_name].back() ^= 1;
  loop_.post_after(1ms, [&] { internet_.reset_connections("vendor", "server4"); });
  internet_.set_default_conditions({.bandwidth_mbit_s = 1000});
  EXPECT_TRUE(publish_version(shares)->failures.empty());
  EXPECT_LT(internet_.get_sent_byte_count("vendor", "server0"), file.size() * 0.51);

  disks_[0]->files.at(shares[0].version->id.to_hex() + ".share").back() ^= 1;
  restart_server(0);
  EXPECT_TRUE(processes_[0]->catalog.get_versions().empty());
  EXPECT_TRUE(publish_version(shares)->failures.empty());
  EXPECT_EQ(processes_[0]->catalog.get_versions().size(), 1);
}

TEST_F(ModelLifecycleTest, EmptyOldAndCorruptDisksAreRepairedFromTheSameOperator) {
  const Shares shares = *model::share_model(model::testing::build_residual_model(1, 16, 128), Seed{});
  const std::string share_name = shares[0].version->id.to_hex() + ".share";
  ASSERT_TRUE(publish_version(first_).is_ok() && change_version(RecordKind::kActivation, first_).is_ok());
  const auto old_files = disks_[1]->files;
  ASSERT_TRUE(publish_version(shares).is_ok() && change_version(RecordKind::kActivation, shares).is_ok());
  ASSERT_TRUE(force_retirement(first_).is_ok());
  disks_[0]->durable_files.clear();
  disks_[1]->durable_files = old_files;
  disks_[3]->durable_files.at(share_name).back() ^= 1;
  cut_power();
  // A source whose disk fails while it runs.
  disks_[2]->files.at(share_name).back() ^= 1;
  for (size_t index = 0; index < server_count_; ++index) {
    start_replication(index);
  }
  loop_.run_for(30s);
  cut_power();
  for (size_t index = 0; index < server_count_; ++index) {
    EXPECT_TRUE(is_serving(index, shares)) << index;
    EXPECT_EQ(processes_[index]->catalog.get_versions().size(), 1);
    EXPECT_EQ(internet_.get_sent_byte_count(fmt::format("server{}", index), fmt::format("server{}", index ^ 1)), 0);
  }
}

TEST_F(ModelLifecycleTest, OnlyServersOfTheSameOperatorReadAShare) {
  ASSERT_TRUE(publish_version(first_).is_ok());
  EXPECT_EQ(request_chunk(pairs_[1].servers[0].identity, 0, first_), "");
  EXPECT_THAT(request_chunk(pairs_[0].servers[1].identity, 0, first_), HasSubstr("nor a server of operator0"));
  EXPECT_THAT(request_chunk({Role::kHospital, "operator0", "clinic"}, 0, first_), HasSubstr("neither a vendor"));
  EXPECT_THAT(request_chunk(vendor_, 0, first_), HasSubstr("may not read"));
}

TEST_F(ModelLifecycleTest, WrongRoleAndWrongPartyAreRefused) {
  const identity::Identity hospital{Role::kHospital, "hospital", "hospital"};
  const Status status = apply_record({RecordKind::kActivation, "tiny", 1}, hospital);
  EXPECT_THAT(status.get_error().message, HasSubstr("expected a vendor"));

  for (config::PairEntry& pair : pairs_) {
    std::swap(pair.servers[0], pair.servers[1]);
  }
  use_vendor(vendor_);
  EXPECT_THAT(publish_version(first_).get_error().message, HasSubstr("this is party"));
  EXPECT_THAT(disks_[0]->files, ::testing::ElementsAre(::testing::Key("tiny.claim"), ::testing::Key("tiny.owner")));
}

TEST_F(ModelLifecycleTest, AHospitalsRecordAppliesOnlyInTheClusterForWhichTheVendorSignedIt) {
  publish_versions();
  config::ClusterConfig cluster{.pairs = pairs_};
  const auto sign_activation = [&](const config::ClusterConfig& target) {
    return model::sign_lifecycle_record({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id},
                                        *signer_, config::create_cluster_scope(target));
  };
  const auto is_applied = [&](const wire::SignedRecord& record) {
    processes_[0]->store->apply_forwarded_record(record, cluster);
    loop_.run_for(1s);
    return is_serving(0, second_);
  };
  wire::SignedRecord record = sign_activation({.pairs = {{.servers = {config::Endpoint{{"trial", 1}}}}}});
  EXPECT_FALSE(is_applied(record));
  record.set_scope(sign_activation(cluster).scope());
  EXPECT_FALSE(is_applied(record));
  record.clear_scope();
  record.clear_scope_signature();
  EXPECT_FALSE(is_applied(record));
  cluster.pair_update.cluster_id = "production";
  EXPECT_FALSE(is_applied(sign_activation({.pairs = pairs_, .pair_update = {"trial"}})));
  EXPECT_TRUE(is_applied(sign_activation({.pair_update = {"production"}})));
}

TEST_F(ModelLifecycleTest, ATransferEndsNeitherARestrictionNorARetirement) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north"}).is_ok() && change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.assigned_owners = vendor_verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  reload_servers();
  EXPECT_THAT(check_access(0, "south"), IsError(ErrorCode::kUnavailable, "renews its restriction"));
  cut_power();
  use_vendor(other_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  EXPECT_FALSE(check_access(0, "south").is_ok());
  EXPECT_THAT(processes_[0]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
  EXPECT_NE(processes_[0]->catalog.find_retirement(*second_[0].version), nullptr);
  EXPECT_FALSE(change_version(RecordKind::kActivation, second_).is_ok());
  ASSERT_TRUE(restrict_model({"south"}).is_ok());
  EXPECT_TRUE(check_access(0, "south").is_ok());
}

TEST_F(ModelLifecycleTest, ATransferSuspendsNoModelWhoseRestrictionHadEnded) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north"}).is_ok() && restrict_model({}).is_ok());
  const wire::ModelInventory earlier_inventory = processes_[2]->store->get_inventory();
  verifier_.assigned_owners = vendor_verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  reload_servers();
  processes_[0]->store->copy_names(earlier_inventory, [](const Status& /*status*/) {});
  loop_.run_for(1s);
  EXPECT_TRUE(check_access(0, "south").is_ok());
  cut_power();
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(check_access(0, "south").is_ok() && check_access(1, "south").is_ok());

  use_vendor(other_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  verifier_.untrusted_names = {other_vendor_.name};
  for (size_t reload_count = 0; reload_count < 2; ++reload_count) {
    reload_servers();
    EXPECT_THAT(check_access(1, "south"), IsError(ErrorCode::kUnavailable, "renews its restriction"));
  }
}

TEST_F(ModelLifecycleTest, ANewServerCopiesARetainedShareWithTheRetirementOfItsFormerOwner) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  reload_servers();
  replace_disk(0);
  loop_.run_for(10s);
  cut_power();
  EXPECT_TRUE(has_share_file(0, second_));
  EXPECT_FALSE(is_serving(0, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, ARivalsRetirementOnOneServerSpreadsToNoServerWithThatVersion) {
  publish_versions();
  const model::LifecycleRecord record{RecordKind::kRetirement, "tiny", 1, second_[0].version->id};
  disks_[2]->files[model::get_record_key(record)] =
      model::sign_lifecycle_record(record, identity::testing::FakeSigner(other_vendor_)).SerializeAsString();
  verifier_.assigned_owners = {{"tiny", vendor_.organisation}};
  restart_server(2);
  ASSERT_FALSE(is_serving(2, second_, /*names_version=*/true));
  start_replication(0);
  loop_.run_for(1min);
  EXPECT_TRUE(is_serving(0, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, ARetirementWithoutItsCaYieldsOnlyToAnActivation) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.untrusted_names = {vendor_.name};
  reload_servers();
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  EXPECT_FALSE(is_serving(1, second_, /*names_version=*/true));
  cut_power();
  replace_disk(0);
  loop_.run_for(10s);
  for (const size_t index : {0, 1}) {
    EXPECT_TRUE(has_share_file(index, second_));
    EXPECT_TRUE(is_serving(index, first_, /*names_version=*/true));
    EXPECT_FALSE(is_serving(index, second_, /*names_version=*/true));
  }
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, second_) && is_serving(1, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, AServerCopiesNoShareThatItDeletedBeforeTheRemovalOfItsCa) {
  publish_versions();
  processes_[4].reset();
  ASSERT_TRUE(force_retirement(first_).is_ok());
  verifier_.untrusted_names = {vendor_.name};
  restart_server(4);
  reload_servers();
  start_replication(0);
  loop_.run_for(1min);
  ASSERT_TRUE(has_share_file(4, first_));
  EXPECT_FALSE(is_serving(4, first_, /*names_version=*/true));
  EXPECT_FALSE(has_share_file(0, first_));
}

TEST_F(ModelLifecycleTest, AFormerOwnersRetirementOutlastsTheRevocationOfItsCertificate) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.assigned_owners = vendor_verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  use_vendor(other_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  EXPECT_FALSE(is_serving(0, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, ARevokedActivationStopsAllVersionsUntilAValidOne) {
  publish_versions();
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  EXPECT_FALSE(is_serving(0, first_, /*names_version=*/true) || is_serving(0, second_, /*names_version=*/true));
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(force_retirement(first_).is_ok());
  EXPECT_FALSE(is_serving(0, second_, /*names_version=*/true));
  EXPECT_THAT(processes_[0]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_TRUE(is_serving(0, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, ANewServerServesNoVersionWhileTheActivationHasNoCa) {
  publish_versions();
  verifier_.untrusted_names = {vendor_.name};
  reload_servers();
  replace_disk(0);
  loop_.run_for(10s);
  ASSERT_TRUE(has_share_file(0, first_));
  EXPECT_FALSE(is_serving(0, first_, /*names_version=*/true));
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  cut_power();
  EXPECT_TRUE(is_serving(0, first_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, DISABLED_TheRemovalOfACaRestoresNoRevokedRetirement) {
  publish_versions();
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.revoked_names = {renewed_vendor_.name};
  reload_servers();
  verifier_.untrusted_names = {renewed_vendor_.name};
  reload_servers();
  restart_server(1);
  EXPECT_TRUE(is_serving(0, second_, /*names_version=*/true) && is_serving(1, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, AnActivationEndsAnUnverifiableRetirementPermanently) {
  publish_versions();
  ASSERT_TRUE(force_retirement(first_).is_ok());
  verifier_.untrusted_names = {vendor_.name};
  reload_servers();
  use_vendor(renewed_vendor_);
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  restart_server(1);
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, first_, /*names_version=*/true) && is_serving(1, first_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, DISABLED_AnEndedRestrictionSuspendsNothingAfterTheRemovalOfItsFormerOwnersCa) {
  publish_versions();
  ASSERT_TRUE(restrict_model({}).is_ok());
  verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  reload_servers();
  verifier_.untrusted_names = {vendor_.name};
  restart_server(0);
  EXPECT_TRUE(check_access(0, "south").is_ok());
}

TEST_F(ModelLifecycleTest, ANewServerLearnsTheOwnerAndTheSuspensionOfANameWithRevokedRecords) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  replace_disk(0);
  loop_.run_for(10s);
  cut_power();
  ASSERT_TRUE(has_share_file(0, first_));
  EXPECT_THAT(check_access(0, "south"), IsError(ErrorCode::kUnavailable, "renews its restriction"));
  EXPECT_THAT(apply_record({RecordKind::kClaim, "tiny"}, other_vendor_),
              IsError(ErrorCode::kFailedPrecondition, "belongs to organisation vendor"));
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  cut_power();
  EXPECT_TRUE(check_access(0, "north").is_ok());
}

TEST_F(ModelLifecycleTest, AnUnreadableCorruptOrUnwrittenRestrictionAdmitsNoExcludedHospital) {
  publish_versions();
  disks_[0]->is_full = true;
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  disks_[1]->unreadable_name = "tiny.restriction";
  disks_[2]->files.at("tiny.restriction") = "\xff\xff";
  restart_server(1);
  restart_server(2);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(is_serving(index, first_)) << index;
    EXPECT_FALSE(check_access(index, "south").is_ok()) << index;
  }
}

TEST_F(ModelLifecycleTest, ARollbackIsSentWithoutAQuorumAndIsNotConfirmed) {
  publish_versions();
  set_isolated({3, 5}, true);
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kUnavailable, "not confirmed"));
  EXPECT_TRUE(is_serving(0, second_) && is_serving(1, second_));
}

TEST_F(ModelLifecycleTest, AVersionThatIsRetiredDuringItsPreparationIsNotActivated) {
  publish_versions();
  preparation_times_[0] = loop_.get_time() + 10s;
  loop_.post_after(5s, [&] {
    processes_[1]->store->apply_record(
        model::sign_lifecycle_record({RecordKind::kRetirement, "tiny", 9, second_[0].version->id}, *signer_),
        [](const Status& /*status*/) {});
  });
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kFailedPrecondition, "is retired"));
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelLifecycleTest, ARetirementFailsIfItsVersionWasActivatedAfterTheListing) {
  publish_versions();
  const client::ModelListing listing = list_models();
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                               on_done);
  });
  EXPECT_THAT(report, IsError(ErrorCode::kFailedPrecondition, "is active"));
  EXPECT_TRUE(is_serving(0, second_));
}

class CrossingCommandsTest : public ModelLifecycleTest, public ::testing::WithParamInterface<int> {};

TEST_P(CrossingCommandsTest, AnActivationAndARetirementOfOneVersionLeaveTheModelInService) {
  publish_versions();
  internet_.set_default_conditions({.delay = 15ms});
  const auto other_network = internet_.create_network("other machine", vendor_);
  client::Publisher other_publisher(loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  const client::ModelListing listing = list_models();
  std::map<RecordKind, bool> successes;
  const auto start_change = [&](client::Publisher& publisher, RecordKind kind, Duration delay) {
    loop_.post_after(delay, [&, kind] {
      publisher.change_version(listing, {.kind = kind, .version_id = second_[0].version->id},
                               [&, kind](const Result<ServerReport>& report) { successes[kind] = report.is_ok(); });
    });
  };
  start_change(*publisher_, RecordKind::kActivation, 100ms);
  start_change(other_publisher, RecordKind::kRetirement, GetParam() * 1ms);
  loop_.run_for(10s);
  ASSERT_EQ(successes.size(), 2);
  EXPECT_FALSE(successes[RecordKind::kActivation] && successes[RecordKind::kRetirement]);
  EXPECT_TRUE(is_serving(0, successes[RecordKind::kActivation] ? second_ : first_));
  // No announcement outlasts its command.
  EXPECT_EQ(change_version(RecordKind::kActivation, second_).is_ok(), !successes[RecordKind::kRetirement]);
}

INSTANTIATE_TEST_SUITE_P(RetirementStartMs, CrossingCommandsTest, ::testing::Range(0, 600, 20));

TEST_F(ModelLifecycleTest, ARetirementWhoseAnnouncementsEndedChangesNothing) {
  publish_versions();
  const client::ModelListing listing = list_models();
  set_isolated({5}, true);  // The announcement waits for this server.
  for (const size_t reset_count : {5, 4}) {
    loop_.post_after(1s, [=, this] {
      for (size_t index = 0; index < reset_count; ++index) {
        internet_.reset_connections("vendor", fmt::format("server{}", index));
      }
    });
    const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
      publisher_->change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                                 on_done);
    });
    EXPECT_THAT(report, IsError(ErrorCode::kUnavailable, "repeat it"));
    EXPECT_FALSE(list_models().versions.at(second_[0].version->id).is_retired);
  }
}

TEST_F(ModelLifecycleTest, ADisconnectedRetirementBlocksARollbackForAtMostThirtySeconds) {
  publish_versions();
  const auto other_network = internet_.create_network("other machine", renewed_vendor_);
  client::Publisher other_publisher(loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  const client::ModelListing listing = list_models();
  set_isolated({5}, true);  // The announcement waits for this server.
  other_publisher.change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                                 [](const Result<ServerReport>& report) { EXPECT_FALSE(report.is_ok()); });
  loop_.run_for(1s);
  set_isolated({5}, false);
  internet_.set_isolated("other machine", true);
  EXPECT_THAT(change_version(RecordKind::kActivation, second_),
              IsError(ErrorCode::kFailedPrecondition, "another command is retiring"));
  loop_.run_for(30s);
  EXPECT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  internet_.set_isolated("other machine", false);
  loop_.run_for(2min);
  EXPECT_TRUE(list_models().versions.at(second_[0].version->id).is_active);
}

// The partition delays the record as a suspension of the command does.
TEST_F(ModelLifecycleTest, DISABLED_ADelayedRetirementYieldsToARollbackThatMissedAServer) {
  publish_versions();
  const auto other_network = internet_.create_network("other machine", renewed_vendor_);
  client::Publisher other_publisher(loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  const client::ModelListing listing = list_models();
  set_isolated({5}, true);
  other_publisher.change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                                 [](const Result<ServerReport>& /*report*/) {});
  loop_.run_for(1s);
  set_isolated({5}, false);
  internet_.set_isolated("other machine", true);
  for (size_t index = 0; index < 4; ++index) {
    restart_server(index);
  }
  internet_.set_partitioned("vendor", "server4", true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  internet_.set_partitioned("vendor", "server4", false);
  internet_.set_isolated("other machine", false);
  loop_.run_for(2min);
  EXPECT_TRUE(list_models().versions.at(second_[0].version->id).is_active);
}

TEST_F(ModelLifecycleTest, AnAnnouncedRecordIsNotRepeatedOverANewConnection) {
  publish_versions();
  internet_.set_default_conditions({.delay = 100ms});
  const client::ModelListing listing = list_models();
  std::set<std::string> reset_names;
  internet_.set_message_observer([&](const auto& sender, const auto& receiver, transport::Message& message) {
    if (sender == vendor_ && message.parse_header<wire::VendorRequest>()->has_apply_record() &&
        reset_names.insert(receiver.name).second) {
      loop_.post([this, name = receiver.name] { internet_.reset_connections("vendor", name); });
    }
  });
  const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                               on_done);
  });
  EXPECT_THAT(report, IsError(ErrorCode::kUnavailable, "not confirmed"));
}

TEST_F(ModelLifecycleTest, ARetirementFailsIfACommandOfAnEarlierReleaseActivatesItsVersionMeanwhile) {
  publish_versions();
  internet_.set_message_observer([&](const auto& sender, const auto& /*receiver*/, transport::Message& message) {
    if (sender == vendor_ && message.parse_header<wire::VendorRequest>()->has_apply_record()) {
      processes_[0]->store->apply_record(
          model::sign_lifecycle_record({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id},
                                       *signer_),
          [](const Status& /*status*/) {});
    }
  });
  EXPECT_THAT(change_version(RecordKind::kRetirement, second_),
              IsError(ErrorCode::kFailedPrecondition, "both activated and retired"));
}

TEST_F(ModelLifecycleTest, AVersionWithoutAnyBundleDoesNotReplaceTheActiveOne) {
  publish_versions();
  std::ranges::fill(preparation_times_, TimePoint::max());
  has_bundles_ = false;
  EXPECT_THAT(change_version(RecordKind::kActivation, second_),
              IsError(ErrorCode::kUnavailable, "no pair got its bundles"));
  EXPECT_TRUE(is_serving(0, first_));
  has_bundles_ = true;
  EXPECT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
}

TEST_F(ModelLifecycleTest, APairThatServesNothingDoesNotCountAsPrepared) {
  publish_versions();
  preparation_times_[0] = preparation_times_[2] = TimePoint::max();
  has_bundles_ = false;
  processes_[4]->service->set_idle_check([](ModelVersionId) { return true; });
  EXPECT_THAT(change_version(RecordKind::kActivation, second_),
              IsError(ErrorCode::kUnavailable, "no pair got its bundles"));
  // During an outage of every pair, only a forced activation is confirmed.
  for (const size_t index : {0, 2}) {
    processes_[index]->service->set_idle_check([](ModelVersionId) { return true; });
  }
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kUnavailable, "--force"));
  EXPECT_TRUE(is_serving(0, first_));
  const client::ModelListing listing = list_models();
  const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {.version_id = second_[0].version->id}, on_done, /*requires_bundles=*/false);
  });
  EXPECT_TRUE(report.is_ok() && is_serving(0, second_));
}

TEST_F(ModelLifecycleTest, AnOverloadedPairsMomentWithoutBundlesConfirmsNoActivation) {
  publish_versions();
  std::ranges::fill(preparation_times_, TimePoint::max());
  has_bundles_ = false;
  for (const size_t index : {0, 2, 4}) {
    processes_[index]->service->set_idle_check(
        [this, time = loop_.get_time() + 20s](ModelVersionId) { return loop_.get_time() > time; });
  }
  EXPECT_THAT(change_version(RecordKind::kActivation, second_),
              IsError(ErrorCode::kUnavailable, "no pair got its bundles"));
}

TEST_F(ModelLifecycleTest, AShortOutageOfEveryPairConfirmsNoActivation) {
  publish_versions();
  has_bundles_ = false;
  // An unready leader answers that no wait would help.
  const auto set_outage = [this](bool is_unready) {
    std::ranges::fill(preparation_times_, is_unready ? TimePoint() : TimePoint::max());
    for (const size_t index : {0, 2, 4}) {
      processes_[index]->service->set_idle_check([is_unready](ModelVersionId) { return is_unready; });
    }
  };
  for (const Duration start_time : {0s, 10s}) {
    loop_.post_after(start_time, [&] { set_outage(true); });
    loop_.post_after(start_time + 2s, [&] { set_outage(false); });
    ASSERT_THAT(change_version(RecordKind::kActivation, second_),
                IsError(ErrorCode::kUnavailable, "no pair got its bundles"));
  }
}

TEST_F(ModelLifecycleTest, AStaleMinorityNeitherRetiresTheActiveVersionNorRenewsAReplacedRecord) {
  publish_versions();
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({4, 5}, false);
  set_isolated({0, 1, 2, 3}, true);
  EXPECT_THAT(change_version(RecordKind::kRetirement, second_), IsError(ErrorCode::kUnavailable, "is not retired"));
  EXPECT_THAT(force_retirement(second_), IsError(ErrorCode::kUnavailable, "is not retired"));
  EXPECT_THAT(renew_records(list_models()), IsError(ErrorCode::kUnavailable, "nothing is renewed"));
  set_isolated({0, 1, 2, 3}, false);
  EXPECT_TRUE(list_models().versions.at(second_[0].version->id).is_active);
}

TEST_F(ModelLifecycleTest, AMinoritysChangesUndoNoLaterConfirmedOneWhateverTheClocks) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  for (const uint64_t clock_s : {300, 301, 302}) {
    ASSERT_THAT(change_version(RecordKind::kActivation, second_, clock_s * kSecondMs),
                IsError(ErrorCode::kUnavailable, "not confirmed"));
  }
  EXPECT_TRUE(is_serving(4, second_));
  set_isolated({0, 1, 2, 3}, false);
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  set_isolated({4, 5}, false);
  EXPECT_TRUE(list_models().versions.at(first_[0].version->id).is_active);
}

TEST_F(ModelLifecycleTest, AChangeThatHasSeenOnlyAMinoritysRecordsIsNotConfirmed) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  const client::ModelListing listing = list_models();
  set_isolated({0, 1, 2, 3}, false);
  const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {RecordKind::kRestriction, "tiny"}, on_done);
  });
  EXPECT_THAT(report, IsError(ErrorCode::kUnavailable, "not confirmed"));
}

TEST_F(ModelLifecycleTest, DISABLED_AnUnconfirmedActivationOfARetiredVersionLeavesTheModelInService) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  ASSERT_FALSE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({0, 1, 2, 3}, false);
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  set_isolated({4, 5}, false);
  EXPECT_TRUE(list_models().versions.at(first_[0].version->id).is_active);
}

TEST_F(ModelLifecycleTest, AReloadVerifiesNoThousandRecordsInOneTask) {
  struct CountingVerifier final : identity::SignatureVerifier {
    Result<identity::RecordSigner> identify_signer(std::string_view record, std::string_view signature) const override {
      ++verification_count;
      return identity::testing::FakeSignatureVerifier().identify_signer(record, signature);
    }
    std::optional<std::string> find_assigned_owner(const std::string& /*model_name*/) const override { return {}; }
    mutable size_t verification_count = 0;
  };
  const CountingVerifier verifier;
  model_store::ModelCatalog catalog;
  testing::SimulatedExecutor executor(loop_);
  const auto disk = std::make_shared<model_store::testing::SimulatedModelDisk>();
  for (size_t index = 0; index < 1000; ++index) {
    const model::LifecycleRecord record{RecordKind::kRetirement, "tiny", 1, ModelVersionId::generate(random_)};
    disk->files[model::get_record_key(record)] = model::sign_lifecycle_record(record, *signer_).SerializeAsString();
  }
  model_store::ModelStore store(loop_, executor, disk, verifier, Party::kLeader, catalog);
  loop_.run_for(1s);
  verifier.verification_count = 0;
  store.verify_records();
  loop_.run_until([&] { return verifier.verification_count > 0; }, 1s);
  EXPECT_LT(verifier.verification_count, 1000);
}

TEST_F(ModelLifecycleTest, ARetirementLeavesTheActivationToItsOwnCertificate) {
  publish_versions();
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok() && force_retirement(second_).is_ok());
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  EXPECT_FALSE(is_serving(0, first_));
}

TEST_P(CrossingCommandsTest, ARetirementUndoesNoActivationOfAThirdVersion) {
  publish_versions();
  const Shares third = *model::share_model(model::testing::build_tiny_model(3), Seed{});
  ASSERT_TRUE(publish_version(third).is_ok());
  internet_.set_default_conditions({.delay = 15ms});
  const auto other_network = internet_.create_network("other machine", vendor_);
  client::Publisher other_publisher(loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  const client::ModelListing listing = list_models();
  bool is_activated = false;
  loop_.post_after(100ms, [&] {
    publisher_->change_version(listing, {.version_id = third[0].version->id},
                               [&](const Result<ServerReport>& report) { is_activated = report.is_ok(); });
  });
  loop_.run_for(GetParam() * 1ms);
  const auto retirement = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    other_publisher.change_version(listing, {.kind = RecordKind::kRetirement, .version_id = second_[0].version->id},
                                   on_done);
  });
  loop_.run_for(10s);
  EXPECT_TRUE(is_activated && is_serving(0, third));
  EXPECT_EQ(list_models().versions.at(second_[0].version->id).is_retired, retirement.is_ok());
}

TEST_F(ModelLifecycleTest, AServerReportsAnActivatedVersionThatIsRetiredWithoutForce) {
  publish_versions();
  ASSERT_TRUE(apply_record({RecordKind::kRetirement, "tiny", 1, first_[0].version->id}, vendor_).is_ok());
  EXPECT_THAT(processes_[0]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
  ASSERT_TRUE(force_retirement(first_).is_ok());
  EXPECT_TRUE(processes_[0]->catalog.list_unserved_names().empty());
}

TEST_F(ModelLifecycleTest, AnInterruptedChangeWithAWrongClockUndoesNoLaterConfirmedOne) {
  publish_versions();
  const client::ModelListing listing = list_models();
  set_isolated({0, 1, 2, 3}, true);
  std::ignore = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {RecordKind::kRestriction, "tiny", 300 * kSecondMs}, on_done);
  });
  set_isolated({0, 1, 2, 3}, false);
  set_isolated({4, 5}, true);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  set_isolated({4, 5}, false);
  EXPECT_FALSE(list_models().records.check_access("tiny", "south").is_ok());
}

TEST_F(ModelLifecycleTest, AServerReplacesTheCorruptOwnerFileOfANameWithoutIntactRecords) {
  publish_versions();
  for (const char* name : {"tiny.claim", "tiny.activation"}) {
    disks_[0]->durable_files.at(name) = "corrupt";
  }
  std::string& owner_file = disks_[0]->durable_files.at("tiny.owner");
  owner_file[owner_file.find("vendor") + 3] ^= 1;
  cut_power();
  start_replication(0);
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelLifecycleTest, AnOwnerFileWithoutAContainerStillNamesTheOwner) {
  disks_[0]->durable_files["tiny.owner"] = "first-vendor";
  cut_power();
  EXPECT_EQ(processes_[0]->catalog.get_records().find_owner("tiny"), "first-vendor");
}

TEST_F(ModelLifecycleTest, AServerThatAnswersNoRequestDelaysARollbackByLessThan30Seconds) {
  publish_versions();
  std::vector<std::unique_ptr<transport::Connection>> silent_connections;
  processes_[5]->listener.reset();
  processes_[5]->listener = *processes_[5]->network->listen_at(
      pairs_[2].servers[1].address, [&](auto connection) { silent_connections.push_back(std::move(connection)); });
  bool was_in_force = false;
  loop_.post_after(30s, [&] { was_in_force = is_serving(0, second_); });
  EXPECT_EQ(change_version(RecordKind::kActivation, second_)->failures.size(), 1);
  loop_.run_for(30s);  // The command may end before the check.
  EXPECT_TRUE(was_in_force);
}

TEST_F(ModelLifecycleTest, ASilentLeaderDoesNotProlongThePreparation) {
  publish_versions();
  preparation_times_[4] = TimePoint::max();
  const TimePoint start_time = loop_.get_time();
  loop_.post_after(1s, [&] { set_isolated({4}, true); });
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_LT(loop_.get_time() - start_time, 41s);  // Two connection attempts follow the 30 s.
}

TEST_F(ModelLifecycleTest, APublicationReplacesTheLostOrCorruptFileOfALoadedShare) {
  publish_versions();
  const std::string name = model_store::get_share_name(first_[0].version->id);
  disks_[0]->durable_files.erase(name);
  disks_[1]->durable_files.at(name).back() ^= 1;
  disks_[0]->lose_power();
  disks_[1]->lose_power();
  EXPECT_TRUE(publish_version(first_)->failures.empty());
  cut_power();
  EXPECT_TRUE(is_serving(0, first_) && is_serving(1, first_));
}

TEST_F(ModelLifecycleTest, AnUploadLeavesDiskSpaceAndNoPartialFileAfterAWriteError) {
  const std::string name = model_store::get_partial_name(second_[0].version->id);
  ASSERT_TRUE(publish_version(first_).is_ok());
  disks_[0]->available_bytes = model::serialize_share(second_[0]).size() + 1;
  disks_[1]->files[name] = "T";
  disks_[1]->is_full = true;
  EXPECT_EQ(publish_version(second_)->failures.size(), 2);
  EXPECT_FALSE(disks_[0]->files.contains(name) || disks_[1]->files.contains(name));
}

TEST_F(ModelLifecycleTest, AShareThatCannotBeCopiedBlocksNoOther) {
  const Shares large = *model::share_model(model::testing::build_residual_model(1, 16, 128), Seed{});
  ASSERT_TRUE(publish_version(large).is_ok() && change_version(RecordKind::kActivation, large).is_ok());
  ASSERT_TRUE(publish_version(first_).is_ok());
  replace_disk(1);
  disks_[1]->available_bytes = model::serialize_share(large[1]).size();
  loop_.run_for(20s);
  EXPECT_FALSE(has_share_file(1, large));
  EXPECT_TRUE(has_share_file(1, first_));
}

TEST_F(ModelLifecycleTest, TheRecordLimitBlocksNoRecordOfAStoredVersionAndNoCopy) {
  max_record_count_ = 3;
  cut_power();
  publish_versions();
  for (size_t index = 0; index <= max_record_count_; ++index) {
    const Status status =
        apply_record({RecordKind::kRetirement, "tiny", 1, ModelVersionId::generate(random_)}, vendor_);
    EXPECT_EQ(status.is_ok(), index < max_record_count_);
  }
  EXPECT_TRUE(apply_record({RecordKind::kClaim, "other"}, vendor_).is_ok());
  EXPECT_TRUE(force_retirement(second_)->failures.empty());
  EXPECT_TRUE(restrict_model({"north"})->failures.empty());
  replace_disk(2);
  loop_.run_for(1min);
  EXPECT_EQ(processes_[2]->store->get_inventory().records_size(), processes_[0]->store->get_inventory().records_size());
}

TEST_F(ModelLifecycleTest, ARestartedServerDoesNotNameAVersionThatWasReplacedDuringItsOutage) {
  publish_versions();
  set_isolated({0}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({0}, false);
  set_isolated({2}, true);
  internet_.set_default_conditions({.delay = 15ms});
  start_process(0);
  start_replication(0);
  EXPECT_FALSE(loop_.run_until([&] { return is_serving(0, first_); }, 1100ms));
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelLifecycleTest, ABlockedEventLoopDoesNotUseUpTheTimeoutOfTheCatchUp) {
  publish_versions();
  set_isolated({0}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({0}, false);
  internet_.set_default_conditions({.delay = 400ms});  // No answer is handled within the first second.
  Process& process = *processes_[0];
  process.config = {.identity = pairs_[0].servers[0].identity, .cluster = {.pairs = pairs_}};
  server::testing::PausableEventLoop blocked_loop(loop_);
  blocked_loop.set_paused(true);
  const model_store::ModelReplicator replicator(blocked_loop, *process.network, random_, process.config,
                                                *process.store);
  loop_.post_after(1500ms, [&] { blocked_loop.set_paused(false); });
  EXPECT_FALSE(loop_.run_until([&] { return is_serving(0, first_); }, 4s));
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelLifecycleTest, AnOldDiskRevivesNoRecordThatARevokedOneReplaced) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north", "south"}).is_ok());
  const auto old_files = disks_[0]->files;
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok() && change_version(RecordKind::kActivation, second_).is_ok());
  verifier_.revoked_names = {renewed_vendor_.name};
  disks_[0]->durable_files = old_files;
  cut_power();
  for (size_t index = 0; index < server_count_; ++index) {
    start_replication(index);
  }
  loop_.run_for(30s);
  for (size_t index = 0; index < server_count_; ++index) {
    EXPECT_FALSE(check_access(index, "south").is_ok() || is_serving(index, first_)) << index;
  }
  use_vendor(vendor_);
  ASSERT_TRUE(renew_records(list_models(), /*includes_revoked=*/true).is_ok());
  EXPECT_TRUE(check_access(0, "north").is_ok() && is_serving(0, second_));
  EXPECT_FALSE(check_access(0, "south").is_ok());
}

TEST_F(ModelLifecycleTest, AForcedRetirementDeletesARetainedShareThatWasCorruptAtAStart) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  disks_[1]->durable_files.at(model_store::get_share_name(second_[0].version->id)).back() ^= 1;
  cut_power();
  ASSERT_TRUE(force_retirement(second_).is_ok());
  EXPECT_FALSE(has_share_file(0, second_) || has_share_file(1, second_));
}

TEST_F(ModelLifecycleTest, ANewUploadEvictsTheUploadThatHasBeenIdleLongest) {
  model_store::ModelStore& store = *processes_[0]->store;
  for (uint8_t index = 9; index > 0; --index) {
    store.begin_upload("tiny", ModelVersionId{{index}}, 100, /*is_copy=*/false, [](const auto& /*progress*/) {});
    loop_.run_for(1s);
  }
  EXPECT_TRUE(wait_for_result<Result<wire::UploadProgress>>([&](auto on_done) {
                store.write_chunk(ModelVersionId{{2}}, 0, Buffer::create_zeroed(10), on_done);
              }).is_ok());
}

// No server can distinguish the vendor's signature from a thief's.
TEST_F(ModelLifecycleTest, DISABLED_AModelStaysInServiceAfterARevocation) {
  publish_versions();
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  EXPECT_TRUE(is_serving(0, first_));
}

class FourPairLifecycleTest : public ModelLifecycleTest {
 protected:
  FourPairLifecycleTest() : ModelLifecycleTest(8) {}
};

TEST_F(FourPairLifecycleTest, TwoDisjointSetsOfServersCannotBothConfirmARecord) {
  publish_versions();
  set_isolated({4, 5, 6, 7}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_, 1000 * kSecondMs).is_ok());
  set_isolated({4, 5, 6, 7}, false);
  set_isolated({0, 1, 2, 3}, true);
  EXPECT_THAT(change_version(RecordKind::kActivation, first_, 10), IsError(ErrorCode::kUnavailable, "no majority"));
  set_isolated({3}, false);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_, 11).is_ok());
  set_isolated({0, 1, 2}, false);
  EXPECT_TRUE(list_models().versions.at(first_[0].version->id).is_active);
}

TEST_F(FourPairLifecycleTest, AConfirmationNeedsEveryOperator) {
  for (const size_t index : {6, 7}) {
    pairs_[index / 2].servers[index % 2].identity.organisation = fmt::format("operator{}", index);
    restart_server(index);
  }
  use_vendor(vendor_);
  publish_versions();
  set_isolated({6, 7}, true);
  EXPECT_THAT(restrict_model({"north"}), IsError(ErrorCode::kUnavailable, "servers of operator6"));
}

}  // namespace
}  // namespace twinfer
