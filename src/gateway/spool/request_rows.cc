#include "gateway/spool/request_rows.h"

#include <spdlog/spdlog.h>

#include "gateway/spool/identifier_index.h"
#include "gateway/spool/recheck_state.h"

namespace twinfer::gateway {
namespace {

// Of a request's attempts, the history keeps these.
constexpr int kFirstAttemptCount = 4;
constexpr int kLastAttemptCount = 8;
constexpr std::string_view kLostRecordTable = "lost requests";

void append_history(const wire::EvaluationHistory& addition, wire::EvaluationHistory& history) {
  if (!history.has_dispatch_us() && addition.has_dispatch_us()) {
    history.set_dispatch_us(addition.dispatch_us());
  }
  if (!addition.last_error_message().empty()) {
    history.set_last_error_message(addition.last_error_message());
  }
  history.set_attempt_count(history.attempt_count() + addition.attempt_count());
  history.mutable_attempts()->MergeFrom(addition.attempts());
  if (const int excess_count = history.attempts_size() - kFirstAttemptCount - kLastAttemptCount; excess_count > 0) {
    history.mutable_attempts()->DeleteSubrange(kFirstAttemptCount, excess_count);
  }
}

// An out-of-range result gets zeros, so that the record's size does not reveal it.
void set_logits(Transaction& transaction, const Logits& logits, wire::SpooledRequest& stored) {
  const auto version = transaction.read_version(stored.version_id());
  const size_t output_count = version != nullptr ? model::get_output_element_count(version->manifest.program) : 0;
  stored.set_is_out_of_range(logits.empty());
  stored.mutable_logits_fixed_point()->Resize(int(logits.empty() ? output_count : logits.size()), 0);
  std::ranges::copy(logits, stored.mutable_logits_fixed_point()->begin());
}

Logits get_logits(const wire::SpooledRequest& stored) {
  if (stored.is_out_of_range()) {
    return {};
  }
  return stored.varint_logits().empty() ? Logits(stored.logits_fixed_point().begin(), stored.logits_fixed_point().end())
                                        : Logits(stored.varint_logits().begin(), stored.varint_logits().end());
}

std::string format_id(const std::string& id) { return fmt::format("{:02x}", fmt::join(model::view_as_bytes(id), "")); }

Error make_damage_error(const std::string& id) {
  return make_error(ErrorCode::kDataLoss, "the spool's record of request {} is damaged; submit the scan again",
                    format_id(id));
}

// Negative changes wrap around, and are bound as negative integers.
void adjust_queue(Transaction& transaction, const QueueKey& key, uint64_t request_count, uint64_t byte_count) {
  transaction.execute_statement(
      "INSERT INTO queues VALUES (?1, ?2, ?3, ?4, ?5) "
      "ON CONFLICT (priority, version_id, sender) DO UPDATE SET "
      "request_count = queues.request_count + ?4, byte_count = queues.byte_count + ?5",
      {key.priority, key.version_id, key.sender, request_count, byte_count});
  transaction.execute_statement(
      "DELETE FROM queues WHERE priority = ?1 AND version_id = ?2 AND sender = ?3 AND request_count <= 0",
      {key.priority, key.version_id, key.sender});
}

QueueKey read_queue_key(const SqlRow& row) { return {row[0].integer, row[1].bytes, row[2].bytes}; }

// Starts with the columns of read_queue_key().
constexpr const char* kEndQuery =
    "SELECT priority, pending.version_id, sender, byte_count, pending.lease_token, pending.due_us, requests.number, "
    "record, context IS NOT NULL, hold_cause IS NULL AND lane IS NULL FROM (SELECT 1) AS one LEFT JOIN pending ON "
    "pending.request_id = ?1 "
    "LEFT JOIN requests ON id = ?1 LEFT JOIN reports ON reports.request_id = ?1";
enum EndColumn { kSender = 2, kByteCount, kLeaseToken, kDueTime, kNumber, kRecord, kHasReport, kIsReportWaiting };

std::optional<RequestRecord> end_request(Transaction& transaction, const std::string& id, const Result<Logits>& outcome,
                                         const wire::EvaluationHistory& history, const SqlRow& row) {
  if (!row[kSender].bytes.empty()) {
    transaction.execute_statement("DELETE FROM pending WHERE request_id = ?1", {id});
    adjust_queue(transaction, read_queue_key(row), -uint64_t{1}, -row[kByteCount].integer);
    transaction.add_used_bytes(-int64_t(row[kByteCount].integer));
  }
  transaction.execute_statement("DELETE FROM inputs WHERE request_id = ?1", {id});
  transaction.execute_statement("UPDATE requests SET end_number = ?2 WHERE id = ?1",
                                {id, transaction.allocate_event_number()});
  Result<wire::SpooledRequest> stored = open_request(transaction, id, row[kRecord].bytes);
  const bool is_first_outcome = stored.is_ok() && RequestState(stored->state()) == RequestState::kPending;
  if (is_first_outcome) {
    const size_t previous_size = stored->ByteSizeLong();
    append_history(history, *stored->mutable_history());
    stored->set_state(uint32_t(outcome.is_ok() ? RequestState::kSucceeded : RequestState::kFailed));
    stored->set_end_time_us(std::max(transaction.get_state().database_time_us(), stored->acceptance_time_us()));
    if (outcome.is_ok()) {
      set_logits(transaction, *outcome, *stored);
      stored->clear_is_outcome_lost();
    } else {
      stored->set_error_code(uint32_t(outcome.get_error().code));
      stored->set_error_message(outcome.get_error().message);
      // A success equals any earlier one, but a failure may contradict it.
      stored->set_is_outcome_lost(stored->is_outcome_lost() ||
                                  row[kNumber].integer <= transaction.get_state().restored_event_count());
    }
    stored->set_retention_start_us(row[kHasReport].integer == 0 ? get_retention_start_us(transaction) : 0);
    update_request(transaction, id, *stored, previous_size);
  }
  if (row[kHasReport].integer == 0) {
    start_retention(transaction, id);
  } else if (stored.is_ok() && stored->is_outcome_lost()) {  // The list of held reports names the image to resend.
    ReportQueue::hold_report(transaction, id, HoldCause::kLostOutcome);
  } else if (row[kIsReportWaiting].integer != 0) {
    ReportQueue::schedule_report(transaction, id, stored.is_ok() ? Priority(stored->priority()) : Priority::kLive);
  }
  if (!stored.is_ok()) {
    spdlog::error("{}", stored.get_error().message);
  }
  if (!is_first_outcome) {
    return std::nullopt;
  }
  Result<RequestRecord> record = convert_request(transaction, id, stored);
  return record.is_ok() ? std::optional(*std::move(record)) : std::nullopt;
}

}  // namespace

void insert_request(Transaction& transaction, const RequestContents& contents, uint64_t acceptor_token) {
  const SpoolKey& key = transaction.get_key();
  wire::SpooledRequest stored = contents.stored;
  const bool has_ended = RequestState(stored.state()) != RequestState::kPending;
  stored.set_retention_start_us(has_ended && contents.delivery_context.empty() ? get_retention_start_us(transaction)
                                                                               : 0);
  const auto compute_index_key = [&](const std::string& digest) {
    return stored.superseding_id().empty() ? key.compute_keyed_digest(digest) : "";
  };
  if (contents.version != nullptr) {
    transaction.store_version(contents.version);
  }
  const uint64_t number = transaction.allocate_event_number();
  const std::string record = key.seal_value("requests", contents.id, stored.SerializeAsString());
  transaction.execute_statement(
      "INSERT INTO requests (id, number, version_id, key_digest, instance_digest, input_digest, record, rendering) "
      "VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)",
      {contents.id, number, stored.version_id(), compute_index_key(stored.key_digest()),
       compute_index_key(stored.instance_digest()), compute_index_key(stored.input_digest()), record,
       stored.rendering()});
  transaction.add_used_bytes(int64_t(record.size()) + kRowOverheadBytes);
  index_identifiers(transaction, contents.id, stored.origin().identifiers());
  index_recheck_marks(transaction, contents.id, stored.recheck());
  if (!stored.has_origin()) {
    transaction.get_state().set_unindexed_event_count(number);
  }
  if (!contents.delivery_context.empty()) {
    ReportQueue::insert_report(transaction, contents.id, contents.delivery_context, contents.preview);
    index_acquisition(transaction, contents.id, stored.origin().identifiers());
  }
  if (contents.hold_cause) {
    ReportQueue::hold_report(transaction, contents.id, *contents.hold_cause);
  }
  if (has_ended) {
    transaction.execute_statement("UPDATE requests SET end_number = number WHERE id = ?1", {contents.id});
    if (contents.delivery_context.empty()) {
      start_retention(transaction, contents.id);
    } else if (!contents.hold_cause) {
      ReportQueue::schedule_report(transaction, contents.id, Priority(stored.priority()));
    }
    return;
  }
  const std::string input = key.seal_value("inputs", contents.id, contents.encoded_input);
  const QueueKey queue = get_queue_key(transaction, stored);
  const uint64_t now_us = transaction.get_clock_us();
  transaction.execute_statement("INSERT INTO inputs VALUES (?1, ?2)", {contents.id, input});
  transaction.execute_statement(
      "INSERT INTO pending VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)",
      {contents.id, number, queue.priority, queue.version_id, queue.sender, input.size(), now_us + stored.timeout_us(),
       acceptor_token, acceptor_token == 0 ? 0 : now_us + to_microseconds(kAcceptorPreference)});
  adjust_queue(transaction, queue, 1, input.size());
  if (get_result_bytes(contents.version) > input.size()) {
    transaction.get_state().set_has_large_results(true);
  }
  transaction.add_used_bytes(int64_t(input.size()));
}

void insert_lost_request(Transaction& transaction, const std::string& id) {
  const std::string record = transaction.get_key().seal_value(kLostRecordTable, id, "");
  transaction.execute_statement(
      "INSERT INTO requests (id, number, end_number, retention_start_us, record) VALUES (?1, ?2, ?2, ?3, ?4)",
      {id, transaction.allocate_event_number(), get_retention_start_us(transaction), record});
  transaction.add_used_bytes(int64_t(record.size()) + kRowOverheadBytes);
}

bool is_lost_record(const SpoolKey& key, const std::string& id, std::string_view sealed) {
  return key.open_value(kLostRecordTable, id, sealed).has_value();
}

void update_request(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                    size_t previous_size) {
  const std::string serialized = stored.SerializeAsString();
  transaction.execute_statement("UPDATE requests SET record = ?2 WHERE id = ?1",
                                {id, transaction.get_key().seal_value("requests", id, serialized)});
  transaction.add_used_bytes(int64_t(serialized.size()) - int64_t(previous_size));
}

void raise_priority(Transaction& transaction, const std::string& id, Priority priority, Duration timeout) {
  for (const SqlRow& row : transaction.query_rows(
           "SELECT priority, version_id, sender, byte_count FROM pending WHERE request_id = ?1", {id})) {
    QueueKey queue = read_queue_key(row);
    adjust_queue(transaction, queue, -uint64_t{1}, -row[3].integer);
    queue.priority = uint64_t(priority);
    adjust_queue(transaction, queue, 1, row[3].integer);
    transaction.execute_statement("UPDATE pending SET priority = ?2, deadline_us = ?3 WHERE request_id = ?1",
                                  {id, queue.priority, transaction.get_clock_us() + to_microseconds(timeout)});
    transaction.get_state().set_priority_raise_count(transaction.get_state().priority_raise_count() + 1);
  }
  ReportQueue::raise_priority(transaction, id, priority);
}

std::vector<RequestRecord> end_requests(Transaction& transaction, std::span<const Outcome> outcomes) {
  std::vector<SqlRows> rows(outcomes.size());
  for (size_t index = 0; index < outcomes.size(); ++index) {
    transaction.send_query(rows[index], kEndQuery, {outcomes[index].request_id});
  }
  if (!outcomes.empty()) {
    transaction.receive_rows();
  }
  std::vector<RequestRecord> records;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const auto& [id, result, lease, history] = outcomes[index];
    for (const SqlRow& row : rows[index]) {
      if (lease != nullptr && !transaction.is_lease_valid(lease, row[kLeaseToken].integer, row[kDueTime].integer)) {
        continue;
      }
      if (std::optional<RequestRecord> record = end_request(transaction, id, result, history, row)) {
        records.push_back(*std::move(record));
      }
    }
  }
  return records;
}

