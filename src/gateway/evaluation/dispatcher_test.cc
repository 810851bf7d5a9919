#include "gateway/evaluation/dispatcher.h"

#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "base/testing/simulated_event_loop.h"
#include "gateway/spool/request_search.h"
#include "gateway/spool/version_binding.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class DispatcherTest : public testing::SpoolFixture {
 protected:
  DispatcherTest() {
    options_.clock = [this] {
      return std::chrono::floor<std::chrono::microseconds>(loop_.get_time().time_since_epoch());
    };
    restart_gateway();
    maintain_spool();
  }

  void maintain_spool() {
    std::ignore = spool_->run_maintenance();
    loop_.post_after(1s, [this] { maintain_spool(); });
  }

  void restart_gateway() {
    dispatcher_.reset();
    loop_.run_for(10ms);  // The last exchange releases the spool.
    reopen_spool();
    client_ = *client::Client::create(loop_, *network_, random_, verifier_, {pair_.get_entry()});
    dispatcher_ = std::make_unique<Dispatcher>(
        loop_, disk_executor_, random_, *client_, spool_,
        [this](const WorkAssignment& assignment) { check_outcomes(assignment.stored_records); });
  }

  void check_outcomes(const std::vector<RequestRecord>& records) {
    for (const RequestRecord& record : records) {
      EXPECT_EQ(std::ranges::count(outcomes_, record.id, &RequestRecord::id), 0);
      EXPECT_EQ(spool_->read_request(record.id)->state, record.state);
      if (record.state == RequestState::kSucceeded) {
        EXPECT_EQ(record.logits_fixed_point, compute_reference(record));
      }
      outcomes_.push_back(record);
    }
  }

  void submit_requests(size_t count, const RequestOptions& options) {
    for (size_t index = 0; index < count; ++index) {
      dispatcher_->notify_acceptance(add_request(options).priority);
    }
  }
  void submit_requests(size_t count, Priority priority = Priority::kLive) {
    submit_requests(count, {.priority = priority});
  }

  // Adds a request, which must end within two service times. Returns how many others ended before it.
  size_t find_position(const RequestOptions& options) {
    const size_t ended_count = outcomes_.size();
    const RequestId id = add_request(options).id;
    dispatcher_->notify_acceptance(options.priority);
    const auto find_outcome = [&] { return std::ranges::find(outcomes_, id, &RequestRecord::id); };
    EXPECT_TRUE(loop_.run_until([&] { return find_outcome() != outcomes_.end(); }, 2 * pair_.service_time + 300ms));
    return find_outcome() - outcomes_.begin() - ended_count;
  }

  void refuse_attempts(ErrorCode code, uint32_t retry_delay_ms) {
    wire::AttemptRefused& refusal = pair_.refusal.emplace();
    refusal.mutable_error()->set_code(static_cast<uint32_t>(code));
    refusal.mutable_error()->set_message("injected refusal");
    refusal.set_retry_delay_ms(retry_delay_ms);
  }

  // As the gateway accepts a scan with an expired result of the name's resolution.
  RequestId submit_unbound_request() {
    NewRequest request = create_request({});
    request.record.is_unbound = true;
    const RequestRecord record = spool_->get_admission().add_request(request)->record;
    EXPECT_TRUE(record.is_unbound);
    dispatcher_->notify_acceptance(record.priority);
    return record.id;
  }
  void activate_transposed_version() {
    model::CompiledModel compiled = model::testing::build_tiny_model(2);
    compiled.manifest.preprocessing.is_transposed = true;
    models_[1] = client::testing::create_fake_model(2, compiled);
    pair_.activation_sequence = 2;
  }
  void set_isolated(bool is_isolated) { internet_.set_isolated("gateway", is_isolated); }

  size_t count_outcomes(RequestState state) const {
    return std::ranges::count(outcomes_, state, &RequestRecord::state);
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SimulatedExecutor disk_executor_{loop_, 1ms};
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("gateway", {identity::Role::kHospital, "hospital", "gateway"});
  client::testing::FakePair pair_{loop_, internet_, 0, models_};
  identity::testing::FakeSignatureVerifier verifier_;
  std::unique_ptr<client::Client> client_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::vector<RequestRecord> outcomes_;
};

