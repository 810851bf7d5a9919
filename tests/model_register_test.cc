// The order of a vendor's changes. simulation/simulated_register_test.cc has random schedules.
#include "model_lifecycle_fixture.h"

namespace twinfer {
namespace {

using wire::VendorRequest;

class ModelRegisterTest : public ::testing::Test, protected LifecycleCluster {
 protected:
  explicit ModelRegisterTest(size_t server_count = 6) : LifecycleCluster(server_count) {}

  // Runs `change` on another machine until that is about to send its first request of `kind`, and suspends it there.
  void suspend_change(const model::LifecycleRecord& change, VendorRequest::KindCase kind,
                      const identity::Identity& vendor) {
    other_publisher_.reset();
    other_signer_.emplace(vendor);
    other_network_ = internet_.create_network("other machine", vendor, other_loop_);
    other_publisher_.emplace(other_loop_, *other_network_, pairs_, vendor.organisation, *other_signer_,
                             vendor_verifier_);
    const client::ModelListing listing = list_models();
    other_publisher_->change_version(listing, change,
                                     [this](Result<ServerReport> report) { other_report_ = std::move(report); });
    ASSERT_TRUE(loop_.run_until([&] { return count_votes(vendor, kind) > server_count_ / 2; }, 1min));
    other_loop_.set_paused(true);
    loop_.run_for(10ms);
  }
  // The servers that have durably granted the phase before `kind` to `vendor`.
  size_t count_votes(const identity::Identity& vendor, VendorRequest::KindCase kind) const {
    return std::ranges::count_if(processes_, [&](const auto& process) {
      const wire::ModelInventory inventory = process->store->get_inventory();
      return std::ranges::any_of(inventory.registers(), [&](const wire::RegisterState& state) {
        const auto ballot = model::verify_lifecycle_record(
            kind == VendorRequest::kAccept ? state.promised_ballot() : state.accepted_ballot(), verifier_);
        return ballot.is_ok() && ballot->signer.identity == vendor;
      });
    });
  }
  Result<ServerReport> resume_change() {
    other_loop_.set_paused(false);
    loop_.run_until([this] { return other_report_.has_value(); }, 10min);
    return other_report_.value_or(make_error(ErrorCode::kDeadlineExceeded, "the command has not ended"));
  }
  // As a command that has stalled since `start_time`.
  Result<ServerReport> end_restriction(TimePoint start_time) {
    const auto listing = wait_for_result<Result<client::ModelListing>>(
        [&](auto on_done) { publisher_->list_models(on_done, start_time); });
    return wait_for_result<Result<ServerReport>>([&](auto on_done) {
      publisher_->change_version(*listing, {RecordKind::kRestriction, "tiny"}, on_done);
    });
  }
  void transfer_name(const identity::Identity& owner) {
    verifier_.assigned_owners = vendor_verifier_.assigned_owners = {{"tiny", owner.organisation}};
    reload_servers();
    use_vendor(owner);
  }
  void remove_assignment() {
    verifier_.assigned_owners = vendor_verifier_.assigned_owners = {};
    reload_servers();
  }
  void restore_server(size_t index, const std::map<std::string, std::string>& files) {
    disks_[index]->files = disks_[index]->durable_files = files;
    restart_server(index);
    start_replication(index);
  }
  Result<wire::VendorResponse> send_request(size_t index, const VendorRequest& request) {
    std::unique_ptr<transport::ModelStoreLink> link;
    return wait_for_result<Result<wire::VendorResponse>>([&](auto on_done) {
      link = std::make_unique<transport::ModelStoreLink>(
          loop_, *network_, pairs_[index / 2].servers[index % 2], 1s,
          [&, on_done] {
            link->send_request(request, {}, [on_done](const auto& response, Buffer) { on_done(response); });
          },
          [on_done](const Error& error) { on_done(error); });
    });
  }
  Result<wire::VendorResponse> send_prepare(size_t index, uint64_t ballot_number) {
    VendorRequest request;
    *request.mutable_prepare() = model::sign_lifecycle_record({RecordKind::kClaim, "tiny", ballot_number}, *signer_);
    return send_request(index, request);
  }

