// Versions of the images of one SOP instance UID, for models whose inputs have a sketch. On either database.
#include "gateway/spool/request_search.h"
#include "gateway/spool/same_acquisition.h"
#include "gateway/testing/spool_fixture.h"
#include "imaging/overlay/preview.h"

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
        create_request({.delivery_context = image.format_context(),
                        .identity = {instance_ + image.patient, instance_, "", uint32_t(image.is_mirrored)},
                        .model_index = active_model_index_});
    request.receipt = receipt;
    request.resend_key.is_anonymized = image.is_anonymized;
    request.origin.mutable_identifiers()->set_is_anonymized(image.is_anonymized);
    request.origin.mutable_identifiers()->set_patient_id(image.patient);
    request.origin.mutable_identifiers()->set_study_instance_uid(image.study.empty() ? image.patient : image.study);
    request.create_input = [image](const model::Manifest& manifest, std::string*) -> Result<RingArray> {
      return image.generate_input(manifest);
    };
    return request;
  }
  Acceptance send_version(const ImageVersion& image) { return *spool_->add_request(create_submission(image)); }
  bool is_accepted(const ImageVersion& image, const Receipt& receipt) {
    return spool_->add_request(create_submission(image, receipt)).is_ok();
  }
  void refuse_version(const ImageVersion& image, bool is_decodable) {
    const auto inspect_image = [&](const model::Manifest& manifest) {
      return is_decodable ? ImageInspection{image.generate_input(manifest), true} : ImageInspection();
    };
    ASSERT_TRUE(spool_->apply_refused_image({create_submission(image).resend_key, {}, inspect_image}).is_ok());
  }
  // Compares the image, under a new UID, with the stored ones. The result is ready for add_request().
  NewRequest compare_new_instance(const ImageVersion& image, const std::string& acquisition_time) {
    instance_ = std::to_string(random_.generate_uint64());
    return compare_instance(image, acquisition_time);
  }
  NewRequest compare_instance(const ImageVersion& image, const std::string& acquisition_time) {
    NewRequest request = create_submission(image);
    wire::ImageIdentifiers& identifiers = *request.origin.mutable_identifiers();
    identifiers.set_sop_instance_uid(instance_);
    identifiers.set_acquisition_time(acquisition_time);
    request.compared_event_count = *hold_reports_of_same_acquisition(
        spool_->get_database(), spool_->get_picture_cache(),
        {identifiers,
         {},
         [&](const model::Manifest& manifest) { return request.create_input(manifest, nullptr); },
         "",
         &request.held_copy_ids});
    return request;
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
  std::vector<std::string> deliver_to_patients() {
    store_results();
    std::vector<std::string> patients = deliver_reports();
    std::ranges::transform(patients, patients.begin(), get_patient);
    return patients;
  }
  std::vector<HeldReport> list_held_reports() { return *spool_->get_reports().list_held_reports(std::nullopt, 10000); }

  std::string instance_ = "1.2.3";
  size_t active_model_index_ = 0;
};

TEST_F(ResendRuleTest, NearlyEqualPictureOfAnotherPatientHoldsTheReportAndItsResendWithdrawsIt) {
  for (const ImageVersion& correction : {ImageVersion{"B", 1, 1}, {"B", 1, 0, true}, {"B", 1, 1, true}}) {
    instance_ += "1";
    send_version({"A"});
    send_version(correction);
    EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
    EXPECT_EQ(list_held_reports().size(), 1);
    EXPECT_TRUE(send_version(correction).is_duplicate);
    EXPECT_THAT(list_held_reports(), IsEmpty());
    EXPECT_THAT(deliver_to_patients(), IsEmpty());
  }
}

