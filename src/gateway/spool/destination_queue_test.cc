// A request with several destinations.

#include "base/file.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/recheck_state.h"
#include "gateway/spool/retraction_queue.h"
#include "gateway/spool/state_repair.h"
#include "gateway/spool/study_state.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class DestinationQueueTest : public testing::SpoolFixture {
 protected:
  // The PACS takes overlays, and the receiver does not.
  RequestId add_image(const std::string& study_uid = "study") {
    NewRequest request = create_request({.delivery_context = "context", .preview = std::string(10'000, 'p')});
    request.routes = {{}, {"hl7", OverlayPolicy::kNever}};
    request.origin.mutable_identifiers()->set_study_instance_uid(study_uid);
    const RequestId id = spool_->get_admission().add_request(request)->record.id;
    end_pending_requests();
    return id;
  }
  std::optional<LeasedReport> claim_message() { return claim_report({.destination = "hl7"}); }
  // Returns the message's priority.
  std::optional<WorklistPriority> start_message(const LeasedReport& message,
                                                WorklistPriority priority = WorklistPriority::kRoutine,
                                                const std::string& accession_number = "") {
    return *spool_->get_reports().start_message(
        message, {"message", create_hl7_subject({.accession_number = accession_number}), priority, kStudyLease});
  }
  WorklistPriority deliver_message(const LeasedReport& message, WorklistPriority priority = WorklistPriority::kRoutine,
                                   const std::string& accession_number = "") {
    const WorklistPriority stated_priority = start_message(message, priority, accession_number).value();
    EXPECT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
    return stated_priority;
  }

  static constexpr Duration kStudyLease = std::chrono::seconds(16);
};

TEST_F(DestinationQueueTest, EachDestinationHasItsOwnLeaseAndRetryDelay) {
  add_image();
  const LeasedReport message = claim_message().value();
  EXPECT_FALSE(claim_message());
  ASSERT_TRUE(spool_->get_reports().release_report(claim_report().value()).is_ok());
  ASSERT_TRUE(spool_->get_reports().mark_refused(message, "refused").is_ok());
  EXPECT_EQ(claim_report().value().refusal_count, 0);
  advance_clock(ReportQueue::kMinRetryDelay);
  EXPECT_EQ(claim_message().value().refusal_count, 1);
}

TEST_F(DestinationQueueTest, OutageOfADestinationKeepsTheRequestButNoPreview) {
  const RequestId id = add_image();
  const LeasedReport report = claim_report().value();
  EXPECT_EQ(report.preview.size(), 10'000);
  ASSERT_TRUE(spool_->get_reports().mark_delivered(report).is_ok());
  advance_clock(2 * options_.retention);
  const SpoolUsage usage = *spool_->run_maintenance();
  EXPECT_EQ(usage.undelivered_count, 1);
  EXPECT_LT(usage.used_bytes, 100);

  reopen_spool();  // Counts the rows again.
  EXPECT_EQ(spool_->run_maintenance()->used_bytes, usage.used_bytes);
  EXPECT_FALSE(claim_report());
  const LeasedReport message = claim_message().value();
  EXPECT_EQ(message.record.id, id);
  EXPECT_EQ(message.delivery_context, "context");
  ASSERT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
  advance_clock(2 * options_.retention);
  EXPECT_EQ(count_stored_bytes(), 0);
}

TEST_F(DestinationQueueTest, HoldStopsEveryDestinationAndItsReleaseRepeatsNoDeliveredReport) {
  const RequestId id = add_image();
  ASSERT_TRUE(spool_->get_reports().mark_delivered(claim_report().value()).is_ok());
  const LeasedReport message = claim_message().value();
  hold_report(id);
  EXPECT_FALSE(start_message(message));
  EXPECT_FALSE(claim_message());
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  EXPECT_FALSE(claim_report());
  EXPECT_TRUE(claim_message());
}

TEST_F(DestinationQueueTest, MessageWaitsWhileAnotherOfItsStudyIsBeingSent) {
  add_image();
  const LeasedReport first = claim_message().value();
  const RequestId second_id = add_image();
  const LeasedReport second = claim_message().value();
  add_image("other study");
  const LeasedReport other = claim_message().value();

  EXPECT_TRUE(start_message(first));
  EXPECT_FALSE(start_message(second));
  EXPECT_FALSE(claim_message());
  EXPECT_TRUE(start_message(other));
  ASSERT_TRUE(spool_->get_reports().mark_delivered(first).is_ok());
  const LeasedReport retry = claim_message().value();
  EXPECT_EQ(retry.record.id, second_id);
  EXPECT_TRUE(start_message(retry));
}

TEST_F(DestinationQueueTest, StudyStaysLeasedAfterTheRowOfItsMessageHasChanged) {
  using Change = std::function<void(const LeasedReport&)>;
  const std::map<std::string, Change> changes = {
      {"hold", [&](const LeasedReport& message) { hold_report(message.record.id); }},
      {"drop",
       [&](const LeasedReport& message) { std::ignore = spool_->get_reports().drop_report(message.record.id); }},
      {"erasure", [&](const LeasedReport& message) {
         run_in_transaction([&](Transaction& transaction) {
           RequestRow row = load_row(transaction, message.lease->id).value();
           delete_row(transaction, row);
         });
       }}};
  for (const auto& [study_uid, apply_change] : changes) {
    add_image(study_uid);
    const LeasedReport message = claim_message().value();
    ASSERT_TRUE(start_message(message));
    apply_change(message);
    add_image(study_uid);
    EXPECT_FALSE(claim_message()) << study_uid;
    ASSERT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
    deliver_message(claim_message().value());
  }
}

TEST_F(DestinationQueueTest, CancelledMessageKeepsItsStudyUntilTheLeaseEnds) {
  add_image();
  const LeasedReport message = claim_message().value();
  ASSERT_TRUE(start_message(message));
  ASSERT_TRUE(spool_->get_reports().release_report(message).is_ok());
  advance_clock(kStudyLease / 2);
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(claim_message());
  advance_clock(kStudyLease / 2);
  const LeasedReport retry = claim_message().value();
  ASSERT_TRUE(start_message(retry));
  ASSERT_TRUE(spool_->get_reports().mark_refused(message, "late").is_ok());
  add_image();
  EXPECT_FALSE(claim_message());
}

TEST_F(DestinationQueueTest, InterruptedMessageKeepsItsStudyAfterAMove) {
  add_image();
  ASSERT_TRUE(start_message(claim_message().value()));
  add_image();
  SpoolOptions target_options = options_;
  target_options.database_url.clear();
  target_options.data_directory = directory_ / "target";
  std::filesystem::create_directories(target_options.data_directory);
  auto target = *Spool::open_spool(target_options);
  ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
  spool_ = std::move(target);
  EXPECT_FALSE(claim_message());
  advance_clock(kMaxStudyLeaseDuration);
  EXPECT_TRUE(claim_message());
}

TEST_F(DestinationQueueTest, LargeStudyDelaysNoOtherMessage) {
  advance_clock(std::chrono::seconds(10));
  for (size_t index = 0; index < 4; ++index) {
    add_image("large");
    advance_clock(std::chrono::milliseconds(1));
  }
  add_image("small");
  std::vector<std::string> study_uids;
  while (const std::optional<LeasedReport> message = claim_message()) {
    deliver_message(*message);
    study_uids.push_back(message->study_uid);
  }
  EXPECT_THAT(study_uids, ::testing::ElementsAre("large", "small", "large", "large", "large"));
}

TEST_F(DestinationQueueTest, MessageRepeatsOnlyAnAcknowledgedPriorityOfItsOrder) {
  using enum WorklistPriority;
  const auto send_image = [&](WorklistPriority priority, const std::string& accession_number) {
    add_image();
    return deliver_message(claim_message().value(), priority, accession_number);
  };
  add_image();
  const LeasedReport refused = claim_message().value();
  EXPECT_EQ(start_message(refused, kStat, "A"), kStat);
  ASSERT_TRUE(spool_->get_reports().mark_refused(refused, "refused").is_ok());
  EXPECT_EQ(send_image(kAsap, "A"), kAsap);
  EXPECT_EQ(send_image(kRoutine, "A"), kAsap);
  advance_clock(ReportQueue::kMinRetryDelay);
  EXPECT_EQ(deliver_message(claim_message().value(), kRoutine, "A"), kStat);
  EXPECT_EQ(send_image(kRoutine, "A"), kStat);
  EXPECT_EQ(send_image(kRoutine, "B"), kRoutine);
}

TEST_F(DestinationQueueTest, MessageRepeatsThePriorityOfATransmissionWithoutAStoredOutcome) {
  using enum WorklistPriority;
  ReportQueue& queue = spool_->get_reports();
  const std::map<std::string, std::function<Status(const LeasedReport&)>> repetition_ends = {
      {"running", [](const LeasedReport&) { return Status(); }},
      {"refused",
       [&](const LeasedReport& message) {
         EXPECT_TRUE(start_message(message, kStat));
         return queue.mark_refused(message, "refused");
       }},
      {"deferred", [&](const LeasedReport& message) { return queue.defer_report(message, "absent", kStudyLease); }},
      {"dropped", [&](const LeasedReport& message) { return queue.drop_report(message.record.id); }}};
  for (const auto& [study_uid, end_repetition] : repetition_ends) {
    const RequestId id = add_image(study_uid);
    EXPECT_EQ(start_message(claim_message().value(), kStat), kStat);  // The commit of its acknowledgement fails.
    advance_clock(kStudyLease);
    ASSERT_TRUE(end_repetition(claim_message().value()).is_ok());
    add_image(study_uid);
    EXPECT_EQ(deliver_message(claim_message().value()), kStat) << study_uid;
    ASSERT_TRUE(queue.drop_report(id).is_ok() || study_uid == "dropped");
  }
}

TEST_F(DestinationQueueTest, OutcomeOfATransmissionCountsAfterAHoldHasEndedItsLease) {
  using enum WorklistPriority;
  ReportQueue& queue = spool_->get_reports();
  for (const bool is_acknowledged : {false, true}) {
    const RequestId id = add_image();
    const LeasedReport message = claim_message().value();
    ASSERT_TRUE(start_message(message, kStat));
    hold_report(id);
    ASSERT_TRUE((is_acknowledged ? queue.mark_delivered(message) : queue.mark_refused(message, "refused")).is_ok());
    add_image();
    EXPECT_EQ(deliver_message(claim_message().value()), is_acknowledged ? kStat : kRoutine);
    ASSERT_TRUE(queue.record_late_refusal(parse_control_id(get_control_id(id)).value(), "refused").is_ok());
    add_image();
    EXPECT_EQ(deliver_message(claim_message().value()), kRoutine);
  }
}

class Hl7CorrectionTest : public DestinationQueueTest {
 protected:
  // All images have one patient and study.
  NewRequest create_version(const std::string& uid, uint64_t input_seed) {
    NewRequest request = create_request({.delivery_context = "context", .input_seed = input_seed});
    request.record.interface = Interface::kDicom;
    request.model_name = request.record.version->manifest.name;
    request.resend_key = compute_resend_key(Interface::kDicom, request.model_name, {uid, uid});
    request.routes = {{}, {"hl7", OverlayPolicy::kNever}};
    request.origin.mutable_identifiers()->set_patient_id("patient");
    request.origin.mutable_identifiers()->set_study_instance_uid("study");
    request.origin.mutable_identifiers()->set_sop_instance_uid(uid);
    return request;
  }
  RequestId add_version(const std::string& uid, uint64_t input_seed) {
    const RequestId id = spool_->get_admission().add_request(create_version(uid, input_seed))->record.id;
    end_pending_requests();
    return id;
  }
  // Its result is STAT.
  RequestId deliver_version(const std::string& uid, uint64_t input_seed) {
    const RequestId id = add_version(uid, input_seed);
    deliver_reports();
    deliver_message(claim_message().value(), WorklistPriority::kStat);
    return id;
  }
  WorklistPriority deliver_routine_retake() {
    add_version("retake " + std::to_string(++retake_count_), 1);
    deliver_reports();
    return deliver_message(claim_message().value());
  }
  std::vector<DueRetraction> list_retractions() { return *list_due_retractions(spool_->get_database(), {}, 10); }
  void retract_result(RequestId id) {
    RecheckedRequest request = load_request(id);
    wire::RecheckState state;
    state.set_is_retracted(true);
    EXPECT_TRUE(store_recheck_state(spool_->get_database(), request, state).is_ok());
  }
  void reject_instance(const std::string& uid) {
    wire::Exclusion note;
    note.mutable_identifiers()->set_patient_id("patient");
    note.mutable_identifiers()->set_study_instance_uid("study");
    note.add_rejected_uids(uid);
    ASSERT_TRUE(spool_->get_admission().add_rejection_note(note).is_ok());
  }
  RecheckedRequest load_request(RequestId id) {
    std::vector<RecheckedRequest> requests;
    run_in_transaction(
        [&](Transaction& transaction) { requests = load_rechecked_requests(transaction, std::array{id.to_bytes()}); });
    return requests.at(0);
  }
  // Returns the alert that the spool then has.
  wire::RecheckState::Alert store_recheck(RequestId id, bool is_orphaned) {
    RecheckedRequest request = load_request(id);
    wire::RecheckState state = request.stored.recheck();
    state.set_is_orphaned(is_orphaned);
    state.set_alert(is_orphaned ? wire::RecheckState::ALERT_COPY_ORPHANED : wire::RecheckState::ALERT_NONE);
    EXPECT_TRUE(store_recheck_state(spool_->get_database(), request, state).is_ok());
    return load_request(id).stored.recheck().alert();
  }

  void restore_spool() {
    run_in_transaction([](Transaction& transaction) { mark_restored(transaction, "a test marks it"); });
  }
  bool can_start_retraction() {
    return start_retraction(spool_->get_database(), list_retractions().at(0), kStudyLease)->has_value();
  }

  size_t retake_count_ = 0;
};

TEST_F(Hl7CorrectionTest, MessageSupersedesTheLastDeliveredOneAfterUndeliveredCorrections) {
  const RequestId earlier_id = deliver_version("1", 1);
  const RequestId delivered_id = deliver_version("1", 2);
  add_version("1", 3);
  ASSERT_EQ(*spool_->get_reports().drop_destination("hl7"), 1);
  deliver_reports();
  add_version("1", 4);
  const RequestId undelivered_id = add_version("1", 5);
  add_version("1", 6);
  const std::string message = build_result_message({}, {}, claim_message().value().record, {}, {});
  EXPECT_THAT(message, ::testing::HasSubstr(delivered_id.to_hex()));
  EXPECT_THAT(message, ::testing::HasSubstr(undelivered_id.to_hex()));
  EXPECT_THAT(message, ::testing::Not(::testing::HasSubstr(earlier_id.to_hex())));
}

TEST_F(Hl7CorrectionTest, AcknowledgementEndsWhenTheImageReturns) {
  const RequestId id = deliver_version("1", 1);
  store_recheck(id, true);
  ASSERT_TRUE(acknowledge_copy_alert(spool_->get_database(), id).is_ok());
  EXPECT_EQ(store_recheck(id, true), wire::RecheckState::ALERT_NONE);
  store_recheck(id, false);
  EXPECT_EQ(store_recheck(id, true), wire::RecheckState::ALERT_COPY_ORPHANED);
}

TEST_F(Hl7CorrectionTest, MessageOfARestoredRequestMayHaveBeenSent) {
  const RequestId restored_id = add_version("1", 1);
  deliver_reports();
  EXPECT_THAT(list_copy_destinations(load_request(restored_id)), ::testing::IsEmpty());
  restore_spool();
  ASSERT_TRUE(spool_->get_reports().drop_report(restored_id).is_ok());
  EXPECT_THAT(list_copy_destinations(load_request(restored_id)), ::testing::ElementsAre("hl7"));
  EXPECT_THAT(list_copy_destinations(load_request(add_version("2", 2))), ::testing::IsEmpty());
}

TEST_F(Hl7CorrectionTest, DropOfADestinationSurvivesARestore) {
  if (!options_.database_url.empty()) {
    GTEST_SKIP() << "the backup is a copy of SQLite's file";
  }
  const auto open_spool = [&] {
    reopen_spool();
    ASSERT_TRUE(open_tombstone_file(spool_->get_database(), directory_ / "tombstones", directory_ / "log").is_ok());
  };
  const RequestId id = add_version("1", 1);
  spool_.reset();
  const std::string backup = *read_file(directory_ / kSpoolFileName, SIZE_MAX);
  open_spool();
  ASSERT_EQ(*spool_->get_reports().drop_destination("hl7"), 1);
  spool_.reset();
  ASSERT_TRUE(write_file_durably(directory_ / kSpoolFileName, backup).is_ok());
  open_spool();
  ASSERT_TRUE(spool_->get_reports().release_all_holds(HoldCause::kRestoredSpool).is_ok());
  EXPECT_FALSE(claim_message());
  EXPECT_EQ(claim_report().value().record.id, id);
}

TEST_F(Hl7CorrectionTest, DropOfADestinationCoversSeveralBatches) {
  constexpr size_t kImageCount = 65;
  for (size_t index = 0; index < kImageCount; ++index) {
    ASSERT_TRUE(spool_->get_admission().add_request(create_version(std::to_string(index), 1)).is_ok());
  }
  EXPECT_EQ(*spool_->get_reports().drop_destination("hl7"), kImageCount);
  EXPECT_EQ(*spool_->get_reports().drop_destination("hl7"), 0);
}

TEST_F(Hl7CorrectionTest, DropOfTheReceiverEndsItsRetractions) {
  retract_result(deliver_version("1", 1));
  EXPECT_EQ(*spool_->get_reports().drop_destination("viewer"), 0);
  EXPECT_EQ(*spool_->get_reports().drop_destination("hl7"), 1);
  EXPECT_THAT(list_retractions(), ::testing::IsEmpty());
}

TEST_F(Hl7CorrectionTest, PriorityOmitsAnImageThatANoteLists) {
  const RequestId rejected_id = deliver_version("1", 1);
  reject_instance("1");
  EXPECT_EQ(add_version("1", 1), rejected_id);
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kRoutine);
  deliver_version("2", 2);
  reject_instance("3");
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kStat);
}

TEST_F(Hl7CorrectionTest, PriorityIncludesAListedImageWhoseMessageWasReleased) {
  const RequestId id = add_version("1", 1);
  reject_instance("1");
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  deliver_message(claim_message().value(), WorklistPriority::kStat);
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kStat);
}