void release_request(Transaction& transaction, const Lease& lease, const wire::EvaluationHistory& history) {
  transaction.end_lease(lease, 0);
  Result<wire::SpooledRequest> stored = load_request(transaction, lease->id);
  if (stored.is_ok() && RequestState(stored->state()) == RequestState::kPending) {
    const size_t previous_size = stored->ByteSizeLong();
    append_history(history, *stored->mutable_history());
    update_request(transaction, lease->id, *stored, previous_size);
  }
}

void start_retention(Transaction& transaction, const std::string& id) {
  transaction.execute_statement("UPDATE requests SET retention_start_us = ?2 WHERE id = ?1 AND end_number > 0",
                                {id, get_retention_start_us(transaction)});
}

uint64_t get_retention_start_us(const Transaction& transaction) {
  return std::max<uint64_t>(transaction.get_clock_us(), 1);  // A reader cannot tell 0 from NULL.
}

std::vector<std::string> list_expired_requests(Transaction& transaction, uint64_t retention_us, uint64_t max_count) {
  const auto now_us = int64_t(transaction.get_clock_us());
  std::vector<std::string> ids;
  for (const SqlRow& row :
       transaction.query_rows("SELECT id, record, (SELECT count(*) FROM reports WHERE request_id = id) FROM requests "
                              "WHERE retention_start_us < ?1 ORDER BY retention_start_us LIMIT ?2",
                              {now_us - retention_us, max_count})) {
    const std::string& id = row[0].bytes;
    Result<wire::SpooledRequest> stored = open_request(transaction, id, row[1].bytes);
    if (row[2].integer != 0 || (stored.is_ok() && RequestState(stored->state()) == RequestState::kPending)) {
      transaction.execute_statement("UPDATE requests SET retention_start_us = NULL WHERE id = ?1", {id});
      continue;
    }
    const bool has_start = !stored.is_ok() || stored->retention_start_us() != 0;
    if (!has_start) {  // Before format 4, a record had only the times of the database's clock.
      const size_t previous_size = stored->ByteSizeLong();
      const int64_t age_us =
          transaction.get_state().database_time_us() - std::max(stored->end_time_us(), stored->report_end_time_us());
      stored->set_retention_start_us(std::clamp<int64_t>(now_us - age_us, 1, now_us));
      update_request(transaction, id, *stored, previous_size);
    }
    if (stored.is_ok() && stored->retention_start_us() >= now_us - retention_us) {
      transaction.execute_statement("UPDATE requests SET retention_start_us = ?2 WHERE id = ?1",
                                    {id, stored->retention_start_us()});
    } else {
      ids.push_back(id);
    }
  }
  return ids;
}

