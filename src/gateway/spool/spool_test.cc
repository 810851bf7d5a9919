// The behaviour of a spool on either database.
#include "gateway/spool/spool.h"

#include <thread>

#include "fleet.pb.h"
#include "gateway/core/input_codec.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

const Error kTimeoutError = {ErrorCode::kDeadlineExceeded, "too late"};

class SpoolTest : public testing::SpoolFixture {
 protected:
  void flip_bit(std::string_view table, std::string_view column, std::string_view id_column, RequestId id) {
    run_in_transaction([&](Transaction& transaction) {
      const std::string condition = id_column.empty() ? "length(?1) = 16" : fmt::format("{} = ?1", id_column);
      std::string value =
          transaction.query_rows(fmt::format("SELECT {} FROM {} WHERE {}", column, table, condition), {id.bytes})[0][0]
              .bytes;
      value[random_.generate_uint64() % value.size()] ^= char(1 << random_.generate_uint64() % 8);
      transaction.execute_statement(fmt::format("UPDATE {} SET {} = ?2 WHERE {}", table, column, condition),
                                    {id.bytes, value});
    });
  }
};

TEST_F(SpoolTest, ReopeningRestoresPendingRequestsByPriority) {
  add_request();
  end_pending_requests();
  const RequestRecord backfill = add_request({.priority = Priority::kBackfill});
  const RequestRecord live = add_request({.model_index = 1});
  const RequestRecord urgent = add_request({.priority = Priority::kUrgent});
  reopen_spool();
  advance_clock(2s);
  const std::vector<LeasedRequest> pending = claim_requests();
  ASSERT_EQ(pending.size(), 3);
  EXPECT_THAT((std::array{pending[0].record.id, pending[1].record.id, pending[2].record.id}),
              ElementsAre(urgent.id, live.id, backfill.id));
  EXPECT_EQ(pending[1].record.timeout, live.timeout);
  EXPECT_EQ(pending[1].record.version->id, live.version->id);
  EXPECT_TRUE(std::ranges::equal(*decode_input(pending[1].record, model::view_as_bytes(pending[1].encoded_input)),
                                 generate_input(live)));
}

TEST_F(SpoolTest, WriteAfterAnotherClaimIsDiscardedAndFirstOutcomeIsFinal) {
  const RequestRecord record = add_request();
  LeasedRequest paused = claim_requests().at(0);
  paused.lease = std::make_shared<LeaseGrant>(*paused.lease);  // As another gateway's, this copy is not renewed.
  EXPECT_TRUE(claim_requests().empty());
  advance_clock(kLeaseDuration);
  const LeasedRequest current = claim_requests().at(0);
  EXPECT_FALSE(store_outcome(paused, compute_reference(record)));
  EXPECT_TRUE(store_outcome(current, kTimeoutError));
  EXPECT_FALSE(store_outcome(current, compute_reference(record)));
  reopen_spool();
  EXPECT_EQ(spool_->read_request(record.id)->state, RequestState::kFailed);
  EXPECT_EQ(spool_->read_request(record.id)->error.message, "too late");
}

TEST_F(SpoolTest, LeasesThatNobodyHasClaimedOutlastSlowCommits) {
  const RequestRecord record = add_request({.delivery_context = "context"});
  const LeasedRequest request = claim_requests().at(0);
  advance_clock(2 * kLeaseDuration);
  EXPECT_TRUE(claim_requests().empty());
  advance_clock(2 * kLeaseDuration);
  ASSERT_TRUE(store_outcome(request, compute_reference(record)));
  const LeasedReport report = claim_report().value();
  advance_clock(2 * kLeaseDuration);
  ASSERT_TRUE(spool_->get_reports().mark_delivered(report).is_ok());
  EXPECT_EQ(spool_->run_maintenance()->undelivered_count, 0);
}

TEST_F(SpoolTest, DeferredTakeoverClaimsOnlyRequestsWithoutALease) {
  add_request();
  ASSERT_EQ(claim_requests().size(), 1);
  const RequestRecord unleased = add_request();
  advance_clock(2 * kLeaseDuration);
  const WorkAssignment assignment = *spool_->exchange_work({.slots = SlotTable(), .defers_takeover = true});
  ASSERT_EQ(assignment.requests.size(), 1);
  EXPECT_EQ(assignment.requests[0].record.id, unleased.id);
  EXPECT_EQ(claim_requests().size(), 1);
}

