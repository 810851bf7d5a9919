#include "gateway/spool/recheck_schedule.h"

#include "gateway/spool/document_store.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;
using RecheckCursor = wire::RecheckSchedule::Cursor;

constexpr std::string_view kScheduleKind = "recheck schedule";
constexpr uint64_t kRecheckBatchSize = 32;
constexpr int kAllRequestsPassIndex = 3;

enum class PassKind : uint8_t { kAge, kAllRequests, kSentReports, kMisfiled, kUnchecked, kResent };

struct RecheckPass {
  PassKind kind = PassKind::kAge;
  int64_t duration_us = 0;  // The age, or a sweep's period.
};

// The order is that of the stored cursors.
std::vector<RecheckPass> list_passes(Duration interval) {
  using enum PassKind;
  const auto limit_period = [&](Duration period) { return int64_t(to_microseconds(std::min(period, interval))); };
  return {{kAge, 0},
          {kAge, 10min / 1us},
          {kAge, 1h / 1us},
          {kAllRequests, limit_period(interval)},
          {kSentReports, limit_period(1h)},
          {kMisfiled, limit_period(5min)},
          {kUnchecked, limit_period(5min)},
          {kResent, limit_period(5min)}};
}

wire::RecheckSchedule load_schedule(Transaction& transaction) {
  wire::RecheckSchedule schedule;
  const bool is_valid =
      schedule.ParseFromString(DocumentStore::load_document(transaction, kScheduleKind, "").value_or("")) &&
      schedule.spool_id() == transaction.get_state().spool_id() &&
      schedule.timeline_id() == transaction.get_state().timeline_id();
  return is_valid ? schedule : wire::RecheckSchedule();
}

void store_schedule(Transaction& transaction, const wire::RecheckSchedule& schedule) {
  DocumentStore::store_document(transaction, kScheduleKind, "", schedule.SerializeAsString());
}

wire::RecheckSchedule create_schedule(Transaction& transaction, std::span<const RecheckPass> passes) {
  wire::RecheckSchedule schedule;
  schedule.set_spool_id(transaction.get_state().spool_id());
  schedule.set_timeline_id(transaction.get_state().timeline_id());
  schedule.set_start_clock_us(int64_t(transaction.get_stable_clock_us()));
  for (const RecheckPass& pass : passes) {
    schedule.add_cursors()->set_clock_us(schedule.start_clock_us() - pass.duration_us);
  }
  return schedule;
}

// Selects the ids that follow `cursor`, and in an age pass their `retention_start_us`.
void send_pass_query(Transaction& transaction, const RecheckPass& pass, const RecheckCursor& cursor, SqlRows& rows) {
  const std::string after_id = std::max(cursor.request_id(), std::string(1, '\0'));
  if (pass.kind == PassKind::kAge) {
    // A later transaction may have the stable clock, so the upper bound is strict. Negative times are bound as such.
    transaction.send_query(
        rows,
        "SELECT id, retention_start_us FROM requests WHERE retention_start_us >= ?1 AND retention_start_us < ?2 "
        "AND (retention_start_us > ?1 OR id > ?3) ORDER BY retention_start_us, id LIMIT ?4",
        {uint64_t(cursor.clock_us()), transaction.get_stable_clock_us() - pass.duration_us, after_id,
         kRecheckBatchSize});
  } else if (pass.kind == PassKind::kAllRequests) {
    transaction.send_query(rows, "SELECT id FROM requests WHERE id > ?1 ORDER BY id LIMIT ?2",
                           {after_id, kRecheckBatchSize});
  } else if (pass.kind == PassKind::kSentReports) {
    transaction.send_query(rows,
                           "SELECT DISTINCT request_id FROM reports WHERE request_id > ?1 ORDER BY request_id LIMIT ?2",
                           {after_id, kRecheckBatchSize});
  } else {
    const RecheckMark mark = pass.kind == PassKind::kMisfiled    ? RecheckMark::kMisfiled
                             : pass.kind == PassKind::kUnchecked ? RecheckMark::kUnchecked
                                                                 : RecheckMark::kReportCheckDue;
    transaction.send_query(rows, "SELECT id FROM identifiers WHERE digest = ?1 AND id > ?2 ORDER BY id LIMIT ?3",
                           {compute_mark_digest(transaction, mark), after_id, kRecheckBatchSize});
  }
}

RecheckCursor advance_cursor(const RecheckPass& pass, RecheckCursor cursor, const SqlRow& row) {
  cursor.set_request_id(row[0].bytes);
  if (pass.kind == PassKind::kAge) {
    cursor.set_clock_us(int64_t(row[1].integer));
  }
  return cursor;
}

// Of the request at `cursor`. In a sweep, the id's first bytes are its fraction of the period.
int64_t get_due_time_us(const RecheckPass& pass, const RecheckCursor& cursor) {
  double fraction = 1;
  if (pass.kind != PassKind::kAge) {
    fraction = 0;
    for (size_t index = std::min<size_t>(cursor.request_id().size(), 4); index > 0; --index) {
      fraction = (fraction + uint8_t(cursor.request_id()[index - 1])) / 256;
    }
  }
  return cursor.clock_us() + int64_t(fraction * double(pass.duration_us));
}

