// A request with several destinations.

#include "base/file.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/spool/recheck_state.h"
#include "gateway/spool/state_repair.h"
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
  EXPECT_FALSE(*spool_->get_reports().start_study_delivery(message, "reference", WorklistPriority::kRoutine));
  EXPECT_FALSE(claim_message());
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  EXPECT_FALSE(claim_report());
  EXPECT_TRUE(claim_message());
}

TEST_F(DestinationQueueTest, MessageWaitsWhileAnotherOfItsStudyIsBeingSent) {
  ReportQueue& queue = spool_->get_reports();
  const RequestId first_id = add_image();
  const LeasedReport first = claim_message().value();
  add_image();
  const LeasedReport second = claim_message().value();
  add_image("other study");
  const LeasedReport other = claim_message().value();

  EXPECT_FALSE(
      queue.start_study_delivery(first, "first", WorklistPriority::kRoutine)->value().other_requests.at(0).is_started);
  EXPECT_FALSE(*queue.start_study_delivery(second, "second", WorklistPriority::kRoutine));
  EXPECT_TRUE(queue.start_study_delivery(other, "other", WorklistPriority::kRoutine)->value().other_requests.empty());
  ASSERT_TRUE(queue.mark_delivered(first).is_ok());
  advance_clock(std::chrono::seconds(1));
  const std::vector<StudyRequest> study =
      queue.start_study_delivery(claim_message().value(), "second", WorklistPriority::kRoutine)->value().other_requests;
  ASSERT_EQ(study.size(), 1);
  EXPECT_EQ(study[0].record.id, first_id);
  EXPECT_TRUE(study[0].is_started);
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
  // Returns the other requests that count for the study's priority, if the PACS confirms their images.
  std::vector<RequestId> deliver_message(const LeasedReport& message) {
    const std::vector<StudyRequest> requests = spool_->get_reports()
                                                   .start_study_delivery(message, "message", WorklistPriority::kRoutine)
                                                   ->value()
                                                   .other_requests;
    EXPECT_TRUE(spool_->get_reports().mark_delivered(message).is_ok());
    std::vector<RequestId> ids;
    for (const StudyRequest& request : requests) {
      ids.insert(ids.end(), request.is_started && !request.is_outdated ? 1 : 0, request.record.id);
    }
    return ids;
  }
  RequestId deliver_version(const std::string& uid, uint64_t input_seed) {
    const RequestId id = add_version(uid, input_seed);
    deliver_reports();
    deliver_message(claim_message().value());
    return id;
  }
  bool counts_for_priority(RequestId id) {
    add_version("retake " + std::to_string(++retake_count_), 1);
    deliver_reports();
    return std::ranges::count(deliver_message(claim_message().value()), id) > 0;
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
  run_in_transaction([](Transaction& transaction) { mark_restored(transaction, "a test marks it"); });
  EXPECT_TRUE(counts_for_priority(restored_id));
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

TEST_F(Hl7CorrectionTest, PriorityOmitsAnImageThatANoteLists) {
  const RequestId rejected_id = deliver_version("1", 1);
  const RequestId other_id = deliver_version("2", 2);
  reject_instance("1");
  EXPECT_EQ(add_version("1", 1), rejected_id);
  EXPECT_FALSE(counts_for_priority(rejected_id));
  EXPECT_TRUE(counts_for_priority(other_id));
}

TEST_F(Hl7CorrectionTest, PriorityIncludesAListedImageWhoseMessageWasReleased) {
  const RequestId id = add_version("1", 1);
  reject_instance("1");
  ASSERT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  deliver_message(claim_message().value());
  EXPECT_TRUE(counts_for_priority(id));
}

TEST_F(Hl7CorrectionTest, PriorityOmitsAnImageWithARefusedCorrectionUntilItsResend) {
  const RequestId id = deliver_version("1", 1);
  ASSERT_TRUE(refuse_request(create_version("1", 1), {"1", "1"}).is_ok());
  EXPECT_TRUE(counts_for_priority(id));
  ASSERT_TRUE(refuse_request(create_version("1", 2), {"1", "1"}).is_ok());
  EXPECT_FALSE(counts_for_priority(id));
  EXPECT_EQ(add_version("1", 1), id);
  EXPECT_TRUE(counts_for_priority(id));
}

}  // namespace
}  // namespace twinfer::gateway
