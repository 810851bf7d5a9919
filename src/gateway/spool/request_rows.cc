#include "gateway/spool/request_rows.h"

#include <spdlog/spdlog.h>

#include "gateway/core/site_findings.h"
#include "gateway/core/statistics.h"
#include "gateway/spool/identifier_index.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kLostRecordTable = "lost requests";
// A parameter cannot be a NULL integer, so NULLIF() maps this value to NULL.
constexpr uint64_t kNoLane = UINT64_MAX;

constexpr const char* kRowQuery =
    "SELECT requests.number, end_number IS NOT NULL, record, pending.request_id IS NOT NULL, priority, "
    "pending.version_id, sender, byte_count, deadline_us, pending.lease_token, pending.due_us, "
    "reports.request_id IS NOT NULL, lane IS NOT NULL, lane, hold_cause, reports.lease_token, reports.due_us, "
    "refusal_count, last_error, destination, context, "
    "(SELECT length(preview) FROM previews WHERE previews.request_id = ?1) "
    "FROM (SELECT 1) AS one LEFT JOIN requests ON id = ?1 LEFT JOIN pending ON pending.request_id = ?1 "
    "LEFT JOIN reports ON reports.request_id = ?1";

// A record from before format 5 lists no delivery.
void add_former_delivery(wire::SpooledRequest& stored) {
  wire::Delivery& delivery = *stored.add_deliveries();
  delivery.set_destination(std::string(kPacsDestination));
  delivery.set_needs_preview(true);
  delivery.set_outcome(stored.report_outcome());
  delivery.set_end_time_us(stored.report_end_time_us());
  delivery.set_refusal_count(stored.report_refusal_count());
  delivery.set_start_token(stored.report_reference().empty() ? 0 : 1);
  delivery.set_is_report_stored(stored.is_report_stored());
}

// `column` is the first one of the table `reports` in a row of kRowQuery.
void convert_report(const SpoolKey& key, SqlRow::const_iterator column, RequestRow& row) {
  const auto read_integer = [&] { return column++->integer; };
  const auto read_bytes = [&]() -> const std::string& { return column++->bytes; };
  if (read_integer() == 0) {
    return;
  }
  const bool has_lane = read_integer() != 0;
  const uint64_t lane = read_integer();
  const uint64_t hold_cause = read_integer();
  ReportColumns report = {has_lane ? std::optional(lane) : std::nullopt,
                          hold_cause != 0 ? std::optional(HoldCause(hold_cause)) : std::nullopt,
                          read_integer(),
                          read_integer(),
                          read_integer(),
                          read_bytes()};
  const std::string& destination = read_bytes();
  const std::string& context = read_bytes();
  row.reports[destination] = std::move(report);
  row.context_bytes[destination] = std::ssize(context);
  row.preview_bytes = int64_t(read_integer());
  if (!row.delivery_context) {  // Every destination's row has the same one.
    row.delivery_context = key.open_value("reports", row.id, context);
  }
}

// Absent if no table has the request. `results` are those of kRowQuery, which has a row for each undelivered report.
std::optional<RequestRow> convert_row(const SpoolKey& key, const std::string& id, const SqlRows& results) {
  const SqlRow& values = results[0];
  auto column = values.begin();
  const auto read_integer = [&] { return column++->integer; };
  const auto read_bytes = [&]() -> const std::string& { return column++->bytes; };
  RequestRow row = {.id = id, .event_number = read_integer()};
  row.has_ended = read_integer() != 0;
  const std::string& record = read_bytes();
  row.record_bytes = std::ssize(record);
  if (const auto serialized = key.open_value("requests", id, record);
      !serialized || !row.stored.emplace().ParseFromString(*serialized)) {
    row.stored.reset();
  }
  const bool is_pending = read_integer() != 0;
  const PendingColumns pending = {
      {read_integer(), read_bytes(), read_bytes()}, read_integer(), read_integer(), read_integer(), read_integer()};
  row.pending = is_pending ? std::optional(pending) : std::nullopt;
  for (const SqlRow& result : results) {
    convert_report(key, result.begin() + (column - values.begin()), row);
  }
  if (row.stored && row.stored->deliveries().empty() &&
      (!row.reports.empty() || row.stored->report_outcome() != wire::REPORT_OUTCOME_UNSPECIFIED)) {
    add_former_delivery(*row.stored);
  }
  row.saved = row;
  const bool exists = row.event_number != 0 || !record.empty() || row.pending || !row.reports.empty();
  return exists ? std::optional(std::move(row)) : std::nullopt;
}

