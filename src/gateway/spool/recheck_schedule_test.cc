#include "gateway/spool/recheck_schedule.h"

#include "gateway/recovery/spool_transfer.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAreArray;

class RecheckScheduleTest : public testing::SpoolFixture {
 protected:
  RecheckScheduleTest() {
    advance_clock(1s);
    EXPECT_THAT(run_due_rechecks(), IsEmpty());
  }

  RecheckSchedule create_schedule(const std::string& gateway_name = "first") {
    return {spool_->get_database(), gateway_name, interval_};
  }

  std::vector<RequestId> add_images(size_t count) {
    std::vector<RequestId> ids;
    while (ids.size() < count) {
      NewRequest request = create_request({.delivery_context = "context"});
      request.record.interface = Interface::kDicom;
      request.origin.mutable_identifiers()->set_sop_instance_uid(request.record.id.to_hex());
      ids.push_back(spool_->get_admission().add_request(request)->record.id);
    }
    return ids;
  }

  std::vector<RequestId> deliver_images(size_t count) {
    const std::vector<RequestId> ids = add_images(count);
    deliver_reports();
    advance_clock(1ms);
    return ids;
  }

  std::vector<RequestId> run_due_rechecks(const std::string& gateway_name = "first") {
    RecheckSchedule schedule = create_schedule(gateway_name);
    std::vector<RequestId> ids;
    for (RecheckBatch batch; !(batch = *schedule.claim_batch()).entries.empty();) {
      for (const RecheckBatch::Entry& entry : batch.entries) {
        ids.insert(ids.end(), entry.request ? 1 : 0, entry.request ? entry.request->id : RequestId());
      }
      EXPECT_TRUE(schedule.finish_batch(batch, batch.entries.size()).is_ok());
    }
    return ids;
  }

  RecheckedRequest load_rechecked_request(RequestId id) {
    std::vector<RecheckedRequest> requests;
    run_in_transaction(
        [&](Transaction& transaction) { requests = load_rechecked_requests(transaction, std::array{id.to_bytes()}); });
    return requests.at(0);
  }

  void store_alert(RecheckedRequest request, wire::RecheckState::Alert alert) {
    wire::RecheckState state = request.stored.recheck();
    state.set_alert(alert);
    state.set_is_orphaned(alert != wire::RecheckState::ALERT_NONE);
    EXPECT_TRUE(store_recheck_state(spool_->get_database(), request, state).is_ok());
  }

  size_t count_misfiled_reports() { return spool_->run_maintenance()->rechecks.misfiled_count; }

  Duration interval_ = 10'000 * 24h;  // No request of these tests is due in the sweep of all requests.
};

TEST_F(RecheckScheduleTest, RechecksEachReportOnceAtEachAge) {
  const std::vector<RequestId> ids = deliver_images(70);  // Several batches with one time.
  add_request();                                          // An upload has no report.
  end_pending_requests();
  EXPECT_THAT(run_due_rechecks(), UnorderedElementsAreArray(ids));
  for (const Duration step : {Duration(10min), Duration(50min)}) {
    advance_clock(step - 1min);
    EXPECT_THAT(run_due_rechecks(), IsEmpty());
    advance_clock(1min);
    reopen_spool();
    EXPECT_THAT(run_due_rechecks(), UnorderedElementsAreArray(ids));
  }
}

TEST_F(RecheckScheduleTest, ALateDeliveryIsRecheckedAtOnce) {
  const std::vector<RequestId> ids = add_images(1);
  end_pending_requests();
  advance_clock(3h);
  EXPECT_THAT(run_due_rechecks(), IsEmpty());
  deliver_images(0);
  EXPECT_EQ(run_due_rechecks(), ids);
}

TEST_F(RecheckScheduleTest, ASweepRechecksEachRequestOnceInEachIntervalAndSpreadsThem) {
  const std::vector<RequestId> ids = deliver_images(70);
  advance_clock(2h);
  run_due_rechecks();
  interval_ = 24h;
  advance_clock(24h);
  EXPECT_THAT(run_due_rechecks(), UnorderedElementsAreArray(ids));
  for (int day = 0; day < 2; ++day) {
    advance_clock(12h);
    std::vector<RequestId> rechecked_ids = run_due_rechecks();
    EXPECT_NEAR(double(rechecked_ids.size()), 35, 20);
    advance_clock(12h);
    std::ranges::copy(run_due_rechecks(), std::back_inserter(rechecked_ids));
    EXPECT_THAT(rechecked_ids, UnorderedElementsAreArray(ids));
  }
}

TEST_F(RecheckScheduleTest, MaxRecheckAgeBoundsEveryRequestAcrossAnOutage) {
  interval_ = 24h;
  const std::vector<RequestId> ids = deliver_images(70);
  std::map<RequestId, Duration> ages;
  for (const Duration step : {0h, 2h, 10h, 12h, 6h, 100h, 1h, 12h, 12h}) {
    advance_clock(step);
    for (auto& [id, age] : ages) {
      age += step;
    }
    const auto expect_bounded_ages = [&] {
      const Duration max_age = create_schedule().read_max_recheck_age()->value_or(Duration::max());
      EXPECT_THAT(ages, ::testing::Each(::testing::Pair(::testing::_, ::testing::Le(max_age))));
    };
    expect_bounded_ages();
    for (const RequestId& id : run_due_rechecks()) {
      ages[id] = 0s;
    }
    expect_bounded_ages();
  }
  EXPECT_EQ(ages.size(), ids.size());
  EXPECT_LT(create_schedule().read_max_recheck_age()->value_or(Duration::max()), 48h);
}

