// The production publisher, model service and store on a simulated network and simulated disks.
#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/publisher.h"
#include "identity/testing/fake_signature.h"
#include "model/testing/test_models.h"
#include "model_store/replicator.h"
#include "model_store/service.h"
#include "model_store/testing/simulated_model_disk.h"
#include "transport/testing/simulated_network.h"

namespace twinfer {
namespace {

using namespace std::chrono_literals;
using client::ServerReport;
using identity::Role;
using model::RecordKind;
using Shares = std::array<model::ModelShare, 2>;
using ::testing::HasSubstr;

class ModelLifecycleTest : public ::testing::Test {
 protected:
  static constexpr size_t kServerCount = 6;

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

  ModelLifecycleTest() {
    for (size_t index = 0; index < kServerCount; ++index) {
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
        model_store::ModelStoreLimits{.get_transfer_bytes_per_s = [this] { return transfer_bytes_per_s_; }},
        [this] { return get_wall_time(); });
    process.service = std::make_unique<model_store::ModelService>(
        loop_, *process.store, endpoint.identity.organisation,
        [this, index](ModelVersionId) { return loop_.get_time() >= preparation_times_[index]; });
    process.listener = *process.network->listen_at(
        endpoint.address, [&process](auto connection) { process.service->accept_connection(std::move(connection)); });
  }
  std::chrono::system_clock::time_point get_wall_time() const {
    return std::chrono::system_clock::time_point(loop_.get_time().time_since_epoch());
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
    for (size_t index = 0; index < kServerCount; ++index) {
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
  // As a gateway does, to the first server.
  void report_pending_version(const Shares* shares, Duration duration, Duration interval = 1s) {
    wire::PendingVersions report;
    if (shares != nullptr) {
      report.add_version_ids((*shares)[0].version->id.to_bytes());
    }
    for (const TimePoint end_time = loop_.get_time() + duration; loop_.get_time() < end_time; loop_.run_for(interval)) {
      ASSERT_TRUE(
          processes_[0]->store->record_pending_versions({Role::kHospital, "clinic", "gateway"}, report).is_ok());
    }
  }
  bool is_serving(size_t index, const Shares& shares) const {
    wire::ModelQuery query;
    query.set_model_name(shares[0].version->manifest.name);
    return model_store::answer_model_query(processes_[index]->catalog, query).answer.version_id() ==
           shares[0].version->id.to_bytes();
  }

  const Shares first_ = *model::share_model(model::testing::build_tiny_model(1), Seed{});
  const Shares second_ = *model::share_model(model::testing::build_tiny_model(2), Seed{});
  const identity::Identity vendor_{Role::kVendor, "vendor", "vendor"};
  const identity::Identity renewed_vendor_{Role::kVendor, "vendor", "renewed"};
  const identity::Identity other_vendor_{Role::kVendor, "other-vendor", "other"};
  std::optional<identity::testing::FakeSigner> signer_;
  identity::testing::FakeSignatureVerifier verifier_;  // The servers' cluster file.
  identity::testing::FakeSignatureVerifier vendor_verifier_;
  double transfer_bytes_per_s_ = HUGE_VAL;
  std::array<TimePoint, kServerCount> preparation_times_{};
  testing::SeededRandom random_{1};
  testing::SimulatedEventLoop loop_;
  transport::testing::SimulatedInternet internet_{loop_};
  std::vector<config::PairEntry> pairs_{kServerCount / 2};
  std::array<std::shared_ptr<model_store::testing::SimulatedModelDisk>, kServerCount> disks_;
  std::array<std::unique_ptr<Process>, kServerCount> processes_;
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
  for (size_t index = 0; index < kServerCount; ++index) {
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
  for (const uint64_t sequence : {uint64_t{86'400'000}, uint64_t{1} << 62, UINT64_MAX - 1, UINT64_MAX}) {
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
  ASSERT_TRUE(apply_record({RecordKind::kActivation, "tiny", 1000, second_[0].version->id}, vendor_).is_ok());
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

TEST_F(ModelLifecycleTest, ARetiredShareStaysOnlyWhileAGatewayReportsIt) {
  publish_versions();
  EXPECT_EQ(change_version(RecordKind::kRetirement, first_)->retaining_server_count, kServerCount);
  EXPECT_FALSE(is_serving(0, first_));
  report_pending_version(&first_, 1min);
  EXPECT_FALSE(has_share_file(1, first_));
  restart_server(0);
  loop_.run_for(3s);
  report_pending_version(&first_, 1min);
  loop_.run_for(10min);  // The gateway is down.
  EXPECT_NE(processes_[0]->catalog.find_version(first_[0].version->id), nullptr);
  report_pending_version(nullptr, 6s);
  EXPECT_FALSE(has_share_file(0, first_));
  EXPECT_EQ(processes_[0]->catalog.find_version(first_[0].version->id), nullptr);
}

TEST_F(ModelLifecycleTest, RetentionEndsAfter24HoursDespiteRestartsOrAtAForcedRetirement) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, first_).is_ok());
  report_pending_version(&first_, 12h, 1min);
  cut_power();
  report_pending_version(&first_, 12h - 1min, 1min);
  EXPECT_TRUE(has_share_file(0, first_));
  report_pending_version(&first_, 2min);
  EXPECT_FALSE(has_share_file(0, first_));

  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  report_pending_version(&second_, 1min);
  EXPECT_EQ(force_retirement(second_)->retaining_server_count, 0);
  EXPECT_FALSE(has_share_file(0, second_));
}

TEST_F(ModelLifecycleTest, AServerWithAFullDiskDeletesARetiredShareAndSavesTheRecordLater) {
  publish_versions();
  disks_[0]->is_full = true;
  EXPECT_THAT(change_version(RecordKind::kRetirement, first_)->failures.at(0).message, HasSubstr("the disk is full"));
  EXPECT_EQ(force_retirement(second_)->failures.size(), 1);
  EXPECT_FALSE(has_share_file(0, first_) || has_share_file(0, second_));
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
  for (size_t index = 0; index < kServerCount; ++index) {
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
  for (size_t index = 0; index < kServerCount; ++index) {
    start_replication(index);
  }
  loop_.run_for(30s);
  cut_power();
  for (size_t index = 0; index < kServerCount; ++index) {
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
  EXPECT_THAT(disks_[0]->files, ::testing::ElementsAre(::testing::Key("tiny.claim")));
}

}  // namespace
}  // namespace twinfer
