#include "gateway/spool/destination_quota.h"

#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

// The destination "viewer" takes overlays, and 20 of their previews fill the spool.
class DestinationQuotaTest : public testing::SpoolFixture {
 protected:
  DestinationQuotaTest() {
    options_.limit_bytes = 20 * kPreviewBytes;
    reopen_spool();
  }
  Result<Acceptance> submit_image() {
    NewRequest request = create_request({.delivery_context = "context", .preview = std::string(kPreviewBytes, 'p')});
    request.routes = {{}, {"viewer"}};
    Result<Acceptance> acceptance = spool_->get_admission().add_request(request);
    end_pending_requests();
    advance_clock(std::chrono::milliseconds(1));
    return acceptance;
  }
  void fill_spool() {
    while (submit_image().is_ok()) {
    }
  }
  void record_outage(const std::string& destination) {
    const LeasedReport report = claim_report({.destination = destination}).value();
    ASSERT_TRUE(spool_->get_reports().release_report(report, {}, "no connection").is_ok());
  }
  std::vector<RequestId> enforce_quota(const std::string& destination = "viewer") {
    return *drop_excess_reports(*spool_, destination,
                                (*spool_->get_reports().count_backlogs())[destination].report_count);
  }

  static constexpr size_t kPreviewBytes = 100'000;
};

TEST_F(DestinationQuotaTest, OutageCostsOnlyTheOldestReportsOfItsDestination) {
  std::vector<RequestId> accepted_ids;
  std::vector<RequestId> dropped_ids;
  while (accepted_ids.size() < 30) {
    const Result<Acceptance> acceptance = submit_image();
    ASSERT_TRUE(acceptance.is_ok());
    accepted_ids.push_back(acceptance->record.id);
    EXPECT_EQ(deliver_reports().size(), 1);
    record_outage("viewer");
    std::ranges::copy(enforce_quota(), std::back_inserter(dropped_ids));
  }
  EXPECT_EQ(dropped_ids, std::vector(accepted_ids.begin(), accepted_ids.end() - 17));
}

TEST_F(DestinationQuotaTest, KeepsTheReportsOfADestinationThatIsOnlySlow) {
  fill_spool();
  deliver_reports();
  EXPECT_THAT(enforce_quota(), ::testing::IsEmpty());
}

TEST_F(DestinationQuotaTest, KeepsAResultThatNoDestinationHas) {
  fill_spool();
  record_outage("viewer");
  EXPECT_THAT(enforce_quota(), ::testing::IsEmpty());
}

TEST_F(DestinationQuotaTest, KeepsTheReportsOfThePacs) {
  fill_spool();
  while (const std::optional<LeasedReport> report = claim_report({.destination = "viewer"})) {
    ASSERT_TRUE(spool_->get_reports().mark_delivered(*report).is_ok());
  }
  record_outage("pacs");
  EXPECT_THAT(enforce_quota("pacs"), ::testing::IsEmpty());
}

TEST_F(DestinationQuotaTest, KeepsABacklogWithinItsQuota) {
  ASSERT_TRUE(submit_image().is_ok());
  deliver_reports();
  record_outage("viewer");
  while (submit_request({.delivery_context = std::string(kPreviewBytes / 4, 'c')}).is_ok()) {
    end_pending_requests();
  }
  EXPECT_THAT(enforce_quota(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace twinfer::gateway