TEST_F(RecheckScheduleTest, AnUnconfirmedReportIsRecheckedEachHour) {
  const std::vector<RequestId> ids = add_images(1);
  end_pending_requests();
  EXPECT_TRUE(*spool_->get_reports().start_delivery(*claim_report(), "reference"));
  for (int hour = 0; hour < 2; ++hour) {
    advance_clock(1h);
    EXPECT_EQ(run_due_rechecks(), ids);
  }
}

TEST_F(RecheckScheduleTest, AnotherGatewayRepeatsTheBatchOfAKilledOne) {
  const std::vector<RequestId> ids = deliver_images(3);
  const RecheckBatch batch = *create_schedule().claim_batch();
  EXPECT_THAT(run_due_rechecks("second"), IsEmpty());
  advance_clock(RecheckSchedule::kLeaseTimeout);
  EXPECT_GE(create_schedule("second").claim_batch()->lag, RecheckSchedule::kLeaseTimeout);
  EXPECT_THAT(run_due_rechecks("second"), UnorderedElementsAreArray(ids));
  // The first one was only paused, and must not move the cursor back.
  EXPECT_TRUE(create_schedule().finish_batch(batch, 1).is_ok());
  EXPECT_THAT(run_due_rechecks(), IsEmpty());
}

TEST_F(RecheckScheduleTest, APartialBatchSkipsNoRequest) {
  deliver_images(3);
  const RecheckBatch batch = *create_schedule().claim_batch();
  EXPECT_TRUE(create_schedule().finish_batch(batch, 1).is_ok());
  EXPECT_THAT(run_due_rechecks("second"), ElementsAre(batch.entries[1].request->id, batch.entries[2].request->id));
}

TEST_F(RecheckScheduleTest, ARestoreMakesEveryRequestDueWhateverItsReportOutcome) {
  std::vector<RequestId> ids = deliver_images(2);
  ids.push_back(add_images(1)[0]);
  end_pending_requests();
  run_due_rechecks();
  ASSERT_TRUE(spool_->get_database().declare_restored("the test says so").is_ok());
  EXPECT_EQ(*create_schedule().read_max_recheck_age(), std::nullopt);
  const std::vector<RequestId> rechecked_ids = run_due_rechecks();
  EXPECT_EQ(std::set(rechecked_ids.begin(), rechecked_ids.end()), std::set(ids.begin(), ids.end()));
}

TEST_F(RecheckScheduleTest, AnAlertIsRecheckedUntilItEnds) {
  const std::vector<RequestId> ids = deliver_images(1);
  advance_clock(2h);
  run_due_rechecks();
  store_alert(load_rechecked_request(ids[0]), wire::RecheckState::ALERT_IMAGE_ABSENT);
  EXPECT_EQ(count_misfiled_reports(), 1);
  EXPECT_EQ(*list_orphaned_ids(spool_->get_database()), ids);
  advance_clock(5min);
  EXPECT_EQ(run_due_rechecks(), ids);
  store_alert(load_rechecked_request(ids[0]), wire::RecheckState::ALERT_NONE);
  EXPECT_EQ(count_misfiled_reports(), 0);
  advance_clock(5min);
  EXPECT_THAT(run_due_rechecks(), IsEmpty());
}

TEST_F(RecheckScheduleTest, AStaleRecheckEndsNoAlert) {
  const RequestId id = deliver_images(1)[0];
  store_alert(load_rechecked_request(id), wire::RecheckState::ALERT_IMAGE_ABSENT);
  const RecheckedRequest stale_request = load_rechecked_request(id);
  store_alert(load_rechecked_request(id), wire::RecheckState::ALERT_IMAGE_ABSENT);
  store_alert(stale_request, wire::RecheckState::ALERT_NONE);
  EXPECT_EQ(count_misfiled_reports(), 1);
}

TEST_F(RecheckScheduleTest, AnExpiredRequestLeavesNoMarkAndGetsNone) {
  const RecheckedRequest request = load_rechecked_request(deliver_images(1)[0]);
  store_alert(request, wire::RecheckState::ALERT_IMAGE_ABSENT);
  advance_clock(options_.retention + 1s);
  EXPECT_EQ(count_misfiled_reports(), 1);
  change_record(request.id.to_bytes(), [](wire::SpooledRequest& stored) { stored.mutable_recheck()->clear_alert(); });
  EXPECT_EQ(count_misfiled_reports(), 0);
  ASSERT_FALSE(spool_->read_request(request.id).is_ok());
  store_alert(request, wire::RecheckState::ALERT_IMAGE_ABSENT);
  EXPECT_EQ(count_misfiled_reports(), 0);
  EXPECT_THAT(*list_orphaned_ids(spool_->get_database()), IsEmpty());
}

TEST_F(RecheckScheduleTest, AMoveKeepsTheAlertsAndNotTheCursors) {
  const std::vector<RequestId> ids = deliver_images(2);
  store_alert(load_rechecked_request(ids[0]), wire::RecheckState::ALERT_IMAGE_ABSENT);
  advance_clock(2h);
  run_due_rechecks();
  const std::shared_ptr<Spool> target = *Spool::open_spool({.data_directory = directory_ / "target"});
  ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
  spool_ = target;
  EXPECT_EQ(count_misfiled_reports(), 1);
  const std::vector<RequestId> rechecked_ids = run_due_rechecks();
  EXPECT_EQ(std::set(rechecked_ids.begin(), rechecked_ids.end()), std::set(ids.begin(), ids.end()));
}

}  // namespace
}  // namespace twinfer::gateway