// Adds the share of the counters that `row.saved` has, times `sign`.
void count_saved_values(Transaction& transaction, const RequestRow& row, int64_t sign) {
  int64_t work_bytes = int64_t(row.saved.pending ? row.saved.pending->byte_count : 0) + row.preview_bytes;
  for (const auto& [destination, report] : row.saved.reports) {
    work_bytes += row.context_bytes.at(destination);
    transaction.add_counters({.undelivered_count = report.lane ? sign : 0,
                              .refused_count = report.refusal_count >= kAlertRefusalCount ? sign : 0,
                              .held_count = report.hold_cause ? sign : 0});
  }
  transaction.add_counters({.used_bytes = sign * work_bytes, .work_bytes = sign * work_bytes});
}

void save_pending_columns(Transaction& transaction, const RequestRow& row) {
  const PendingColumns& saved = row.saved.pending.value();
  if (!row.pending || row.pending->queue != saved.queue) {
    adjust_queue(transaction, saved.queue, -1, saved.byte_count, row.event_number);
  }
  if (!row.pending) {
    transaction.execute_statement("DELETE FROM pending WHERE request_id = ?1", {row.id});
    return;
  }
  const PendingColumns& pending = *row.pending;
  if (pending.queue != saved.queue) {
    adjust_queue(transaction, pending.queue, 1, pending.byte_count, row.event_number);
  }
  transaction.execute_statement(
      "UPDATE pending SET priority = ?2, deadline_us = ?3, lease_token = ?4, due_us = ?5 WHERE request_id = ?1",
      {row.id, pending.queue.priority, pending.deadline_us, pending.lease_token, pending.due_us});
}

// The preview leaves with the last report that needs it, so the outage of another destination keeps no pixels.
void save_report_columns(Transaction& transaction, RequestRow& row) {
  bool needs_preview = false;
  for (const auto& [destination, saved] : row.saved.reports) {
    const auto position = row.reports.find(destination);
    if (position == row.reports.end()) {
      // An empty parameter is NULL, which a damaged column can be too.
      transaction.execute_statement(
          "DELETE FROM reports WHERE request_id = ?1 AND (destination = ?2 OR coalesce(length(destination), 0) = 0)",
          {row.id, destination});
      continue;
    }
    const wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, destination) : nullptr;
    needs_preview |= delivery == nullptr || delivery->needs_preview();
    if (ReportColumns& report = position->second; report != saved) {
      report.due_us = std::max(report.due_us, get_min_due_us(transaction, report.lane.value_or(kNoLane)));
      // coalesce() hides the destination from PostgreSQL's planner. With the statistics of a short queue, it would
      // choose reports_by_destination, and read the whole queue.
      transaction.execute_statement(
          "UPDATE reports SET lane = NULLIF(?3, -1), hold_cause = NULLIF(?4, 0), lease_token = ?5, due_us = ?6, "
          "refusal_count = ?7, last_error = ?8 WHERE request_id = ?1 AND coalesce(destination = ?2, FALSE)",
          {row.id, destination, report.lane.value_or(kNoLane), report.hold_cause ? uint64_t(*report.hold_cause) : 0,
           report.lease_token, report.due_us, report.refusal_count, report.last_error});
    }
  }
  if (!needs_preview && std::exchange(row.preview_bytes, 0) != 0) {
    transaction.execute_statement("DELETE FROM previews WHERE request_id = ?1", {row.id});
  }
}

void save_record(Transaction& transaction, RequestRow& row) {
  const std::string serialized = row.stored.value().SerializeAsString();
  const wire::SpooledRequest& saved = row.saved.stored.value();
  if (serialized == saved.SerializeAsString()) {
    return;
  }
  const std::string record = transaction.get_key().seal_value("requests", row.id, serialized);
  transaction.execute_statement("UPDATE requests SET record = ?2 WHERE id = ?1", {row.id, record});
  transaction.add_counters({.used_bytes = std::ssize(record) - std::exchange(row.record_bytes, std::ssize(record))});
  update_recheck_marks(transaction, row.id, saved.recheck(), row.stored->recheck());
}

