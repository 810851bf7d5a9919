#include "gateway/spool/destination_quota.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kOverflowBatchSize = 32;
constexpr const char* kOverflowCause = "its destination was down while the spool was full; send the image again";

double get_work_limit_bytes(Transaction& transaction, const SpoolOptions& options) {
  return std::min(double(options.limit_bytes),
                  double(transaction.get_state().work_bytes()) +
                      double(transaction.get_connection().read_available_bytes().value_or(UINT64_MAX)));
}

bool is_overflowing(Transaction& transaction, const SpoolOptions& options) {
  return double(transaction.get_state().work_bytes()) >= kOverflowFraction * get_work_limit_bytes(transaction, options);
}

std::vector<RequestRow> load_droppable_rows(Transaction& transaction, const std::string& destination, uint64_t lane) {
  std::vector<RequestRow> rows = load_rows(
      transaction, transaction.query_ids("SELECT request_id FROM reports WHERE destination = ?1 AND lane = ?2 "
                                         "AND lease_token = 0 ORDER BY due_us LIMIT ?3",
                                         {destination, lane, kOverflowBatchSize}));
  std::erase_if(rows, [&](const RequestRow& row) {
    return !row.stored || find_delivery(*row.stored, destination) == nullptr ||
           std::ranges::count(row.stored->deliveries(), wire::REPORT_OUTCOME_DELIVERED, &wire::Delivery::outcome) == 0;
  });
  return rows;
}

// From a sample, since the sum would read the whole backlog.
double estimate_report_bytes(std::span<const RequestRow> rows, const std::string& destination) {
  int64_t byte_count = 0;
  for (const RequestRow& row : rows) {
    byte_count += row.context_bytes.at(destination) +
                  (find_delivery(row.stored.value(), destination)->needs_preview() ? row.preview_bytes : 0);
  }
  return double(byte_count) / double(rows.size());
}

}  // namespace

Result<std::vector<RequestId>> drop_excess_reports(Spool& spool, const std::string& destination, size_t report_count) {
  if (destination == kPacsDestination || spool.get_database().get_report_outage(destination).empty()) {
    return std::vector<RequestId>();
  }
  return spool.get_database().run_write([&](Transaction& transaction) -> Result<std::vector<RequestId>> {
    std::vector<RequestId> ids;
    const double quota_bytes = kDestinationQuotaFraction * get_work_limit_bytes(transaction, spool.get_options());
    for (uint64_t lane = kLaneCount; lane-- > 0 && ids.empty() && is_overflowing(transaction, spool.get_options());) {
      std::vector<RequestRow> rows = load_droppable_rows(transaction, destination, lane);
      const double report_bytes = rows.empty() ? 0 : estimate_report_bytes(rows, destination);
      for (RequestRow& row : rows) {
        const Result<RequestId> id = RequestId::parse_bytes(row.id);
        if (id.is_ok() && is_overflowing(transaction, spool.get_options()) &&
            (double(report_count) - double(ids.size())) * report_bytes > quota_bytes) {
          end_delivery(transaction, row, destination, ReportState::kDropped);
          find_delivery(row.stored.value(), destination)->set_drop_cause(kOverflowCause);
          save_row(transaction, row);
          ids.push_back(*id);
        }
      }
    }
    return ids;
  });
}

}  // namespace twinfer::gateway
