#include "gateway/spool/statistics_store.h"

#include "gateway/spool/document_store.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kStatisticsKind = "statistics";
// Has a document for each device of a day.
constexpr std::string_view kDeviceKind = "statistics devices";

// A document's key starts with its day, and sorts by it.
std::string format_day_key(uint32_t day) { return fmt::format("{:06}/", day); }

void limit_device_count(Transaction& transaction, wire::StatisticsKey& key) {
  const std::string day_key = format_day_key(key.day());
  const std::string device_key = day_key + transaction.get_key().compute_keyed_digest("device:" + key.device_name());
  if (DocumentStore::load_document(transaction, kDeviceKind, device_key)) {
    return;
  }
  const size_t device_count =
      DocumentStore::load_documents(transaction, kDeviceKind, day_key, format_day_key(key.day() + 1)).size();
  if (device_count >= kMaxDeviceCount) {
    key.set_device_name(kOtherDevices);
    return;
  }
  DocumentStore::store_document(transaction, kDeviceKind, device_key, "1");
  if (device_count == 0) {
    DocumentStore::remove_documents_before(transaction, kDeviceKind, format_day_key(key.day() - 1));
    DocumentStore::remove_documents_before(transaction, kStatisticsKind,
                                           format_day_key(key.day() + 1 - kStatisticsDayCount));
  }
}

}  // namespace

// One group per transaction would cost a sync each, and all at once could outlast PostgreSQL's timeout.
Status add_statistics(SpoolDatabase& database, std::vector<wire::StatisticsGroup> groups) {
  constexpr size_t kBatchGroupCount = 16;
  for (size_t index = 0; index < groups.size(); index += kBatchGroupCount) {
    TWINFER_RETURN_IF_ERROR(database.run_concurrent({std::string(kStatisticsKind)}, [&](Transaction& transaction) {
      for (wire::StatisticsGroup& group :
           std::span(groups).subspan(index, std::min(kBatchGroupCount, groups.size() - index))) {
        limit_device_count(transaction, *group.mutable_key());
        const std::string key = format_day_key(group.key().day()) +
                                transaction.get_key().compute_keyed_digest(group.key().SerializeAsString());
        wire::StatisticsGroup sum;
        sum.ParseFromString(DocumentStore::load_document(transaction, kStatisticsKind, key).value_or(""));
        add_counts(group, sum);
        DocumentStore::store_document(transaction, kStatisticsKind, key, sum.SerializeAsString());
      }
      return Status();
    }));
  }
  return {};
}

// A few days per transaction, so that none delays a scan.
Result<std::vector<wire::StatisticsGroup>> read_statistics(SpoolDatabase& database, uint32_t first_day) {
  constexpr uint32_t kBatchDayCount = 8;
  std::vector<wire::StatisticsGroup> groups;
  for (uint32_t day = first_day; day <= first_day + kStatisticsDayCount; day += kBatchDayCount) {
    TWINFER_ASSIGN_OR_RETURN(
        const auto documents,
        database.run_read([&](Transaction& transaction) -> Result<std::map<std::string, std::string>> {
          return DocumentStore::load_documents(transaction, kStatisticsKind, format_day_key(day),
                                               format_day_key(day + kBatchDayCount));
        }));
    for (const auto& [key, contents] : documents) {
      groups.emplace_back().ParseFromString(contents);
    }
  }
  return groups;
}

}  // namespace twinfer::gateway