// `row.reports` has the destinations.
void insert_reports(Transaction& transaction, const RequestContents& contents, RequestRow& row) {
  const bool is_queued = row.has_ended && !contents.hold_cause;
  const std::string context = transaction.get_key().seal_value("reports", row.id, contents.delivery_context);
  bool needs_preview = false;
  for (auto& [destination, report] : row.reports) {
    report = {is_queued ? std::optional(get_lane(Priority(contents.stored.priority()), false)) : std::nullopt,
              contents.hold_cause};
    transaction.execute_statement(
        "INSERT INTO reports VALUES (?1, NULLIF(?2, -1), 0, ?3, 0, NULL, ?4, NULLIF(?5, 0), ?6)",
        {row.id, report.lane.value_or(kNoLane), is_queued ? transaction.get_clock_us() : 0, context,
         contents.hold_cause ? uint64_t(*contents.hold_cause) : 0, destination});
    row.context_bytes[destination] = std::ssize(context);
    needs_preview |= find_delivery(row.stored.value(), destination)->needs_preview();
  }
  if (needs_preview && !contents.preview.empty()) {
    const std::string preview = transaction.get_key().seal_value("previews", row.id, contents.preview);
    transaction.execute_statement("INSERT INTO previews VALUES (?1, ?2)", {row.id, preview});
    row.preview_bytes = std::ssize(preview);
  }
}

void insert_pending_rows(Transaction& transaction, const RequestContents& contents, uint64_t acceptor_token,
                         RequestRow& row) {
  const std::string input = transaction.get_key().seal_value("inputs", row.id, contents.encoded_input);
  const uint64_t now_us = transaction.get_clock_us();
  const QueueKey queue = get_queue_key(transaction, contents.stored);
  row.pending = {queue, input.size()};
  transaction.execute_statement("INSERT INTO inputs VALUES (?1, ?2)", {row.id, input});
  transaction.execute_statement("INSERT INTO pending VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)",
                                {row.id, row.event_number, queue.priority, queue.version_id, queue.sender, input.size(),
                                 now_us + contents.stored.timeout_us(), acceptor_token,
                                 acceptor_token == 0 ? 0 : now_us + to_microseconds(kAcceptorPreference)});
  adjust_queue(transaction, queue, 1, input.size(), row.event_number);
}

// An out-of-range result takes the same work, since the dispatcher's next claim waits for it.
std::vector<int64_t> get_logits(const wire::SpooledRequest& stored) {
  if (!stored.varint_logits().empty()) {
    return {stored.varint_logits().begin(), stored.varint_logits().end()};
  }
  std::vector<int64_t> logits(stored.logits_fixed_point().begin(), stored.logits_fixed_point().end());
  logits.resize(stored.is_out_of_range() ? 0 : logits.size());
  return logits;
}

}  // namespace

uint64_t get_min_due_us(const Transaction& transaction, uint64_t lane) {
  const auto& times_us = transaction.get_state().min_due_times_us();
  return lane < uint64_t(times_us.size()) ? times_us[int(lane)] : 0;
}

const wire::Delivery* find_delivery(const wire::SpooledRequest& stored, std::string_view destination) {
  const auto position = std::ranges::find(stored.deliveries(), destination, &wire::Delivery::destination);
  return position == stored.deliveries().end() ? nullptr : &*position;
}

wire::Delivery* find_delivery(wire::SpooledRequest& stored, std::string_view destination) {
  return const_cast<wire::Delivery*>(find_delivery(std::as_const(stored), destination));
}

bool is_being_sent(const Transaction& transaction, const RequestRow& row, const std::string& destination) {
  const wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, destination) : nullptr;
  const auto entry = row.reports.find(destination);
  return delivery != nullptr && entry != row.reports.end() && entry->second.lease_token != 0 &&
         entry->second.lease_token == delivery->start_token() && entry->second.due_us > transaction.get_clock_us();
}

