#include "gateway/spool/lost_requests.h"

#include <spdlog/spdlog.h>

#include "gateway/spool/document_store.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/permission_change.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/tombstone_store.h"

namespace twinfer::gateway {
namespace {

// The key is the request's id in hexadecimal, and the value a wire::LostRequest.
constexpr std::string_view kLostRequestKind = "lost request";
// Likewise, for a request that had succeeded and is pending again. It is lost only if it then fails.
constexpr std::string_view kRepeatedRequestKind = "repeated request";
// Its one document is a wire::LostRequest with the time at which the last loss was found.
constexpr std::string_view kLastLossKind = "last loss";
// The key is a gateway's name, once its log has the requests of the releases without one.
constexpr std::string_view kCompleteLogKind = "complete request log";
constexpr size_t kLogEntryBatchSize = 256;
constexpr Duration kLogMaintenanceInterval = std::chrono::seconds(1);
// The restored requests of all gateways wait for this check, which reads no file.
constexpr Duration kTimelineCheckInterval = std::chrono::milliseconds(50);

WallTime get_database_time(const Transaction& transaction) {
  return WallTime(WallTime::duration(transaction.get_state().database_time_us()));
}

std::optional<LostRequest> parse_lost_request(RequestId id, const std::optional<std::string>& document) {
  wire::LostRequest stored;
  if (!document || !stored.ParseFromString(*document)) {
    return std::nullopt;
  }
  return LostRequest{id, RequestState(stored.state()), WallTime(WallTime::duration(stored.time_us()))};
}

std::string serialize_lost_request(const LostRequest& request) {
  wire::LostRequest stored;
  stored.set_state(uint32_t(request.state));
  stored.set_time_us(request.time.time_since_epoch().count());
  return stored.SerializeAsString();
}

std::optional<LostRequest> load_lost_request(Transaction& transaction, RequestId id) {
  return parse_lost_request(id, DocumentStore::load_document(transaction, kLostRequestKind, id.to_hex()));
}

// Returns whether the loss is new. Another gateway may have logged only the acceptance, or only the end.
bool store_lost_request(Transaction& transaction, const RequestLogEntry& entry) {
  const std::optional<LostRequest> known = load_lost_request(transaction, entry.id);
  if (!known || (known->state == RequestState::kPending && entry.state != RequestState::kPending)) {
    DocumentStore::store_document(transaction, kLostRequestKind, entry.id.to_hex(),
                                  serialize_lost_request({entry.id, entry.state, entry.time}));
  }
  return !known;
}

void restore_logged_outcome(Transaction& transaction, const RequestLogEntry& entry) {
  std::optional<RequestRow> row = lock_row(transaction, entry.id.to_bytes());
  if (!row || !row->stored) {
    return;
  }
  if (entry.state == RequestState::kSucceeded) {
    row->stored->set_has_lost_success(true);
    row->stored->set_is_outcome_lost(true);
    DocumentStore::store_document(transaction, kRepeatedRequestKind, entry.id.to_hex(),
                                  serialize_lost_request({entry.id, entry.state, entry.time}));
  } else if (row->pending) {
    end_request(transaction, *row,
                Error{ErrorCode::kDataLoss, "the request had failed before a restore of the spool; submit it again"});
  }
  save_row(transaction, *row);
}

// Such as one that was cancelled before the gateway with its success had started.
bool has_failed_after_success(Transaction& transaction, const RequestLogEntry& entry) {
  const std::optional<RequestRow> row =
      entry.state == RequestState::kSucceeded ? load_row(transaction, entry.id.to_bytes()) : std::nullopt;
  return row && row->stored && RequestState(row->stored->state()) == RequestState::kFailed &&
         !row->stored->has_lost_success();
}

struct LogBatchOutcome {
  size_t new_loss_count = 0;
  bool is_last = false;
};

// A restore loses the newest events. So the spool has everything before a batch that it has whole, unless that batch
// follows a restore to which the log was not applied.
LogBatchOutcome apply_log_batch(Transaction& transaction, const TombstoneStore& tombstones, Duration retention,
                                uint64_t applied_timeline_id, std::span<const RequestLogEntry> entries) {
  std::vector<SqlRows> rows(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    transaction.send_query(rows[index], "SELECT end_number IS NOT NULL FROM requests WHERE id = ?1",
                           {entries[index].id.bytes});
  }
  transaction.receive_rows();
  const WallTime now = get_database_time(transaction);
  const WallTime restore_time(WallTime::duration(transaction.get_state().restore_time_us()));
  const bool is_timeline_new = transaction.get_state().timeline_id() != applied_timeline_id;
  LogBatchOutcome outcome;
  bool is_batch_whole = true;
  bool has_repetition = false;
  for (size_t index = 0; index < entries.size(); ++index) {
    const RequestLogEntry& entry = entries[index];
    const bool is_absent = rows[index].empty();
    const bool lacks_outcome = !is_absent && (rows[index][0][0].integer == 0
                                                  ? entry.state != RequestState::kPending
                                                  : is_timeline_new && has_failed_after_success(transaction, entry));
    if (lacks_outcome) {
      restore_logged_outcome(transaction, entry);
      has_repetition = true;
    } else if (is_absent && now < entry.expiry_time && now - entry.time < retention &&
               !tombstones.is_request_erased(entry.id.to_bytes())) {
      outcome.new_loss_count += size_t(store_lost_request(transaction, entry));
    }
    is_batch_whole &= !is_absent && !lacks_outcome;
  }
  if (outcome.new_loss_count > 0 || has_repetition) {
    DocumentStore::store_document(transaction, kLastLossKind, "", serialize_lost_request({.time = now}));
  }
  const bool follows_restore = is_timeline_new && entries.front().time >= restore_time;
  outcome.is_last = (is_batch_whole && !follows_restore) || now - entries.back().time >= retention;
  return outcome;
}

bool has_request_failed(Transaction& transaction, RequestId id) {
  const std::optional<RequestRow> row = load_row(transaction, id.to_bytes());
  return row && row->stored && RequestState(row->stored->state()) == RequestState::kFailed;
}

void delete_expired_losses(Transaction& transaction, Duration retention) {
  const std::optional<LostRequest> last_loss =
      parse_lost_request({}, DocumentStore::load_document(transaction, kLastLossKind, ""));
  if (last_loss && get_database_time(transaction) - last_loss->time > retention) {
    for (const std::string_view kind : {kLostRequestKind, kRepeatedRequestKind, kLastLossKind}) {
      DocumentStore::remove_documents_before(transaction, kind, "g");  // Above every hexadecimal key.
    }
  }
}

// Releases up to 0.3.0 kept no log, and a backup may precede their last requests. Adds a batch of the requests after
// `last_id`, and advances that. Returns whether the log is complete.
Result<bool> log_stored_requests(Spool& spool, RequestLog& log, std::string& last_id) {
  const std::string& gateway_name = spool.get_options().gateway_name;
  std::string next_id;
  std::vector<RequestRecord> records;
  TWINFER_ASSIGN_OR_RETURN(
      const bool is_complete, spool.get_database().run_read([&](Transaction& transaction) -> Result<bool> {
        if (DocumentStore::load_document(transaction, kCompleteLogKind, gateway_name)) {
          return true;
        }
        const std::vector<std::string> ids = transaction.query_ids(
            "SELECT id FROM requests WHERE id > ?1 ORDER BY id LIMIT ?2", {last_id, kLogEntryBatchSize});
        const std::span<const std::string> batch = select_first_batch(transaction, ids);
        next_id = batch.empty() ? "" : batch.back();
        for (const RequestRow& row : load_rows(transaction, batch)) {
          if (Result<RequestRecord> record = convert_request(transaction, row.id, row.stored); record.is_ok()) {
            record->state = record->has_lost_success ? RequestState::kSucceeded : record->state;
            records.push_back(*std::move(record));
          }
        }
        return false;
      }));
  if (is_complete) {
    return true;
  }
  TWINFER_RETURN_IF_ERROR(log.get_health());
  std::ranges::for_each(records, [&](const RequestRecord& record) { log.add_record(record); });
  TWINFER_RETURN_IF_ERROR(log.sync_records());
  if (!next_id.empty()) {
    last_id = next_id;
    return false;
  }
  TWINFER_RETURN_IF_ERROR(spool.get_documents().put_document(kCompleteLogKind, gateway_name, "1"));
  return true;
}

// A backup can precede the confirmation on its own timeline, and a running gateway can be removed by mistake.
bool lacks_confirmation(Spool& spool) {
  if (!spool.is_shared()) {
    return false;
  }
  const Result<bool> is_confirmed = spool.get_database().run_read([&](Transaction& transaction) -> Result<bool> {
    return is_gateway_confirmed(transaction, spool.get_options().gateway_name);
  });
  return is_confirmed.is_ok() && !*is_confirmed;
}

}  // namespace

Status apply_request_log(Spool& spool, RequestLog& log) {
  SpoolDatabase& database = spool.get_database();
  TWINFER_RETURN_IF_ERROR(log.sync_records());
  TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) {
    delete_expired_losses(transaction, log.get_retention());
    return Status();
  }));
  const uint64_t timeline_id = database.get_timeline_id();
  TWINFER_ASSIGN_OR_RETURN(const uint64_t applied_timeline_id, log.read_timeline_id());
  size_t loss_count = 0;
  for (std::optional<RequestLogEntry> last_entry;;) {
    TWINFER_ASSIGN_OR_RETURN(const auto entries, log.list_entries(last_entry, kLogEntryBatchSize));
    if (entries.empty()) {
      break;
    }
    TWINFER_ASSIGN_OR_RETURN(const LogBatchOutcome outcome,
                             database.run_write([&](Transaction& transaction) -> Result<LogBatchOutcome> {
                               return apply_log_batch(transaction, database.get_tombstones(), log.get_retention(),
                                                      applied_timeline_id, entries);
                             }));
    loss_count += outcome.new_loss_count;
    if (outcome.is_last) {
      break;
    }
    last_entry = entries.back();
  }
  if (loss_count > 0) {
    spdlog::error("the spool lacks {} requests that this gateway has confirmed; see /v1/requests/lost", loss_count);
  }
  TWINFER_RETURN_IF_ERROR(database.run_write([&](Transaction& transaction) -> Status {
    if (transaction.get_state().timeline_id() != timeline_id) {
      return Error{ErrorCode::kUnavailable, "the spool was restored again while the request log was applied"};
    }
    confirm_gateway(transaction, spool.get_options().gateway_name);
    if (const Status status = check_other_gateways(transaction, spool.get_options().gateway_name); !status.is_ok()) {
      spdlog::warn("{}", status.get_error().message);
    }
    return {};
  }));
  return log.store_timeline_id(timeline_id);
}

