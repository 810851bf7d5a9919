// Refused corrections and restored copies, on either database.
#include "gateway/recovery/spool_transfer.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The counterpart of send_image("A", 1), unless a field is set.
struct Refusal {
  std::string patient = "A";
  std::string name;
  uint32_t rendering = 0;
  std::optional<uint64_t> pixel_seed = 1;
  bool is_ineligible = false;
};

class HeldReportTest : public testing::SpoolFixture {
 protected:
  Status refuse_image(const Refusal& refusal, const std::optional<Receipt>& receipt = {}) {
    const ResendIdentity identity = {refusal.patient, "1.2.3", refusal.name, refusal.rendering};
    NewRequest request = create_request({.identity = identity});
    request.receipt = receipt;
    request.inspect_image = [&](const model::Manifest& manifest) {
      ImageInspection inspection = {.is_ineligible = refusal.is_ineligible};
      if (refusal.pixel_seed) {
        inspection.input = model::testing::generate_input(manifest.program, *refusal.pixel_seed);
      }
      return inspection;
    };
    return refuse_request(std::move(request), identity);
  }

  // Also checks the state's counter.
  std::vector<HoldCause> list_hold_causes() {
    std::vector<HoldCause> causes;
    const auto reports = spool_->get_reports().list_held_reports(std::nullopt, 1000);
    std::ranges::transform(*reports, std::back_inserter(causes), &HeldReport::cause);
    EXPECT_EQ(spool_->run_maintenance()->held_count, causes.size());
    return causes;
  }

  void declare_restored() { ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok()); }
};

TEST_F(HeldReportTest, RefusedImageKeepsHoldsOrWithdrawsAPendingOrLeasedReport) {
  enum Expected { kKept, kHeld, kWithdrawn };
  const std::vector<std::pair<Refusal, Expected>> cases = {
      {{}, kKept},
      {{.pixel_seed = std::nullopt}, kKept},
      {{.patient = "B", .pixel_seed = 2, .is_ineligible = true}, kKept},
      {{.is_ineligible = true}, kWithdrawn},
      {{.name = "renamed"}, kWithdrawn},
      {{.patient = "B"}, kWithdrawn},
      {{.patient = "B", .is_ineligible = true}, kWithdrawn},
      // The PACS decides these two: see ResendRuleTest.
      {{.patient = "B", .pixel_seed = std::nullopt}, kKept},
      {{.patient = "B", .rendering = 1, .pixel_seed = 2, .is_ineligible = true}, kKept},
      {{.name = "renamed", .pixel_seed = std::nullopt}, kHeld},
      {{.pixel_seed = std::nullopt, .is_ineligible = true}, kHeld},
      {{.pixel_seed = 2, .is_ineligible = true}, kHeld}};
  for (size_t index = 0; index < 2 * cases.size(); ++index) {
    SCOPED_TRACE(index);
    const auto& [refusal, expected] = cases[index / 2];
    send_image("A", 1, "previous");
    const RequestRecord record = send_image("A", 1, "", index % 2).record;
    std::optional<LeasedReport> leased;
    if (index % 2 == 1) {
      end_pending_requests();
      leased = claim_report();
    }
    ASSERT_TRUE(refuse_image(refusal).is_ok());
    if (leased) {
      EXPECT_EQ(*spool_->get_reports().start_delivery(*leased, "A"), expected == kKept);
      ASSERT_TRUE(spool_->get_reports().release_report(*leased).is_ok());
    }
    EXPECT_EQ(deliver_reports().size(), size_t(expected == kKept));
    EXPECT_EQ(list_hold_causes().size(), size_t(expected == kHeld));
    EXPECT_EQ(spool_->run_maintenance()->undelivered_count, 0);
    EXPECT_EQ(spool_->read_request(record.id)->logits_fixed_point, compute_reference(record));
    EXPECT_EQ(send_image("A", 1).is_duplicate, expected != kWithdrawn);
    EXPECT_EQ(deliver_reports().size(), size_t(expected != kKept));
    EXPECT_THAT(list_hold_causes(), IsEmpty());
  }
}