std::optional<HoldCause> RequestRow::get_hold_cause() const {
  std::optional<HoldCause> cause;
  for (const auto& [destination, report] : reports) {
    cause = std::max(cause, report.hold_cause);
  }
  return cause;
}

ReportState RequestRow::get_report_state() const {
  if (!reports.empty()) {
    return get_hold_cause()               ? ReportState::kHeld
           : reports.begin()->second.lane ? ReportState::kQueued
                                          : ReportState::kWaiting;
  }
  return ReportState(int(ReportState::kNotRequested) + (stored ? stored->report_outcome() : 0));
}

const wire::ImageIdentifiers& RequestRow::get_image() const {
  return stored ? stored->origin().identifiers() : wire::ImageIdentifiers::default_instance();
}

std::vector<RequestRow> load_rows(Transaction& transaction, std::span<const std::string> ids) {
  std::vector<SqlRows> results(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    transaction.send_query(results[index], kRowQuery, {ids[index]});
  }
  if (!ids.empty()) {
    transaction.receive_rows();
  }
  std::vector<RequestRow> rows;
  for (size_t index = 0; index < ids.size() && !results[index].empty(); ++index) {
    if (std::optional<RequestRow> row = convert_row(transaction.get_key(), ids[index], results[index])) {
      rows.push_back(*std::move(row));
    }
  }
  return rows;
}

std::optional<RequestRow> load_row(Transaction& transaction, const std::string& id) {
  std::vector<RequestRow> rows = load_rows(transaction, std::span(&id, 1));
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0]));
}

// The rows are read by later statements than the locks, so they include the commits that a lock has waited for.
std::vector<RequestRow> lock_rows(Transaction& transaction, const std::set<std::string>& ids) {
  for (const std::string& id : ids) {
    if (!transaction.is_exclusive()) {
      transaction.execute_statement("SELECT 1 FROM requests WHERE id = ?1 FOR UPDATE", {id});
    }
  }
  return load_rows(transaction, std::vector(ids.begin(), ids.end()));
}

std::optional<RequestRow> lock_row(Transaction& transaction, const std::string& id) {
  std::vector<RequestRow> rows = lock_rows(transaction, {id});
  return rows.empty() ? std::nullopt : std::optional(std::move(rows[0]));
}

void save_row(Transaction& transaction, RequestRow& row) {
  count_saved_values(transaction, row, -1);
  if (row.pending != row.saved.pending) {
    save_pending_columns(transaction, row);
  }
  if (row.reports != row.saved.reports) {
    save_report_columns(transaction, row);
  }
  if (row.has_ended && !row.saved.has_ended) {
    transaction.execute_statement("DELETE FROM inputs WHERE request_id = ?1", {row.id});
    transaction.execute_statement("UPDATE requests SET end_number = ?2 WHERE id = ?1",
                                  {row.id, transaction.allocate_event_number()});
  }
  if (row.has_ended && row.reports.empty() && (!row.saved.has_ended || !row.saved.reports.empty())) {
    transaction.execute_statement("UPDATE requests SET retention_start_us = ?2 WHERE id = ?1",
                                  {row.id, get_retention_start_us(transaction)});
    if (row.stored) {
      row.stored->set_retention_start_us(get_retention_start_us(transaction));
    }
  }
  if (row.stored) {
    save_record(transaction, row);
  }
  row.saved = row;
  count_saved_values(transaction, row, 1);
}

void delete_row(Transaction& transaction, RequestRow& row) {
  row.stored.reset();
  row.pending.reset();
  row.reports.clear();
  row.has_ended = true;
  save_row(transaction, row);
  transaction.execute_statement("DELETE FROM requests WHERE id = ?1", {row.id});
  delete_indexed_id(transaction, row.id);
  transaction.add_counters({.used_bytes = row.record_bytes == 0 ? 0 : -row.record_bytes - kRowOverheadBytes});
  row.record_bytes = 0;
}