TEST_F(Hl7CorrectionTest, PriorityOmitsAnImageWithARefusedCorrectionUntilItsResend) {
  const RequestId id = deliver_version("1", 1);
  ASSERT_TRUE(refuse_request(create_version("1", 1), {"1", "1"}).is_ok());
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kStat);
  ASSERT_TRUE(refuse_request(create_version("1", 2), {"1", "1"}).is_ok());
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kRoutine);
  EXPECT_EQ(add_version("1", 1), id);
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kStat);
}

TEST_F(Hl7CorrectionTest, PriorityOmitsAnOrphanedOrSupersededRequest) {
  const RequestId id = deliver_version("1", 1);
  store_recheck(id, true);
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kRoutine);
  store_recheck(id, false);
  EXPECT_EQ(deliver_routine_retake(), WorklistPriority::kStat);
  add_version("1", 2);
  EXPECT_EQ(deliver_message(claim_message().value()), WorklistPriority::kRoutine);
}

TEST_F(Hl7CorrectionTest, RetractionTakesTheLeaseOfItsStudyAndStaysDueUntilItIsAcknowledged) {
  SpoolDatabase& database = spool_->get_database();
  const RequestId id = deliver_version("1", 1);
  retract_result(id);
  retract_result(add_version("2", 2));  // Its message has not started.
  ASSERT_EQ(list_retractions().size(), 1);
  const DueRetraction retraction = list_retractions()[0];
  EXPECT_EQ(retraction.request_id, id);

  const LeasedReport message = claim_message().value();
  ASSERT_TRUE(start_message(message));
  EXPECT_FALSE(*start_retraction(database, retraction, kStudyLease));
  ASSERT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
  for (const bool is_acknowledged : {false, true}) {
    const LeasedRetraction leased = start_retraction(database, retraction, kStudyLease)->value();
    EXPECT_EQ(leased.priority, WorklistPriority::kRoutine);
    EXPECT_FALSE(*start_retraction(database, retraction, kStudyLease));
    ASSERT_TRUE(end_retraction(database, retraction, leased, is_acknowledged).is_ok());
    EXPECT_EQ(list_retractions().size(), is_acknowledged ? 0 : 1);
  }
}