TEST_F(HeldReportTest, ImageThatReturnsAfterARefusedCorrectionNamesItsDeliveredReport) {
  send_image("A", 1);
  deliver_reports();
  ASSERT_TRUE(refuse_image({.patient = "B", .is_ineligible = true}).is_ok());
  EXPECT_FALSE(send_image("A", 1).is_duplicate);
  end_pending_requests();
  EXPECT_THAT(claim_report().value().predecessor_references, ElementsAre("A"));
}

TEST_F(HeldReportTest, StaleSubmissionNeitherWithdrawsNorReleasesNorRenewsAReport) {
  const Receipt delayed = {spool_->get_database().get_position(), [] { return false; }};
  send_image("A", 1);
  NewRequest original = create_request({.delivery_context = "A", .identity = {"A", "1.2.3"}, .input_seed = 1});
  original.receipt = {spool_->get_database().get_position(), delayed.is_abandoned};
  advance_clock(3s);
  EXPECT_EQ(refuse_image({.patient = "B"}, delayed).get_error().code, ErrorCode::kUnavailable);
  ASSERT_TRUE(refuse_image({.name = "renamed", .pixel_seed = std::nullopt}).is_ok());
  EXPECT_EQ(spool_->get_admission().add_request(original).get_error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(list_hold_causes(), ElementsAre(HoldCause::kPossibleCorrection));
  ASSERT_TRUE(refuse_image({.patient = "B"}).is_ok());
  EXPECT_EQ(spool_->get_admission().add_request(original).get_error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(deliver_reports(), IsEmpty());
}

TEST_F(HeldReportTest, RestoreHoldsEveryReportUntilItIsReleased) {
  constexpr size_t kReportCount = 70;  // Above one batch of release_holds().
  ReportQueue& reports = spool_->get_reports();
  for (size_t index = 1; index < kReportCount; ++index) {
    add_request({.delivery_context = "ended"});
  }
  end_pending_requests();
  ASSERT_TRUE(reports.mark_refused(claim_report().value(), "refused").is_ok());
  add_request({.delivery_context = "pending"});
  declare_restored();
  declare_restored();
  add_request({.delivery_context = "later"});
  EXPECT_EQ(*reports.retry_reports(std::nullopt), 0);
  advance_clock(2s);
  EXPECT_THAT(deliver_reports(), IsEmpty());
  EXPECT_EQ(*reports.release_all_holds(HoldCause::kPossibleReplay), 1);
  EXPECT_THAT(deliver_reports(), ElementsAre("later"));
  EXPECT_EQ(list_hold_causes(), std::vector(kReportCount, HoldCause::kRestoredSpool));
  EXPECT_EQ(*reports.release_all_holds(), kReportCount);
  EXPECT_EQ(spool_->run_maintenance()->undelivered_count, kReportCount);
  EXPECT_EQ(deliver_reports().size(), kReportCount);
  EXPECT_THAT(list_hold_causes(), IsEmpty());
}

TEST_F(HeldReportTest, RefusedCorrectionSurvivesARestoreAndAMoveAndNeedsItsOwnRelease) {
  const std::shared_ptr<Spool> target =
      std::exchange(spool_, *Spool::open_spool({.data_directory = directory_ / "source"}));
  const RequestId id = send_image("A", 1).record.id;
  end_pending_requests();
  ASSERT_TRUE(refuse_image({.name = "renamed", .pixel_seed = std::nullopt}).is_ok());
  ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
  spool_ = target;
  declare_restored();
  EXPECT_EQ(*spool_->get_reports().release_all_holds(), 0);
  EXPECT_THAT(deliver_reports(), IsEmpty());
  EXPECT_THAT(list_hold_causes(), ElementsAre(HoldCause::kPossibleCorrection));
  EXPECT_TRUE(spool_->get_reports().release_hold(id).is_ok());
  EXPECT_EQ(spool_->get_reports().release_hold(id).get_error().code, ErrorCode::kNotFound);
  EXPECT_THAT(deliver_reports(), ElementsAre("A"));
}

}  // namespace
}  // namespace twinfer::gateway
