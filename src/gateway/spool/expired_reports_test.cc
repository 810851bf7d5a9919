#include "gateway/spool/expired_reports.h"

#include "gateway/spool/patient_digests.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

class ExpiredReportTest : public testing::SpoolFixture {
 protected:
  static wire::SpooledRequest create_sent_request(const std::string& patient_id) {
    wire::SpooledRequest stored;
    stored.set_interface(uint32_t(Interface::kDicom));
    stored.set_report_reference("reference");
    stored.set_input_checksum("checksum");
    stored.mutable_origin()->mutable_identifiers()->set_sop_instance_uid("2.25.1");
    stored.mutable_origin()->mutable_identifiers()->set_patient_id(patient_id);
    return stored;
  }
  void expire_request(const wire::SpooledRequest& stored, bool may_lack_transmissions = false) {
    run_in_transaction([&](Transaction& transaction) {
      store_expired_report(transaction, RequestId::generate(get_system_random()).to_bytes(), stored,
                           may_lack_transmissions);
    });
  }
  Status erase_reports(const RequestSelector& selector, std::vector<FoundRequest> requests = {}) {
    SearchResult matches = {.selector = selector};
    matches.requests = std::move(requests);
    TWINFER_ASSIGN_OR_RETURN(const auto keys, select_expired_reports(spool_->get_database(), matches));
    return erase_expired_reports(spool_->get_database(), keys);
  }
  size_t count_former_results(const std::string& patient_id) {
    return list_former_results(spool_->get_database(), create_sent_request(patient_id), "")->size();
  }
};

TEST_F(ExpiredReportTest, ResultOfAMergedPatientIsFoundAndARetractedOneIsNot) {
  wire::SpooledRequest stored = create_sent_request("FORMER");
  stored.mutable_recheck()->set_is_orphaned(true);
  stored.mutable_recheck()->set_is_retracted(true);
  expire_request(stored);
  EXPECT_EQ(count_former_results("RIGHT"), 0U);
  stored.mutable_recheck()->clear_is_retracted();
  expire_request(stored);
  EXPECT_EQ(count_former_results("RIGHT"), 1U);
  EXPECT_EQ(count_former_results("FORMER"), 0U);
}

TEST_F(ExpiredReportTest, AcknowledgedCopyOfAMergedPatientRaisesNoSecondAlert) {
  wire::SpooledRequest stored = create_sent_request("FORMER");
  wire::Delivery& delivery = *stored.add_deliveries();
  delivery.set_destination("hl7");
  delivery.set_start_token(1);
  stored.mutable_recheck()->set_is_orphaned(true);
  stored.mutable_recheck()->set_merged_patient_tag(
      compute_patient_tag(create_sent_request("MERGED").origin().identifiers()));
  expire_request(stored);
  EXPECT_FALSE(list_former_results(spool_->get_database(), create_sent_request("MERGED"), "")->at(0).has_copies);
  EXPECT_TRUE(list_former_results(spool_->get_database(), create_sent_request("OTHER"), "")->at(0).has_copies);
}

TEST_F(ExpiredReportTest, MessageOfARestoredRequestCountsAsSentInTheOrderOfItsImage) {
  wire::SpooledRequest stored = create_sent_request("PATIENT");
  stored.mutable_origin()->mutable_identifiers()->set_accession_number("FORMER");
  stored.add_deliveries()->set_destination("hl7");
  expire_request(stored, /*may_lack_transmissions=*/true);
  EXPECT_TRUE(list_former_results(spool_->get_database(), stored, "FORMER")->empty());
  EXPECT_TRUE(list_former_results(spool_->get_database(), stored, "RIGHT")->at(0).has_copies);
}

TEST_F(ExpiredReportTest, ResultWithoutAnExposureTimeIsFoundByItsUidAndItsInput) {
  expire_request(create_sent_request("FORMER"));
  wire::SpooledRequest correction = create_sent_request("RIGHT");
  correction.mutable_origin()->mutable_identifiers()->set_exposure_time("20240301101533");
  EXPECT_EQ(list_former_results(spool_->get_database(), correction, "")->size(), 1U);
  correction.set_input_checksum("another checksum");
  EXPECT_EQ(list_former_results(spool_->get_database(), correction, "")->size(), 0U);
}

TEST_F(ExpiredReportTest, IsErasedOnlyWithItsPatient) {
  expire_request(create_sent_request("ERASED"));
  expire_request(create_sent_request("KEPT"));
  ASSERT_TRUE(erase_reports({.value = "ERASED", .issuer = "OTHER"}).is_ok());
  EXPECT_EQ(count_former_results("RIGHT"), 2U);
  ASSERT_TRUE(erase_reports({.value = "ERASED"}).is_ok());
  EXPECT_EQ(count_former_results("RIGHT"), 1U);
  EXPECT_EQ(count_former_results("KEPT"), 0U);
}

TEST_F(ExpiredReportTest, SharedAccessionNumberErasesOnlyThePatientOfItsMatches) {
  const auto create_ordered_request = [](const std::string& patient_id) {
    wire::SpooledRequest stored = create_sent_request(patient_id);
    stored.mutable_origin()->mutable_identifiers()->set_study_instance_uid("study of " + patient_id);
    wire::Delivery& delivery = *stored.add_deliveries();
    delivery.set_destination("hl7");
    delivery.mutable_sent_subject()->set_accession_number("1001");
    return stored;
  };
  expire_request(create_ordered_request("ERASED"));
  expire_request(create_ordered_request("KEPT"));
  const RequestSelector selector = {IdentifierKind::kAccessionNumber, "1001"};
  EXPECT_EQ(erase_reports(selector).get_error().code, ErrorCode::kFailedPrecondition);
  EXPECT_EQ(count_former_results("RIGHT"), 2U);
  ASSERT_TRUE(erase_reports(selector, {{.stored = create_sent_request("ERASED")}}).is_ok());
  EXPECT_EQ(count_former_results("RIGHT"), 1U);
  EXPECT_EQ(count_former_results("KEPT"), 0U);
  ASSERT_TRUE(erase_reports(selector).is_ok());
  EXPECT_EQ(count_former_results("RIGHT"), 0U);
}

TEST_F(ExpiredReportTest, IsDeletedAfter400Days) {
  expire_request(create_sent_request("FORMER"));
  for (const auto& [day_count, expected_count] : {std::pair(399, 1U), {2, 0U}}) {
    database_time_ = database_time_.load() + std::chrono::days(day_count);
    run_in_transaction(delete_old_expired_reports);
    EXPECT_EQ(count_former_results("RIGHT"), expected_count);
  }
}

}  // namespace
}  // namespace twinfer::gateway