  const model::LifecycleRecord second_activation_{.version_id = second_[0].version->id};
  const model::LifecycleRecord second_retirement_{.kind = RecordKind::kRetirement,
                                                  .version_id = second_[0].version->id};
  server::testing::PausableEventLoop other_loop_{loop_};
  std::optional<identity::testing::FakeSigner> other_signer_;
  std::unique_ptr<transport::Network> other_network_;
  std::optional<client::Publisher> other_publisher_;
  std::optional<Result<ServerReport>> other_report_;
};

TEST_F(ModelRegisterTest, ARetirementFailsIfItsVersionWasActivatedAfterTheListing) {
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

TEST_F(ModelRegisterTest, AStaleMinorityNeitherRetiresTheActiveVersionNorRenewsAReplacedRecord) {
  publish_versions();
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({4, 5}, false);
  set_isolated({0, 1, 2, 3}, true);
  EXPECT_THAT(change_version(RecordKind::kRetirement, second_), IsError(ErrorCode::kUnavailable, "nothing is changed"));
  EXPECT_THAT(force_retirement(second_), IsError(ErrorCode::kUnavailable, "nothing is changed"));
  EXPECT_THAT(renew_records(list_models()), IsError(ErrorCode::kUnavailable, "nothing is changed"));
  set_isolated({0, 1, 2, 3}, false);
  EXPECT_TRUE(list_models().versions.at(second_[0].version->id).is_active);
}

TEST_F(ModelRegisterTest, AMinoritysChangesUndoNoLaterConfirmedOneWhateverTheClocks) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  for (const uint64_t clock_s : {300, 301, 302}) {
    ASSERT_THAT(change_version(RecordKind::kActivation, second_, clock_s * kSecondMs),
                IsError(ErrorCode::kUnavailable, "nothing is changed"));
  }
  EXPECT_TRUE(is_serving(4, first_));
  set_isolated({0, 1, 2, 3}, false);
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  set_isolated({4, 5}, false);
  EXPECT_TRUE(list_models().versions.at(first_[0].version->id).is_active);
}

TEST_F(ModelRegisterTest, AChangeThatHasSeenOnlyAMinoritysRecordsIsNotConfirmed) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  const client::ModelListing listing = list_models();
  set_isolated({0, 1, 2, 3}, false);
  const auto report = wait_for_result<Result<ServerReport>>([&](auto on_done) {
    publisher_->change_version(listing, {RecordKind::kRestriction, "tiny"}, on_done);
  });
  EXPECT_THAT(report, IsError(ErrorCode::kUnavailable, "nothing is changed"));
}

TEST_F(ModelRegisterTest, AnUnconfirmedActivationOfARetiredVersionLeavesTheModelInService) {
  publish_versions();
  set_isolated({0, 1, 2, 3}, true);
  ASSERT_FALSE(change_version(RecordKind::kActivation, second_).is_ok());
  set_isolated({0, 1, 2, 3}, false);
  set_isolated({4, 5}, true);
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  set_isolated({4, 5}, false);
  EXPECT_TRUE(list_models().versions.at(first_[0].version->id).is_active);
}

TEST_F(ModelRegisterTest, AnInterruptedChangeWithAWrongClockUndoesNoLaterConfirmedOne) {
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

TEST_F(ModelRegisterTest, AnUnforcedRetirementOfTheActiveVersionIsRefused) {
  publish_versions();
  EXPECT_THAT(change_version(RecordKind::kRetirement, first_), IsError(ErrorCode::kFailedPrecondition, "is active"));
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelRegisterTest, ADelayedRetirementYieldsToARollbackThatMissedAServer) {
  publish_versions();
  suspend_change(second_retirement_, VendorRequest::kAccept, renewed_vendor_);
  cut_power();
  internet_.set_partitioned("vendor", "server4", true);
  const TimePoint start_time = loop_.get_time();
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_).is_ok());
  EXPECT_LT(loop_.get_time() - start_time, 30s);
  internet_.set_partitioned("vendor", "server4", false);
  EXPECT_THAT(resume_change(), IsError(ErrorCode::kFailedPrecondition, "is active"));
  EXPECT_TRUE(list_models().versions.at(second_[0].version->id).is_active);
  EXPECT_TRUE(is_serving(4, second_, /*names_version=*/true));
}

TEST_F(ModelRegisterTest, AnAcceptedValueIsNotInForceUntilTheNextCommandCommitsIt) {
  publish_versions();
  suspend_change(second_retirement_, VendorRequest::kCommit, renewed_vendor_);
  cut_power();
  EXPECT_TRUE(is_serving(0, second_, /*names_version=*/true));
  EXPECT_FALSE(list_models().versions.at(second_[0].version->id).is_retired);
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kFailedPrecondition, "is retired"));
  EXPECT_EQ(processes_[0]->catalog.find_retirement(*second_[0].version)->signer.identity, renewed_vendor_);
  EXPECT_TRUE(resume_change().is_ok() && is_serving(0, first_));
}

TEST_F(ModelRegisterTest, ARepeatedProposalUndoesNoChangeThatWasConfirmedMeanwhile) {
  publish_versions();
  suspend_change({.kind = RecordKind::kRestriction, .model_name = "tiny", .sequence = 300 * kSecondMs},
                 VendorRequest::kAccept, renewed_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  EXPECT_THAT(resume_change(), IsError(ErrorCode::kUnavailable, "another record supersedes"));
  EXPECT_FALSE(list_models().records.check_access("tiny", "south").is_ok());
}

TEST_F(ModelRegisterTest, ARenewalSignsNoRecordThatItHasAdopted) {
  publish_versions();
  const identity::Identity stolen{Role::kVendor, "vendor", "stolen"};
  suspend_change(second_activation_, VendorRequest::kCommit, stolen);
  EXPECT_THAT(renew_records(list_models()), IsError(ErrorCode::kFailedPrecondition, "unfinished"));
  EXPECT_EQ(processes_[0]->catalog.get_records().find_activation("tiny")->signer.identity, stolen);
}

TEST_F(ModelRegisterTest, AnAcceptedRecordOfARevokedCertificateNeverTakesEffect) {
  publish_versions();
  suspend_change(second_activation_, VendorRequest::kCommit, renewed_vendor_);
  verifier_.revoked_names = {renewed_vendor_.name};  // The vendor's own cluster file is stale.
  reload_servers();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  EXPECT_THAT(change_version(RecordKind::kRetirement, second_),
              IsError(ErrorCode::kFailedPrecondition, "activate a version first"));
  ASSERT_TRUE(renew_records(list_models(), /*includes_revoked=*/true).is_ok());
  EXPECT_FALSE(resume_change().is_ok());
  EXPECT_TRUE(is_serving(0, first_));
  EXPECT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
}

TEST_F(ModelRegisterTest, ARenewalOfRevokedRecordsRetiresNoActiveVersion) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  verifier_.revoked_names = {vendor_.name};
  reload_servers();
  use_vendor(renewed_vendor_);
  activate_formerly_retired_version(second_);
  ASSERT_TRUE(renew_records(list_models(), /*includes_revoked=*/true).is_ok());
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelRegisterTest, ARenewalSignsNoOldDisksActivationOfARetiredVersion) {
  ASSERT_TRUE(publish_version(first_).is_ok() && change_version(RecordKind::kRetirement, first_).is_ok());
  for (size_t index = 0; index < server_count_; ++index) {
    ASSERT_TRUE(apply_record({RecordKind::kActivation, "tiny", 1, first_[0].version->id}, vendor_, index).is_ok());
  }
  use_vendor(renewed_vendor_);
  EXPECT_THAT(renew_records(list_models()), IsError(ErrorCode::kFailedPrecondition, "name a retired version"));
  EXPECT_EQ(processes_[0]->catalog.get_records().find_activation("tiny")->signer.identity, vendor_);
}