void insert_request(Transaction& transaction, const RequestContents& contents, uint64_t acceptor_token) {
  const SpoolKey& key = transaction.get_key();
  RequestRow row = {.id = contents.id, .event_number = transaction.allocate_event_number()};
  wire::SpooledRequest& stored = row.stored.emplace(contents.stored);
  row.has_ended = RequestState(stored.state()) != RequestState::kPending;
  if (!contents.delivery_context.empty() && stored.deliveries().empty()) {
    add_former_delivery(stored);
  }
  for (const wire::Delivery& delivery : stored.deliveries()) {
    if (!contents.delivery_context.empty() && delivery.outcome() == wire::REPORT_OUTCOME_UNSPECIFIED) {
      row.reports.try_emplace(delivery.destination());
    }
  }
  stored.set_retention_start_us(row.has_ended && row.reports.empty() ? get_retention_start_us(transaction) : 0);
  const auto compute_index_key = [&](const std::string& digest) {
    return stored.superseding_id().empty() ? key.compute_keyed_digest(digest) : "";
  };
  if (contents.version != nullptr) {
    transaction.store_version(contents.version);
  }
  const std::string record = key.seal_value("requests", row.id, stored.SerializeAsString());
  transaction.execute_statement(
      "INSERT INTO requests VALUES (?1, ?2, ?3, ?4, ?5, ?6, NULLIF(?7, 0), NULLIF(?8, 0), ?9, ?10)",
      {row.id, row.event_number, stored.version_id(), compute_index_key(stored.key_digest()),
       compute_index_key(stored.instance_digest()), compute_index_key(stored.input_digest()),
       row.has_ended ? row.event_number : 0, stored.retention_start_us(), record, stored.rendering()});
  transaction.add_counters({.used_bytes = std::ssize(record) + kRowOverheadBytes});
  index_request(transaction, row.id, stored);
  if (!stored.has_origin()) {
    transaction.get_mutable_state().set_unindexed_event_count(row.event_number);
  }
  if (!row.reports.empty()) {
    insert_reports(transaction, contents, row);
  }
  if (!row.has_ended) {
    insert_pending_rows(transaction, contents, acceptor_token, row);
  }
  row.saved = {.pending = row.pending, .reports = row.reports};
  count_saved_values(transaction, row, 1);
}

void insert_lost_request(Transaction& transaction, const std::string& id) {
  const std::string record = transaction.get_key().seal_value(kLostRecordTable, id, "");
  transaction.execute_statement(
      "INSERT INTO requests (id, number, end_number, retention_start_us, record) VALUES (?1, ?2, ?2, ?3, ?4)",
      {id, transaction.allocate_event_number(), get_retention_start_us(transaction), record});
  transaction.add_counters({.used_bytes = std::ssize(record) + kRowOverheadBytes});
}

bool is_lost_record(const SpoolKey& key, const std::string& id, std::string_view sealed) {
  return key.open_value(kLostRecordTable, id, sealed).has_value();
}

std::vector<std::optional<std::string>> load_inputs(Transaction& transaction, std::span<const std::string> ids) {
  std::vector<SqlRows> results(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    transaction.send_query(results[index], "SELECT input FROM inputs WHERE request_id = ?1", {ids[index]});
  }
  if (!ids.empty()) {
    transaction.receive_rows();
  }
  std::vector<std::optional<std::string>> inputs(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    for (const SqlRow& row : results[index]) {
      inputs[index] = transaction.get_key().open_value("inputs", ids[index], row[0].bytes);
    }
  }
  return inputs;
}

std::string load_preview(Transaction& transaction, const RequestRow& row) {
  for (const SqlRow& values :
       row.preview_bytes != 0 ? transaction.query_rows("SELECT preview FROM previews WHERE request_id = ?1", {row.id})
                              : SqlRows()) {
    if (std::optional<std::string> preview = transaction.get_key().open_value("previews", row.id, values[0].bytes)) {
      return *std::move(preview);
    }
    spdlog::error("a scan's preview in the spool is damaged, so its report gets no overlay");
  }
  return "";
}

void replace_preview(Transaction& transaction, RequestRow& row, const std::string& preview) {
  const std::string sealed = transaction.get_key().seal_value("previews", row.id, preview);
  transaction.execute_statement("UPDATE previews SET preview = ?2 WHERE request_id = ?1", {row.id, sealed});
  const int64_t added_bytes = std::ssize(sealed) - std::exchange(row.preview_bytes, std::ssize(sealed));
  transaction.add_counters({.used_bytes = added_bytes, .work_bytes = added_bytes});
}