TEST_F(Hl7CorrectionTest, RequestWithAQueuedRetractionDoesNotExpire) {
  const RequestId id = deliver_version("1", 1);
  retract_result(id);
  advance_clock(2 * options_.retention);
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_EQ(list_retractions().size(), 1);
  EXPECT_TRUE(spool_->get_reports().drop_report(id).is_ok());
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(spool_->read_request(id).is_ok());
}

TEST_F(Hl7CorrectionTest, RetractionNeverFollowsTheMessageOfASuccessorInTheSameOrder) {
  const RequestId id = deliver_version("1", 1);
  add_version("1", 2);
  deliver_version("1", 3);
  EXPECT_THAT(list_retractions(), ::testing::IsEmpty());
  retract_result(id);
  EXPECT_FALSE(*start_retraction(spool_->get_database(), list_retractions().at(0), kStudyLease));
  EXPECT_THAT(list_retractions(), ::testing::IsEmpty());
}

TEST_F(Hl7CorrectionTest, RetractionNeverFollowsAMessageWhoseReportHasEndedDuringItsTransmission) {
  const RequestId id = deliver_version("1", 1);
  const RequestId correction_id = add_version("1", 2);
  const LeasedReport message = claim_message().value();
  ASSERT_TRUE(start_message(message));
  ASSERT_TRUE(spool_->get_reports().drop_report(correction_id).is_ok());
  retract_result(id);
  EXPECT_FALSE(can_start_retraction());
  ASSERT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
  EXPECT_FALSE(can_start_retraction());
  EXPECT_THAT(list_retractions(), ::testing::IsEmpty());

  const ControlIdSource source = parse_control_id(get_control_id(correction_id)).value();
  ASSERT_TRUE(spool_->get_reports().record_late_refusal(source, "refused").is_ok());
  EXPECT_TRUE(can_start_retraction());
}