void delete_requests(Transaction& transaction, std::span<const std::string> ids) {
  std::vector<SqlRows> record_sizes(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    const std::string& id = ids[index];
    transaction.send_query(record_sizes[index], "DELETE FROM requests WHERE id = ?1 RETURNING length(record)", {id});
    transaction.execute_statement("DELETE FROM identifiers WHERE id = ?1", {id});
  }
  if (!ids.empty()) {
    transaction.receive_rows();
  }
  for (const SqlRows& rows : record_sizes) {
    transaction.add_used_bytes(rows.empty() ? 0 : -int64_t(rows[0][0].integer) - kRowOverheadBytes);
  }
}

Result<wire::SpooledRequest> load_request(Transaction& transaction, const std::string& id) {
  const SqlRows rows = transaction.query_rows("SELECT record FROM requests WHERE id = ?1", {id});
  if (rows.empty()) {
    return make_error(ErrorCode::kNotFound, "request {} is unknown, or its result has expired", format_id(id));
  }
  return open_request(transaction, id, rows[0][0].bytes);
}

Result<wire::SpooledRequest> open_request(Transaction& transaction, const std::string& id, std::string_view sealed) {
  const std::optional<std::string> serialized = transaction.get_key().open_value("requests", id, sealed);
  wire::SpooledRequest stored;
  if (!serialized || !stored.ParseFromString(*serialized)) {
    return make_damage_error(id);
  }
  return stored;
}

