// Reports whose image the PACS has not confirmed, on either database.
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

class DeferredReportTest : public testing::SpoolFixture {
 protected:
  RequestId add_report() {
    const RequestId id = add_request({.delivery_context = "context"}).id;
    end_pending_requests();
    return id;
  }

  // Defers the due report, and returns its summary.
  ReportSummary defer_report() {
    EXPECT_TRUE(spool_->get_reports().defer_report(claim_report().value(), "absent", 1h).is_ok());
    return spool_->get_reports().list_reports(0, std::nullopt, 1)->at(0);
  }
};

TEST_F(DeferredReportTest, GatewayWithoutThePacsKeepsTheOrderOfTheRetries) {
  const auto defer_without_delay = [&] {
    database_time_ = database_time_.load() + 1ms;
    const LeasedReport report = claim_report().value();
    EXPECT_TRUE(spool_->get_reports().defer_report(report, "no association", 1h, /*has_delay=*/false).is_ok());
    return report.record.id;
  };
  const RequestId first_id = add_report();
  defer_without_delay();
  add_report();
  defer_without_delay();
  EXPECT_EQ(defer_without_delay(), first_id);
  EXPECT_EQ(defer_without_delay(), first_id);
}

TEST_F(DeferredReportTest, DelayDoublesAndTheReportIsOverdueAfterAnHourButNeverGivenUp) {
  ReportQueue& reports = spool_->get_reports();
  add_report();
  Duration age{};
  Duration max_delay = ReportQueue::kMinDeferralDelay;
  for (uint32_t count = 0; count <= ReportQueue::kMaxRefusalCount; ++count) {
    const ReportSummary summary = defer_report();
    const Duration delay = summary.retry_delay.value();
    EXPECT_LE(delay, max_delay);
    EXPECT_TRUE(delay >= max_delay * 3 / 4 - 1ms || age + delay == 1h) << count;
    EXPECT_EQ(summary.refusal_count, 0);
    EXPECT_EQ(summary.is_overdue, age >= 1h);
    EXPECT_EQ((*reports.count_backlogs())["pacs"].overdue_count, size_t(age >= 1h));
    EXPECT_EQ(reports.list_reports(0, std::nullopt, 1, /*is_overdue_required=*/true)->size(), size_t(age >= 1h));
    advance_clock(delay);
    age += delay;
    max_delay = std::min(2 * max_delay, ReportQueue::kMaxRetryDelay);
  }
  EXPECT_EQ(spool_->run_maintenance()->refused_count, 0);
  EXPECT_FALSE(claim_report({.includes_retries = false}));
  ASSERT_TRUE(reports.mark_delivered(claim_report().value()).is_ok());
  EXPECT_EQ((*reports.count_backlogs())["pacs"].overdue_count, 0);
}

TEST_F(DeferredReportTest, ConfirmationEndsASeriesOfDeferrals) {
  ReportQueue& reports = spool_->get_reports();
  add_report();
  defer_report();
  advance_clock(2h);
  const LeasedReport report = claim_report().value();
  ASSERT_TRUE(*reports.start_delivery(report, "reference"));
  ASSERT_TRUE(reports.mark_refused(report, "status A700").is_ok());
  advance_clock(1s);
  EXPECT_FALSE(defer_report().is_overdue);
}

TEST_F(DeferredReportTest, OnlyItsOwnReleaseSkipsTheQueryAndALaterHoldRevokesThat) {
  ReportQueue& reports = spool_->get_reports();
  const RequestId id = add_report();
  hold_report(id);
  ASSERT_TRUE(reports.release_hold(id).is_ok());
  LeasedReport report = claim_report().value();
  EXPECT_FALSE(report.skips_query);

  ASSERT_TRUE(reports.release_hold(id, {}, /*skips_query=*/true).is_ok());  // During the query.
  ASSERT_TRUE(reports.defer_report(report, "absent", 1h).is_ok());
  EXPECT_TRUE(claim_report().value().skips_query);

  hold_report(id);
  ASSERT_TRUE(reports.release_hold(id).is_ok());
  report = claim_report().value();
  EXPECT_FALSE(report.skips_query);
  ASSERT_TRUE(reports.mark_delivered(report).is_ok());
  EXPECT_EQ(reports.release_hold(id, {}, /*skips_query=*/true).get_error().code, ErrorCode::kNotFound);
}

TEST_F(DeferredReportTest, CauseWithAnEndBoundsTheDelay) {
  add_report();
  for (int count = 0; count < 8; ++count) {
    defer_report();
    advance_clock(1min);
  }
  ASSERT_TRUE(spool_->get_reports().defer_report(claim_report().value(), "early", 1h, /*has_delay=*/true, 2s).is_ok());
  EXPECT_FALSE(claim_report());
  advance_clock(2s);
  EXPECT_TRUE(claim_report());
}

}  // namespace
}  // namespace twinfer::gateway
