#include "gateway/spool/work_exchange.h"

#include <deque>
#include <random>

#include "admission/parameters.h"

namespace twinfer::gateway {
namespace {

// These bound the time for which one transaction delays the others.
constexpr size_t kMaxClaimCount = 32;
constexpr size_t kMaxExpiryCount = 32;
constexpr size_t kMaxEndedCount = 256;

void store_outcomes(Transaction& transaction, std::span<const Outcome> outcomes, WorkAssignment& assignment) {
  std::ranges::move(end_requests(transaction, outcomes), std::back_inserter(assignment.stored_records));
}

// `rows` have the id, version id and record of each request.
void fail_expired_requests(Transaction& transaction, const SqlRows& rows, const WorkReport& report,
                           WorkAssignment& assignment) {
  std::vector<Outcome> outcomes;
  for (const SqlRow& row : rows) {
    const Result<wire::SpooledRequest> stored = open_request(transaction, row[0].bytes, row[2].bytes);
    auto cause = report.failure_causes.find(row[1].bytes);
    cause = cause != report.failure_causes.end() ? cause : report.failure_causes.find("");
    outcomes.push_back({row[0].bytes, make_error(ErrorCode::kDeadlineExceeded, "no result within {:g} s: {}",
                                                 stored.is_ok() ? double(stored->timeout_us()) / 1e6 : 0,
                                                 cause != report.failure_causes.end()
                                                     ? cause->second
                                                     : "earlier requests were still waiting for the pairs")});
  }
  store_outcomes(transaction, outcomes, assignment);
}

bool can_be_late(const QueueKey& queue) { return queue.get_priority() != Priority::kBackfill; }

// Until its first lease, a row's due_us is kAcceptorPreference after its acceptance, and after a release it is 0. The
// newest row that this shows to be older than the latency target is late, and so is every row before it.
// Skips only leased rows, whose number the slots bound, and those that were accepted within the latency target.
std::deque<SqlRow> list_claimable_rows(Transaction& transaction, const QueueKey& queue, const WorkReport& report,
                                       uint64_t acceptor_token) {
  const uint64_t now_us = transaction.get_clock_us();
  const uint64_t max_delay_us = to_microseconds(admission::kDefaultLatencyTarget - kAcceptorPreference);
  const uint64_t late_due_us = std::max(now_us, max_delay_us) - max_delay_us;
  const uint64_t due_limit_us = report.defers_takeover ? 1 : now_us + 1;
  SqlRows rows = transaction.query_rows(
      fmt::format("SELECT request_id, deadline_us FROM pending WHERE {0} AND (lease_token = ?4 OR due_us < ?5) AND "
                  "number {1} coalesce((SELECT number FROM pending WHERE {0} AND due_us <= ?7 ORDER BY number DESC "
                  "LIMIT {2}), -1) ORDER BY number LIMIT ?6",
                  "priority = ?1 AND version_id = ?2 AND sender = ?3", queue.is_late ? "<=" : ">",
                  can_be_late(queue) ? 1 : 0),
      {queue.priority, queue.version_id, queue.sender, acceptor_token, report.is_draining ? 0 : due_limit_us,
       kMaxClaimCount, late_due_us});
  std::erase_if(rows, [&](const SqlRow& row) { return report.skipped_ids.contains(row[0].bytes); });
  return {rows.begin(), rows.end()};
}

struct Claim {
  QueueKey queue;
  std::string id;
  uint64_t deadline_us = 0;
  SqlRows rows;  // The record and the input.
};

void lease_requests(Transaction& transaction, std::vector<Claim> claims, WorkAssignment& assignment) {
  for (Claim& claim : claims) {
    transaction.send_query(
        claim.rows, "SELECT record, input FROM requests JOIN inputs ON request_id = id WHERE id = ?1", {claim.id});
  }
  if (!claims.empty()) {
    transaction.receive_rows();
  }
  std::vector<Outcome> failures;
  for (auto& [queue, id, deadline_us, rows] : claims) {
    const SqlRow row = rows.empty() ? SqlRow(2) : std::move(rows[0]);
    Result<RequestRecord> record = convert_request(transaction, id, open_request(transaction, id, row[0].bytes));
    std::optional<std::string> input = transaction.get_key().open_value("inputs", id, row[1].bytes);
    if (!record.is_ok() || record->state != RequestState::kPending || !input) {
      failures.push_back({id, Error{ErrorCode::kDataLoss, "the stored input is damaged; submit the scan again"}});
      continue;
    }
    const uint64_t remaining_us =
        std::min(deadline_us - std::min(deadline_us, transaction.get_clock_us()), to_microseconds(record->timeout));
    const WallTime now(WallTime::duration(transaction.get_state().database_time_us()));
    const Duration age = std::max(now, record->acceptance_time) - record->acceptance_time;
    assignment.requests.push_back({transaction.acquire_lease("pending", id), queue, *std::move(record),
                                   *std::move(input), std::chrono::microseconds(remaining_us), age});
  }
  store_outcomes(transaction, failures, assignment);
}

std::vector<Claim> select_claims(Transaction& transaction, const std::vector<Queue>& queues, SlotTable slots,
                                 const WorkReport& report, uint64_t acceptor_token) {
  std::vector<QueueKey> candidates;
  std::map<QueueKey, uint64_t> request_counts;  // Timely and late together.
  for (const Queue& queue : queues) {
    if (queue.request_count <= slots.get_total_running_count(queue.key) ||
        (report.is_draining && queue.key.get_priority() == Priority::kBackfill)) {
      continue;
    }
    request_counts[candidates.emplace_back(queue.key)] = queue.request_count;
    if (can_be_late(queue.key)) {
      candidates.emplace_back(queue.key).is_late = true;
      request_counts[candidates.back()] = queue.request_count;
    }
  }
  std::ranges::shuffle(candidates, std::minstd_rand(uint32_t(transaction.get_clock_us())));
  std::map<QueueKey, std::deque<SqlRow>> claimable_rows;
  std::vector<Claim> claims;
  for (std::optional<size_t> index; claims.size() < kMaxClaimCount && (index = slots.select_queue(candidates));) {
    const QueueKey queue = candidates[*index];
    if (!claimable_rows.contains(queue) && request_counts.at(queue) > slots.get_total_running_count(queue)) {
      claimable_rows[queue] = list_claimable_rows(transaction, queue, report, acceptor_token);
    }
    std::deque<SqlRow>& rows = claimable_rows[queue];
    if (rows.empty()) {
      candidates.erase(candidates.begin() + ptrdiff_t(*index));
      continue;
    }
    claims.push_back({queue, rows.front()[0].bytes, rows.front()[1].integer});
    slots.occupy_slot(queue);
    rows.pop_front();
  }
  return claims;
}

// `rows` have the id, record and end number of each request.
void add_ended_requests(Transaction& transaction, const SqlRows& rows, WorkAssignment& assignment) {
  for (const SqlRow& row : rows) {
    if (const Result<RequestId> id = RequestId::parse_bytes(row[0].bytes); id.is_ok()) {
      assignment.ended_requests.push_back(
          {*id, convert_request(transaction, row[0].bytes, open_request(transaction, row[0].bytes, row[1].bytes))});
    }
  }
  if (rows.size() == kMaxEndedCount) {
    assignment.event_count = rows.back()[2].integer;
    assignment.has_more = true;
  }
}

void add_raised_requests(Transaction& transaction, const WorkReport& report, WorkAssignment& assignment) {
  assignment.priority_raise_count = transaction.get_state().priority_raise_count();
  if (assignment.priority_raise_count == report.priority_raise_count || report.running_requests.empty()) {
    return;
  }
  std::map<RequestId, SqlRows> matches;
  for (const auto& [id, priority] : report.running_requests) {
    transaction.send_query(matches[id], "SELECT 1 FROM pending WHERE request_id = ?1 AND priority <> ?2",
                           {id.bytes, uint64_t(priority)});
  }
  transaction.receive_rows();
  for (const auto& [id, rows] : matches) {
    if (!rows.empty()) {
      assignment.raised_ids.push_back(id);
    }
  }
}

}  // namespace

WorkAssignment exchange_work(Transaction& transaction, const WorkReport& report, uint64_t acceptor_token) {
  WorkAssignment assignment;
  store_outcomes(transaction, report.outcomes, assignment);
  for (const auto& [lease, history] : report.released_leases) {
    release_request(transaction, lease, history);
  }
  add_raised_requests(transaction, report, assignment);
  // A leased request is left to its holder.
  SqlRows expired_rows;
  transaction.send_query(
      expired_rows,
      "SELECT request_id, version_id, (SELECT record FROM requests WHERE id = request_id) FROM pending "
      "WHERE deadline_us <= ?1 AND due_us <= ?1 ORDER BY deadline_us LIMIT ?2",
      {transaction.get_clock_us(), kMaxExpiryCount});
  SqlRows ended_rows;
  assignment.event_count = transaction.get_state().event_count();
  transaction.send_query(ended_rows,
                         "SELECT id, record, end_number FROM requests WHERE end_number > ?1 AND end_number <= ?2 ORDER "
                         "BY end_number LIMIT ?3",
                         {report.event_count.value_or(assignment.event_count), assignment.event_count, kMaxEndedCount});
  const std::vector<Queue> queues = list_queues(transaction);  // Also receives the two others.
  const size_t reported_count = assignment.stored_records.size();
  add_ended_requests(transaction, ended_rows, assignment);
  fail_expired_requests(transaction, expired_rows, report, assignment);
  std::set<std::string> version_ids;
  for (const Queue& queue : queues) {
    assignment.pending_counts[size_t(queue.key.get_priority())] += queue.request_count;
    if (auto version = version_ids.insert(queue.key.version_id).second ? transaction.read_version(queue.key.version_id)
                                                                       : nullptr) {
      assignment.pending_versions.push_back(std::move(version));
    }
  }
  if (report.slots) {
    std::vector<Claim> claims = select_claims(transaction, queues, *report.slots, report, acceptor_token);
    assignment.has_more |= claims.size() == kMaxClaimCount;
    lease_requests(transaction, std::move(claims), assignment);
  }
  // `ended_requests` and the counts lack the failures that were stored after they were read.
  assignment.has_more |= assignment.stored_records.size() > reported_count;
  assignment.erasure_number = transaction.get_state().erasure_number();
  assignment.has_undelivered_reports = transaction.get_state().undelivered_count() > 0;
  return assignment;
}

}  // namespace twinfer::gateway
