// Publications, records in force, owners and replication. model_register_test.cc has the order of changes.
#include "model_lifecycle_fixture.h"

namespace twinfer {
namespace {

using ::testing::HasSubstr;

class ModelLifecycleTest : public ::testing::Test, protected LifecycleCluster {};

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

TEST_F(ModelLifecycleTest, TheCopyOfAnActiveVersionIsFasterThanAnUploadAndWaitsForNone) {
  ASSERT_TRUE(publish_version(first_).is_ok() && change_version(RecordKind::kActivation, first_).is_ok());
  transfer_bytes_per_s_ = static_cast<double>(model::serialize_share(first_[0]).size()) / 0.4;
  processes_[0].reset();
  publisher_->publish_version(second_, [](const Result<ServerReport>& /*report*/) {});
  loop_.run_for(20ms);
  replace_disk(0);
  // The source and the receiver each pace the only chunk for 0.1 s.
  EXPECT_TRUE(loop_.run_until([this] { return is_serving(0, first_); }, 250ms));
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
  ASSERT_TRUE(apply_record({RecordKind::kRetirement, "tiny", 9, first_[0].version->id}, vendor_).is_ok());
  expect_query_errors(ErrorCode::kNotFound);
}

TEST_F(ModelLifecycleTest, AStartWaitsOnlyForActivePlansAndALoadMovesItsPlanAhead) {
  publish_versions();
  std::set<ModelVersionId> inactive_ids = {second_[0].version->id};
  for (const uint64_t seed : {3, 4, 5}) {
    const Shares shares = *model::share_model(model::testing::build_tiny_model(seed), Seed{});
    ASSERT_TRUE(publish_version(shares).is_ok());
    inactive_ids.insert(shares[0].version->id);
  }
  processes_[0].reset();
  testing::SimulatedExecutor executor(loop_);
  testing::SimulatedExecutor planner(loop_, 10s);
  model_store::ModelCatalog catalog;
  model_store::ModelStore store(loop_, executor, disks_[0], verifier_, Party::kLeader, catalog, {.planner = &planner});
  std::map<ModelVersionId, bool> outcomes;
  const auto load_weights = [&](ModelVersionId version_id) {
    store.get_shares().load_weights(version_id, [&outcomes, version_id](const auto& served) {
      outcomes[version_id] = served.is_ok() && !(*served)->plan->stages.empty();
    });
  };
  const auto count_plans = [&] {
    return std::ranges::count_if(catalog.get_versions(), [](const auto& entry) { return entry.second->is_planned; });
  };
  load_weights(first_[0].version->id);
  loop_.run_for(1s);
  EXPECT_TRUE(outcomes.at(first_[0].version->id));
  EXPECT_EQ(store.get_inventory(std::nullopt).versions_size(), 5);
  EXPECT_EQ(count_plans(), 1);

  load_weights(*inactive_ids.rbegin());
  loop_.run_for(20s);
  EXPECT_TRUE(outcomes.at(*inactive_ids.rbegin()));
  EXPECT_EQ(count_plans(), 3);

  // Its plan is being built.
  const ModelVersionId deleted_id = *std::next(inactive_ids.begin());
  load_weights(deleted_id);
  loop_.run_for(1s);
  store.get_shares().delete_version(deleted_id);
  loop_.run_for(20s);
  EXPECT_FALSE(outcomes.at(deleted_id));
  EXPECT_EQ(catalog.get_versions().size(), 4);
  EXPECT_EQ(count_plans(), 4);
}

TEST_F(ModelLifecycleTest, OnlyTheOwnerGetsTheDigestOfAVersionsLabels) {
  publish_versions();
  EXPECT_NE(list_models().versions.at(second_[0].version->id).label_digest, "");
  use_vendor(other_vendor_);
  EXPECT_EQ(list_models().versions.at(second_[0].version->id).label_digest, "");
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
  apply_before_commit({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id});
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
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_EQ(change_version(RecordKind::kRetirement, first_)->retaining_server_count, server_count_);
  EXPECT_FALSE(is_serving(0, first_, /*names_version=*/true));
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
    processes_[2]->store->get_records().apply_record(record, [](const Status& /*status*/) {});
  }
  loop_.run_for(1s);
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, first_));
  EXPECT_EQ(disks_[0]->files.size(), disks_[4]->files.size() + 100);
}