// A thief's retirement must have no effect, and the other servers cannot tell it from the renewal of a valid one.
TEST_F(ModelRegisterTest, ARetirementOutlastsTheRevocationOfItsRenewal) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  set_isolated({4, 5}, true);
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(renew_records(list_models()).is_ok());
  verifier_.revoked_names = {renewed_vendor_.name};
  reload_servers();
  use_vendor(vendor_);
  EXPECT_FALSE(change_version(RecordKind::kActivation, second_).is_ok());
}

TEST_F(ModelRegisterTest, ARetirementOutlastsTheRemovalOfItsRenewalsCa) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kRetirement, second_).is_ok());
  set_isolated({4, 5}, true);
  use_vendor(renewed_vendor_);
  ASSERT_TRUE(renew_records(list_models()).is_ok());
  verifier_.untrusted_names = vendor_verifier_.untrusted_names = {renewed_vendor_.name};
  reload_servers();
  for (const auto& disk : disks_) {  // As in the directories of release 0.2.1.
    disk->durable_files.erase("tiny.ballot");
  }
  cut_power();
  use_vendor(vendor_);
  ASSERT_TRUE(publish_version(second_).is_ok());
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kFailedPrecondition, "retired"));
}

TEST_F(ModelRegisterTest, AnAcceptedRetirementOutlastsItsCertificateAndLaterChanges) {
  publish_versions();
  suspend_change(second_retirement_, VendorRequest::kCommit, renewed_vendor_);
  for (std::set<std::string>* invalid_names : {&verifier_.revoked_names, &verifier_.untrusted_names}) {
    invalid_names->insert(renewed_vendor_.name);
    reload_servers();
    ASSERT_TRUE(restrict_model({"north"}).is_ok());
    EXPECT_THAT(change_version(RecordKind::kActivation, second_),
                IsError(ErrorCode::kFailedPrecondition, "publish with --new-version"));
  }
}