TEST_F(DispatcherTest, LiveScanDoesNotWaitForBackfill) {
  submit_requests(100, Priority::kBackfill);
  loop_.run_for(500ms);
  submit_requests(1);
  loop_.run_for(pair_.service_time + 200ms);
  EXPECT_EQ(std::ranges::count(outcomes_, Priority::kLive, &RequestRecord::priority), 1);
  EXPECT_LE(outcomes_.size(), 17);
  loop_.run_for(10s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 101);
  EXPECT_EQ(
      std::ranges::count(pair_.attempts, true, [](const auto& attempt) { return attempt.second.header.is_bulk(); }),
      100);
}

TEST_F(DispatcherTest, AScanLateInACutGetsTheVersionOfAConfirmedActivation) {
  for (const bool restarts : {false, true}) {
    pair_.activation_sequence = 1;
    restart_gateway();
    client_->resolve_model("tiny", std::nullopt, [](const client::VersionResult& /*version*/) {});
    loop_.run_for(1s);
    set_isolated(true);
    const RequestId bound_id = add_request().id;
    pair_.activation_sequence = 2;
    loop_.run_for(3s);
    client_->resolve_model("tiny", std::nullopt, [](const client::VersionResult& /*version*/) {});
    loop_.run_for(7s);
    const RequestId unbound_id = submit_unbound_request();
    if (restarts) {
      restart_gateway();
    }
    loop_.run_for(20s);
    set_isolated(false);
    loop_.run_for(20s);
    EXPECT_EQ(spool_->read_request(bound_id)->version->id, models_[0].version->id);
    EXPECT_EQ(spool_->read_request(unbound_id)->version->id, models_[1].version->id);
  }
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 4);
  EXPECT_EQ(dispatcher_->get_pending_count(Priority::kLive), 0);
}

TEST_F(DispatcherTest, AnUnboundRequestKeepsItsVersionIfTheActiveOneTakesAnotherInput) {
  activate_transposed_version();
  submit_unbound_request();
  loop_.run_for(10s);
  ASSERT_EQ(count_outcomes(RequestState::kSucceeded), 1);
  EXPECT_EQ(outcomes_[0].version->id, models_[0].version->id);
}

// The spool stores no file that the gateway could decode again.
TEST_F(DispatcherTest, DISABLED_AScanLateInACutGetsAnActiveVersionWithAnotherInput) {
  activate_transposed_version();
  const RequestId id = submit_unbound_request();
  loop_.run_for(10s);
  EXPECT_EQ(spool_->read_request(id)->version->id, models_[1].version->id);
}

TEST_F(DispatcherTest, AnUnboundRequestKeepsItsVersionIfTheNamesResolutionFails) {
  pair_.activation_sequence = 2;
  pair_.forged_description = "forged";
  submit_unbound_request();
  loop_.run_for(10s);
  ASSERT_EQ(count_outcomes(RequestState::kSucceeded), 1);
  EXPECT_EQ(outcomes_[0].version->id, models_[0].version->id);
}

TEST_F(DispatcherTest, ARequestThatTimesOutInACutStaysUnbound) {
  set_isolated(true);
  request_timeout_ = 5s;
  const RequestId id = submit_unbound_request();
  loop_.run_for(20s);
  EXPECT_EQ(count_outcomes(RequestState::kFailed), 1);
  EXPECT_TRUE(spool_->read_request(id)->is_unbound);
}

TEST_F(DispatcherTest, VersionsWithOtherLabelsOrThresholdsHaveAnotherInterface) {
  const model::Manifest& manifest = models_[0].version->manifest;
  std::array<model::Manifest, 3> changed = {manifest, manifest, manifest};
  std::ranges::reverse(changed[0].labels);
  changed[1].thresholds.assign(manifest.labels.size(), 0.5);
  changed[2].input.white_value *= 2;
  for (const model::Manifest& other : changed) {
    EXPECT_FALSE(has_same_interface(manifest, other));
  }
}

TEST_F(DispatcherTest, RequestsOutlastAnOutage) {
  refuse_attempts(ErrorCode::kResourceExhausted, 500);
  submit_requests(50);
  loop_.run_for(120s);
  EXPECT_TRUE(outcomes_.empty());
  pair_.refusal.reset();
  loop_.run_for(10s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 50);
}

