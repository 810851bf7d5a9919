#include "gateway/spool/work_exchange.h"

#include <deque>
#include <random>

#include "admission/parameters.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/statistics_store.h"
#include "gateway/spool/usage_counts.h"
#include "gateway/spool/version_binding.h"

namespace twinfer::gateway {
namespace {

// These bound the time for which one transaction keeps its locks.
constexpr size_t kMaxClaimCount = 32;
constexpr size_t kMaxExpiryCount = 32;

void store_outcome(Transaction& transaction, RequestRow& row, const Result<Logits>& outcome,
                   WorkAssignment& assignment) {
  const bool is_stored = end_request(transaction, row, outcome);
  save_row(transaction, row);
  if (Result<RequestRecord> record = convert_request(transaction, row.id, row.stored); is_stored && record.is_ok()) {
    assignment.stored_records.push_back(*std::move(record));
  }
}

void end_leases(Transaction& transaction, const WorkReport& report, WorkAssignment& assignment) {
  std::multimap<std::string, const EndedLease*> leases;
  std::set<std::string> ids;
  for (const EndedLease& ended : report.ended_leases) {
    leases.emplace(*ids.insert(ended.lease->id).first, &ended);
  }
  for (RequestRow& row : lock_rows(transaction, ids)) {
    for (auto [position, end] = leases.equal_range(row.id); position != end; ++position) {
      const auto& [lease, outcome, history, usage, active_version] = *position->second;
      if (!row.pending || !transaction.is_lease_valid(lease, row.pending->lease_token, row.pending->due_us)) {
        continue;
      }
      append_history(row, history);
      if (usage) {
        count_request_usage(transaction, *usage);
      }
      if (outcome) {
        store_outcome(transaction, row, *outcome, assignment);
      } else {
        if (active_version != nullptr && row.stored) {
          bind_version(transaction, row, active_version);
        }
        row.pending->lease_token = row.pending->due_us = 0;
        save_row(transaction, row);
      }
    }
  }
}

// A leased request is left to its holder.
void fail_expired_requests(Transaction& transaction, const WorkReport& report, WorkAssignment& assignment) {
  const uint64_t now_us = transaction.get_clock_us();
  const std::vector<std::string> ids = transaction.query_ids(
      fmt::format("SELECT request_id FROM pending WHERE deadline_us <= ?1 AND due_us <= ?1 AND (?3 = 0 OR number > ?3) "
                  "AND {} ORDER BY deadline_us LIMIT ?2",
                  transaction.get_claim_condition("request_id")),
      {now_us, kMaxExpiryCount, get_last_waiting_number(transaction)});
  assignment.has_more |= ids.size() == kMaxExpiryCount;
  for (RequestRow& row : load_rows(transaction, ids)) {
    // Compared as the query does, since damage may have made a value negative.
    if (!row.pending || std::max(int64_t(row.pending->deadline_us), int64_t(row.pending->due_us)) > int64_t(now_us)) {
      continue;
    }
    if (restart_restored_timeout(transaction, row)) {
      save_row(transaction, row);
      continue;
    }
    auto cause = report.failure_causes.find(row.pending->queue.version_id);
    cause = cause != report.failure_causes.end() ? cause : report.failure_causes.find("");
    store_outcome(
        transaction, row,
        make_error(
            ErrorCode::kDeadlineExceeded, "no result within {:g} s: {}",
            row.stored ? double(row.stored->timeout_us()) / 1e6 : 0,
            cause != report.failure_causes.end() ? cause->second : "earlier requests were still waiting for the pairs"),
        assignment);
  }
}

bool can_be_late(const QueueKey& queue) { return queue.get_priority() != Priority::kBackfill; }

// A request can be claimed if it has the acceptor's token, or is due before this time.
uint64_t get_due_limit_us(const Transaction& transaction, const WorkReport& report) {
  return report.is_draining ? 0 : report.defers_takeover ? 1 : transaction.get_clock_us() + 1;
}

// Until its first lease, a row's due_us is kAcceptorPreference after its acceptance, and after a release it is 0. The
// newest row that this shows to be older than the latency target is late, and so is every row before it.
// Skips only leased rows, whose number the slots bound, and those that were accepted within the latency target.
std::deque<std::string> lock_claimable_ids(Transaction& transaction, const QueueKey& queue, uint64_t min_number,
                                           const WorkReport& report, uint64_t acceptor_token) {
  const auto target = report.latency_targets.find(queue.version_id);
  const uint64_t max_delay_us =
      to_microseconds((target != report.latency_targets.end() ? target->second : admission::kDefaultLatencyTarget) -
                      kAcceptorPreference);
  const uint64_t late_due_us = std::max(transaction.get_clock_us(), max_delay_us) - max_delay_us;
  std::vector<std::string> ids = transaction.query_ids(
      fmt::format(
          "SELECT request_id FROM pending WHERE {0} AND (lease_token = ?5 OR due_us < ?6) AND number {1} "
          "coalesce((SELECT number FROM pending WHERE {0} AND due_us <= ?8 ORDER BY number DESC LIMIT {2}), -1) "
          "AND {3} ORDER BY number LIMIT ?7",
          kQueueCondition, queue.is_late ? "<=" : ">", can_be_late(queue) ? 1 : 0,
          transaction.get_claim_condition("request_id")),
      {queue.priority, queue.version_id, queue.sender, min_number, acceptor_token,
       get_due_limit_us(transaction, report), kMaxClaimCount, late_due_us});
  std::erase_if(ids, [&](const std::string& id) { return report.skipped_ids.contains(id); });
  return {ids.begin(), ids.end()};
}

// Returns the ids in the order of their claims, and adds their queues to `claimed_queues`.
std::vector<std::string> select_claims(Transaction& transaction, const std::vector<Queue>& queues, SlotTable slots,
                                       const WorkReport& report, uint64_t acceptor_token,
                                       std::map<std::string, QueueKey>& claimed_queues) {
  std::vector<QueueKey> candidates;
  std::map<QueueKey, const Queue*> queues_by_key;  // Timely and late together.
  for (const Queue& queue : queues) {
    if (queue.request_count <= slots.get_total_running_count(queue.key) ||
        (report.is_draining && queue.key.get_priority() == Priority::kBackfill)) {
      continue;
    }
    queues_by_key[candidates.emplace_back(queue.key)] = &queue;
    if (can_be_late(queue.key)) {
      candidates.emplace_back(queue.key).is_late = true;
      queues_by_key[candidates.back()] = &queue;
    }
  }
  const uint64_t last_waiting_number = get_last_waiting_number(transaction);
  const uint64_t min_number = last_waiting_number == 0 ? 0 : last_waiting_number + 1;
  std::ranges::shuffle(candidates, std::minstd_rand(uint32_t(transaction.get_clock_us())));
  std::map<QueueKey, std::deque<std::string>> claimable_ids;
  std::vector<std::string> claimed_ids;
  for (std::optional<size_t> index; claimed_ids.size() < kMaxClaimCount && (index = slots.select_queue(candidates));) {
    const QueueKey key = candidates[*index];
    if (const Queue& queue = *queues_by_key.at(key);
        !claimable_ids.contains(key) && queue.request_count > slots.get_total_running_count(key)) {
      claimable_ids[key] =
          lock_claimable_ids(transaction, key, std::max(queue.min_number, min_number), report, acceptor_token);
    }
    std::deque<std::string>& ids = claimable_ids[key];
    if (ids.empty()) {
      candidates.erase(candidates.begin() + ptrdiff_t(*index));
      continue;
    }
    // Another transaction's commit between two queries can move a request from timely to late.
    if (claimed_queues.emplace(ids.front(), key).second) {
      claimed_ids.push_back(ids.front());
      slots.occupy_slot(key);
    }
    ids.pop_front();
  }
  return claimed_ids;
}

// A running request has its input and a share of it, and later both shares of its output and its 64-bit logits.
int64_t estimate_running_bytes(const model::Manifest& manifest) {
  return int64_t(sizeof(uint32_t) * (2 * model::get_input_shape(manifest).get_element_count() +
                                     4 * model::get_output_element_count(manifest.program)));
}

void claim_requests(Transaction& transaction, const std::vector<Queue>& queues, const WorkReport& report,
                    uint64_t acceptor_token, WorkAssignment& assignment) {
  std::map<std::string, QueueKey> claimed_queues;
  SlotTable slots = report.slots.value();
  for (const auto& version : assignment.pending_versions) {
    slots.set_request_bytes(version->id.to_bytes(), estimate_running_bytes(version->manifest));
  }
  std::vector<std::string> ids =
      select_claims(transaction, queues, std::move(slots), report, acceptor_token, claimed_queues);
  assignment.has_more |= ids.size() == kMaxClaimCount;
  std::vector<RequestRow> rows = load_rows(transaction, ids);
  // The query may have read a row before another transaction's commit.
  std::erase_if(rows, [&](const RequestRow& row) {
    return !row.pending || (row.pending->lease_token != acceptor_token &&
                            int64_t(row.pending->due_us) >= int64_t(get_due_limit_us(transaction, report)));
  });
  ids.resize(rows.size());
  std::ranges::transform(rows, ids.begin(), &RequestRow::id);
  std::vector<std::optional<std::string>> inputs = load_inputs(transaction, ids);
  for (size_t index = 0; index < rows.size(); ++index) {
    RequestRow& row = rows[index];
    Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
    std::optional<std::string>& input = inputs[index];
    if (!record.is_ok() || record->state != RequestState::kPending || !input) {
      store_outcome(transaction, row, Error{ErrorCode::kDataLoss, "the stored input is damaged; submit the scan again"},
                    assignment);
      assignment.has_more = true;  // The counts lack this failure.
      continue;
    }
    restart_restored_timeout(transaction, row);
    PendingColumns& pending = row.pending.value();
    const uint64_t remaining_us =
        std::min(pending.deadline_us - std::min(pending.deadline_us, transaction.get_clock_us()),
                 to_microseconds(record->timeout));
    const WallTime now(WallTime::duration(transaction.get_state().database_time_us()));
    const Duration age = std::max(now, record->acceptance_time) - record->acceptance_time;
    const Lease lease = transaction.create_lease("pending", row.id);
    pending.lease_token = lease->token;
    pending.due_us = transaction.get_lease_end_us();
    save_row(transaction, row);
    assignment.requests.push_back({lease, claimed_queues.at(row.id), *std::move(record), *std::move(input),
                                   std::chrono::microseconds(remaining_us), age});
  }
}

// Both lists are of requests that this gateway knows to be pending, so the table `pending` answers for most.
void poll_requests(Transaction& transaction, const WorkReport& report, WorkAssignment& assignment) {
  std::map<RequestId, SqlRows> priorities;
  for (const RequestId& id : report.watched_ids) {
    priorities.try_emplace(id);
  }
  for (const auto& [id, priority] : report.running_requests) {
    priorities.try_emplace(id);
  }
  for (auto& [id, rows] : priorities) {
    transaction.send_query(rows, "SELECT priority FROM pending WHERE request_id = ?1", {id.bytes});
  }
  if (!priorities.empty()) {
    transaction.receive_rows();
  }
  for (const auto& [id, priority] : report.running_requests) {
    if (priorities[id].empty() || priorities[id][0][0].integer != uint64_t(priority)) {
      assignment.raised_ids.push_back(id);
    }
  }
  std::vector<std::string> ended_ids;
  std::map<std::string, EndedRequest> ended_requests;
  for (const RequestId& id : report.watched_ids) {
    if (priorities[id].empty()) {
      ended_requests.emplace(ended_ids.emplace_back(id.to_bytes()),
                             EndedRequest{id, make_error(ErrorCode::kNotFound, "request {} is erased", id.to_hex())});
    }
  }
  for (const RequestRow& row : load_rows(transaction, ended_ids)) {
    ended_requests.at(row.id).record = convert_request(transaction, row.id, row.stored);
  }
  for (auto& [id, request] : ended_requests) {
    if (!request.record.is_ok() || request.record->state != RequestState::kPending) {
      assignment.ended_requests.push_back(std::move(request));
    }
  }
}

}  // namespace

WorkAssignment exchange_work(Transaction& transaction, const WorkReport& report, uint64_t acceptor_token) {
  WorkAssignment assignment;
  end_leases(transaction, report, assignment);
  for (const wire::StoredUsageCounter& usage : report.canary_usage) {
    count_canary_usage(transaction, usage);
  }
  fail_expired_requests(transaction, report, assignment);
  poll_requests(transaction, report, assignment);
  const std::vector<Queue> queues = list_queues(transaction);
  std::set<std::string> version_ids;
  for (const Queue& queue : queues) {
    assignment.pending_counts[size_t(queue.key.get_priority())] += queue.request_count;
    if (auto version = version_ids.insert(queue.key.version_id).second ? transaction.read_version(queue.key.version_id)
                                                                       : nullptr) {
      assignment.pending_versions.push_back(std::move(version));
    }
  }
  if (report.slots) {
    claim_requests(transaction, queues, report, acceptor_token, assignment);
  }
  store_outcome_counts(transaction, assignment.stored_records);
  assignment.has_undelivered_reports = transaction.get_state().undelivered_count() > 0;
  return assignment;
}

}  // namespace twinfer::gateway