TEST_F(Hl7CorrectionTest, RestoreRetractsOnlyAMessageThatHadNotEndedInTheBackup) {
  const RequestId superseded_id = add_version("1", 1);
  const RequestId dropped_id = add_version("2", 1);
  const RequestId undelivered_id = add_version("3", 1);
  deliver_reports();
  add_version("1", 2);
  ASSERT_TRUE(spool_->get_reports().drop_report(dropped_id).is_ok());
  restore_spool();
  ASSERT_TRUE(spool_->get_reports().drop_report(undelivered_id).is_ok());
  restore_spool();
  for (const RequestId& id : {superseded_id, dropped_id, undelivered_id}) {
    EXPECT_EQ(list_copy_destinations(load_request(id)).size(), id == undelivered_id ? 1 : 0);
    retract_result(id);
  }
  EXPECT_THAT(list_retractions(), ::testing::ElementsAre(::testing::Field(&DueRetraction::request_id, undelivered_id)));
}

TEST_F(Hl7CorrectionTest, RetractionAwaitsNoHeldCorrectionThatFollowsTheEndOfARestore) {
  const RequestId id = deliver_version("1", 1);
  restore_spool();
  ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
  const RequestId correction_id = add_version("1", 2);
  retract_result(id);
  EXPECT_FALSE(can_start_retraction());
  hold_report(correction_id);
  EXPECT_TRUE(can_start_retraction());
}

