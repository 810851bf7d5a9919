// Versions of the images of one SOP instance UID, with a simulated PACS. On either database.
#include <thread>

#include "gateway/spool/request_search.h"
#include "gateway/spool/tombstone_store.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

constexpr uint32_t kPictureSideLength = 32;

struct ImageVersion {
  std::string patient;
  uint64_t picture_seed = 1;
  uint64_t noise_seed = 0;  // Not 0: as after a lossy compression.
  bool is_mirrored = false;
  std::string study;  // Empty: one for each patient.
  bool is_anonymized = false;

  std::string format_context() const {
    return fmt::format("{} {} {} {}", patient, picture_seed, noise_seed, is_mirrored);
  }

  RingArray generate_input(const model::Manifest& manifest) const {
    RingArray input = model::testing::generate_input(manifest.program, picture_seed);
    twinfer::testing::SeededRandom noise(noise_seed);
    for (uint32_t& value : input) {
      value ^= noise_seed == 0 ? 0 : uint32_t(noise.generate_uint64() % 4);
    }
    for (size_t start = 0; is_mirrored && start < input.size(); start += kPictureSideLength) {
      std::ranges::reverse(std::span(input).subspan(start, kPictureSideLength));
    }
    return input;
  }
};

class ResendRuleTest : public testing::SpoolFixture {
 protected:
  ResendRuleTest() {
    for (uint8_t index = 0; index < 2; ++index) {
      const auto compiled = model::testing::build_residual_model(index, kPictureSideLength, 4, {});
      models_[index].version = *model::create_version(compiled.manifest, {model::Digest{index}});
    }
  }

  NewRequest create_submission(const ImageVersion& image, const std::optional<Receipt>& receipt = {}) {
    NewRequest request =
        create_request({.delivery_context = image.format_context(), .model_index = active_model_index_});
    request.model_name = request.record.version->manifest.name;
    request.resend_key = compute_resend_key(Interface::kDicom, request.model_name,
                                            {instance_ + image.patient, instance_, "", uint32_t(image.is_mirrored)});
    request.receipt = receipt;
    wire::ImageIdentifiers& identifiers = *request.origin.mutable_identifiers();
    identifiers.set_is_anonymized(image.is_anonymized);
    identifiers.set_patient_id(image.patient);
    identifiers.set_study_instance_uid(image.study.empty() ? image.patient : image.study);
    identifiers.set_sop_instance_uid(instance_);
    request.input = image.generate_input(request.record.version->manifest);
    request.inspect_image = [image](const model::Manifest& manifest) {
      return ImageInspection{image.generate_input(manifest)};
    };
    return request;
  }

  Result<Acceptance> add_submission(const NewRequest& request) { return spool_->get_admission().add_request(request); }
  // The PACS gets the image too, and keeps the others.
  Acceptance send_version(const ImageVersion& image) {
    absent_patients_.erase(image.patient);
    return *add_submission(create_submission(image));
  }
  // The PACS replaces the image of `former_patient` with it.
  Acceptance send_correction(const std::string& former_patient, const ImageVersion& image) {
    absent_patients_.insert(former_patient);
    return send_version(image);
  }
  bool is_accepted(const ImageVersion& image, const Receipt& receipt) {
    return add_submission(create_submission(image, receipt)).is_ok();
  }

  void refuse_version(const ImageVersion& image, bool is_decodable) {
    NewRequest request = create_submission(image);
    request.inspect_image = [&](const model::Manifest& manifest) {
      return ImageInspection{is_decodable ? std::optional(image.generate_input(manifest)) : std::nullopt, {}, true};
    };
    ASSERT_TRUE(refuse_request(std::move(request), {instance_ + image.patient, instance_}).is_ok());
  }

  Receipt create_receipt(bool is_abandoned = false) {
    return {spool_->get_database().get_position(), [=] { return is_abandoned; }, random_.generate_uint64()};
  }