// The fixture's requests lack a patient digest, like those of format 3.
TEST_F(ResendRuleTest, AnonymizedCopyOnlyHoldsTheReportOfAnEarlierFormat) {
  const ImageVersion copy = {.patient = "pseudonym", .is_anonymized = true};
  send_version({"A"});
  refuse_version(copy, /*is_decodable=*/true);
  const RequestId copy_id = send_version(copy).record.id;
  EXPECT_TRUE(send_version(copy).is_duplicate);
  EXPECT_THAT(deliver_to_patients(), ElementsAre("pseudonym"));
  EXPECT_EQ(list_held_reports().size(), 1);
  EXPECT_TRUE(send_version({"A"}).is_duplicate);
  EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
  send_version(copy);
  EXPECT_THAT(find_patient("pseudonym").list_request_ids(), ElementsAre(copy_id));
}

TEST_F(ResendRuleTest, DistinctPicturesUnderOneUidNeedNoPerson) {
  for (const ImageVersion& image : {ImageVersion{"A", 1}, {"B", 2}, {"C", 3}, {"A", 1}}) {
    send_version(image);
  }
  refuse_version({"D", 4}, /*is_decodable=*/true);
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("A", "B", "C"));
}

TEST_F(ResendRuleTest, DistinctPictureKeepsARestoredReportReleasableUnlessItIsInTheSameStudy) {
  send_version({"A", 1});
  send_version({"B", 2});
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  send_version({"C", 3});
  send_version({.patient = "D", .picture_seed = 4, .study = "B"});
  EXPECT_EQ(*spool_->get_reports().release_holds(std::nullopt, {}, HoldCause::kPossibleReplay), 2);
  EXPECT_EQ(*spool_->get_reports().release_holds(std::nullopt), 1);
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("A", "C", "D"));
}

TEST_F(ResendRuleTest, ErasureIncludesANearlyEqualPictureUnderTheWrongPatient) {
  const RequestId wrong_id = send_version({"A"}).record.id;
  const RequestId correct_id = send_version({"B", 1, 1}).record.id;
  EXPECT_THAT(find_patient("B").list_request_ids(), UnorderedElementsAre(wrong_id, correct_id));
  EXPECT_TRUE(find_patient("B").check_single_patient().is_ok());
  EXPECT_THAT(find_patient("A").list_request_ids(), ElementsAre(wrong_id));
  ASSERT_TRUE(spool_->get_reports().release_holds(wrong_id).is_ok());  // It was another scan after all.
  EXPECT_THAT(find_patient("B").list_request_ids(), ElementsAre(correct_id));
  deliver_to_patients();
  ASSERT_TRUE(send_version({"B", 1, 1}).is_duplicate);
  EXPECT_THAT(find_patient("B").list_request_ids(), UnorderedElementsAre(wrong_id, correct_id));
}

TEST_F(ResendRuleTest, ErasureOfTheRevertedPatientKeepsTheCurrentOne) {
  const RequestId current_id = send_version({"A"}).record.id;
  const RequestId reverted_id = send_version({"B", 1, 1}).record.id;
  send_version({"A"});
  EXPECT_THAT(find_patient("A").list_request_ids(), UnorderedElementsAre(current_id, reverted_id));
  EXPECT_TRUE(find_patient("A").check_single_patient().is_ok());
  EXPECT_THAT(find_patient("B").list_request_ids(), ElementsAre(reverted_id));
}

TEST_F(ResendRuleTest, AnotherOrientationHoldsTheReportOfADistinctPicture) {
  send_version({"A", 1});
  send_version({"B", 2, 0, true});
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
  EXPECT_EQ(list_held_reports().size(), 1);
}

TEST_F(ResendRuleTest, RevertHoldsTheReportOfTheRevertedVersion) {
  for (const std::vector<ImageVersion>& versions :
       {std::vector<ImageVersion>{{"A"}, {"B", 1, 0, true}, {"A"}}, {{"A"}, {"B"}, {"B", 2}, {"A"}}}) {
    instance_ += "1";
    for (const ImageVersion& image : versions) {
      send_version(image);
    }
    EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
  }
  EXPECT_EQ(list_held_reports().size(), 2);
}