TEST_F(SpoolTest, LeaseIsRenewedOnlyWhileItsHandleExists) {
  add_request();
  std::vector<LeasedRequest> requests = claim_requests();
  const auto count_claimable_after = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      advance_clock(1s);
      EXPECT_TRUE(spool_->run_maintenance().is_ok());
    }
    return claim_requests().size();
  };
  EXPECT_EQ(count_claimable_after(20), 0);
  requests.clear();
  EXPECT_EQ(count_claimable_after(6), 1);
}

TEST_F(SpoolTest, ConcurrentSubmissionsOfOneKeyCreateOneRequest) {
  std::vector<NewRequest> requests(32);
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index] = create_request({.identity = {std::to_string(index % 4)}, .input_seed = 1});
  }
  const std::array spools = {spool_, spool_->is_shared() ? *Spool::open_spool(options_) : spool_};
  std::vector<Acceptance> acceptances(requests.size());
  {
    std::vector<std::jthread> threads(requests.size());
    for (size_t index = 0; index < requests.size(); ++index) {
      threads[index] = std::jthread(
          [&, index] { acceptances[index] = *spools[index / 16]->get_admission().add_request(requests[index]); });
    }
  }
  EXPECT_EQ(std::ranges::count(acceptances, false, &Acceptance::is_duplicate), 4);
  EXPECT_EQ(spool_->list_recent(100)->size(), 4);
  for (size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(acceptances[index].record.id, acceptances[index % 4].record.id);
  }
}

TEST_F(SpoolTest, IdempotencyKeyRefusesOtherContentsAndRetriesAFailure) {
  const RequestOptions options = {.identity = {"key"}, .input_seed = 1};
  const RequestRecord first = add_request(options);
  EXPECT_EQ(submit_request({.identity = {"key"}, .input_seed = 2}).get_error().code, ErrorCode::kFailedPrecondition);
  end_pending_requests(kTimeoutError);
  const Acceptance retry = *submit_request(options);
  EXPECT_FALSE(retry.is_duplicate);
  EXPECT_THAT(retry.record.superseded_ids, ElementsAre(first.id));
  end_pending_requests();
  EXPECT_EQ(submit_request(options)->record.id, retry.record.id);
  EXPECT_EQ(spool_->read_request(first.id)->state, RequestState::kFailed);
  EXPECT_EQ(spool_->read_request(first.id)->superseding_id, retry.record.id);
}

TEST_F(SpoolTest, EqualResendRaisesThePriorityAndNeverLowersIt) {
  add_request();
  RequestOptions options = {.priority = Priority::kBackfill, .identity = {"key"}, .input_seed = 1};
  const RequestRecord first = add_request(options);
  options.priority = Priority::kUrgent;
  EXPECT_EQ(add_request(options).priority, Priority::kUrgent);
  options.priority = Priority::kLive;
  EXPECT_EQ(add_request(options).priority, Priority::kUrgent);
  const WorkAssignment assignment = *spool_->exchange_work({.slots = SlotTable()});
  EXPECT_THAT(assignment.pending_counts, ElementsAre(1, 1, 0));
  EXPECT_EQ(assignment.requests.at(0).record.id, first.id);
}

TEST_F(SpoolTest, OtherPixelsUnderTheSameUidsGetTheirOwnResult) {
  const RequestRecord first = send_image("A", 1).record;
  const Acceptance second = send_image("A", 2);
  EXPECT_THAT(second.record.superseded_ids, ElementsAre(first.id));
  EXPECT_THAT(deliver_reports(), ElementsAre("A"));
  for (const RequestRecord& record : {first, second.record}) {
    EXPECT_EQ(spool_->read_request(record.id)->logits_fixed_point, compute_reference(record));
  }
}

TEST_F(SpoolTest, CorrectionWithdrawsAPendingQueuedOrLeasedReport) {
  send_image("A", 1);
  send_image("B", 1);
  end_pending_requests();
  send_image("C", 1);
  end_pending_requests();
  const LeasedReport leased = *claim_report();
  EXPECT_EQ(leased.delivery_context, "C");
  send_image("C", 1, " renamed");
  EXPECT_FALSE(*spool_->get_reports().start_delivery(leased, "C"));
  EXPECT_THAT(deliver_reports(), ElementsAre("C renamed"));
  EXPECT_EQ(spool_->run_maintenance()->undelivered_count, 0);
}