  SearchResult find_patient(const std::string& patient) {
    return *find_requests(spool_->get_database(), {IdentifierKind::kPatientId, patient});
  }

  void store_results() {
    for (const LeasedRequest& request : claim_requests()) {
      ASSERT_TRUE(store_outcome(request, Logits(request.record.version->manifest.labels.size())));
    }
  }
  static std::string get_patient(const std::string& context) { return context.substr(0, context.find(' ')); }
  // Like ReportSender, defers a report whose image the PACS lacks under its patient.
  std::vector<std::string> deliver_to_patients() {
    store_results();
    ReportQueue& reports = spool_->get_reports();
    EXPECT_TRUE(reports.retry_reports(std::nullopt).is_ok());
    std::vector<LeasedReport> leased_reports;
    while (std::optional<LeasedReport> report = claim_report()) {
      leased_reports.push_back(*std::move(report));
    }
    std::vector<std::string> patients;
    for (const LeasedReport& report : leased_reports) {
      if (absent_patients_.contains(get_patient(report.delivery_context))) {
        EXPECT_TRUE(reports.defer_report(report, "absent", 1h).is_ok());
      } else {
        EXPECT_TRUE(*reports.start_delivery(report, report.delivery_context) && reports.mark_delivered(report).is_ok());
        patients.push_back(get_patient(report.delivery_context));
      }
    }
    return patients;
  }

  std::vector<HeldReport> list_held_reports() { return *spool_->get_reports().list_held_reports(std::nullopt, 10000); }

  std::string instance_ = "1.2.3";
  size_t active_model_index_ = 0;
  std::set<std::string> absent_patients_;  // Whose images the PACS has corrected.
};

TEST_F(ResendRuleTest, CorrectionWithOtherPixelsGetsTheOnlyReport) {
  for (const ImageVersion& correction : {ImageVersion{"B", 1, 1}, {"B", 1, 0, true}, {"B", 1, 1, true}, {"B", 2}}) {
    instance_ += "1";
    send_version({"A"});
    send_correction("A", correction);
    EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
    EXPECT_TRUE(send_version(correction).is_duplicate);
    EXPECT_THAT(deliver_to_patients(), IsEmpty());
  }
}

TEST_F(ResendRuleTest, AddedIssuerWithOtherPixelsIsACorrectionThatThePacsCannotDistinguish) {
  const RequestId id = send_version({"A"}).record.id;
  NewRequest correction = create_submission({"A", 2});
  correction.origin.mutable_identifiers()->set_issuer_of_patient_id("EAST");
  correction.resend_key.key_digest += "EAST";
  EXPECT_THAT(add_submission(correction)->record.superseded_ids, ElementsAre(id));
}

TEST_F(ResendRuleTest, AnonymizedCopyCorrectsNothing) {
  const ImageVersion copy = {.patient = "pseudonym", .is_anonymized = true};
  send_version({"A"});
  refuse_version(copy, /*is_decodable=*/true);
  const RequestId copy_id = send_version(copy).record.id;
  EXPECT_TRUE(send_version(copy).is_duplicate);
  EXPECT_TRUE(send_version({"A"}).is_duplicate);
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("A", "pseudonym"));
  EXPECT_THAT(find_patient("pseudonym").list_request_ids(), ElementsAre(copy_id));
}

TEST_F(ResendRuleTest, DistinctPicturesUnderOneUidNeedNoPerson) {
  for (const ImageVersion& image : {ImageVersion{"A", 1}, {"B", 2}, {"C", 3}, {"A", 1}}) {
    send_version(image);
  }
  refuse_version({"D", 4}, /*is_decodable=*/true);
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("A", "B", "C"));
}

