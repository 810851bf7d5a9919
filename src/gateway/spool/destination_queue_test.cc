// A request with several destinations.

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
  EXPECT_FALSE(*spool_->get_reports().start_study_delivery(message, "reference"));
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

  EXPECT_FALSE(queue.start_study_delivery(first, "first")->value().at(0).is_started);
  EXPECT_FALSE(*queue.start_study_delivery(second, "second"));
  EXPECT_TRUE(queue.start_study_delivery(other, "other")->value().empty());
  ASSERT_TRUE(queue.mark_delivered(first).is_ok());
  advance_clock(std::chrono::seconds(1));
  const std::vector<StudyRequest> study = queue.start_study_delivery(claim_message().value(), "second")->value();
  ASSERT_EQ(study.size(), 1);
  EXPECT_EQ(study[0].record.id, first_id);
  EXPECT_TRUE(study[0].is_started);
}

}  // namespace
}  // namespace twinfer::gateway
