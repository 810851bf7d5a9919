#include "gateway/spool/state_repair.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "gateway/rendering/hl7_message.h"
#include "gateway/rendering/instance_header.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/row_batches.h"

namespace twinfer::gateway {
namespace {

int64_t query_integer(Transaction& transaction, const std::string& expression, std::string_view source) {
  const SqlRows rows = transaction.query_rows(fmt::format("SELECT CAST({} AS BIGINT) FROM {}", expression, source));
  return rows.empty() ? 0 : int64_t(rows[0][0].integer);
}

void recount_work(Transaction& transaction) {
  wire::SpoolState& state = transaction.get_mutable_state();
  state.set_undelivered_count(query_integer(transaction, "count(lane)", "reports"));
  state.set_held_count(query_integer(transaction, "count(hold_cause)", "reports"));
  state.set_refused_count(
      query_integer(transaction, "count(*)", fmt::format("reports WHERE refusal_count >= {}", kAlertRefusalCount)));
  state.set_work_bytes(query_integer(transaction, "sum(byte_count)", "pending") +
                       query_integer(transaction, "sum(length(context))", "reports") +
                       query_integer(transaction, "sum(length(preview))", "previews"));
}

// In pages, since PostgreSQL ends a transaction that is idle for 2 s.
void visit_reports(Transaction& transaction, const std::string& condition,
                   const std::function<void(std::span<RequestRow>)>& visit_rows) {
  constexpr size_t kPageRowCount = 512;
  std::vector<std::string> ids;
  do {
    ids = list_report_ids(transaction, condition, ids.empty() ? "" : ids.back(), kPageRowCount);
    for (const std::span<const std::string> batch : split_into_batches(transaction, ids)) {
      std::vector<RequestRow> rows = load_rows(transaction, batch);
      visit_rows(rows);
    }
  } while (ids.size() == kPageRowCount);
}

// The message may have left in the lost part, and its order numbers end with the delivery context.
void assume_sent_subject(RequestRow& row) {
  wire::Delivery* delivery = row.stored ? find_delivery(*row.stored, kHl7Destination) : nullptr;
  if (delivery == nullptr || delivery->has_sent_subject() || delivery->outcome() != wire::REPORT_OUTCOME_UNSPECIFIED) {
    return;
  }
  if (const Result<imaging::DicomAttributes> image = decode_delivery_context(row.delivery_context.value_or(""));
      image.is_ok() && row.delivery_context) {
    record_sent_subject(create_hl7_subject(*image), *delivery);
  }
}

}  // namespace

void hold_lost_outcomes(Transaction& transaction) {
  visit_reports(transaction, fmt::format("hold_cause = {}", int(HoldCause::kRestoredSpool)), [&](auto rows) {
    for (RequestRow& row : rows) {
      if (row.stored && row.stored->is_outcome_lost() && RequestState(row.stored->state()) == RequestState::kFailed) {
        apply_report_event(transaction, row, ReportEvent::kHold, HoldCause::kLostOutcome);
        save_row(transaction, row);
      }
    }
  });
}

void repair_rows(Transaction& transaction) {
  transaction.get_mutable_state().clear_min_due_times_us();
  recount_work(transaction);
  if (!transaction.get_connection().is_shared()) {  // Every lease belongs to a process that has ended.
    transaction.execute_statement("UPDATE pending SET lease_token = 0, due_us = 0 WHERE due_us <> 0");
    transaction.execute_statement("UPDATE reports SET lease_token = 0, due_us = 0 WHERE lease_token <> 0");
  }
  rebuild_queues(transaction);
  for (RequestRow& row :
       load_rows(transaction, transaction.query_ids("SELECT id FROM requests WHERE end_number IS NULL AND NOT EXISTS "
                                                    "(SELECT 1 FROM pending WHERE request_id = id)"))) {
    end_request(transaction, row, make_damage_error(row.id));
    save_row(transaction, row);
  }
}

Status check_request_indexes(Transaction& transaction) {
  TWINFER_RETURN_IF_ERROR(transaction.get_connection().check_integrity());
  const int64_t request_count = query_integer(transaction, "count(*)", "requests");
  const int64_t number_count = query_integer(transaction, "count(DISTINCT number)", "requests WHERE number > 0");
  if (request_count != number_count) {
    return make_error(ErrorCode::kDataLoss, "{} requests have only {} distinct event numbers", request_count,
                      number_count);
  }
  return {};
}

void rebuild_state(Transaction& transaction, const Watermark& watermark) {
  spdlog::error(
      "the spool's counters and clock are damaged, and are computed again; since a restore may be open, new reports "
      "are held until POST /v1/reports/release?cause=possible_replay");
  storage::SqlConnection& connection = transaction.get_connection();
  wire::SpoolState& state = transaction.get_mutable_state();
  state.Clear();
  state.set_spool_id(watermark.spool_id != 0 ? watermark.spool_id : get_system_random().generate_uint64());
  state.set_storage_identity(connection.read_storage_identity("spool"));
  state.set_database_time_us(connection.read_unix_time().count());
  // The damaged state may have had these three.
  state.set_restore_time_us(state.database_time_us());
  state.set_is_restore_open(true);
  state.set_is_replay_expected(true);
  state.set_clock_us(std::max(query_integer(transaction, "max(retention_start_us)", "requests"),
                              query_integer(transaction, "max(due_us)", "reports WHERE refusal_count = 0")));
  state.set_event_count(
      std::max({query_integer(transaction, "max(number)", "requests"),
                query_integer(transaction, "max(end_number)", "requests"), int64_t(watermark.event_count)}));
  state.set_commit_count(uint64_t(state.database_time_us()));  // Above that of every copy of the file.
  state.set_exclusion_count(query_integer(transaction, "max(number)", "exclusions"));
  recount_work(transaction);
  state.set_used_bytes(state.work_bytes() + query_integer(transaction,
                                                          fmt::format("sum(length(record) + {})", kRowOverheadBytes),
                                                          "requests"));
  rebuild_queues(transaction);
}

void mark_restored(Transaction& transaction, std::string_view evidence) {
  spdlog::warn("the spool counts as a restored copy, since {}; scans that were confirmed later may be lost", evidence);
  wire::SpoolState& state = transaction.get_mutable_state();
  state.set_is_restore_open(true);
  state.set_restored_event_count(state.event_count());
  state.set_uncertain_event_count(state.event_count());
  state.set_holds_format1_reports(true);
  state.set_clock_us(get_retention_start_us(transaction) + 1);  // Orders the restore among the deliveries.
  state.set_restore_clock_us(state.clock_us());
  state.set_restore_time_us(std::max(state.restore_time_us(), state.database_time_us()));
  state.set_timeline_id(get_system_random().generate_uint64());
  state.clear_confirmed_gateway_names();
  size_t held_count = 0;
  visit_reports(transaction, "TRUE", [&](std::span<RequestRow> rows) {
    for (RequestRow& row : rows) {
      assume_sent_subject(row);
      held_count += size_t(row.get_hold_cause() < HoldCause::kRestoredSpool);
    }
    reconcile_rows(transaction, RestoreEvent(), rows);
  });
  if (held_count > 0) {
    spdlog::warn("holding {} reports, which a later correction may have withdrawn; see /v1/reports/held", held_count);
  }
}

}  // namespace twinfer::gateway