TEST_F(DispatcherTest, RunningAndQueuedRequestsFailAtTheirTimeout) {
  refuse_attempts(ErrorCode::kUnavailable, 500);
  request_timeout_ = 20s;
  submit_requests(40);
  request_timeout_ = 5s;
  submit_requests(1);
  loop_.run_for(6s);
  ASSERT_EQ(count_outcomes(RequestState::kFailed), 1);
  EXPECT_THAT(outcomes_.back().error.message, HasSubstr("no result within 5 s"));
  loop_.run_for(16s);
  ASSERT_EQ(count_outcomes(RequestState::kFailed), 41);
  EXPECT_THAT(outcomes_.back().error.message, HasSubstr("injected refusal"));
  EXPECT_EQ(dispatcher_->get_pending_count(Priority::kLive), 0);
}

TEST_F(DispatcherTest, VersionThatAStalePairDoesNotKnowIsRetried) {
  refuse_attempts(ErrorCode::kNotFound, 0);
  submit_requests(5);
  loop_.run_for(120s);
  EXPECT_TRUE(outcomes_.empty());
  pair_.refusal.reset();
  loop_.run_for(5s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 5);
}

TEST_F(DispatcherTest, RequestThatServersKeepFindingInvalidFailsBeforeTheTimeout) {
  refuse_attempts(ErrorCode::kInvalidArgument, 0);
  submit_requests(1);
  loop_.run_for(15s);
  ASSERT_EQ(count_outcomes(RequestState::kFailed), 1);
  EXPECT_EQ(outcomes_.back().error.code, ErrorCode::kInvalidArgument);
}

TEST_F(DispatcherTest, UrgentScanAnotherSenderAndAnotherVersionPassABacklog) {
  submit_requests(400);
  loop_.run_for(500ms);
  EXPECT_LT(find_position({.priority = Priority::kUrgent}), 50);
  EXPECT_LT(find_position({.sender = "another sender"}), 50);
  EXPECT_LT(find_position({.model_index = 1}), 50);
}

TEST_F(DispatcherTest, UrgentResendRaisesABackfillScanThatWaitsForSpareCapacity) {
  pair_.background_scan_count = 2000;
  loop_.run_for(1s);
  RequestOptions options = {.priority = Priority::kBackfill, .identity = {"key"}, .input_seed = 1};
  refuse_attempts(ErrorCode::kResourceExhausted, 500);
  submit_requests(1, options);
  loop_.run_for(10s);
  pair_.refusal.reset();
  options.priority = Priority::kUrgent;
  add_request(options);
  loop_.run_for(pair_.service_time + 500ms);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 1);
  EXPECT_EQ(
      std::ranges::count(pair_.attempts, false, [](const auto& attempt) { return attempt.second.header.is_bulk(); }),
      1);
}

TEST_F(DispatcherTest, ErasedRequestIsWithdrawn) {
  refuse_attempts(ErrorCode::kUnavailable, 500);
  const RequestId id = add_request().id;
  dispatcher_->notify_acceptance(Priority::kLive);
  loop_.run_for(1s);
  SpoolDatabase& database = spool_->get_database();
  ASSERT_TRUE(erase_requests(database, *find_requests(database, {IdentifierKind::kRequestId, id.to_bytes()})).is_ok());
  loop_.run_for(2s);
  const size_t attempt_count = pair_.attempts.size();
  pair_.refusal.reset();
  loop_.run_for(10s);
  EXPECT_EQ(pair_.attempts.size(), attempt_count);
}

TEST_F(DispatcherTest, RaisedRequestGetsTheTimeoutOfItsResend) {
  refuse_attempts(ErrorCode::kUnavailable, 500);
  submit_requests(1, {.priority = Priority::kBackfill, .identity = {"key"}, .input_seed = 1});
  loop_.run_for(10s);
  request_timeout_ = 5s;
  add_request({.priority = Priority::kUrgent, .identity = {"key"}, .input_seed = 1});
  loop_.run_for(4s);
  EXPECT_TRUE(outcomes_.empty());
  loop_.run_for(3s);
  ASSERT_EQ(count_outcomes(RequestState::kFailed), 1);
  EXPECT_THAT(outcomes_.back().error.message, HasSubstr("no result within 5 s"));
}

TEST_F(DispatcherTest, GatewayThatReachesNoPairReturnsItsRunningRequestsToASharedSpool) {
  submit_requests(3);
  loop_.run_for(500ms);
  internet_.set_isolated("gateway", true);
  loop_.run_for(8s);
  EXPECT_EQ(claim_requests().size(), spool_->is_shared() ? 3 : 0);
}