Result<std::optional<LostRequest>> find_lost_request(SpoolDatabase& database, RequestId id) {
  return database.run_read([&](Transaction& transaction) -> Result<std::optional<LostRequest>> {
    return database.get_tombstones().is_request_erased(id.to_bytes()) ? std::nullopt
                                                                      : load_lost_request(transaction, id);
  });
}

Result<bool> may_repeat_lost_request(SpoolDatabase& database, uint64_t event_number) {
  return database.run_read([&](Transaction& transaction) -> Result<bool> {
    const wire::SpoolState& state = transaction.get_state();
    return event_number > state.restored_event_count() &&
           (state.is_restore_open() || event_number <= state.restore_end_event_count()) &&
           !DocumentStore::load_documents(transaction, kLostRequestKind, "", std::nullopt, 1).empty();
  });
}

Result<LostRequestPage> list_lost_requests(SpoolDatabase& database, std::optional<RequestId> after_id,
                                           size_t max_count) {
  return database.run_read([&](Transaction& transaction) -> Result<LostRequestPage> {
    const auto load_page = [&](std::string_view kind) {
      return DocumentStore::load_documents(transaction, kind, after_id ? after_id->to_hex() + '0' : "", std::nullopt,
                                           max_count);
    };
    std::map<std::string, std::string> documents = load_page(kLostRequestKind);
    const std::map<std::string, std::string> repeated_documents = load_page(kRepeatedRequestKind);
    documents.insert(repeated_documents.begin(), repeated_documents.end());
    LostRequestPage page;
    size_t document_count = 0;
    for (const auto& [key, document] : documents) {
      TWINFER_ASSIGN_OR_RETURN(const RequestId id, RequestId::parse_hex(key));
      const std::optional<LostRequest> request = parse_lost_request(id, document);
      if (request && !database.get_tombstones().is_request_erased(id.to_bytes()) &&
          (!repeated_documents.contains(key) || has_request_failed(transaction, id))) {
        page.requests.push_back(*request);
      }
      if (++document_count == max_count) {
        page.last_id = id;
        break;
      }
    }
    return page;
  });
}