TEST_F(ResendRuleTest, EqualInputWithAnotherRenderingIsACorrection) {
  send_version({"A"});
  NewRequest flipped = create_submission({"A"});
  flipped.resend_key.rendering = 2;
  EXPECT_EQ(spool_->add_request(flipped)->record.superseded_ids.size(), 1);
}

TEST_F(ResendRuleTest, UndeliveredPreviewWithoutADigestIsCompared) {
  RequestOptions options = {.delivery_context = "A", .identity = {"A", instance_}, .input_seed = 1, .preview = "label"};
  const std::string id = add_request(options).id.to_bytes();
  run_in_transaction([&](Transaction& transaction) {  // As in format 3.
    wire::SpooledRequest stored = *load_request(transaction, id);
    const size_t previous_size = stored.ByteSizeLong();
    stored.clear_preview_digest();
    update_request(transaction, id, stored, previous_size);
  });
  EXPECT_TRUE(submit_request(options)->is_duplicate);
  options.preview = "no label";
  EXPECT_FALSE(submit_request(options)->is_duplicate);
}

TEST_F(ResendRuleTest, ImageWithoutAnInputUnderTheFormerVersionHoldsItsReport) {
  send_version({"A"});
  active_model_index_ = 1;
  NewRequest request = create_submission({"B", 2});
  request.create_input = [decode = request.create_input](const model::Manifest& manifest, std::string* preview) {
    return preview != nullptr ? decode(manifest, preview) : Error{ErrorCode::kInvalidArgument, "undecodable"};
  };
  ASSERT_TRUE(spool_->add_request(request).is_ok());
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
}

TEST_F(ResendRuleTest, ResendGetsAReportUnlessOneIsUndeliveredOrDelivered) {
  NewRequest without_report = create_submission({"A"});
  without_report.delivery_context.clear();
  ASSERT_TRUE(spool_->add_request(without_report).is_ok());
  EXPECT_TRUE(spool_->add_request(without_report)->is_duplicate);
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
  ASSERT_TRUE(spool_->add_request(request).is_ok());
  store_results();
  ASSERT_TRUE(spool_->get_reports().hold_study("A").is_ok());
  request.record.priority = Priority::kUrgent;
  ASSERT_TRUE(spool_->add_request(request)->is_duplicate);
  EXPECT_EQ(claim_report({Priority::kUrgent}).value().record.priority, Priority::kUrgent);
}

TEST_F(ResendRuleTest, CorrectionKeepsThePriorityOfAnUndeliveredReport) {
  const auto send_with_priority = [&](const ImageVersion& image, Priority priority) {
    NewRequest request = create_submission(image);
    request.record.priority = priority;
    return spool_->add_request(request)->record.priority;
  };
  send_with_priority({"A"}, Priority::kUrgent);
  EXPECT_EQ(send_with_priority({"B"}, Priority::kBackfill), Priority::kUrgent);
  store_results();
  EXPECT_EQ(send_with_priority({"C", 1, 1}, Priority::kBackfill), Priority::kUrgent);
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
  EXPECT_FALSE(is_accepted({"A"}, delayed));
  EXPECT_FALSE(is_accepted({"A"}, create_receipt(/*is_abandoned=*/true)));
  EXPECT_TRUE(is_accepted({"other scan", 3}, delayed));
}

TEST_F(ResendRuleTest, OldCopyIsRefusedAfterAnEqualResend) {
  send_version({"B"});
  const Receipt delayed = create_receipt();
  advance_clock(3s);
  ASSERT_TRUE(send_version({"B"}).is_duplicate);
  EXPECT_FALSE(is_accepted({"A"}, delayed));
}

