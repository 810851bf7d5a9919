#include "gateway/spool/restored_reports.h"

#include "gateway/rendering/report.h"
#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

std::string find_report_reference(Transaction& transaction, const std::string& id, const wire::SpooledRequest& stored) {
  const uint64_t last_number = transaction.get_state().uncertain_event_count();
  if (!stored.report_reference().empty() || last_number == 0) {
    return stored.report_reference();
  }
  for (const SqlRow& row : transaction.query_rows(
           "SELECT context FROM reports JOIN requests ON id = request_id WHERE id = ?1 AND number + 0 <= ?2",
           {id, last_number})) {
    const std::optional<std::string> context = transaction.get_key().open_value("reports", id, row[0].bytes);
    if (const Result<RequestRecord> record = convert_request(transaction, id, stored); context && record.is_ok()) {
      return get_report_reference(*record, *context);
    }
  }
  return "";
}

bool may_be_replaced(Transaction& transaction, const wire::SpooledRequest& stored) {
  return stored.retention_start_us() < transaction.get_state().restore_clock_us();
}

}  // namespace twinfer::gateway