TEST_F(ResendRuleTest, ReleasedReportOfARestoredSpoolNeedsThePacs) {
  send_version({"A", 1});
  send_version({"B", 2});
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  send_version({"C", 3});
  send_correction("B", {.patient = "D", .picture_seed = 4, .study = "B"});
  EXPECT_EQ(*spool_->get_reports().release_all_holds(), 4);
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("A", "C", "D"));
}

TEST_F(ResendRuleTest, SearchNamesOtherPatientsRequestsWithTheSameUidOrInput) {
  const RequestId same_uid_id = send_version({"A", 1, 1}).record.id;
  const RequestId id = send_version({"B"}).record.id;
  instance_ = "other";
  const RequestId same_input_id = send_version({"C"}).record.id;
  send_version({"D", 2});
  for (int round = 0; round < 2; ++round) {  // Before and after the delivery.
    EXPECT_THAT(find_patient("B").list_request_ids(), ElementsAre(id));
    EXPECT_THAT(find_patient("B").kept_copy_ids, UnorderedElementsAre(same_uid_id, same_input_id));
    EXPECT_TRUE(find_patient("B").check_single_patient().is_ok());
    deliver_to_patients();
  }
}

TEST_F(ResendRuleTest, SearchFollowsTheSimilarIdsOfFormat4) {
  const RequestId wrong_id = send_version({"A"}).record.id;
  const RequestId correct_id = send_version({"B", 1, 1}).record.id;
  change_record(wrong_id.to_bytes(), [](wire::SpooledRequest& stored) { stored.set_has_similar_successor(true); });
  change_record(correct_id.to_bytes(),
                [&](wire::SpooledRequest& stored) { stored.add_similar_ids(wrong_id.to_bytes()); });
  EXPECT_THAT(find_patient("B").list_request_ids(), UnorderedElementsAre(wrong_id, correct_id));
  EXPECT_TRUE(find_patient("B").check_single_patient().is_ok());
  EXPECT_THAT(find_patient("A").list_request_ids(), ElementsAre(wrong_id));
}

TEST_F(ResendRuleTest, ErasureOfTheRevertedPatientKeepsTheCurrentOne) {
  const RequestId current_id = send_version({"A"}).record.id;
  const RequestId reverted_id = send_version({"B", 1, 1}).record.id;
  send_version({"A"});
  EXPECT_THAT(find_patient("A").list_request_ids(), ElementsAre(current_id));
  EXPECT_THAT(find_patient("A").kept_copy_ids, ElementsAre(reverted_id));
  EXPECT_TRUE(find_patient("A").check_single_patient().is_ok());
  EXPECT_THAT(find_patient("B").list_request_ids(), ElementsAre(reverted_id));
}

TEST_F(ResendRuleTest, RevertStopsTheReportOfTheRevertedVersion) {
  for (const std::vector<ImageVersion>& versions :
       {std::vector<ImageVersion>{{"A"}, {"B", 1, 0, true}, {"A"}}, {{"A"}, {"B"}, {"B", 2}, {"A"}}}) {
    instance_ += "1";
    for (const ImageVersion& image : versions) {
      send_correction(image.patient == "A" ? "B" : "A", image);
    }
    EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
  }
}

TEST_F(ResendRuleTest, EqualInputWithAnotherRenderingIsACorrection) {
  send_version({"A"});
  NewRequest flipped = create_submission({"A"});
  flipped.resend_key.rendering = 2;
  EXPECT_EQ(add_submission(flipped)->record.superseded_ids.size(), 1);
}

TEST_F(ResendRuleTest, UndeliveredPreviewWithoutADigestIsCompared) {
  RequestOptions options = {.delivery_context = "A", .identity = {"A", instance_}, .input_seed = 1, .preview = "label"};
  const std::string id = add_request(options).id.to_bytes();
  change_record(id, [&](wire::SpooledRequest& stored) {  // As in format 3.
    stored.clear_preview_sample_digest();
  });
  EXPECT_TRUE(submit_request(options)->is_duplicate);
  options.preview = "no label";
  EXPECT_FALSE(submit_request(options)->is_duplicate);
}