TEST_F(Hl7CorrectionTest, RetractionAwaitsAHeldCorrectionThatMayRepeatALostOne) {
  const RequestId id = deliver_version("1", 1);
  restore_spool();
  const RequestId correction_id = add_version("1", 2);
  EXPECT_THAT(summarize_successors(spool_->get_database(), id)->replaced_destinations, ::testing::Contains("hl7"));
  hold_report(correction_id);
  ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
  retract_result(id);
  EXPECT_FALSE(can_start_retraction());
  EXPECT_THAT(summarize_successors(spool_->get_database(), id)->replaced_destinations, ::testing::IsEmpty());
  ASSERT_TRUE(spool_->get_reports().drop_report(correction_id).is_ok());
  EXPECT_TRUE(can_start_retraction());
}

TEST_F(Hl7CorrectionTest, SummaryShowsASuccessorWithoutAStoredOrder) {
  const RequestId id = deliver_version("1", 1);
  const RequestId correction_id = deliver_version("1", 2);
  EXPECT_FALSE(summarize_successors(spool_->get_database(), id)->has_unknown_subject);
  change_row(correction_id.to_bytes(), [](Transaction&, RequestRow& row) {
    find_delivery(row.stored.value(), kHl7Destination)->clear_sent_subject();  // As in release 0.3.0.
  });
  EXPECT_TRUE(summarize_successors(spool_->get_database(), id)->has_unknown_subject);
}

