#include "gateway/spool/statistics_store.h"

#include "base/random.h"
#include "gateway/spool/document_store.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kStatisticsKind = "statistics";
// Has a document for each device of a day.
constexpr std::string_view kDeviceKind = "statistics devices";
// Each document has a random key, and is a group that the sums lack.
constexpr std::string_view kOutcomeCountKind = "outcome counts";
// One group per transaction would cost a sync each, and all at once could outlast PostgreSQL's timeout.
constexpr size_t kBatchGroupCount = 16;
constexpr size_t kOutcomeCountPageSize = 512;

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

// Requires the lock kStatisticsKind.
void add_to_sum(Transaction& transaction, wire::StatisticsGroup& group) {
  limit_device_count(transaction, *group.mutable_key());
  const std::string key =
      format_day_key(group.key().day()) + transaction.get_key().compute_keyed_digest(group.key().SerializeAsString());
  wire::StatisticsGroup sum;
  sum.ParseFromString(DocumentStore::load_document(transaction, kStatisticsKind, key).value_or(""));
  add_counts(group, sum);
  DocumentStore::store_document(transaction, kStatisticsKind, key, sum.SerializeAsString());
}

// Returns whether more may remain.
Result<bool> merge_outcome_count_batch(Transaction& transaction) {
  const auto documents =
      DocumentStore::load_documents(transaction, kOutcomeCountKind, "", std::nullopt, kOutcomeCountPageSize);
  std::map<std::string, wire::StatisticsGroup> sums;
  bool has_more = documents.size() == kOutcomeCountPageSize;
  for (const auto& [key, contents] : documents) {
    wire::StatisticsGroup group;
    group.ParseFromString(contents);
    const std::string group_key = group.key().SerializeAsString();
    if (sums.size() == kBatchGroupCount && !sums.contains(group_key)) {
      has_more = true;
      continue;
    }
    add_counts(group, sums[group_key]);
    DocumentStore::remove_document(transaction, kOutcomeCountKind, key);
  }
  for (auto& [group_key, sum] : sums) {
    add_to_sum(transaction, sum);
  }
  return has_more;
}

}  // namespace

void store_outcome_counts(Transaction& transaction, std::span<const RequestRecord> records) {
  StatisticsRecorder recorder;
  for (const RequestRecord& record : records) {
    recorder.count_outcome(record);
  }
  for (const wire::StatisticsGroup& group : recorder.take_groups()) {
    DocumentStore::store_document(transaction, kOutcomeCountKind, RequestId::generate(get_system_random()).to_hex(),
                                  group.SerializeAsString());
  }
}

std::string convert_moved_statistics_key(uint64_t spool_id, std::string_view kind, std::string key) {
  return kind == kStatisticsKind ? fmt::format("{}/{}", key, spool_id) : std::move(key);
}

Status add_statistics(SpoolDatabase& database, std::vector<wire::StatisticsGroup> groups) {
  for (size_t index = 0; index < groups.size(); index += kBatchGroupCount) {
    TWINFER_RETURN_IF_ERROR(database.run_concurrent({std::string(kStatisticsKind)}, [&](Transaction& transaction) {
      for (wire::StatisticsGroup& group :
           std::span(groups).subspan(index, std::min(kBatchGroupCount, groups.size() - index))) {
        add_to_sum(transaction, group);
      }
      return Status();
    }));
  }
  return {};
}

Status merge_outcome_counts(SpoolDatabase& database) {
  for (bool has_more = true; has_more;) {
    TWINFER_ASSIGN_OR_RETURN(has_more,
                             database.run_concurrent({std::string(kStatisticsKind)}, &merge_outcome_count_batch));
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
    std::map<std::string, size_t> group_indexes;  // Each moved spool has its own document for a key.
    for (const auto& [key, contents] : documents) {
      wire::StatisticsGroup group;
      group.ParseFromString(contents);
      const auto [position, is_new] = group_indexes.try_emplace(group.key().SerializeAsString(), groups.size());
      add_counts(group, is_new ? groups.emplace_back() : groups[position->second]);
    }
  }
  return groups;
}

}  // namespace twinfer::gateway