TEST_F(SpoolTest, DelayedOrAbandonedSubmissionDoesNotUndoACorrection) {
  const auto receive_image = [&](const std::string& patient, bool is_abandoned = false) {
    NewRequest request = create_request({.delivery_context = patient, .identity = {patient, "image"}, .input_seed = 1});
    request.receipt = {spool_->get_database().get_position(), [=] { return is_abandoned; }};
    return request;
  };
  const NewRequest delayed = receive_image("A");
  advance_clock(std::chrono::seconds(3));
  ASSERT_TRUE(spool_->get_admission().add_request(receive_image("A", /*is_abandoned=*/true)).is_ok());
  EXPECT_TRUE(spool_->get_admission().add_request(delayed)->is_duplicate);
  ASSERT_TRUE(spool_->get_admission().add_request(receive_image("B")).is_ok());
  const NewRequest abandoned = receive_image("A", /*is_abandoned=*/true);
  for (const NewRequest& request : {std::cref(delayed), std::cref(abandoned)}) {
    const Result<Acceptance> acceptance = spool_->get_admission().add_request(request);
    ASSERT_FALSE(acceptance.is_ok());
    EXPECT_EQ(acceptance.get_error().code, ErrorCode::kUnavailable);
  }
  EXPECT_THAT(deliver_reports(), ElementsAre("B"));

  const NewRequest slow_correction = receive_image("A");
  advance_clock(std::chrono::seconds(3));
  ASSERT_TRUE(spool_->get_admission().add_request(slow_correction).is_ok());
  EXPECT_THAT(deliver_reports(), ElementsAre("A"));
}

TEST_F(SpoolTest, ImageThatMovesAndReturnsGetsAReportEachTime) {
  for (const char* patient : {"A", "B", "A"}) {
    EXPECT_FALSE(send_image(patient, 1).is_duplicate);
    EXPECT_TRUE(send_image(patient, 1).is_duplicate);
    EXPECT_THAT(deliver_reports(), ElementsAre(patient));
  }
  send_image("never delivered", 1);
  send_image("C", 1);
  end_pending_requests();
  EXPECT_THAT(claim_report()->predecessor_references, ElementsAre("A"));
}

TEST_F(SpoolTest, OtherPixelsOfAnotherPatientAreAnotherScan) {
  send_image("A", 1);
  EXPECT_TRUE(send_image("B", 2).record.superseded_ids.empty());
  EXPECT_TRUE(send_image("A", 1).is_duplicate);
  EXPECT_THAT(deliver_reports(), ElementsAre("A", "B"));
}

TEST_F(SpoolTest, ResendIsRecognisedAfterAnotherVersionIsActivated) {
  const RequestRecord first = send_image("A", 1).record;
  EXPECT_EQ(send_image("A", 1, "", 1).record.id, first.id);
  EXPECT_THAT(send_image("B", 1, "", 1).record.superseded_ids, ElementsAre(first.id));
  EXPECT_THAT(deliver_reports(), ElementsAre("B"));
}

TEST_F(SpoolTest, ResendOfAFailedImageReplacesItsFailureReport) {
  send_image("A", 1);
  end_pending_requests(kTimeoutError);
  EXPECT_FALSE(send_image("A", 1).is_duplicate);
  EXPECT_FALSE(claim_report());
  end_pending_requests();
  EXPECT_EQ(claim_report()->record.state, RequestState::kSucceeded);
}

TEST_F(SpoolTest, ReportsLeaveByPriorityAndRetriesLast) {
  ReportQueue& reports = spool_->get_reports();
  add_request({.priority = Priority::kBackfill, .delivery_context = "backfill"});
  add_request({.delivery_context = "refused"});
  end_pending_requests();
  ASSERT_TRUE(reports.mark_refused(*claim_report(), "status A700").is_ok());
  advance_clock(1s);
  EXPECT_FALSE(claim_report({.lowest_priority = Priority::kLive, .includes_retries = false}));
  add_request({.delivery_context = "live"});
  end_pending_requests();
  add_request({.priority = Priority::kUrgent, .delivery_context = "urgent"});
  EXPECT_THAT(deliver_reports(), ElementsAre("urgent", "live", "refused", "backfill"));
}

