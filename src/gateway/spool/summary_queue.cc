#include "gateway/spool/summary_queue.h"

#include "gateway/core/image_identifiers.h"
#include "gateway/rendering/report.h"
#include "gateway/spool/exclusion_table.h"
#include "gateway/spool/identifier_index.h"
#include "gateway/spool/request_changes.h"

namespace twinfer::gateway {
namespace {

std::set<std::string> list_covered_ids(const StudySummary& summary) {
  std::set<std::string> ids;
  for (const SummarizedRequest& request : summary.requests) {
    ids.insert(request.record.id.to_bytes());
  }
  return ids;
}

// Returns the time of its acceptance if the summary has to mention the request, and otherwise 0.
int64_t add_study_request(Transaction& transaction, const LeasedReport& report, const RequestRow& row,
                          StudyState& state) {
  const wire::SpooledRequest& stored = row.stored.value();
  const wire::Delivery* delivery = find_delivery(stored, report.destination);
  if (delivery == nullptr || stored.series_key() != report.record.series_key) {
    return 0;
  }
  if (!delivery->summary_references().empty()) {
    state.summary.predecessor_references.insert(*delivery->summary_references().rbegin());
  }
  state.is_being_sent |= row.id != report.lease->id && is_being_sent(transaction, row, report.destination);
  if (!stored.superseding_id().empty() || stored.is_withdrawn()) {
    return 0;
  }
  Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
  if (!record.is_ok() || row.get_hold_cause() || delivery->outcome() == wire::REPORT_OUTCOME_DROPPED) {
    ++state.summary.omitted_count;
  } else if (record->state == RequestState::kPending) {
    state.has_pending_request = true;
  } else {
    state.summary.requests.push_back({*std::move(record), row.get_image(), row.delivery_context.value_or("")});
  }
  return stored.acceptance_time_us();
}

StudyState load_study_state(Transaction& transaction, const LeasedReport& report) {
  const std::vector<std::string> ids =
      list_indexed_ids(transaction, IdentifierKind::kStudyInstanceUid, report.study_uid);
  StudyState state;
  int64_t arrival_time_us = 0;
  std::set<std::string> listed_uids;
  for (const RequestRow& row : load_rows(transaction, ids)) {
    if (const int64_t time_us = row.stored ? add_study_request(transaction, report, row, state) : 0; time_us != 0) {
      arrival_time_us = std::max(arrival_time_us, time_us);
      listed_uids.insert(row.get_image().sop_instance_uid());
      state.fingerprint += fmt::format("{}{:d}{:d}", row.id, row.has_ended, row.get_hold_cause().has_value());
    }
  }
  const std::string& model_name = report.record.version->manifest.name;
  for (const std::optional<wire::Exclusion>& exclusion : load_exclusions(transaction, ids)) {
    if (!exclusion || exclusion->model_name() != model_name ||
        compute_series_key(exclusion->identifiers(), model_name) != report.record.series_key) {
      continue;
    }
    arrival_time_us = std::max(arrival_time_us, exclusion->time_us());
    for (const std::string& uid : list_excluded_uids(*exclusion)) {
      if (listed_uids.insert(uid).second) {
        state.summary.excluded_images.push_back({uid, exclusion->cause()});
        state.fingerprint += uid;
      }
    }
  }
  for (const std::string& reference : state.summary.predecessor_references) {
    state.fingerprint += reference;
  }
  // A step back of the database's clock must not delay the summary.
  state.quiet_time =
      std::chrono::abs(std::chrono::microseconds(transaction.get_state().database_time_us() - arrival_time_us));
  return state;
}

}  // namespace

Result<StudyState> read_study_state(SpoolDatabase& database, const LeasedReport& report) {
  return database.run_read(
      [&](Transaction& transaction) -> Result<StudyState> { return load_study_state(transaction, report); });
}

Result<bool> start_summary(SpoolDatabase& database, const LeasedReport& report, const StudyState& state,
                           const StudySummary& summary, const std::string& reference) {
  return database.run_concurrent(
      {report.destination + report.study_uid}, [&](Transaction& transaction) -> Result<bool> {
        std::vector<RequestRow> rows = lock_rows(transaction, list_covered_ids(summary));
        const auto own_row = std::ranges::find(rows, report.lease->id, &RequestRow::id);
        if (own_row == rows.end() || !own_row->reports.contains(report.destination)) {
          return false;
        }
        const ReportColumns& columns = own_row->reports.at(report.destination);
        const StudyState current = load_study_state(transaction, report);
        if (!transaction.is_lease_valid(report.lease, columns.lease_token, columns.due_us) || current.is_being_sent ||
            current.fingerprint != state.fingerprint) {
          return false;
        }
        for (RequestRow& row : rows) {  // The fingerprint shows that each has its record and its delivery.
          wire::Delivery& delivery = *find_delivery(row.stored.value(), report.destination);
          if (std::ranges::count(delivery.summary_references(), reference) == 0) {
            delivery.add_summary_references(reference);
          }
          delivery.set_start_token(report.lease->token);
          delivery.clear_deferral_count();
          if (const Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
              record.is_ok() && row.delivery_context) {  // Marks the request as sent.
            row.stored->set_report_reference(get_report_reference(*record, *row.delivery_context));
          }
          save_row(transaction, row);
        }
        return true;
      });
}

Status end_covered_reports(SpoolDatabase& database, const LeasedReport& report, const StudySummary& summary) {
  std::set<std::string> ids = list_covered_ids(summary);
  ids.erase(report.lease->id);
  return ids.empty() ? Status() : database.run_concurrent({}, [&](Transaction& transaction) {
    for (RequestRow& row : lock_rows(transaction, ids)) {
      if (row.reports.contains(report.destination) && row.get_report_state() == ReportState::kQueued) {
        end_delivery(transaction, row, report.destination, ReportState::kDelivered);
        save_row(transaction, row);
      }
    }
    return Status();
  });
}

}  // namespace twinfer::gateway