std::jthread start_request_log_maintenance(Spool& spool, RequestLog& log) {
  return std::jthread([&spool, &log](const std::stop_token& stop_token) {
    SpoolDatabase& database = spool.get_database();
    std::optional<SpoolClockFile> clock_file;
    if (!spool.is_shared()) {
      clock_file.emplace(spool.get_options().tombstone_file);
    }
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    uint64_t timeline_id = 0;
    TimePoint next_round_time;
    std::string last_logged_id(1, '\0');
    bool is_log_complete = false;
    do {
      if (!is_log_complete) {
        const Result<bool> is_complete = log_stored_requests(spool, log, last_logged_id);
        is_log_complete = is_complete.is_ok() && *is_complete;
      }
      const TimePoint now = std::chrono::steady_clock::now();
      const uint64_t previous_timeline_id = std::exchange(timeline_id, database.get_timeline_id());
      if (now < next_round_time && timeline_id == previous_timeline_id) {
        continue;
      }
      next_round_time = now + kLogMaintenanceInterval;
      if (clock_file) {
        clock_file->store_clock(database.get_watermark().spool_id, database.get_stored_clock_us());
      }
      if (const Result<uint64_t> applied_id = log.read_timeline_id();
          applied_id.is_ok() && (*applied_id != timeline_id || lacks_confirmation(spool))) {
        std::ignore = apply_request_log(spool, log);  // The next round repeats it.
      }
      std::ignore = log.delete_expired_entries(database.get_time());  // The next write reports a failure.
    } while (!never_notified.wait_for(lock, stop_token, kTimelineCheckInterval,
                                      [&] { return stop_token.stop_requested(); }));
  });
}

}  // namespace twinfer::gateway