TEST_F(ModelLifecycleTest, AServerWithAFullDiskDeletesARetiredShareAndSavesTheRecordLater) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  disks_[0]->is_full = true;
  EXPECT_THAT(change_version(RecordKind::kRetirement, first_)->failures.at(0).message, HasSubstr("the disk is full"));
  EXPECT_EQ(force_retirement(second_)->failures.size(), 1);
  EXPECT_TRUE(has_share_file(0, first_));
  EXPECT_FALSE(is_serving(0, first_, /*names_version=*/true) || has_share_file(0, second_));
  disks_[0]->is_full = false;
  loop_.run_for(1s);
  cut_power();
  EXPECT_FALSE(is_serving(0, first_, /*names_version=*/true) || has_share_file(0, second_));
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
    ASSERT_TRUE(wait_for_result<Status>([&](auto on_done) {
                  processes_[0]->store->get_records().apply_record(record, on_done);
                }).is_ok());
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
  EXPECT_TRUE(loop_.run_until([&] { return processes_[0]->catalog.get_versions().empty(); }, 2s));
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
    EXPECT_TRUE(model::parse_share(model::view_as_bytes(disks_[index]->files.at(share_name))).is_ok()) << index;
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

TEST_F(ModelLifecycleTest, AShareThatDoesNotFitIsCopiedAgainOnlyRarelyOrAfterADeletion) {
  publish_versions();
  size_t refusal_count = 0;
  check_model_ = [&](const model_store::StoredModels& models) -> Status {
    refusal_count += models.size() > 1 ? 1 : 0;
    return models.size() > 1 ? make_error(ErrorCode::kResourceExhausted, "only one version fits") : Status();
  };
  replace_disk(0);
  loop_.run_for(4min);
  EXPECT_TRUE(is_serving(0, first_));
  EXPECT_EQ(refusal_count, 1);
  loop_.run_for(2min);
  EXPECT_EQ(refusal_count, 2);
  ASSERT_TRUE(force_retirement(first_).is_ok());
  loop_.run_for(10s);
  EXPECT_TRUE(has_share_file(0, second_));
}

TEST_F(ModelLifecycleTest, AServerExchangesOnlyTheLedgerCopyOfItsCertificatesName) {
  std::vector<std::string> exchanged_names;
  processes_[0]->service->set_server_request_handler([&](const wire::VendorRequest& request, auto on_done) {
    exchanged_names.push_back(request.ledger_exchange().server_name());
    loop_.post([on_done = std::move(on_done)]() mutable { on_done(wire::VendorResponse()); });
  });
  const identity::Identity& peer = pairs_[1].servers[0].identity;
  wire::VendorRequest request;
  request.mutable_ledger_exchange()->set_server_name("server4");
  EXPECT_THAT(send_request_as(peer, 0, request), HasSubstr("may only copy its own ledger"));
  request.mutable_ledger_exchange()->set_server_name(peer.name);
  EXPECT_THAT(send_request_as({Role::kVendor, "vendor", peer.name}, 0, request), ::testing::Not(""));
  EXPECT_EQ(send_request_as(peer, 0, request), "");
  EXPECT_THAT(exchanged_names, ::testing::ElementsAre(peer.name));
}

