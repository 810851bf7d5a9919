// The rows of one request, in the tables requests, pending, inputs, reports and previews, as one value.
//
// An operation loads a RequestRow, changes it in memory, and saves it. Saving writes what differs, and derives the
// counters, the queues and the indexes from that difference.
//
// A request's encrypted record is authoritative. The other columns only find it, so a damaged column can hide a
// request or fail it, but cannot change its result.
#pragma once

#include "gateway/reconciliation/report_state.h"
#include "gateway/spool/queue_table.h"

namespace twinfer::gateway {

// What a request counts against the spool's limit besides its record: its other columns and index entries.
inline constexpr int64_t kRowOverheadBytes = 320;
// The accepting gateway hears of its own outcomes without polling, so it gets the first chance.
inline constexpr Duration kAcceptorPreference = std::chrono::seconds(1);
// From this many refusals a report counts as refused, which raises an alert.
inline constexpr uint32_t kAlertRefusalCount = 5;
inline constexpr uint64_t kLaneCount = 2 * kPriorities.size();

// Reports are sent in the order of their lanes.
inline uint64_t get_lane(Priority priority, bool is_retry) { return 2 * uint64_t(priority) + uint64_t(is_retry); }
// No report of the lane is due earlier.
uint64_t get_min_due_us(const Transaction& transaction, uint64_t lane);

struct PendingColumns {
  QueueKey queue;
  uint64_t byte_count = 0;  // Of the input.
  uint64_t deadline_us = 0;
  uint64_t lease_token = 0;
  uint64_t due_us = 0;

  bool operator==(const PendingColumns&) const = default;
};

struct ReportColumns {
  std::optional<uint64_t> lane;  // Only in ReportState::kQueued.
  std::optional<HoldCause> hold_cause;
  uint64_t lease_token = 0;
  uint64_t due_us = 0;
  uint64_t refusal_count = 0;
  std::string last_error;

  bool operator==(const ReportColumns&) const = default;
};

// By destination. They wait for the outcome together and are held together. Once queued, each is scheduled by itself.
using UndeliveredReports = std::map<std::string, ReportColumns>;

// What an operation may change. It may remove `pending` and `reports`, but not add them.
struct RowValues {
  std::optional<wire::SpooledRequest> stored;  // Absent if the record is damaged.
  std::optional<PendingColumns> pending;
  UndeliveredReports reports;
  bool has_ended = false;
};

struct RequestRow : RowValues {
  std::string id;
  uint64_t event_number = 0;                    // Of its acceptance.
  std::optional<std::string> delivery_context;  // Absent without a report, or if it is damaged.
  // As last loaded or saved.
  RowValues saved;
  int64_t record_bytes = 0;                      // 0 if damage has removed the row of the table `requests`.
  std::map<std::string, int64_t> context_bytes;  // By destination, of the rows that are saved.
  int64_t preview_bytes = 0;

  // Undelivered until the last destination's report has ended.
  ReportState get_report_state() const;
  std::optional<HoldCause> get_hold_cause() const;
  // Empty if the record is damaged.
  const wire::ImageIdentifiers& get_image() const;
};

// Everything that the spool holds about a request that is inserted or moved.
struct RequestContents {
  std::string id;
  wire::SpooledRequest stored;
  std::shared_ptr<const model::ModelVersion> version;  // Null if its description is damaged.
  std::string encoded_input;                           // While the request is pending.
  std::string delivery_context;                        // While its report is undelivered.
  std::string preview;                                 // Likewise, if the report has an overlay.
  std::optional<HoldCause> hold_cause;
  // Of a submission. It gets those for which a request that it supersedes had a report.
  std::vector<wire::Delivery> unselected_deliveries;
};

// Null if `destination` has no report of the request.
const wire::Delivery* find_delivery(const wire::SpooledRequest& stored, std::string_view destination);
wire::Delivery* find_delivery(wire::SpooledRequest& stored, std::string_view destination);
// Whether a transmission to `destination` has started under the report's present lease.
bool is_being_sent(const Transaction& transaction, const RequestRow& row, const std::string& destination);

// In the order of `ids`, without the unknown ones. One round trip.
std::vector<RequestRow> load_rows(Transaction& transaction, std::span<const std::string> ids);
std::optional<RequestRow> load_row(Transaction& transaction, const std::string& id);
// A concurrent transaction may save only the rows that it has locked, here or with get_claim_condition(). It may call
// these two once, before any claim, so that no two transactions wait for each other.
std::vector<RequestRow> lock_rows(Transaction& transaction, const std::set<std::string>& ids);
std::optional<RequestRow> lock_row(Transaction& transaction, const std::string& id);
void save_row(Transaction& transaction, RequestRow& row);
void delete_row(Transaction& transaction, RequestRow& row);
// For kAcceptorPreference, only the gateway with `acceptor_token` can claim a pending request. 0 stands for any
// gateway.
void insert_request(Transaction& transaction, const RequestContents& contents, uint64_t acceptor_token = 0);
// In place of a request whose record is lost, so that its id gets an error that names the damage.
void insert_lost_request(Transaction& transaction, const std::string& id);
bool is_lost_record(const SpoolKey& key, const std::string& id, std::string_view sealed);

// In the order of `ids`, in one round trip. Absent for a missing or damaged input.
std::vector<std::optional<std::string>> load_inputs(Transaction& transaction, std::span<const std::string> ids);
// Empty if there is none, or if it is damaged.
std::string load_preview(Transaction& transaction, const RequestRow& row);
// `row` is saved, and has a preview.
void replace_preview(Transaction& transaction, RequestRow& row, const std::string& preview);

// The ids above `after_id` of the requests whose row in the table `reports` meets `condition`, in ascending order.
std::vector<std::string> list_report_ids(Transaction& transaction, std::string_view condition,
                                         const std::string& after_id, size_t max_count);
// The ids of the first requests whose event numbers are above `after_number`, in the order of those numbers.
std::vector<std::string> list_request_ids(Transaction& transaction, uint64_t after_number, size_t max_count);

Error make_damage_error(const std::string& id);
// kDataLoss if the record or its version is damaged.
Result<RequestRecord> convert_request(Transaction& transaction, const std::string& id,
                                      const std::optional<wire::SpooledRequest>& stored);
// The same, and kNotFound if there is no such request.
Result<RequestRecord> read_request(Transaction& transaction, const std::string& id);

// At least 1, since a reader cannot tell 0 from NULL.
inline uint64_t get_retention_start_us(const Transaction& transaction) {
  return std::max<uint64_t>(transaction.get_clock_us(), 1);
}
bool has_unindexed_requests(Transaction& transaction);

}  // namespace twinfer::gateway
