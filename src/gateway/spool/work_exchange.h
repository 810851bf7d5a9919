// The dispatcher's one transaction: it stores outcomes, returns and claims leases, and learns what has ended.
#pragma once

#include "fleet.pb.h"
#include "gateway/spool/request_changes.h"
#include "gateway/spool/slot_table.h"

namespace twinfer::gateway {

struct EndedLease {
  Lease lease;                            // The other fields are discarded unless it is valid.
  std::optional<Result<Logits>> outcome;  // Absent: the request returns to its queue.
  wire::EvaluationHistory history;
  std::optional<wire::StoredUsageCounter> usage;              // Of a result.
  std::shared_ptr<const model::ModelVersion> active_version;  // Binds an unbound request.
};

struct WorkReport {
  std::vector<EndedLease> ended_leases;
  std::vector<wire::StoredUsageCounter> canary_usage;
  // Absent: claims nothing.
  std::optional<SlotTable> slots;
  // Claims only the urgent and live requests that this gateway has accepted and that no gateway has claimed before.
  bool is_draining = false;
  // Leaves the expired leases of other gateways to them, since they too may have been unable to commit.
  bool defers_takeover = false;
  std::set<std::string> skipped_ids;  // Of requests that are left to the other gateways.
  // For the message of a timeout. By version id, with the empty id for any other version.
  std::map<std::string, std::string> failure_causes;
  std::map<std::string, Duration> latency_targets;  // By version id. At least the default, which applies to the others.
  // Each entry of these two costs a query, so only a periodic report has them.
  std::vector<RequestId> watched_ids;
  std::vector<std::pair<RequestId, Priority>> running_requests;  // With the priority of the claim.
};

struct LeasedRequest {
  Lease lease;
  QueueKey queue;
  RequestRecord record;
  std::string encoded_input;
  Duration remaining_time{};
  Duration age{};  // Since the acceptance, by the database's clock.
};

struct EndedRequest {
  RequestId id;
  Result<RequestRecord> record;
};

struct WorkAssignment {
  std::vector<LeasedRequest> requests;
  std::vector<RequestRecord> stored_records;  // The outcomes that this transaction has stored.
  std::vector<EndedRequest> ended_requests;   // The watched ones that any gateway has ended or erased.
  std::vector<RequestId> raised_ids;          // The running requests that a resend has raised, or that have ended.
  bool has_more = false;                      // Another exchange is due at once.
  // Of all gateways.
  ByPriority<size_t> pending_counts{};
  std::vector<std::shared_ptr<const model::ModelVersion>> pending_versions;
  bool has_undelivered_reports = false;
};

WorkAssignment exchange_work(Transaction& transaction, const WorkReport& report, uint64_t acceptor_token);

}  // namespace twinfer::gateway