TEST_F(ResendRuleTest, DeliveredPreviewOfFormat4IsComparedAsJpegLs) {
  const auto submit_preview = [&](const std::string& jpeg_ls_digest) {
    NewRequest request = create_submission({"A"});
    request.preview_digests = {"samples", [=] { return jpeg_ls_digest; }};
    return *add_submission(request);
  };
  const std::string id = submit_preview("unused").record.id.to_bytes();
  ASSERT_THAT(deliver_to_patients(), ElementsAre("A"));
  change_record(id, [&](wire::SpooledRequest& stored) {
    stored.clear_preview_sample_digest();
    stored.set_preview_digest("stored");
  });
  EXPECT_TRUE(submit_preview("stored").is_duplicate);
  EXPECT_FALSE(submit_preview("other").is_duplicate);
}

TEST_F(ResendRuleTest, ImageWithoutAnInputUnderTheFormerVersionStopsItsReport) {
  send_version({"A"});
  active_model_index_ = 1;
  NewRequest request = create_submission({"B", 2});
  request.inspect_image = [](const model::Manifest&) { return ImageInspection(); };
  absent_patients_.insert("A");
  ASSERT_TRUE(add_submission(request).is_ok());
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
}

TEST_F(ResendRuleTest, ResendGetsAReportUnlessOneIsUndeliveredOrDelivered) {
  NewRequest without_report = create_submission({"A"});
  without_report.delivery_context.clear();
  ASSERT_TRUE(add_submission(without_report).is_ok());
  EXPECT_TRUE(add_submission(without_report)->is_duplicate);
  ASSERT_TRUE(spool_->get_reports().drop_report(send_version({"A"}).record.id).is_ok());
  EXPECT_FALSE(send_version({"A"}).is_duplicate);
  EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
  EXPECT_TRUE(send_version({"A"}).is_duplicate);
}

TEST_F(ResendRuleTest, ReportNamesTheDeliveredPredecessorOfARefusedOne) {
  send_version({"A"});
  deliver_to_patients();
  send_version({"B"});
  store_results();
  ASSERT_TRUE(*spool_->get_reports().start_delivery(claim_report().value(), "refused"));
  send_version({"C"});
  store_results();
  EXPECT_THAT(claim_report().value().predecessor_references,
              ElementsAre(ImageVersion{"A"}.format_context(), "refused"));
}

TEST_F(ResendRuleTest, UrgentResendRaisesAHeldReport) {
  NewRequest request = create_submission({"A"});
  request.record.priority = Priority::kBackfill;
  ASSERT_TRUE(add_submission(request).is_ok());
  store_results();
  ASSERT_TRUE(reject_study("A").is_ok());
  request.record.priority = Priority::kUrgent;
  ASSERT_TRUE(add_submission(request)->is_duplicate);
  EXPECT_EQ(claim_report({Priority::kUrgent}).value().record.priority, Priority::kUrgent);
}

TEST_F(ResendRuleTest, CorrectionKeepsThePriorityOfAnUndeliveredReport) {
  const auto send_with_priority = [&](const ImageVersion& image, Priority priority) {
    NewRequest request = create_submission(image);
    request.record.priority = priority;
    return add_submission(request)->record.priority;
  };
  send_with_priority({"A"}, Priority::kUrgent);
  EXPECT_EQ(send_with_priority({"B"}, Priority::kBackfill), Priority::kUrgent);
  store_results();
  EXPECT_EQ(send_with_priority({"B", 1, 1}, Priority::kBackfill), Priority::kUrgent);
  EXPECT_EQ(send_with_priority({"other scan", 2}, Priority::kBackfill), Priority::kBackfill);
  deliver_to_patients();
  EXPECT_EQ(send_with_priority({"D", 1, 1}, Priority::kBackfill), Priority::kBackfill);
}

