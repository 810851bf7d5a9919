// The rows of one request, in the tables requests, pending, queues and inputs.
//
// A request's encrypted record is authoritative. The other columns only find it, so a damaged column can hide a
// request or fail it, but cannot change its result.
#pragma once

#include "gateway/spool/report_queue.h"

namespace twinfer::gateway {

// What a request counts against the spool's limit besides its record: its other columns and index entries.
inline constexpr int64_t kRowOverheadBytes = 320;

// The pending requests of one priority, version and sender wait in one queue, in the order of their acceptance.
struct QueueKey {
  uint64_t priority = 0;
  std::string version_id;
  std::string sender;  // A keyed digest.
  // Not stored. For slots, the requests that are older than the latency target are a queue of their own.
  bool is_late = false;

  Priority get_priority() const { return Priority(std::min<uint64_t>(priority, kPriorities.size() - 1)); }
  auto operator<=>(const QueueKey&) const = default;
};

struct Queue {
  QueueKey key;
  uint64_t request_count = 0;  // Including leased ones.
  uint64_t byte_count = 0;
};

// Everything that the spool holds about a request.
struct RequestContents {
  std::string id;
  wire::SpooledRequest stored;
  std::shared_ptr<const model::ModelVersion> version;  // Null if its description is damaged.
  std::string encoded_input;                           // While the request is pending.
  std::string delivery_context;                        // While its report is undelivered.
  std::string preview;                                 // Likewise, if the report has an overlay.
  std::optional<HoldCause> hold_cause;
};

using Logits = std::vector<int64_t>;  // Empty for a result that is out of range.

// The accepting gateway hears of its own outcomes without polling, so it gets the first chance.
inline constexpr Duration kAcceptorPreference = std::chrono::seconds(1);

// For kAcceptorPreference, only the gateway with `acceptor_token` can claim a pending request. 0 stands for any
// gateway.
void insert_request(Transaction& transaction, const RequestContents& contents, uint64_t acceptor_token);
// In place of a request whose record is lost, so that its id gets an error that names the damage.
void insert_lost_request(Transaction& transaction, const std::string& id);
bool is_lost_record(const SpoolKey& key, const std::string& id, std::string_view sealed);
// `previous_size` is the ByteSizeLong() of `stored` before its changes.
void update_request(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored,
                    size_t previous_size);
// Moves a pending request, or its undelivered report, to the higher `priority`. `timeout` counts from now.
void raise_priority(Transaction& transaction, const std::string& id, Priority priority, Duration timeout);
struct Outcome {
  std::string request_id;
  Result<Logits> result;
  Lease lease;                      // If not null, the outcome is discarded unless this is valid.
  wire::EvaluationHistory history;  // Of this lease.
};
// Deletes the inputs, and stores each outcome unless its request has one. Returns the records of those stored.
std::vector<RequestRecord> end_requests(Transaction& transaction, std::span<const Outcome> outcomes);
// Returns a request without an outcome to its queue, and adds the history of `lease` to its own.
void release_request(Transaction& transaction, const Lease& lease, const wire::EvaluationHistory& history);
// Lets an ended request expire. Its record must get the same time.
void start_retention(Transaction& transaction, const std::string& id);
uint64_t get_retention_start_us(const Transaction& transaction);
// Returns only requests whose records confirm the expiry, and repairs the column retention_start_us of the others.
// Requires a clock above `retention_us`.
std::vector<std::string> list_expired_requests(Transaction& transaction, uint64_t retention_us, uint64_t max_count);
// Deletes every row of a request that has ended and has no undelivered report.
void delete_requests(Transaction& transaction, std::span<const std::string> ids);

// kNotFound if there is no such row, and kDataLoss if it is damaged.
Result<wire::SpooledRequest> load_request(Transaction& transaction, const std::string& id);
Result<wire::SpooledRequest> open_request(Transaction& transaction, const std::string& id, std::string_view sealed);
Result<RequestRecord> convert_request(Transaction& transaction, const std::string& id,
                                      const Result<wire::SpooledRequest>& stored);

bool has_unindexed_requests(Transaction& transaction);

// What the outputs add to the record of a request that succeeds. 0 for a null `version`.
uint64_t get_result_bytes(const std::shared_ptr<const model::ModelVersion>& version);

QueueKey get_queue_key(Transaction& transaction, const wire::SpooledRequest& stored);
std::vector<Queue> list_queues(Transaction& transaction);
// Of the oldest pending request, or zero.
ByPriority<Duration> read_oldest_ages(Transaction& transaction);
// Counts the pending requests again, and fails those that a damaged row has removed from their queue.
void rebuild_queues(Transaction& transaction);

}  // namespace twinfer::gateway