TEST_F(ModelRegisterTest, ACommandUndoesNoChangeThatWasConfirmedAfterItsListing) {
  publish_versions();
  const client::ModelListing listing = list_models();
  const auto change_after_listing = [&](const model::LifecycleRecord& change) {
    return wait_for_result<Result<ServerReport>>(
        [&](auto on_done) { publisher_->change_version(listing, change, on_done); });
  };
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok() && restrict_model({"north"}).is_ok());
  EXPECT_THAT(change_after_listing(second_activation_), IsError(ErrorCode::kUnavailable, "another record supersedes"));
  EXPECT_THAT(change_after_listing({RecordKind::kRestriction, "tiny"}),
              IsError(ErrorCode::kUnavailable, "another record supersedes"));
  // These undo nothing.
  EXPECT_TRUE(change_after_listing({.version_id = first_[0].version->id}).is_ok());
  EXPECT_TRUE(change_after_listing({RecordKind::kRetirement, "tiny", 0, second_[0].version->id, true}).is_ok());
  EXPECT_TRUE(is_serving(0, first_) && !check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, ALateAnswerToTheListingIsNoPartOfTheBaseline) {
  publish_versions();
  const auto slow_network = internet_.create_network("other machine", vendor_);
  internet_.set_link_conditions("other machine", "server5", {.delay = 1s});
  client::Publisher slow_publisher(loop_, *slow_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  slow_publisher.list_models([&](const Result<client::ModelListing>& listing) {
    EXPECT_NE(listing->records.find_restriction("tiny"), nullptr);
    slow_publisher.change_version(*listing, {RecordKind::kRestriction, "tiny"},
                                  [this](Result<ServerReport> report) { other_report_ = std::move(report); });
  });
  loop_.run_for(100ms);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  EXPECT_THAT(resume_change(), IsError(ErrorCode::kUnavailable, "another record supersedes"));
  EXPECT_FALSE(check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, ACommandWhoseListingIsDelayedUndoesNoLaterChange) {
  publish_versions();
  const auto other_network = internet_.create_network("other machine", vendor_, other_loop_);
  client::Publisher publisher(other_loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  internet_.set_default_conditions({.delay = 10ms});
  // The command is suspended in each of its steps until it has the listing.
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    other_report_.reset();
    publisher.list_models([&](const Result<client::ModelListing>& listing) {
      publisher.change_version(*listing, {RecordKind::kRestriction, "tiny"},
                               [this](Result<ServerReport> report) { other_report_ = std::move(report); });
    });
    loop_.run_for(delay);
    other_loop_.set_paused(true);
    loop_.run_for(1ms);
    ASSERT_TRUE(restrict_model({"north"}).is_ok());
    EXPECT_THAT(resume_change(), IsError(ErrorCode::kUnavailable, "another record supersedes"));
    EXPECT_FALSE(check_access(0, "south").is_ok());
  }
}

TEST_F(ModelRegisterTest, ADelayedCommandUndoesNoLaterChangeAfterARestartOfAllServers) {
  publish_versions();
  const TimePoint start_time = loop_.get_time();
  loop_.run_for(1s);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  cut_power();
  EXPECT_THAT(end_restriction(start_time), IsError(ErrorCode::kUnavailable, "another record supersedes"));
  EXPECT_FALSE(check_access(0, "south").is_ok());
  EXPECT_TRUE(restrict_model({}).is_ok());
}

TEST_F(ModelRegisterTest, ACommandNeedsTheLogsOfHalfOfTheServersToReplaceAnUnlistedRecord) {
  publish_versions();
  for (const size_t restart_count : {3, 4}) {
    ASSERT_TRUE(restrict_model({"north"}).is_ok());
    cut_power();
    const TimePoint start_time = loop_.get_time();
    loop_.run_for(1s);
    for (size_t index = 0; index < restart_count; ++index) {
      restart_server(index);
    }
    EXPECT_EQ(end_restriction(start_time).is_ok(), restart_count == 3);
  }
}

TEST_F(ModelRegisterTest, ADelayedCommandUndoesNoLaterChangeThatTheLogsHaveEvicted) {
  publish_versions();
  const TimePoint start_time = loop_.get_time();
  loop_.run_for(1s);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  for (size_t index = 0; index < model_store::CommandLog::kMaxEntryCount; ++index) {
    ASSERT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  }
  EXPECT_THAT(end_restriction(start_time), IsError(ErrorCode::kUnavailable, "another record supersedes"));
}

TEST_F(ModelRegisterTest, ADelayedAnswerDoesNotMakeAnEarlierCommandALaterOne) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  const auto other_network = internet_.create_network("other machine", vendor_, other_loop_);
  client::Publisher publisher(other_loop_, *other_network, pairs_, vendor_.organisation, *signer_, vendor_verifier_);
  internet_.set_default_conditions({.delay = 1ms});
  bool has_paused = false;
  internet_.set_message_observer([&](const auto& sender, const auto& /*receiver*/, transport::Message& /*message*/) {
    if (sender == vendor_ && !std::exchange(has_paused, true)) {
      other_loop_.set_paused(true);
    }
  });
  publisher.list_models([&](const Result<client::ModelListing>& listing) {
    publisher.change_version(*listing, {RecordKind::kRestriction, "tiny"},
                             [this](Result<ServerReport> report) { other_report_ = std::move(report); });
  });
  loop_.run_for(5s);
  EXPECT_TRUE(has_paused && resume_change().is_ok());
}

TEST_F(ModelRegisterTest, AHospitalsCopyOfTheClaimSuspendsAModelWhoseRestrictionAllServersHaveLost) {
  publish_versions();
  for (const char* excluded_name : {"south", "north"}) {  // The second backup has the first restriction.
    const std::set<std::string> admitted_names = {excluded_name == std::string("south") ? "north" : "east"};
    std::vector<std::map<std::string, std::string>> backups(server_count_);
    std::ranges::transform(disks_, backups.begin(), [](const auto& disk) { return disk->durable_files; });
    ASSERT_TRUE(restrict_model(admitted_names).is_ok());
    wire::ModelQuery query;
    query.set_model_name("tiny");
    const wire::ModelAnswer answer = model_store::answer_model_query(processes_[0]->catalog, query).answer;
    EXPECT_THAT(answer.SerializeAsString(), ::testing::Not(::testing::HasSubstr(*admitted_names.begin())));
    std::ranges::for_each(processes_, [](auto& process) { process.reset(); });
    for (size_t index = 0; index < server_count_; ++index) {
      restore_server(index, backups[index]);
    }
    for (const wire::SignedRecord& record : answer.records()) {
      processes_[0]->store->get_records().apply_record(record, [](const Status& /*status*/) {});
    }
    loop_.run_for(1min);
    cut_power();
    EXPECT_THAT(check_access(2, excluded_name), IsError(ErrorCode::kUnavailable, "lost"));
    EXPECT_THAT(processes_[2]->catalog.list_unserved_names(), ::testing::ElementsAre("tiny"));
    EXPECT_THAT(renew_records(list_models()), IsError(ErrorCode::kFailedPrecondition, "lack its last restriction"));
    ASSERT_TRUE(restrict_model(admitted_names).is_ok() && renew_records(list_models()).is_ok());
    EXPECT_TRUE(check_access(2, *admitted_names.begin()).is_ok());
  }
}

TEST_F(ModelRegisterTest, ARenewalAfterARestoreOutranksNoLostRecordThatAHospitalHas) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north", "south"}).is_ok());
  std::vector<std::map<std::string, std::string>> backups(server_count_);
  std::ranges::transform(disks_, backups.begin(), [](const auto& disk) { return disk->durable_files; });
  const auto apply_change = [this](RecordKind kind, uint64_t sequence) {
    ASSERT_TRUE((kind == RecordKind::kActivation ? change_version(kind, second_, sequence)
                                                 : restrict_model({"north"}, sequence))
                    .is_ok());
  };
  const auto restore_servers = [&] {
    std::ranges::for_each(processes_, [](auto& process) { process.reset(); });
    for (size_t index = 0; index < server_count_; ++index) {
      restore_server(index, backups[index]);
    }
  };
  for (const auto& [lost_kind, later_kind] : {std::pair(RecordKind::kRestriction, RecordKind::kActivation),
                                              std::pair(RecordKind::kActivation, RecordKind::kRestriction)}) {
    apply_change(lost_kind, 100 * kSecondMs);
    wire::ModelQuery query;
    query.set_model_name("tiny");
    const wire::ModelAnswer answer = model_store::answer_model_query(processes_[0]->catalog, query).answer;
    restore_servers();
    apply_change(later_kind, 200 * kSecondMs);
    ASSERT_TRUE(renew_records(list_models()).is_ok());
    for (const wire::SignedRecord& record : answer.records()) {
      processes_[0]->store->get_records().apply_record(record, [](const Status& /*status*/) {});
    }
    loop_.run_for(1min);
    EXPECT_FALSE(check_access(2, "south").is_ok());
    EXPECT_TRUE(is_serving(2, second_));
    restore_servers();
  }
}