TEST_F(ResendRuleTest, PartsOfADelayedMessageApplyInTheirOrder) {
  const Receipt receipt = create_receipt();
  advance_clock(3s);
  for (const ImageVersion& image : {ImageVersion{"A"}, {"A"}, {"B", 1, 1}, {"A"}, {"C"}}) {
    EXPECT_TRUE(is_accepted(image, receipt));
  }
  EXPECT_THAT(deliver_to_patients(), ElementsAre("C"));
}

TEST_F(ResendRuleTest, AbandonedCopyDoesNotUndoAnErasure) {
  const Receipt abandoned = create_receipt(/*is_abandoned=*/true);
  send_version({"A"});
  ASSERT_TRUE(erase_requests(spool_->get_database(), find_patient("A")).is_ok());
  EXPECT_FALSE(is_accepted({"A"}, abandoned));
  NewRequest upload = create_request({});
  upload.receipt = abandoned;
  EXPECT_FALSE(spool_->add_request(upload).is_ok());
  upload.receipt = create_receipt(/*is_abandoned=*/true);  // As of a client that only closes its sending side.
  EXPECT_TRUE(spool_->add_request(upload).is_ok());
}

TEST_F(ResendRuleTest, SlowCopyUndoesNoRejectionNoteDropCancellationOrErasure) {
  const std::vector<std::function<bool(const std::string&, RequestId)>> changes = {
      [&](const std::string& patient, RequestId) { return spool_->get_reports().hold_study(patient).is_ok(); },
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
    EXPECT_TRUE(is_accepted({"other" + patient, 2}, slow));
    EXPECT_THAT(deliver_to_patients(), ElementsAre("other" + patient));
    EXPECT_TRUE(is_accepted({patient}, later));
    EXPECT_THAT(deliver_to_patients(), ElementsAre(patient));
  }
}

TEST_F(ResendRuleTest, RejectionNoteOutdatesASlowFirstCopyAlsoAfterTheNoteIsForgotten) {
  const Receipt slow = create_receipt();
  ASSERT_TRUE(spool_->get_reports().hold_study("A").is_ok());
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
    ASSERT_TRUE(spool_->get_reports().hold_study(std::to_string(index), receipt.message_id).is_ok());
  }
  EXPECT_TRUE(is_accepted({"0"}, receipt));
}

TEST_F(ResendRuleTest, DelayedReleaseUndoesNoLaterHold) {
  const RequestId id = send_version({"A"}).record.id;
  const std::vector<std::function<void()>> holds = {[&] { std::ignore = spool_->get_reports().hold_study("A"); },
                                                    [&] { refuse_version({"B"}, /*is_decodable=*/false); }};
  for (const auto& hold_report : holds) {
    const Receipt delayed = create_receipt();
    hold_report();
    const Receipt later = create_receipt();
    advance_clock(3s);
    EXPECT_FALSE(spool_->get_reports().release_holds(id, delayed).is_ok());
    EXPECT_TRUE(spool_->get_reports().release_holds(id, later).is_ok());
  }
}

TEST_F(ResendRuleTest, SlowCopyUndoesNoCorrectionWithNewUids) {
  const auto send_copy = [&](const std::string& patient, const Receipt& receipt) {
    instance_ = patient;
    NewRequest request = create_submission({patient}, receipt);
    wire::ImageIdentifiers& image = *request.origin.mutable_identifiers();
    image.set_sop_instance_uid(instance_);
    image.set_acquisition_time("20260102030405");
    const auto create_input = [&](const model::Manifest& manifest) { return request.create_input(manifest, nullptr); };
    return hold_reports_of_same_acquisition(spool_->get_database(), spool_->get_picture_cache(),
                                            {image, receipt, create_input})
               .is_ok() &&
           spool_->add_request(request).is_ok();
  };
  ASSERT_TRUE(send_copy("A", create_receipt()));
  const Receipt slow = create_receipt();
  ASSERT_TRUE(send_copy("B", create_receipt()));
  advance_clock(3s);
  EXPECT_FALSE(send_copy("C", slow));
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
  EXPECT_FALSE(send_copy("C", slow));
  send_copy("A", slow);
  EXPECT_THAT(deliver_to_patients(), IsEmpty());
  EXPECT_TRUE(send_copy("A", create_receipt()));
  EXPECT_THAT(deliver_to_patients(), ElementsAre("A"));
}