TEST_F(ResendRuleTest, ReportWithADamagedScheduleIsDelivered) {
  for (const char* assignment : {"lane = 10", "due_us = 35184372088832"}) {
    instance_ += "1";
    send_version({"A"});
    store_results();
    run_in_transaction([&](Transaction& transaction) {
      transaction.execute_statement(fmt::format("UPDATE reports SET {}", assignment));
    });
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
  }
}

TEST_F(ResendRuleTest, OldCopyIsRefusedAfterTwoCorrections) {
  const Receipt delayed = create_receipt();
  for (const ImageVersion& image : {ImageVersion{"A"}, {"B"}, {"B", 2}}) {
    send_version(image);
  }
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
  advance_clock(3s);
  EXPECT_FALSE(is_accepted({"B"}, delayed));
  EXPECT_FALSE(is_accepted({"B"}, create_receipt(/*is_abandoned=*/true)));
  absent_patients_.insert("A");
  std::ignore = is_accepted({"A"}, delayed);
  EXPECT_THAT(deliver_to_patients(), IsEmpty());
  EXPECT_TRUE(is_accepted({"other scan", 3}, delayed));
}

TEST_F(ResendRuleTest, OldCopyIsRefusedAfterAnEqualResend) {
  send_version({"B"});
  const Receipt delayed = create_receipt();
  advance_clock(3s);
  ASSERT_TRUE(send_version({"B"}).is_duplicate);
  EXPECT_FALSE(is_accepted({"A"}, delayed));
}

TEST_F(ResendRuleTest, DelayedResendIsRefusedIfItWouldReleaseAHold) {
  const Receipt delayed = create_receipt();
  send_version({"A"});
  advance_clock(3s);
  EXPECT_TRUE(is_accepted({"A"}, delayed));
  refuse_version({"A"}, /*is_decodable=*/false);
  EXPECT_FALSE(is_accepted({"A"}, delayed));
  EXPECT_THAT(deliver_to_patients(), IsEmpty());
  EXPECT_TRUE(is_accepted({"A"}, create_receipt()));
  EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
}

TEST_F(ResendRuleTest, DelayedImageIsSkippedOnlyWithAnExclusion) {
  const Receipt delayed = create_receipt();
  ASSERT_TRUE(record_selector_change(spool_->get_database(), {IdentifierKind::kPatientId, "A"}).is_ok());
  advance_clock(3s);
  EXPECT_FALSE(refuse_request(create_submission({"A"}, delayed), {instance_ + "A", instance_}).is_ok());
  EXPECT_TRUE(refuse_request(create_submission({"A"}, create_receipt()), {instance_ + "A", instance_}).is_ok());
  EXPECT_EQ(find_patient("A").exclusions.size(), 1);
}

TEST_F(ResendRuleTest, PartsOfADelayedMessageApplyInTheirOrder) {
  const Receipt receipt = create_receipt();
  advance_clock(3s);
  for (const ImageVersion& image : {ImageVersion{"A"}, {"A"}, {"B", 1, 1}, {"A"}, {"C"}}) {
    EXPECT_TRUE(is_accepted(image, receipt));
  }
  absent_patients_ = {"A", "B"};
  EXPECT_THAT(deliver_to_patients(), ElementsAre("C"));
}

TEST_F(ResendRuleTest, AbandonedCopyDoesNotUndoAnErasure) {
  const Receipt abandoned = create_receipt(/*is_abandoned=*/true);
  send_version({"A"});
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_patient("A")).is_ok());
  EXPECT_FALSE(is_accepted({"A"}, abandoned));
  NewRequest upload = create_request({});
  upload.receipt = abandoned;
  EXPECT_FALSE(add_submission(upload).is_ok());
  upload.receipt = create_receipt(/*is_abandoned=*/true);  // As of a client that only closes its sending side.
  EXPECT_TRUE(add_submission(upload).is_ok());
}