TEST_F(ModelRegisterTest, AClaimSuspendsOnlyAServerWhoseRestrictionAdmitsAnExcludedHospital) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north", "south"}).is_ok());
  set_isolated({4, 5}, true);
  const auto forward_claim = [this] {
    const auto& claim = processes_[0]->catalog.get_records().get_records().at("tiny.claim");
    processes_[4]->store->get_records().apply_record(claim.signed_record, [](const Status& /*status*/) {});
    loop_.run_for(10ms);
  };
  ASSERT_TRUE(renew_records(list_models()).is_ok() && renew_records(list_models()).is_ok());
  ASSERT_TRUE(restrict_model({"east", "north", "south"}).is_ok());
  forward_claim();
  EXPECT_TRUE(check_access(4, "south").is_ok());
  ASSERT_TRUE(restrict_model({"east", "north"}).is_ok() && renew_records(list_models()).is_ok());
  forward_claim();
  EXPECT_FALSE(check_access(4, "south").is_ok());
}

TEST_F(ModelRegisterTest, AThiefsClaimSuspendsNothingAfterItsRevocationAndARenewal) {
  publish_versions();
  const identity::Identity stolen{Role::kVendor, "vendor", "stolen"};
  for (size_t index = 0; index < server_count_; ++index) {
    const auto claim = model::create_restriction_claim({RecordKind::kRestriction, "tiny", 9, {}, false, {"north"}}, 9);
    ASSERT_TRUE(apply_record(claim, stolen, index).is_ok());
  }
  verifier_.revoked_names = {stolen.name};
  reload_servers();
  EXPECT_TRUE(check_access(0, "south").is_ok());
  EXPECT_TRUE(renew_records(list_models()).is_ok() && check_access(0, "south").is_ok());
}