TEST_F(ResendRuleTest, CorrectionWithNewUidsIsFoundInABacklogWithOneTimeOrNone) {
  uint64_t seed = 0;
  for (const char* time : {"19010101000000", ""}) {
    std::vector<std::string> expected = {"right"};
    for (int index = 0; index < 70; ++index) {
      expected.push_back(std::to_string(++seed));
      ASSERT_TRUE(spool_->add_request(compare_new_instance({expected.back(), seed}, time)).is_ok());
    }
    ASSERT_TRUE(spool_->add_request(compare_new_instance({"right", seed - 68, 1}, time)).is_ok());
    std::erase(expected, std::to_string(seed - 68));
    end_pending_requests(Error{ErrorCode::kUnavailable, "no pair"});
    EXPECT_THAT(deliver_to_patients(), ::testing::UnorderedElementsAreArray(expected));
  }
}

TEST_F(ResendRuleTest, ConcurrentCopiesWithOtherUidsHoldBothReports) {
  for (const NewRequest& request :
       {compare_new_instance({"A"}, "1"), compare_new_instance({"B"}, "1"), compare_new_instance({"C", 2}, "1")}) {
    ASSERT_TRUE(spool_->add_request(request).is_ok());
  }
  EXPECT_THAT(deliver_to_patients(), ElementsAre("C"));
}

TEST_F(ResendRuleTest, ConcurrentDuplicateDoesNotUndoTheHoldOfACorrectionWithNewUids) {
  for (const bool is_duplicate_first : {false, true}) {
    const std::string time = std::to_string(int(is_duplicate_first));
    const RequestId id = spool_->add_request(compare_new_instance({"A"}, time))->record.id;
    const NewRequest duplicate = compare_instance({"A"}, time);
    const NewRequest correction = compare_new_instance({"B"}, time);
    ASSERT_TRUE(spool_->add_request(is_duplicate_first ? duplicate : correction).is_ok());
    ASSERT_TRUE(spool_->add_request(is_duplicate_first ? correction : duplicate).is_ok());
    EXPECT_TRUE(spool_->get_reports().release_holds(id).is_ok()) << is_duplicate_first;
  }
}

TEST_F(ResendRuleTest, OriginalIsRefusedIfItsCorrectionWithNewUidsIsAcceptedDuringItsDecoding) {
  NewRequest original = compare_new_instance({"A"}, "1");
  original.receipt = create_receipt();
  ASSERT_TRUE(spool_->add_request(compare_new_instance({"B"}, "1")).is_ok());
  advance_clock(3s);
  EXPECT_FALSE(spool_->add_request(original).is_ok());
  EXPECT_THAT(deliver_to_patients(), ElementsAre("B"));
}

TEST_F(ResendRuleTest, SearchKeepsTheHeldCopyOfAnotherPatient) {
  const RequestId held_id = spool_->add_request(compare_new_instance({"A"}, "1"))->record.id;
  const RequestId copy_id = spool_->add_request(compare_new_instance({"B", 1, 1}, "1"))->record.id;
  EXPECT_THAT(find_patient("B").list_request_ids(), ElementsAre(copy_id));
  EXPECT_THAT(find_patient("B").kept_copy_ids, ElementsAre(held_id));
  ASSERT_TRUE(spool_->get_reports().drop_report(held_id).is_ok());
  EXPECT_THAT(find_patient("B").list_request_ids(), UnorderedElementsAre(held_id, copy_id));
  EXPECT_THAT(find_patient("A").list_request_ids(), ElementsAre(held_id));
}