TEST_F(ResendRuleTest, SlowCopyUndoesNoRejectionNoteDropCancellationOrErasure) {
  const std::vector<std::function<bool(const std::string&, RequestId)>> changes = {
      [&](const std::string& patient, RequestId) { return reject_study(patient).is_ok(); },
      [&](const std::string&, RequestId id) { return spool_->get_reports().drop_report(id).is_ok(); },
      [&](const std::string& patient, RequestId) {
        return cancel_requests(spool_->get_database(), find_patient(patient), {ErrorCode::kNotFound, ""}).is_ok();
      },
      [&](const std::string& patient, RequestId) {
        return erase_requests(spool_->get_database(), find_patient(patient)).is_ok();
      }};
  for (const auto& apply_change : changes) {
    const std::string patient = instance_ += "1";
    const RequestId id = send_version({patient}).record.id;
    const Receipt slow = create_receipt();
    ASSERT_TRUE(apply_change(patient, id));
    const Receipt later = create_receipt();
    advance_clock(3s);
    std::ignore = is_accepted({patient}, slow);
    instance_ += "2";
    EXPECT_TRUE(is_accepted({"other" + patient, 2}, slow));
    instance_.pop_back();
    EXPECT_THAT(deliver_to_patients(), ElementsAre("other" + patient));
    std::ignore = spool_->get_database().get_tombstones().lift_image(patient, instance_);
    EXPECT_TRUE(is_accepted({patient}, later));
    EXPECT_THAT(deliver_to_patients(), ElementsAre(patient));
  }
}

TEST_F(ResendRuleTest, RejectionNoteOutdatesASlowFirstCopyAlsoAfterTheNoteIsForgotten) {
  const Receipt slow = create_receipt();
  ASSERT_TRUE(reject_study("A").is_ok());
  advance_clock(3s);
  EXPECT_FALSE(is_accepted({"A"}, slow));
  advance_clock(1h);
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_FALSE(is_accepted({"A"}, slow));
  EXPECT_TRUE(is_accepted({"A"}, create_receipt()));
}

TEST_F(ResendRuleTest, ImagesFollowTheRejectionNotesOfTheirOwnDelayedMessage) {
  const Receipt receipt = create_receipt();
  advance_clock(3s);
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(reject_study(std::to_string(index), receipt).is_ok());
  }
  EXPECT_TRUE(is_accepted({"0"}, receipt));
}

TEST_F(ResendRuleTest, DelayedReleaseUndoesNoLaterHold) {
  const RequestId id = send_version({"A"}).record.id;
  const std::vector<std::function<void()>> holds = {[&] { std::ignore = reject_study("A"); },
                                                    [&] { refuse_version({"A"}, /*is_decodable=*/false); }};
  for (const auto& hold_report : holds) {
    const Receipt delayed = create_receipt();
    hold_report();
    const Receipt later = create_receipt();
    advance_clock(3s);
    EXPECT_FALSE(spool_->get_reports().release_hold(id, delayed).is_ok());
    EXPECT_TRUE(spool_->get_reports().release_hold(id, later).is_ok());
  }
}

TEST_F(ResendRuleTest, CorrectionWithNewUidsGetsTheOnlyReportInAnyOrder) {
  for (const bool is_original_slow : {false, true}) {
    const Receipt receipt = create_receipt();
    instance_ = fmt::format("original {}", is_original_slow);
    const NewRequest original = create_submission({"A"}, receipt);
    ASSERT_TRUE(is_original_slow || add_submission(original).is_ok());
    instance_ = fmt::format("correction {}", is_original_slow);
    send_correction("A", {"B"});
    advance_clock(3s);
    std::ignore = add_submission(original);
    EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
  }
}