TEST_F(Hl7CorrectionTest, DISABLED_CorrectionSchedulesARecheckOfItsPredecessor) {
  const RequestId id = deliver_version("1", 1);
  add_version("1", 2);
  EXPECT_TRUE(load_request(id).stored.recheck().is_report_check_due());
}

TEST_F(Hl7CorrectionTest, DISABLED_RestoreRetractsNoMessageThatANoteHasHeldSinceTheBackup) {
  const RequestId id = add_version("1", 1);
  reject_instance("1");
  restore_spool();
  retract_result(id);
  EXPECT_THAT(list_retractions(), ::testing::IsEmpty());
}

TEST_F(Hl7CorrectionTest, DISABLED_RetractionAwaitsNoUnsentCorrectionOfTheBackup) {
  const RequestId id = deliver_version("1", 1);
  hold_report(add_version("1", 2));
  restore_spool();
  ASSERT_TRUE(spool_->get_reports().release_all_holds().is_ok());
  retract_result(id);
  EXPECT_TRUE(can_start_retraction());
}

TEST_F(Hl7CorrectionTest, DISABLED_RetractionFollowsNoMessageWhoseAcknowledgementIsLost) {
  const RequestId id = deliver_version("1", 1);
  const RequestId correction_id = add_version("1", 2);
  ASSERT_TRUE(start_message(claim_message().value()));  // The gateway crashes after the acknowledgement.
  ASSERT_TRUE(spool_->get_reports().drop_report(correction_id).is_ok());
  advance_clock(kStudyLease);
  retract_result(id);
  EXPECT_FALSE(can_start_retraction());
}

}  // namespace
}  // namespace twinfer::gateway