TEST_F(ResendRuleTest, SearchNamesADeliveredOriginalUnlessTheTimesDiffer) {
  uint64_t seed = 0;
  for (const std::string original_time : {"", "1"}) {
    for (const std::string time : {"", "1", "2"}) {
      const std::string patient = std::to_string(++seed);
      ASSERT_TRUE(spool_->add_request(compare_new_instance({"wrong", seed}, original_time)).is_ok());
      deliver_to_patients();
      // An added time together with other pixels is a known issue.
      const uint64_t noise_seed = original_time.empty() && !time.empty() ? 0 : 1;
      ASSERT_TRUE(spool_->add_request(compare_new_instance({patient, seed, noise_seed}, time)).is_ok());
      EXPECT_EQ(find_patient(patient).kept_copy_ids.size(), original_time == "1" && time == "2" ? 0 : 1) << seed;
    }
  }
}

TEST_F(ResendRuleTest, SearchComparesMoreThanOneBatchOfRequests) {
  constexpr size_t kCopyCount = 260;
  for (size_t index = 0; index < kCopyCount; ++index) {
    ASSERT_TRUE(spool_->add_request(compare_new_instance({"wrong"}, "1")).is_ok());
    deliver_to_patients();
  }
  for (const std::string time : {"1", ""}) {
    ASSERT_TRUE(spool_->add_request(compare_new_instance({"right" + time}, time)).is_ok());
    EXPECT_GE(find_patient("right" + time).kept_copy_ids.size(), kCopyCount);
  }
}

TEST_F(ResendRuleTest, SlowOriginalDoesNotOutlastItsErasedCorrectionWithNewUids) {
  for (const char* original_time : {"", "1"}) {
    for (const char* time : {"", "1"}) {
      NewRequest original = compare_new_instance({"A"}, original_time);
      original.receipt = create_receipt();
      ASSERT_TRUE(spool_->add_request(compare_new_instance({"B"}, time)).is_ok());
      ASSERT_TRUE(erase_requests(spool_->get_database(), find_patient("B")).is_ok());
      advance_clock(3s);
      EXPECT_FALSE(spool_->add_request(original).is_ok());
    }
  }
}

TEST_F(ResendRuleTest, ErasureOfAPatientDoesNotConcernAnEqualAccessionNumber) {
  size_t accepted_count = 0;
  for (const std::string value : {"777", "778", "779"}) {
    NewRequest request = compare_new_instance({"A"}, value);
    request.origin.mutable_identifiers()->set_accession_number(value);
    request.receipt = create_receipt();
    ASSERT_TRUE(record_selector_change(spool_->get_database(), {IdentifierKind::kPatientId, value}).is_ok());
    advance_clock(3s);
    accepted_count += spool_->add_request(request).is_ok() ? 1 : 0;
  }
  EXPECT_GE(accepted_count, 2);  // Tags of 16 bits may collide under the random key.
}

TEST_F(ResendRuleTest, UpgradeComputesASketchFromThePreviewOrTheInput) {
  NewRequest ended = compare_new_instance({"A", 1}, "");
  ended.create_input = [](const model::Manifest& manifest, std::string* preview) -> Result<RingArray> {
    RingArray input = ImageVersion{"A", 1}.generate_input(manifest);
    const std::vector<int32_t> values(input.begin(), input.end());
    const auto [minimum, maximum] = std::ranges::minmax(values);
    imaging::Image image = imaging::allocate_image(kPictureSideLength, kPictureSideLength, 1);
    for (size_t index = 0; index < values.size(); ++index) {
      image.samples.at(index) = uint8_t(255 * int64_t{values[index] - minimum} / (maximum - minimum));
    }
    *preview =
        imaging::encode_preview({image, kPictureSideLength, kPictureSideLength}, imaging::PreviewCoding::kJpegLs);
    return input;
  };
  std::vector<RequestId> ids = {spool_->add_request(ended)->record.id};
  store_results();
  ids.push_back(spool_->add_request(compare_new_instance({"B", 2}, ""))->record.id);
  ids.push_back(spool_->add_request(compare_new_instance({"C", 3}, ""))->record.id);
  run_in_transaction([&](Transaction& transaction) {
    transaction.get_state().clear_has_former_sketches();
    for (const RequestId& id : ids) {
      wire::SpooledRequest stored = *load_request(transaction, id.to_bytes());
      const size_t previous_size = stored.ByteSizeLong();
      stored.clear_picture_sketch();
      update_request(transaction, id.to_bytes(), stored, previous_size);
    }
  });
  reopen_spool();
  for (const uint64_t seed : {1, 2}) {
    ASSERT_TRUE(spool_->add_request(compare_new_instance({"D", seed, 1}, "")).is_ok());
  }
  advance_clock(std::chrono::seconds(20));  // In a shared spool, the former gateway's leases expire.
  EXPECT_THAT(deliver_to_patients(), UnorderedElementsAre("C", "D", "D"));
}