TEST_F(ResendRuleTest, ErasureOfAPatientDoesNotConcernAnEqualAccessionNumber) {
  size_t accepted_count = 0;
  for (const std::string value : {"777", "778", "779"}) {
    NewRequest request = create_submission({"A", std::stoull(value)});
    request.origin.mutable_identifiers()->set_accession_number(value);
    request.receipt = create_receipt();
    ASSERT_TRUE(record_selector_change(spool_->get_database(), {IdentifierKind::kPatientId, value}).is_ok());
    advance_clock(3s);
    accepted_count += add_submission(request).is_ok() ? 1 : 0;
  }
  EXPECT_GE(accepted_count, 2);  // Tags of 16 bits may collide under the random key.
}

TEST_F(ResendRuleTest, DelayedCommandIsRefusedAfterALaterScan) {
  send_version({"A"});
  const Receipt receipt = create_receipt();
  advance_clock(3s);
  EXPECT_TRUE(find_patient("A").check_command_order(receipt).is_ok());
  send_version({"A", 2});
  EXPECT_FALSE(find_patient("A").check_command_order(receipt).is_ok());
}

TEST_F(ResendRuleTest, ErasureListsAReportThatLeftAfterTheSearch) {
  send_version({"A"});
  const SearchResult matches = find_patient("A");
  deliver_to_patients();
  EXPECT_NE(erase_requests(spool_->get_database(), matches)->requests.at(0).stored.report_reference(), "");
}

// On PostgreSQL, two gateways' transactions overlap.
TEST_F(ResendRuleTest, ConcurrentVersionsLeaveOneRequestPerImageAndExactCounters) {
  constexpr size_t kThreadCount = 6;
  constexpr size_t kImageCount = 4;
  const std::array spools = {spool_, spool_->is_shared() ? *Spool::open_spool(options_) : spool_};
  std::vector<NewRequest> requests;
  for (size_t index = 0; index < 20 * kThreadCount; ++index) {
    instance_ = std::to_string(random_.generate_uint64() % kImageCount);
    requests.push_back(create_submission({"A", random_.generate_uint64() % 3}));
  }
  std::atomic<size_t> new_count = 0;
  std::atomic<size_t> outcome_count = 0;
  const auto run_gateway = [&](size_t first_index) {
    Spool& spool = *spools.at(first_index % 2);
    for (size_t index = first_index; index < requests.size(); index += kThreadCount) {
      new_count += size_t(!spool.get_admission().add_request(requests[index])->is_duplicate);
      WorkReport report;
      const Result<WorkAssignment> assignment = spool.exchange_work({.slots = SlotTable()});
      for (const LeasedRequest& request : assignment->requests) {
        report.ended_leases.push_back({request.lease, Logits(request.record.version->manifest.labels.size())});
      }
      outcome_count += spool.exchange_work(report)->stored_records.size();
      if (const std::optional<LeasedReport> leased = *spool.get_reports().claim_report({})) {
        EXPECT_TRUE(spool.get_reports().mark_delivered(*leased).is_ok());
      }
      EXPECT_TRUE(first_index > 0 || index % 5 != 0 || spool.run_maintenance().is_ok());
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread(run_gateway, index);
  }
  threads.clear();
  advance_clock(kLeaseDuration);
  outcome_count += spool_->exchange_work({})->pending_counts[size_t(Priority::kLive)];
  EXPECT_EQ(outcome_count, new_count);
  while (spool_->exchange_work({})->pending_counts[size_t(Priority::kLive)] > 0) {
    store_results();
  }
  deliver_to_patients();
  const std::vector<RequestRecord> records = *spool_->list_recent(requests.size());
  EXPECT_EQ(records.size(), new_count);
  EXPECT_EQ(std::ranges::count(records, std::optional<RequestId>(), &RequestRecord::superseding_id), kImageCount);
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_patient("A")).is_ok());
  EXPECT_EQ(count_stored_bytes(), 0);
  EXPECT_EQ(spool_->run_maintenance()->undelivered_count, 0);
}

}  // namespace
}  // namespace twinfer::gateway