// No hospital has seen the change, so the servers have the same evidence as if it had never been made.
TEST_F(ModelRegisterTest, DISABLED_AConfirmedRestrictionSurvivesARestoreOfAllServers) {
  publish_versions();
  std::vector<std::map<std::string, std::string>> backups(server_count_);
  std::ranges::transform(disks_, backups.begin(), [](const auto& disk) { return disk->durable_files; });
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  for (size_t index = 0; index < server_count_; ++index) {
    disks_[index]->durable_files = backups[index];
  }
  cut_power();
  EXPECT_FALSE(check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, DISABLED_HalfOfTheServersConfirmARollback) {
  publish_versions();
  set_isolated({3, 4, 5}, true);
  const Result<ServerReport> report = change_version(RecordKind::kActivation, second_);
  EXPECT_EQ(report.is_ok() ? "" : report.get_error().message, "");
}

TEST_F(ModelRegisterTest, AStartingServerGetsARestrictionFromSourcesWithBusyStores) {
  publish_versions();
  processes_[0].reset();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  for (const size_t index : {2, 4}) {
    for (int count = 0; count < 400'000; ++count) {  // 4 s of tasks precede the store's next operation.
      processes_[index]->executor->submit(0, [] {});
    }
    processes_[index]->store->get_records().verify_records();
  }
  restart_server(0);
  start_replication(0);
  ASSERT_TRUE(loop_.run_until([this] { return processes_[0]->catalog.check_caught_up().is_ok(); }, 5s));
  EXPECT_FALSE(check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, AStartingServerAwaitsTheSlowAnswerOfAConnectedSource) {
  publish_versions();
  processes_[0].reset();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  processes_[4].reset();
  internet_.set_message_observer([this](const auto& sender, const auto& receiver, transport::Message& /*message*/) {
    if (sender.name == "server0" && receiver.name == "server2") {
      internet_.set_link_conditions("server0", "server2", {.delay = 2s});
    }
  });
  restart_server(0);
  start_replication(0);
  ASSERT_TRUE(loop_.run_until([this] { return processes_[0]->catalog.check_caught_up().is_ok(); }, 5s));
  EXPECT_FALSE(check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, ARollbackReplacesTheAcceptedActivationOfAnEarlierCommand) {
  publish_versions();
  suspend_change(second_activation_, VendorRequest::kCommit, renewed_vendor_);
  EXPECT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
  std::ignore = resume_change();
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelRegisterTest, ServersThatAreCatchingUpVouchForEachOtherOnlyIfAllOfThemAnswer) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  set_isolated({0, 1}, true);
  for (const size_t index : {2, 3, 4, 5}) {
    processes_[index].reset();
  }
  for (const size_t index : {2, 3, 4, 5}) {
    replace_disk(index);
  }
  loop_.run_for(1min);
  EXPECT_THAT(restrict_model({}), IsError(ErrorCode::kUnavailable, "it is catching up"));
  EXPECT_THAT(publish_version(first_), IsError(ErrorCode::kUnavailable, "it is catching up"));
  EXPECT_FALSE(is_serving(2, first_, /*names_version=*/true));
  for (const size_t index : {0, 1}) {
    restart_server(index);
    start_replication(index);
  }
  set_isolated({0, 1}, false);
  loop_.run_for(10s);
  EXPECT_EQ(change_version(RecordKind::kActivation, second_)->failures.size(), 0);
  EXPECT_TRUE(is_serving(2, second_) && !check_access(2, "south").is_ok());
}

TEST_F(ModelRegisterTest, TheBallotsOfAnInvalidCertificateUseUpNoNumbers) {
  publish_versions();
  int certificate_index = 0;
  for (std::set<std::string>* invalid_names : {&verifier_.revoked_names, &verifier_.untrusted_names}) {
    const identity::Identity stolen{Role::kVendor, "vendor", fmt::format("stolen{}", ++certificate_index)};
    use_vendor(stolen);
    for (size_t index = 0; index < server_count_; ++index) {
      ASSERT_EQ(send_prepare(index, UINT64_MAX)->vote().kind(), wire::Vote::KIND_GRANTED);
    }
    use_vendor(vendor_);
    EXPECT_THAT(restrict_model({"north"}), IsError(ErrorCode::kFailedPrecondition, "revoke the certificate"));
    invalid_names->insert(stolen.name);
    EXPECT_TRUE(restrict_model({"north"}).is_ok());
  }
}

TEST_F(ModelRegisterTest, OnlyTheOwnerOfANameGetsAPromiseOrItsAcceptedValue) {
  publish_versions();
  suspend_change({.kind = RecordKind::kRestriction, .model_name = "tiny", .hospital_names = {"north"}},
                 VendorRequest::kCommit, renewed_vendor_);
  const auto has_restriction = [](const auto& message) {
    return message.SerializeAsString().find("north") != std::string::npos;
  };
  ASSERT_TRUE(has_restriction(*send_prepare(0, 100)));
  EXPECT_FALSE(has_restriction(processes_[0]->store->get_inventory(vendor_.organisation)));
  VendorRequest replay;
  *replay.mutable_prepare() = model::sign_lifecycle_record({RecordKind::kClaim, "tiny", 200}, *signer_);
  use_vendor(other_vendor_);
  EXPECT_THAT(send_request(0, replay), IsError(ErrorCode::kPermissionDenied, "no claim of organisation other-vendor"));
  EXPECT_THAT(send_prepare(0, 200), IsError(ErrorCode::kFailedPrecondition, "belongs to organisation vendor"));

  verifier_.assigned_owners = {{"tiny", other_vendor_.organisation}};
  verifier_.untrusted_names = {renewed_vendor_.name};
  reload_servers();
  const Result<wire::VendorResponse> response = send_prepare(0, 200);
  EXPECT_EQ(response->vote().kind(), wire::Vote::KIND_GRANTED);
  EXPECT_FALSE(has_restriction(*response));
}

TEST_F(ModelRegisterTest, TheReturnOfANameRestoresNoRecordThatTheOtherOwnerHasReplaced) {
  publish_versions();
  ASSERT_TRUE(restrict_model({"north", "south"}).is_ok());
  transfer_name(other_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok() && change_version(RecordKind::kActivation, second_).is_ok());
  transfer_name(vendor_);
  EXPECT_FALSE(is_serving(0, first_));
  EXPECT_FALSE(check_access(0, "south").is_ok());
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  EXPECT_FALSE(is_serving(0, first_));
  EXPECT_TRUE(change_version(RecordKind::kActivation, second_).is_ok() && is_serving(0, second_));
}

TEST_F(ModelRegisterTest, ARestoredServerAdoptsTheLastOwnerBeforeItServes) {
  publish_versions();
  for (const auto& [owner, version] : {std::pair(&other_vendor_, &second_), std::pair(&vendor_, &first_)}) {
    const auto backup = disks_[0]->durable_files;
    transfer_name(*owner);
    ASSERT_TRUE(restrict_model({"north"}).is_ok() && change_version(RecordKind::kActivation, *version).is_ok());
    remove_assignment();
    cut_power();
    restore_server(0, backup);
    ASSERT_TRUE(loop_.run_until([this] { return processes_[0]->catalog.check_caught_up().is_ok(); }, 5s));
    EXPECT_TRUE(is_serving(0, *version) && check_access(0, "north").is_ok() && !check_access(0, "south").is_ok());
    cut_power();
    EXPECT_EQ(processes_[0]->catalog.get_records().find_owner("tiny"), owner->organisation);
  }
}

TEST_F(ModelRegisterTest, NeitherAnOldDiskNorAnOldClusterFileReturnsANameToItsFormerOwner) {
  transfer_name(vendor_);
  publish_versions();
  const auto backup = disks_[0]->durable_files;
  transfer_name(other_vendor_);
  ASSERT_TRUE(restrict_model({"north"}).is_ok());
  transfer_name(vendor_);  // The former owner's activation is still stored, and it makes no change.
  remove_assignment();
  set_isolated({0}, true);
  restore_server(0, backup);
  start_replication(2);
  loop_.run_for(10s);
  set_isolated({0}, false);
  loop_.run_for(1min);
  for (const auto& process : processes_) {
    EXPECT_EQ(process->catalog.get_records().find_owner("tiny"), other_vendor_.organisation);
  }
  EXPECT_FALSE(is_serving(0, first_) || check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, AServerWithAnOldClusterFileAssignsNoNameToItsFormerOwner) {
  transfer_name(vendor_);
  publish_versions();
  const wire::SignedRecord old_activation = processes_[0]->catalog.get_records().find_activation("tiny")->signed_record;
  transfer_name(other_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_, 300 * kSecondMs).is_ok());
  verifier_.assigned_owners = {{"tiny", vendor_.organisation}};
  reload_servers();
  // A hospital forwards the former owner's record, and the new owner commits a change.
  processes_[0]->store->get_records().apply_record(old_activation, [](const Status& /*status*/) {});
  VendorRequest request;
  *request.mutable_commit()->mutable_ballot() =
      model::sign_lifecycle_record({RecordKind::kClaim, "tiny", 100}, *signer_);
  *request.mutable_commit()->add_records() =
      model::sign_lifecycle_record({RecordKind::kRestriction, "tiny", 301 * kSecondMs}, *signer_);
  ASSERT_TRUE(send_request(0, request).is_ok());
  remove_assignment();
  EXPECT_EQ(processes_[0]->catalog.get_records().find_owner("tiny"), other_vendor_.organisation);
}

TEST_F(ModelRegisterTest, ARestoredServerRecordsTheListedOwnerAtItsPartnersRecord) {
  transfer_name(vendor_);
  publish_versions();
  const auto backup = disks_[0]->durable_files;
  transfer_name(other_vendor_);
  ASSERT_TRUE(change_version(RecordKind::kActivation, second_, 300 * kSecondMs).is_ok());
  disks_[0]->files = disks_[0]->durable_files = backup;
  restart_server(0);
  processes_[0]->store->get_records().apply_record(
      processes_[1]->catalog.get_records().find_activation("tiny")->signed_record, [](const Status& /*status*/) {});
  loop_.run_for(10ms);
  remove_assignment();
  cut_power();
  EXPECT_TRUE(is_serving(0, second_));
}

TEST_F(ModelRegisterTest, AServerTakesOnlyAClaimOutsideTheRegister) {
  publish_versions();
  VendorRequest request;
  *request.mutable_apply_record() =
      model::sign_lifecycle_record({RecordKind::kActivation, "tiny", 9, second_[0].version->id}, *signer_);
  EXPECT_THAT(send_request(0, request), IsError(ErrorCode::kInvalidArgument, "needs prepare"));
  EXPECT_TRUE(is_serving(0, first_));
}

TEST_F(ModelRegisterTest, AnEmptyOldOrCorruptDiskVotesOnlyAfterItHasCopiedTheBallots) {
  publish_versions();
  const auto old_files = disks_[0]->files;
  suspend_change(second_retirement_, VendorRequest::kCommit, renewed_vendor_);
  ASSERT_EQ(send_prepare(2, 100)->vote().kind(), wire::Vote::KIND_GRANTED);
  auto corrupt_files = disks_[0]->files;
  corrupt_files.at("tiny.ballot").back() ^= 1;
  for (const auto& files : {std::map<std::string, std::string>(), old_files, corrupt_files}) {
    for (const char* source : {"server2", "server4"}) {
      internet_.set_partitioned("server0", source, true);
    }
    disks_[0]->files = disks_[0]->durable_files = files;
    restart_server(0);
    start_replication(0);
    loop_.run_for(20s);
    EXPECT_EQ(send_prepare(0, 101)->vote().kind(), wire::Vote::KIND_CATCHING_UP);
    internet_.set_partitioned("server0", "server2", false);
    loop_.run_for(1min);
    EXPECT_EQ(send_prepare(0, 100)->vote().kind(), wire::Vote::KIND_PREEMPTED);
    EXPECT_EQ(send_prepare(0, 101)->vote().accepted_value().records_size(), 1);
  }
}

TEST_F(ModelRegisterTest, APublicationAndAChangeWaitForAServerThatIsCatchingUp) {
  const auto restart_without_sources = [&](std::initializer_list<size_t> indices) {
    const auto set_partitioned = [this, indices = std::vector(indices)](bool is_partitioned) {
      for (const size_t index : indices) {
        for (size_t source = index % 2; source < server_count_; source += 2) {
          internet_.set_partitioned(fmt::format("server{}", index), fmt::format("server{}", source), is_partitioned);
        }
      }
    };
    set_partitioned(true);
    for (const size_t index : indices) {
      restart_server(index);
      start_replication(index);
    }
    loop_.post_after(8s, [set_partitioned] { set_partitioned(false); });
  };
  restart_without_sources({0, 1, 2, 3});
  const Result<ServerReport> publication = publish_version(first_);
  ASSERT_TRUE(publication.is_ok()) << publication.get_error().message;
  EXPECT_EQ(publication->failures.size(), 0);
  restart_without_sources({0, 1, 2, 3});
  EXPECT_TRUE(change_version(RecordKind::kActivation, first_).is_ok());
}

TEST_F(ModelRegisterTest, DirectoriesWithoutBallotFilesKeepTheirRecordsInTheRegister) {
  publish_versions();
  ASSERT_TRUE(change_version(RecordKind::kActivation, first_, 300 * kSecondMs).is_ok());
  for (const auto& disk : disks_) {
    disk->durable_files.erase("tiny.ballot");
  }
  cut_power();
  EXPECT_THAT(change_version(RecordKind::kRetirement, first_), IsError(ErrorCode::kFailedPrecondition, "is active"));
  EXPECT_TRUE(change_version(RecordKind::kActivation, second_).is_ok() && is_serving(0, second_));
}

TEST_F(ModelRegisterTest, AServerWithAFullDiskGrantsNoVote) {
  publish_versions();
  for (const size_t index : {0, 1, 2}) {
    disks_[index]->is_full = true;
  }
  EXPECT_THAT(restrict_model({"north"}), IsError(ErrorCode::kUnavailable, "server2: the disk is full"));
  EXPECT_TRUE(check_access(0, "south").is_ok() && check_access(5, "south").is_ok());
}

TEST_F(ModelRegisterTest, AMajorityOfAnOutdatedClusterFileChangesNothing) {
  publish_versions();
  start_replication(0);
  loop_.run_for(1s);
  pairs_.resize(1);
  use_vendor(vendor_);
  EXPECT_THAT(restrict_model({"north"}), IsError(ErrorCode::kUnavailable, "use the current cluster file"));
  EXPECT_TRUE(check_access(0, "south").is_ok());
}

TEST_F(ModelRegisterTest, ASurvivingPairTakesARollbackOnceItsClusterFileOmitsTheOthers) {
  publish_versions();
  set_isolated({2, 3, 4, 5}, true);
  start_replication(0);
  start_replication(1);
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kUnavailable, "nothing is changed"));
  EXPECT_TRUE(is_serving(0, first_) && is_serving(1, first_));
  pairs_.resize(1);
  processes_[0]->config.cluster.pairs = processes_[1]->config.cluster.pairs = pairs_;
  use_vendor(vendor_);
  EXPECT_TRUE(change_version(RecordKind::kActivation, second_).is_ok() && is_serving(0, second_));
}