TEST_F(DispatcherTest, StalledDiskThreadIsReportedAndReturnsTheRunningRequestsToASharedSpool) {
  submit_requests(3);
  loop_.run_for(100ms);
  for (int task_index = 0; task_index < 15'000; ++task_index) {  // Each takes 1 ms.
    disk_executor_.submit(0, [] {});
  }
  loop_.run_for(12s);
  EXPECT_THAT(dispatcher_->check_progress(), IsError(ErrorCode::kUnavailable, "no exchange"));
  advance_clock(2 * kLeaseDuration);
  EXPECT_EQ(claim_requests().size(), spool_->is_shared() ? 3 : 0);
  loop_.run_for(4s);
  EXPECT_TRUE(dispatcher_->check_progress().is_ok());
}

TEST_F(DispatcherTest, ExchangeThatWaitsDuringADatabaseOutageKeepsItsLeasesWithASharedSpool) {
  submit_requests(3);
  loop_.run_for(100ms);
  for (int task_index = 0; task_index < 15'000; ++task_index) {  // Each takes 1 ms.
    disk_executor_.submit(0, [] {});
  }
  for (Duration outage_duration{}; outage_duration < 12s; outage_duration += 100ms) {
    const auto fail_transaction = [](Transaction&) -> Status { throw std::runtime_error("injected failure"); };
    ASSERT_THAT(spool_->get_database().run_write(fail_transaction), IsError(ErrorCode::kUnavailable, "injected"));
    loop_.run_for(100ms);
  }
  EXPECT_TRUE(dispatcher_->check_progress().is_ok());
  advance_clock(2 * kLeaseDuration);
  loop_.run_for(10s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 3);
  EXPECT_EQ(pair_.attempts.size(), 3);
}

TEST_F(DispatcherTest, PausedGatewayKeepsItsAttemptsWithASharedSpool) {
  pair_.service_time = 5s;
  submit_requests(3);
  for (const Duration run_duration : {490ms, 240ms}) {
    loop_.run_for(run_duration);
    loop_.pause_for(2100ms);
  }
  loop_.run_for(10s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 3);
  EXPECT_EQ(pair_.attempts.size(), 3);
}

TEST_F(DispatcherTest, RequestWithoutAResultIsOfferedToTheOtherGatewaysOfASharedSpool) {
  refuse_attempts(ErrorCode::kNotFound, 0);
  submit_requests(1);
  size_t claim_count = 0;
  for (int poll_index = 0; poll_index < 10; ++poll_index) {
    loop_.run_for(500ms);
    claim_count += claim_requests().size();
  }
  EXPECT_EQ(claim_count > 0, spool_->is_shared());
}

TEST_F(DispatcherTest, NewScansPassTheirSendersBacklogAfterACut) {
  internet_.set_isolated("gateway", true);
  submit_requests(400);
  loop_.run_for(120s);
  internet_.set_isolated("gateway", false);
  ASSERT_TRUE(loop_.run_until([&] { return !outcomes_.empty(); }, 30s));
  for (int index = 0; index < 10; ++index) {
    find_position({});
    ASSERT_GT(dispatcher_->get_pending_count(Priority::kLive), 100);
  }
  loop_.run_for(20s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 410);
}

TEST_F(DispatcherTest, LateScansWithoutSpareCapacityLeaveSlotsForAStudy) {
  refuse_attempts(ErrorCode::kResourceExhausted, 500);
  pair_.is_ready = false;
  loop_.run_for(1s);
  submit_requests(100);
  loop_.run_for(60s);
  // A backlog of 2 s is above the spare capacity, and lets a live scan meet the target.
  pair_.background_scan_count = 2000;
  pair_.is_ready = true;
  loop_.run_for(5s);
  submit_requests(3);
  loop_.run_for(100ms);
  EXPECT_EQ(
      std::ranges::count(pair_.attempts, false, [](const auto& attempt) { return attempt.second.header.is_bulk(); }),
      3);
}

