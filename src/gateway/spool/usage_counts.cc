#include "gateway/spool/usage_counts.h"

#include "gateway/spool/document_store.h"
#include "model/digest.h"
#include "usage/counters.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kUsageDocumentKind = "usage";

// A document's key starts with its day, and sorts by it.
std::string format_usage_key(uint32_t day) { return fmt::format("{:06}/", day); }

std::string format_first_usage_key(uint32_t current_day) {
  return format_usage_key(current_day - std::min(current_day, usage::kRetainedDayCount));
}

// The servers may have a higher count than a restored spool, which would hide the next requests.
AttemptId derive_counter_id(const Transaction& transaction, const wire::UsageCounter& counter) {
  const std::string restore_mark =
      fmt::format("{}/{}", transaction.get_state().restore_clock_us(), transaction.get_state().restored_event_count());
  return {model::compute_seed({model::view_as_bytes(counter.id()), model::view_as_bytes(restore_mark)}).bytes};
}

void increment_stored_counter(Transaction& transaction, wire::StoredUsageCounter usage, bool is_canary) {
  wire::UsageCounter& counter = *usage.mutable_counter();
  const AttemptId id = derive_counter_id(transaction, counter);
  const std::string key = format_usage_key(counter.day()) + id.to_hex();
  wire::StoredUsageCounter stored;
  if (const auto document = DocumentStore::load_document(transaction, kUsageDocumentKind, key)) {
    stored.ParseFromString(*document);
  } else {
    DocumentStore::remove_documents_before(transaction, kUsageDocumentKind, format_first_usage_key(counter.day()));
  }
  const uint32_t result_index = counter.count();
  if (is_canary && result_index <= stored.last_canary_index()) {
    return;
  }
  usage.set_last_canary_index(is_canary ? result_index : stored.last_canary_index());
  counter.set_id(id.to_bytes());
  counter.set_count(stored.counter().count() + 1);
  DocumentStore::store_document(transaction, kUsageDocumentKind, key, usage.SerializeAsString());
}

}  // namespace

void count_request_usage(Transaction& transaction, const wire::StoredUsageCounter& usage) {
  increment_stored_counter(transaction, usage, /*is_canary=*/false);
}

void count_canary_usage(Transaction& transaction, const wire::StoredUsageCounter& usage) {
  increment_stored_counter(transaction, usage, /*is_canary=*/true);
}

Result<std::vector<wire::StoredUsageCounter>> read_usage_counters(SpoolDatabase& database, uint32_t current_day) {
  return database.run_read([&](Transaction& transaction) -> Result<std::vector<wire::StoredUsageCounter>> {
    std::vector<wire::StoredUsageCounter> counters;
    for (const auto& [key, document] :
         DocumentStore::load_documents(transaction, kUsageDocumentKind, format_first_usage_key(current_day))) {
      counters.emplace_back().ParseFromString(document);
    }
    return counters;
  });
}

}  // namespace twinfer::gateway