Result<RequestRecord> convert_request(Transaction& transaction, const std::string& id,
                                      const Result<wire::SpooledRequest>& stored) {
  TWINFER_RETURN_IF_ERROR(stored);
  RequestRecord record = {
      .version = transaction.read_version(stored->version_id()),
      .priority = Priority(stored->priority()),
      .interface = Interface(stored->interface()),
      .acceptance_time = WallTime(WallTime::duration(stored->acceptance_time_us())),
      .timeout = std::chrono::microseconds(stored->timeout_us()),
      .input_checksum = stored->input_checksum(),
      .state = RequestState(stored->state()),
      .end_time = WallTime(WallTime::duration(stored->end_time_us())),
      .logits_fixed_point = get_logits(*stored),
      .is_out_of_range = stored->is_out_of_range(),
      .is_range_unchecked = RequestState(stored->state()) == RequestState::kSucceeded && !stored->has_is_out_of_range(),
      .error = {ErrorCode(stored->error_code()), stored->error_message()}};
  if (record.version == nullptr) {
    return make_damage_error(id);
  }
  if (stored->is_outcome_lost() && record.state == RequestState::kFailed) {
    record.error.message += "; the spool may be a restored copy, so an earlier result of this request remains valid";
  }
  TWINFER_ASSIGN_OR_RETURN(record.id, RequestId::parse_bytes(id));
  for (const std::string& superseded_id : stored->superseded_ids()) {
    TWINFER_ASSIGN_OR_RETURN(record.superseded_ids.emplace_back(), RequestId::parse_bytes(superseded_id));
  }
  if (!stored->superseding_id().empty()) {
    TWINFER_ASSIGN_OR_RETURN(record.superseding_id, RequestId::parse_bytes(stored->superseding_id()));
  }
  return record;
}