TEST_F(SpoolTest, RefusedReportBacksOffAndCanBeListedRetriedAndDropped) {
  ReportQueue& reports = spool_->get_reports();
  const RequestRecord record = add_request({.delivery_context = "context"});
  end_pending_requests();
  for (uint32_t count = 1; count <= ReportQueue::kMaxRefusalCount; ++count) {
    advance_clock(ReportQueue::kMaxRetryDelay);
    ASSERT_TRUE(reports.mark_refused(claim_report().value(), "status A700").is_ok());
    EXPECT_EQ(spool_->run_maintenance()->refused_count, size_t(count >= kAlertRefusalCount));
    ASSERT_TRUE(count < 10 || !claim_report());
  }
  advance_clock(24h * 30);
  EXPECT_FALSE(claim_report());
  const ReportSummary summary = reports.list_reports(1, std::nullopt, 10)->at(0);
  EXPECT_EQ(std::tie(summary.request_id, summary.last_error, summary.retry_delay),
            std::tuple(record.id, "status A700", std::nullopt));
  EXPECT_TRUE(reports.list_reports(1, record.id, 10)->empty());
  EXPECT_EQ(*reports.retry_reports(std::nullopt), 1);
  EXPECT_TRUE(claim_report());
  ASSERT_TRUE(reports.drop_report(record.id).is_ok());
  EXPECT_EQ(reports.drop_report(record.id).get_error().code, ErrorCode::kNotFound);
  EXPECT_EQ(spool_->run_maintenance()->refused_count, 0);
  EXPECT_EQ(spool_->read_request(record.id)->state, RequestState::kSucceeded);
}

TEST_F(SpoolTest, RetryCommandDuringAnAttemptRemovesTheDelayOfItsFailure) {
  ReportQueue& reports = spool_->get_reports();
  const RequestRecord record = add_request({.delivery_context = "context"});
  end_pending_requests();
  for (const bool is_refusal : {true, false}) {
    const auto fail_attempt = [&](const LeasedReport& report) {
      return is_refusal ? reports.mark_refused(report, "status A700") : reports.defer_report(report, "no image", 24h);
    };
    for (size_t count = 0; count < 12; ++count) {
      advance_clock(ReportQueue::kMaxRetryDelay);
      ASSERT_TRUE(fail_attempt(claim_report().value()).is_ok());
    }
    for (const std::optional<RequestId> id : {std::optional<RequestId>(), std::optional(record.id)}) {
      advance_clock(ReportQueue::kMaxRetryDelay);
      const LeasedReport report = claim_report().value();
      EXPECT_EQ(*reports.retry_reports(id), 1);
      EXPECT_FALSE(claim_report());
      ASSERT_TRUE(fail_attempt(report).is_ok());
      const std::optional<LeasedReport> repeated_report = claim_report();
      ASSERT_TRUE(repeated_report);
      ASSERT_TRUE(fail_attempt(*repeated_report).is_ok());
      EXPECT_FALSE(claim_report());
    }
  }
}

TEST_F(SpoolTest, NoPrioritySenderOrVersionFillsTheSpool) {
  options_.limit_bytes = 256 << 10;
  reopen_spool();
  const auto fill_spool = [&](Priority priority, const std::string& sender) {
    for (size_t count = 0;; ++count) {
      const auto acceptance = submit_request({.priority = priority, .delivery_context = "context", .sender = sender});
      if (!acceptance.is_ok()) {
        EXPECT_EQ(acceptance.get_error().code, ErrorCode::kResourceExhausted);
        EXPECT_THAT(acceptance.get_error().message, HasSubstr("spool_limit_mib"));
        return count;
      }
    }
  };
  EXPECT_GT(fill_spool(Priority::kBackfill, "archive"), 0);
  EXPECT_GT(fill_spool(Priority::kBackfill, "second archive"), 0);
  EXPECT_TRUE(submit_request({.priority = Priority::kBackfill, .sender = "third", .model_index = 1}).is_ok());
  EXPECT_GT(fill_spool(Priority::kLive, "archive"), 0);
  EXPECT_GT(fill_spool(Priority::kUrgent, "archive"), 0);
  deliver_reports();
  advance_clock(options_.retention + 1s);
  while (!spool_->list_recent(1)->empty()) {
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
  }
  EXPECT_EQ(count_stored_bytes(), 0);
}