std::vector<std::string> list_report_ids(Transaction& transaction, std::string_view condition,
                                         const std::string& after_id, size_t max_count) {
  return transaction.query_ids(
      fmt::format("SELECT DISTINCT request_id FROM reports WHERE request_id > ?1 AND {} ORDER BY request_id LIMIT ?2",
                  condition),
      {std::max(after_id, std::string(1, '\0')), max_count});
}

std::vector<std::string> list_request_ids(Transaction& transaction, uint64_t after_number, size_t max_count) {
  return transaction.query_ids("SELECT id FROM requests WHERE number > ?1 ORDER BY number LIMIT ?2",
                               {after_number, max_count});
}

Error make_damage_error(const std::string& id) {
  return make_error(ErrorCode::kDataLoss, "the spool's record of request {:02x} is damaged; submit the scan again",
                    fmt::join(model::view_as_bytes(id), ""));
}

Result<RequestRecord> convert_request(Transaction& transaction, const std::string& id,
                                      const std::optional<wire::SpooledRequest>& stored) {
  const auto version = stored ? transaction.read_version(stored->version_id()) : nullptr;
  if (!stored || version == nullptr) {
    return make_damage_error(id);
  }
  RequestRecord record = {
      .version = apply_site_thresholds(version, {stored->site_thresholds().begin(), stored->site_thresholds().end()}),
      .priority = Priority(stored->priority()),
      .interface = Interface(stored->interface()),
      .acceptance_time = WallTime(WallTime::duration(stored->acceptance_time_us())),
      .timeout = std::chrono::microseconds(stored->timeout_us()),
      .input_checksum = stored->input_checksum(),
      .series_key = stored->series_key(),
      .source = get_scan_source(stored->origin().identifiers()),
      .brightness_bin = stored->has_brightness_bin() ? std::optional(stored->brightness_bin()) : std::nullopt,
      .state = RequestState(stored->state()),
      .end_time = WallTime(WallTime::duration(stored->end_time_us())),
      .logits_fixed_point = get_logits(*stored),
      .is_out_of_range = stored->is_out_of_range(),
      .is_range_unchecked = RequestState(stored->state()) == RequestState::kSucceeded && !stored->has_is_out_of_range(),
      .error = {ErrorCode(stored->error_code()), stored->error_message()},
      .has_lost_success = stored->has_lost_success(),
      .is_unbound = stored->is_unbound() && RequestState(stored->state()) != RequestState::kSucceeded};
  if (stored->is_outcome_lost() && record.state == RequestState::kFailed) {
    record.error.message += "; the spool may be a restored copy, so an earlier result of this request remains valid";
  }
  TWINFER_ASSIGN_OR_RETURN(record.id, RequestId::parse_bytes(id));
  for (const std::string& predecessor_id : stored->sent_predecessor_ids()) {
    TWINFER_ASSIGN_OR_RETURN(record.sent_predecessor_ids.emplace_back(), RequestId::parse_bytes(predecessor_id));
  }
  for (const std::string& superseded_id : stored->superseded_ids()) {
    TWINFER_ASSIGN_OR_RETURN(record.superseded_ids.emplace_back(), RequestId::parse_bytes(superseded_id));
  }
  if (!stored->superseding_id().empty()) {
    TWINFER_ASSIGN_OR_RETURN(record.superseding_id, RequestId::parse_bytes(stored->superseding_id()));
  }
  return record;
}

Result<RequestRecord> read_request(Transaction& transaction, const std::string& id) {
  const std::optional<RequestRow> row = load_row(transaction, id);
  if (!row) {
    return make_error(ErrorCode::kNotFound, "request {:02x} is unknown, or its result has expired",
                      fmt::join(model::view_as_bytes(id), ""));
  }
  return convert_request(transaction, id, row->stored);
}

bool has_unindexed_requests(Transaction& transaction) {
  const uint64_t last_number = transaction.get_state().unindexed_event_count();
  return last_number > 0 &&
         !transaction.query_rows("SELECT 1 FROM requests WHERE number <= ?1 LIMIT 1", {last_number}).empty();
}

}  // namespace twinfer::gateway