void load_entries(Transaction& transaction, const RecheckPass& pass, std::vector<RecheckBatch::Entry>& entries) {
  std::vector<std::string> ids;
  std::ranges::transform(entries, std::back_inserter(ids), [](const auto& entry) { return entry.cursor.request_id(); });
  for (RecheckedRequest& request : load_rechecked_requests(transaction, ids)) {
    // The sweep of all requests covers a report that a restore has reset without any evidence.
    if (pass.kind != PassKind::kSentReports || !request.stored.report_reference().empty()) {
      const auto index = size_t(std::ranges::find(ids, request.id.to_bytes()) - ids.begin());
      entries[index].request = std::move(request);
    }
  }
}

}  // namespace

Result<RecheckBatch> RecheckSchedule::claim_batch() {
  const std::vector<RecheckPass> passes = list_passes(interval_);
  return database_.run_concurrent({std::string(kScheduleKind)}, [&](Transaction& transaction) -> Result<RecheckBatch> {
    const auto now_us = int64_t(transaction.get_clock_us());
    wire::RecheckSchedule schedule = load_schedule(transaction);
    const std::string loaded_schedule = schedule.SerializeAsString();
    // The clock is behind the first cursor only after the spool's state was damaged.
    if (size_t(schedule.cursors_size()) != passes.size() || schedule.cursors(0).clock_us() > now_us) {
      schedule = create_schedule(transaction, passes);
    }
    std::vector<SqlRows> rows(passes.size());
    for (size_t index = 0; index < passes.size(); ++index) {
      send_pass_query(transaction, passes[index], schedule.cursors(int(index)), rows[index]);
    }
    transaction.receive_rows();

    RecheckBatch batch;
    const bool is_available = schedule.lease_holder() == gateway_name_ || schedule.lease_end_us() <= now_us;
    for (size_t offset = 0; offset < passes.size(); ++offset) {
      const size_t index = (schedule.next_pass_index() + offset) % passes.size();
      const RecheckPass& pass = passes[index];
      RecheckCursor& cursor = *schedule.mutable_cursors(int(index));
      if (pass.kind != PassKind::kAge && rows[index].empty() && now_us >= cursor.clock_us() + pass.duration_us) {
        if (pass.kind == PassKind::kAllRequests) {
          schedule.set_completed_cycle_us(cursor.clock_us());
        }
        cursor.Clear();
        cursor.set_clock_us(now_us);
      }
      const bool is_selected = is_available && batch.entries.empty();
      for (const SqlRow& row : rows[index]) {
        RecheckCursor next_cursor = advance_cursor(pass, cursor, row);
        const int64_t lag_us = now_us - std::max(get_due_time_us(pass, next_cursor), schedule.start_clock_us());
        batch.lag = std::max<Duration>(batch.lag, std::chrono::microseconds(lag_us));
        if (is_selected && lag_us >= 0) {
          batch.entries.push_back({std::move(next_cursor)});
          batch.pass_index = index;
        }
      }
    }
    if (!batch.entries.empty()) {
      batch.start_cursor = schedule.cursors(int(batch.pass_index));
      load_entries(transaction, passes[batch.pass_index], batch.entries);
      schedule.set_next_pass_index(uint32_t(batch.pass_index + 1));
      schedule.set_lease_holder(gateway_name_);
      schedule.set_lease_end_us(now_us + int64_t(to_microseconds(kLeaseTimeout)));
    }
    if (schedule.SerializeAsString() != loaded_schedule) {
      store_schedule(transaction, schedule);
    }
    return batch;
  });
}

Status RecheckSchedule::finish_batch(const RecheckBatch& batch, size_t entry_count) {
  return database_.run_concurrent({std::string(kScheduleKind)}, [&](Transaction& transaction) {
    wire::RecheckSchedule schedule = load_schedule(transaction);
    if (batch.pass_index >= size_t(schedule.cursors_size())) {
      return Status();
    }
    RecheckCursor& cursor = *schedule.mutable_cursors(int(batch.pass_index));
    if (entry_count > 0 && cursor.SerializeAsString() == batch.start_cursor.SerializeAsString()) {
      cursor = batch.entries[entry_count - 1].cursor;
    }
    if (schedule.lease_holder() == gateway_name_) {
      schedule.clear_lease_end_us();
    }
    store_schedule(transaction, schedule);
    return Status();
  });
}

Result<std::optional<Duration>> RecheckSchedule::read_max_recheck_age() {
  return database_.run_read([&](Transaction& transaction) -> Result<std::optional<Duration>> {
    const wire::RecheckSchedule schedule = load_schedule(transaction);
    if (!schedule.has_completed_cycle_us() || schedule.cursors_size() <= kAllRequestsPassIndex) {
      return std::optional<Duration>();
    }
    // The current cycle has covered the ids up to the cursor. The completed one has covered each later id, and not
    // before that was due.
    RecheckCursor cursor = schedule.cursors(kAllRequestsPassIndex);
    const int64_t current_cycle_us = cursor.clock_us();
    cursor.set_clock_us(schedule.completed_cycle_us());
    const int64_t due_time_us = get_due_time_us(list_passes(interval_)[kAllRequestsPassIndex], cursor);
    const int64_t oldest_recheck_us = std::min(current_cycle_us, std::max(due_time_us, schedule.start_clock_us()));
    return std::optional<Duration>(std::chrono::microseconds(int64_t(transaction.get_clock_us()) - oldest_recheck_us));
  });
}

}  // namespace twinfer::gateway