TEST_F(ModelLifecycleTest, AHospitalsRecordAppliesOnlyInTheClusterForWhichTheVendorSignedIt) {
  publish_versions();
  config::ClusterConfig cluster{.pairs = pairs_};
  const auto sign_activation = [&](const config::ClusterConfig& target) {
    return model::sign_lifecycle_record({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id},
                                        *signer_, config::create_cluster_scope(target));
  };
  const auto is_applied = [&](const wire::SignedRecord& record) {
    processes_[0]->store->get_records().apply_forwarded_record(record, cluster);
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
  processes_[0]->store->get_records().copy_names(earlier_inventory, [](const Status& /*status*/) {});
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
  activate_formerly_retired_version(second_);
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

TEST_F(ModelLifecycleTest, TheRemovalOfACaRestoresNoRevokedRetirement) {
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

TEST_F(ModelLifecycleTest, AWithdrawnRevocationLeavesARetirementThatOutlastsItsCa) {
  publish_versions();
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  for (std::set<std::string>* names : {&verifier_.revoked_names, &verifier_.untrusted_names}) {
    names->insert(renewed_vendor_.name);
    reload_servers();
  }
  verifier_.revoked_names = verifier_.untrusted_names = {};
  reload_servers();
  verifier_.untrusted_names = {renewed_vendor_.name};
  cut_power();
  EXPECT_FALSE(is_serving(0, second_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, AnActivationEndsAnUnverifiableRetirementPermanently) {
  publish_versions();
  ASSERT_TRUE(force_retirement(first_).is_ok());
  verifier_.untrusted_names = {vendor_.name};
  reload_servers();
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(publish_version(first_).is_ok());
  activate_formerly_retired_version(first_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  restart_server(1);
  replace_disk(0);
  loop_.run_for(10s);
  EXPECT_TRUE(is_serving(0, first_, /*names_version=*/true) && is_serving(1, first_, /*names_version=*/true));
}

TEST_F(ModelLifecycleTest, AnEndedRestrictionSuspendsNothingAfterTheRemovalOfItsFormerOwnersCa) {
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

TEST_F(ModelLifecycleTest, AShareIsOfferedAgainAfterATransientReadError) {
  publish_versions();
  set_isolated({0}, true);  // It can copy no share.
  const ModelVersionId version_id = second_[0].version->id;
  model_store::ShareStore& shares = processes_[0]->store->get_shares();
  const auto read_first_chunk = [&] {
    return wait_for_result<Result<Buffer>>([&](auto on_done) { shares.read_chunk(version_id, 0, std::move(on_done)); });
  };
  disks_[0]->unreadable_name = version_id.to_hex() + ".share";
  shares.load_weights(version_id, [](const auto& weights) { EXPECT_FALSE(weights.is_ok()); });
  loop_.run_for(10s);
  EXPECT_FALSE(read_first_chunk().is_ok());
  disks_[0]->unreadable_name.clear();
  loop_.run_for(10s);
  EXPECT_FALSE(shares.lacks_version("tiny", version_id));
  EXPECT_TRUE(read_first_chunk().is_ok());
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
    processes_[1]->store->get_records().apply_record(
        model::sign_lifecycle_record({RecordKind::kRetirement, "tiny", 9, second_[0].version->id}, *signer_),
        [](const Status& /*status*/) {});
  });
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kFailedPrecondition, "is retired"));
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelLifecycleTest, ARetirementFailsIfACommandOfAnEarlierReleaseActivatesItsVersionMeanwhile) {
  publish_versions();
  apply_before_commit({RecordKind::kActivation, "tiny", 1000 * kSecondMs, second_[0].version->id});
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
  store.get_records().verify_records();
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

TEST_F(ModelLifecycleTest, AServerReportsAnActivatedVersionThatIsRetiredWithoutForce) {
  publish_versions();
  ASSERT_TRUE(apply_record({RecordKind::kRetirement, "tiny", 1, first_[0].version->id}, vendor_).is_ok());
  EXPECT_THAT(processes_[0]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
  ASSERT_TRUE(force_retirement(first_).is_ok());
  EXPECT_TRUE(processes_[0]->catalog.list_unserved_names().empty());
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
  EXPECT_TRUE(model::parse_share(model::view_as_bytes(disks_[1]->files.at(name))).is_ok());
}

TEST_F(ModelLifecycleTest, CorruptWeightsAreFoundAtTheirLoadOrInTheBackgroundAndNotAtTheStart) {
  publish_versions();
  set_isolated({0}, true);  // It can copy no share.
  for (const Shares* shares : {&first_, &second_}) {
    disks_[0]->files.at(model_store::get_share_name((*shares)[0].version->id)).back() ^= 1;
  }
  restart_server(0);
  EXPECT_EQ(processes_[0]->catalog.get_versions().size(), 2);
  EXPECT_FALSE(wait_for_result<Result<std::shared_ptr<const model_store::ServedModel>>>([&](auto on_done) {
                 processes_[0]->store->get_shares().load_weights(first_[0].version->id, std::move(on_done));
               }).is_ok());
  EXPECT_EQ(processes_[0]->catalog.get_versions().size(), 1);
  loop_.run_for(3s);
  EXPECT_TRUE(processes_[0]->catalog.get_versions().empty());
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
    store.get_shares().begin_upload("tiny", ModelVersionId{{index}}, 100, /*is_copy=*/false,
                                    [](const auto& /*progress*/) {});
    loop_.run_for(1s);
  }
  EXPECT_TRUE(wait_for_result<Result<wire::UploadProgress>>([&](auto on_done) {
                store.get_shares().write_chunk(ModelVersionId{{2}}, 0, Buffer::create_zeroed(10), on_done);
              }).is_ok());
}

// No server can distinguish the vendor's signature from a thief's.
TEST_F(ModelLifecycleTest, DISABLED_AModelStaysInServiceAfterARevocation) {
  publish_versions();
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  EXPECT_TRUE(is_serving(0, first_));
}

class FourPairLifecycleTest : public ::testing::Test, protected LifecycleCluster {
 protected:
  FourPairLifecycleTest() : LifecycleCluster(8) {}
};

TEST_F(FourPairLifecycleTest, TwoDisjointSetsOfServersCannotBothConfirmARecord) {
  publish_versions();
  set_isolated({4, 5, 6, 7}, true);
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kUnavailable, "no majority"));
  set_isolated({4}, false);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_, 1000 * kSecondMs).is_ok());
  set_isolated({5, 6, 7}, false);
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