TEST_F(ResendRuleTest, StoredSketchRecognisesAMirroredPicture) {
  const model::Manifest& manifest = models_[0].version->manifest;
  const ring::Shape& shape = model::get_input_shape(manifest);
  const auto serialize_sketch = [&](const ImageVersion& image) {
    return PictureSketch(shape, image.generate_input(manifest)).serialize_signs();
  };
  const PictureSketch stored(shape, serialize_sketch({"A"}));
  EXPECT_EQ(stored.compare_signs(serialize_sketch({"B", 1, 0, true})), PictureRelation::kNearlyEqual);
  EXPECT_EQ(stored.compare_signs(serialize_sketch({"B", 2})), PictureRelation::kDistinct);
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

// Two images share each UID. A patient's name starts with the index of its image.
class RandomResendTest : public ResendRuleTest {
 protected:
  struct ImageHistory {
    std::vector<ImageVersion> versions;  // Since the last erasure. The last one is current.
    bool needs_report = false;
    bool is_rejected = false;  // By a note, a drop, a cancellation or an erasure, since the last accepted version.
    RequestId request_id;
    std::string accepted_patient;
    std::string last_delivered_context;
  };

  size_t draw_index(size_t count) { return choices_->generate_uint64() % count; }

  // A new picture for another patient than that of the last accepted version would be another scan.
  ImageVersion draw_version(size_t image_index, bool may_change_picture) {
    const std::vector<ImageVersion>& versions = histories_[image_index].versions;
    const std::string patient = fmt::format("{}-{}-{}", image_index, instance_, draw_index(3));
    if (versions.empty()) {
      return {patient, choices_->generate_uint64()};
    }
    ImageVersion image = versions.back();
    switch (draw_index(may_change_picture ? 5 : 3)) {
      case 0:
        return image;
      case 1:
        image.patient = patient;
        return image;
      case 2:
        return patient == image.patient ? image
                                        : ImageVersion{patient, image.picture_seed, draw_index(3), draw_index(2) == 0};
      case 3:
        return {histories_[image_index].accepted_patient, choices_->generate_uint64()};
      default:
        return versions[draw_index(versions.size())];
    }
  }

  void transmit_report(const LeasedReport& report) {
    if (*spool_->get_reports().start_delivery(report, report.delivery_context)) {
      ImageHistory& history = histories_.at(report.delivery_context[0] - '0');
      ASSERT_FALSE(history.versions.empty() || history.is_rejected);
      ASSERT_EQ(report.delivery_context, history.versions.back().format_context());
      history.last_delivered_context = report.delivery_context;
      ASSERT_TRUE(spool_->get_reports().mark_delivered(report).is_ok());
    }
  }

  // The reports that it claims leave in the next call, after other steps.
  void advance_deliveries() {
    for (const LeasedReport& report : std::exchange(leased_reports_, {})) {
      transmit_report(report);
    }
    store_results();
    while (std::optional<LeasedReport> report = claim_report()) {
      leased_reports_.push_back(*std::move(report));
    }
  }

  void remove_requests(ImageHistory& history, bool is_erasure) {
    for (const ImageVersion& image : history.versions) {
      const SearchResult matches = find_patient(image.patient);
      SpoolDatabase& database = spool_->get_database();
      ASSERT_TRUE((is_erasure ? erase_requests(database, matches)
                              : cancel_requests(database, matches, {ErrorCode::kFailedPrecondition, "cancelled"}))
                      .is_ok());
    }
    history.needs_report = false;
    history.is_rejected = true;
    history.versions.resize(is_erasure ? 0 : history.versions.size());
  }

  void run_step() {
    const size_t image_index = draw_index(histories_.size());
    ImageHistory& history = histories_[image_index];
    if (const size_t choice = draw_index(20); choice < 11) {
      history.versions.push_back(draw_version(image_index, /*may_change_picture=*/true));
      history.request_id = send_version(history.versions.back()).record.id;
      history.accepted_patient = history.versions.back().patient;
      history.needs_report = true;
      history.is_rejected = false;
    } else if (choice < 13 && !history.versions.empty()) {
      history.versions.push_back(draw_version(image_index, /*may_change_picture=*/false));
      refuse_version(history.versions.back(), draw_index(2) == 0);
      history.needs_report = false;
    } else if (choice == 13) {
      active_model_index_ = 1 - active_model_index_;
    } else if (choice == 14) {
      const bool is_dropped = spool_->get_reports().drop_report(history.request_id).is_ok();
      history.needs_report &= !is_dropped;
      history.is_rejected |= is_dropped;
    } else if (choice == 15 || choice == 16) {
      remove_requests(history, choice == 16);
    } else {
      advance_deliveries();
    }
  }

  // An equal copy of a current version begins before the step, and ends after it.
  void run_step_during_slow_copy() {
    ImageHistory& history = histories_[draw_index(histories_.size())];
    const std::optional<ImageVersion> copy = history.needs_report && !history.is_rejected && draw_index(2) == 0
                                                 ? std::optional(history.versions.back())
                                                 : std::nullopt;
    const Receipt receipt = create_receipt();
    if (draw_index(8) > 0) {
      run_step();
    } else {
      ASSERT_TRUE(spool_->get_reports().hold_study(history.accepted_patient).is_ok());
      history.is_rejected = true;
    }
    if (copy) {
      advance_clock(3s);
      std::ignore = is_accepted(*copy, receipt);
    }
  }

  void run_sequences(uint64_t seed_count, const std::function<void()>& run_one_step) {
    for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      choices_.emplace(seed);
      instance_ = std::to_string(seed);
      histories_ = {};
      for (int step = 0; step < 24; ++step) {
        run_one_step();
      }
      leased_reports_.clear();
      advance_clock(kLeaseDuration);
      store_results();
      while (const std::optional<LeasedReport> report = claim_report()) {
        transmit_report(*report);
      }
      const std::vector<HeldReport> held_reports = list_held_reports();
      for (const ImageHistory& history : histories_) {
        if (history.needs_report &&
            std::ranges::count(held_reports, history.request_id, &HeldReport::request_id) == 0) {
          EXPECT_EQ(history.last_delivered_context, history.versions.back().format_context());
        }
      }
    }
  }

  std::optional<twinfer::testing::SeededRandom> choices_;
  std::array<ImageHistory, 2> histories_;
  std::vector<LeasedReport> leased_reports_;
};

TEST_F(RandomResendTest, PacsGetsTheLastVersionAndNothingOutdated) {
  run_sequences(100, [&] { run_step(); });
}

TEST_F(RandomResendTest, RejectionNotesAndSlowCopiesLetNothingOutdatedLeave) {
  run_sequences(40, [&] { run_step_during_slow_copy(); });
}

}  // namespace
}  // namespace twinfer::gateway