TEST_F(DispatcherTest, BacklogThatIsFarFromItsTimeoutHoldsNoNewScan) {
  request_timeout_ = 1h;
  pair_.is_ready = false;
  loop_.run_for(1s);
  submit_requests(20);
  loop_.run_for(300s);
  pair_.background_scan_count = 2000;  // No spare capacity.
  pair_.is_ready = true;
  loop_.run_for(5s);
  submit_requests(3);
  loop_.run_for(100ms);
  EXPECT_EQ(
      std::ranges::count(pair_.attempts, false, [](const auto& attempt) { return attempt.second.header.is_bulk(); }),
      3);
}

TEST_F(DispatcherTest, BackfillWithoutCapacityThrottlesNoUrgentScan) {
  refuse_attempts(ErrorCode::kResourceExhausted, 500);
  submit_requests(1, Priority::kBackfill);
  loop_.run_for(35s);
  pair_.refusal.reset();
  pair_.service_time = 2s;
  submit_requests(12, Priority::kUrgent);
  loop_.run_for(1s);
  run_in_transaction([](Transaction& transaction) {
    EXPECT_EQ(
        transaction
            .query_ids("SELECT request_id FROM pending WHERE priority = ?1 AND due_us > ?2",
                       {uint64_t(Priority::kUrgent), transaction.get_clock_us() + to_microseconds(kAcceptorPreference)})
            .size(),
        12);
  });
}

TEST_F(DispatcherTest, TimeoutWithoutAPairNamesThatBeforeAnEarlierRefusal) {
  refuse_attempts(ErrorCode::kResourceExhausted, 500);
  request_timeout_ = 5s;
  submit_requests(1);
  loop_.run_for(10s);
  internet_.set_isolated("gateway", true);
  loop_.run_for(30s);
  submit_requests(1);
  loop_.run_for(10s);
  ASSERT_EQ(count_outcomes(RequestState::kFailed), 2);
  EXPECT_THAT(outcomes_.back().error.message,
              ::testing::ContainsRegex("within 5 s: no pair is available.*before that: .*injected refusal"));
}

TEST_F(DispatcherTest, RequestIsLateOnlyAfterItsVersionsTarget) {
  dispatcher_.reset();
  loop_.run_for(10ms);
  const RequestRecord record = add_request();
  advance_clock(5s);
  const std::vector<LeasedRequest> requests =
      spool_->exchange_work({.slots = SlotTable(), .latency_targets = {{record.version->id.to_bytes(), 20s}}})
          ->requests;
  EXPECT_FALSE(requests.at(0).queue.is_late);
  add_request();
  advance_clock(5s);
  EXPECT_TRUE(claim_requests().at(0).queue.is_late);
}

TEST_F(DispatcherTest, RestartsAtRandomTimesLoseNoRequest) {
  for (int round = 0; round < 30; ++round) {
    submit_requests(3, round % 2 == 0 ? Priority::kLive : Priority::kBackfill);
    loop_.run_for(from_seconds(1.5 * random_.generate_fraction()));
    restart_gateway();
  }
  loop_.run_for(20s);
  const std::vector<RequestRecord> records = *spool_->list_recent(100);
  ASSERT_EQ(records.size(), 90);
  for (const RequestRecord& record : records) {
    EXPECT_EQ(record.logits_fixed_point, compute_reference(record));
  }
}

TEST_F(DispatcherTest, UnsavedOutcomeIsNotReported) {
  submit_requests(1);
  loop_.run_for(500ms);
  std::filesystem::rename(directory_ / "spool.sqlite", directory_ / "moved");
  loop_.run_for(5s);
  EXPECT_TRUE(outcomes_.empty());
  EXPECT_THAT(spool_->get_database().get_health(), IsError(ErrorCode::kIoFailure, "moved or deleted"));
  std::filesystem::rename(directory_ / "moved", directory_ / "spool.sqlite");
  loop_.run_for(3s);
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 1);
}

TEST_F(DispatcherTest, DrainFinishesLiveScansAndKeepsQueuedBackfill) {
  submit_requests(30, Priority::kBackfill);
  submit_requests(50);
  loop_.run_for(500ms);
  dispatcher_->start_draining();
  ASSERT_TRUE(loop_.run_until([&] { return dispatcher_->is_drained(); }, 10s));
  EXPECT_EQ(count_outcomes(RequestState::kSucceeded), 66);
  EXPECT_EQ(dispatcher_->get_pending_count(Priority::kBackfill), 14);
}

}  // namespace
}  // namespace twinfer::gateway