class SinglePairRegisterTest : public ModelRegisterTest {
 protected:
  SinglePairRegisterTest() : ModelRegisterTest(2) {}
};

TEST_F(SinglePairRegisterTest, AChangeNeedsBothServersAndOutlastsTheLossOfOneDisk) {
  publish_versions();
  set_isolated({1}, true);
  EXPECT_THAT(restrict_model({"north"}), IsError(ErrorCode::kUnavailable, "nothing is changed"));
  set_isolated({1}, false);
  suspend_change(second_retirement_, VendorRequest::kCommit, renewed_vendor_);
  replace_disk(0);
  ASSERT_TRUE(publish_version(second_).is_ok());
  EXPECT_THAT(change_version(RecordKind::kActivation, second_), IsError(ErrorCode::kFailedPrecondition, "is retired"));
  ASSERT_TRUE(publish_version(first_).is_ok());
  EXPECT_TRUE(is_serving(0, first_));
}

class LargeFleetRegisterTest : public ModelRegisterTest {
 protected:
  LargeFleetRegisterTest() : ModelRegisterTest(60) {}
};

TEST_F(LargeFleetRegisterTest, ANewFleetTakesAPublicationAndAnActivationAtOnce) {
  for (size_t index = 0; index < server_count_; ++index) {
    start_replication(index);
  }
  publish_versions();
  EXPECT_TRUE(is_serving(server_count_ - 1, first_));
}

class CrossingCommandsTest : public ModelRegisterTest, public ::testing::WithParamInterface<int> {};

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
  EXPECT_NE(successes[RecordKind::kActivation], successes[RecordKind::kRetirement]);
  EXPECT_TRUE(is_serving(0, successes[RecordKind::kActivation] ? second_ : first_));
  EXPECT_EQ(change_version(RecordKind::kActivation, second_).is_ok(), !successes[RecordKind::kRetirement]);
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

INSTANTIATE_TEST_SUITE_P(RetirementStartMs, CrossingCommandsTest, ::testing::Range(0, 600, 20));

}  // namespace
}  // namespace twinfer