TEST_F(SpoolTest, OnlyDeliveredResultsExpire) {
  const RequestRecord undelivered = add_request({.delivery_context = "context"});
  const RequestRecord plain = add_request();
  end_pending_requests();
  const RequestRecord pending = add_request();
  advance_clock(24h);
  ASSERT_TRUE(spool_->run_maintenance().is_ok());
  EXPECT_TRUE(spool_->read_request(plain.id).is_ok());
  advance_clock(30 * 24h);
  EXPECT_EQ(spool_->run_maintenance()->undelivered_count, 1);
  EXPECT_EQ(spool_->read_request(plain.id).get_error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(spool_->read_request(pending.id).is_ok());
  EXPECT_EQ(claim_report()->record.logits_fixed_point, compute_reference(undelivered));
}

TEST_F(SpoolTest, DamagedRetentionStartDeletesNothingEarly) {
  advance_clock(2 * options_.retention);
  add_request({.delivery_context = "delivered"});
  deliver_reports();
  add_request();
  const std::string format3_id = add_request().id.to_bytes();
  add_request({.delivery_context = "undelivered"});
  end_pending_requests();
  add_request();
  change_record(format3_id, [](wire::SpooledRequest& stored) { stored.clear_retention_start_us(); });
  run_in_transaction(
      [&](Transaction& transaction) { transaction.execute_statement("UPDATE requests SET retention_start_us = 1"); });
  for (const size_t expected_count : {5, 2}) {
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    EXPECT_EQ(spool_->list_recent(10)->size(), expected_count);
    advance_clock(options_.retention + 1s);
  }
}

TEST_F(SpoolTest, FlippedBitAffectsOnlyItsRequestAndChangesNoResult) {
  for (int round = 0; round < 20; ++round) {
    const RequestRecord ended = add_request({.delivery_context = "damaged record"});
    const RequestRecord undelivered = add_request({.delivery_context = "damaged context"});
    end_pending_requests();
    const RequestRecord bad_record = add_request();
    const RequestRecord bad_input = add_request();
    const RequestRecord bad_queue_row = add_request();
    const RequestRecord intact = add_request({.delivery_context = "intact"});
    flip_bit("requests", "record", "id", ended.id);
    flip_bit("reports", "context", "request_id", undelivered.id);
    flip_bit("requests", "record", "id", bad_record.id);
    flip_bit("inputs", "input", "request_id", bad_input.id);
    flip_bit("pending", "request_id", "request_id", bad_queue_row.id);
    reopen_spool();
    advance_clock(2s);
    end_pending_requests();
    EXPECT_EQ(spool_->read_request(ended.id).get_error().code, ErrorCode::kDataLoss);
    EXPECT_EQ(spool_->read_request(bad_record.id).get_error().code, ErrorCode::kDataLoss);
    EXPECT_EQ(spool_->read_request(bad_input.id)->error.code, ErrorCode::kDataLoss);
    EXPECT_EQ(spool_->read_request(bad_queue_row.id)->error.code, ErrorCode::kDataLoss);
    EXPECT_EQ(spool_->read_request(intact.id)->logits_fixed_point, compute_reference(intact));
    EXPECT_THAT(deliver_reports(), ElementsAre("intact"));
    EXPECT_EQ(spool_->run_maintenance()->refused_count, 2 * (round + 1));
  }
}

TEST_F(SpoolTest, DamagedStateIsRebuilt) {
  const RequestRecord record = add_request({.delivery_context = "first"});
  end_pending_requests();
  add_request({.delivery_context = "second"});
  const SpoolUsage usage = *spool_->run_maintenance();
  spool_.reset();
  {
    const auto connection = *open_spool_connection(options_);
    ASSERT_TRUE(
        connection->run_transaction([&] { connection->execute_statement("UPDATE spool SET state = key_digest"); })
            .is_ok());
  }
  reopen_spool();
  advance_clock(2s);
  EXPECT_EQ(spool_->run_maintenance()->used_bytes, usage.used_bytes);
  EXPECT_EQ(spool_->run_maintenance()->result_bytes, usage.result_bytes);
  EXPECT_EQ(spool_->read_request(record.id)->logits_fixed_point, compute_reference(record));
  EXPECT_THAT(deliver_reports(), ElementsAre("first", "second"));
}

TEST_F(SpoolTest, AnotherKeyIsRefused) {
  spool_.reset();
  options_.key_file = directory_ / "other.key";
  ASSERT_TRUE(SpoolKey::create_file(options_.key_file).is_ok());
  EXPECT_THAT(Spool::open_spool(options_).get_error().message, HasSubstr("another key"));
}

TEST_F(SpoolTest, CopyKeepsRequestsReportsResendKeysAndDocumentsUnderAnotherKey) {
  const std::shared_ptr<Spool> target =
      std::exchange(spool_, *Spool::open_spool({.data_directory = directory_ / "source"}));
  const RequestRecord ended = send_image("A", 1).record;
  end_pending_requests();
  const RequestRecord pending = send_image("B", 2).record;
  ASSERT_TRUE(spool_->get_documents().put_document("kind", "", "value").is_ok());
  ASSERT_TRUE(copy_spool(*spool_, *target).is_ok());
  const TransferSummary summary = *copy_spool(*spool_, *target);
  EXPECT_THAT((std::array{summary.request_count, summary.pending_count, summary.report_count}), ElementsAre(2, 1, 2));
  spool_ = target;
  EXPECT_EQ(send_image("A", 1).record.logits_fixed_point, compute_reference(ended));
  EXPECT_EQ(send_image("B", 2).record.id, pending.id);
  EXPECT_THAT(deliver_reports(), UnorderedElementsAre("A", "B"));
  EXPECT_THAT(*spool_->get_documents().list_documents("kind"), ElementsAre(std::pair("", "value")));
}

TEST_F(SpoolTest, CopyKeepsThePairUpdateWithTheHighestSerialNumber) {
  const auto create_update = [](uint64_t serial_number) {
    wire::PairUpdate update;
    update.set_serial_number(serial_number);
    wire::SignedPairUpdate signed_update;
    signed_update.set_record("twinfer pair update 1\n" + update.SerializeAsString());
    return signed_update.SerializeAsString();
  };
  for (const uint64_t serial_number : {1, 3, 2}) {
    const auto source = *Spool::open_spool({.data_directory = directory_ / std::to_string(serial_number)});
    ASSERT_TRUE(
        source->get_documents().put_document("lifecycle", "pairs.update", create_update(serial_number)).is_ok());
    ASSERT_TRUE(copy_spool(*source, *spool_).is_ok());
  }
  EXPECT_EQ(spool_->get_documents().list_documents("lifecycle")->at("pairs.update"), create_update(3));
}

TEST_F(SpoolTest, DocumentsAreReplacedAndRemovedByKindAndKey) {
  DocumentStore& documents = spool_->get_documents();
  for (const auto& [kind, key, value] : {std::array{"a", "x", "1"}, {"a", "y", ""}, {"b", "x", "3"}, {"a", "x", "4"}}) {
    ASSERT_TRUE(documents.put_document(kind, key, value).is_ok());
  }
  ASSERT_TRUE(documents.remove_document("b", "x").is_ok());
  reopen_spool();
  EXPECT_THAT(*spool_->get_documents().list_documents("a"), ElementsAre(std::pair("x", "4"), std::pair("y", "")));
  EXPECT_TRUE(spool_->get_documents().list_documents("b")->empty());
}

TEST_F(SpoolTest, UpdateOfAReportDoesNotReadItsQueueAfterAnAnalysisOfOneRow) {
  if (!spool_->is_shared()) {
    GTEST_SKIP() << "SQLite's planner has no statistics";
  }
  const RequestId id = add_request({.delivery_context = "context"}).id;
  end_pending_requests();
  run_in_transaction([](Transaction& transaction) { transaction.execute_statement("ANALYZE reports"); });
  change_row(id.to_bytes(), [](Transaction& transaction, RequestRow& row) {
    const auto count_scans = [&] {
      return transaction.query_rows("SELECT pg_stat_get_xact_numscans(to_regclass('reports_by_destination'))")
          .at(0)[0]
          .integer;
    };
    const uint64_t scan_count = count_scans();
    ++row.reports.begin()->second.due_us;
    save_row(transaction, row);
    EXPECT_EQ(count_scans(), scan_count);
  });
}

}  // namespace
}  // namespace twinfer::gateway