bool has_unindexed_requests(Transaction& transaction) {
  const uint64_t last_number = transaction.get_state().unindexed_event_count();
  return last_number > 0 &&
         !transaction.query_rows("SELECT 1 FROM requests WHERE number <= ?1 LIMIT 1", {last_number}).empty();
}

uint64_t get_result_bytes(const std::shared_ptr<const model::ModelVersion>& version) {
  return version == nullptr ? 0 : model::get_output_element_count(version->manifest.program) * sizeof(int32_t);
}

QueueKey get_queue_key(Transaction& transaction, const wire::SpooledRequest& stored) {
  return {stored.priority(), stored.version_id(),
          transaction.get_key().compute_keyed_digest("sender:" + stored.sender_digest())};
}

std::vector<Queue> list_queues(Transaction& transaction) {
  std::vector<Queue> queues;
  for (const SqlRow& row : transaction.query_rows(
           "SELECT priority, version_id, sender, request_count, byte_count FROM queues WHERE request_count > 0")) {
    queues.push_back({read_queue_key(row), row[3].integer, row[4].integer});
  }
  return queues;
}

ByPriority<Duration> read_oldest_ages(Transaction& transaction) {
  ByPriority<Duration> ages{};
  for (const SqlRow& row : transaction.query_rows(
           "SELECT priority, first_id, (SELECT record FROM requests WHERE id = first_id) FROM (SELECT priority, "
           "(SELECT request_id FROM pending WHERE pending.priority = queues.priority AND pending.version_id = "
           "queues.version_id AND pending.sender = queues.sender ORDER BY number LIMIT 1) AS first_id FROM queues) "
           "AS heads")) {
    if (const auto stored = open_request(transaction, row[1].bytes, row[2].bytes); stored.is_ok()) {
      Duration& age = ages[size_t(QueueKey{row[0].integer}.get_priority())];
      age = std::max<Duration>(
          age, std::chrono::microseconds(transaction.get_state().database_time_us() - stored->acceptance_time_us()));
    }
  }
  return ages;
}

void rebuild_queues(Transaction& transaction) {
  transaction.execute_statement("DELETE FROM queues");
  transaction.execute_statement(
      "INSERT INTO queues SELECT priority, version_id, sender, count(*), sum(byte_count) FROM pending "
      "GROUP BY priority, version_id, sender");
  for (const SqlRow& row : transaction.query_rows("SELECT id FROM requests WHERE end_number IS NULL "
                                                  "AND NOT EXISTS (SELECT 1 FROM pending WHERE request_id = id)")) {
    end_requests(transaction, std::array{Outcome{row[0].bytes, make_damage_error(row[0].bytes)}});
  }
}

}  // namespace twinfer::gateway
