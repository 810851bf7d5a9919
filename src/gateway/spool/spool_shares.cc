#include "gateway/spool/spool_shares.h"

#include "base/random.h"
#include "gateway/spool/row_batches.h"
#include "imaging/overlay/preview.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kSampledRequestCount = 32;
constexpr uint32_t kReducedSideLength = 96;
// Above the size of any reduced gray preview.
constexpr uint64_t kMinReduciblePreviewBytes = uint64_t{kReducedSideLength} * kReducedSideLength * 5 / 4;
constexpr size_t kSearchedPreviewCount = 256;
// For each scan, which adds at most one preview per model.
constexpr size_t kReducedPreviewCount = 4;

bool is_preview_stalled(const Transaction& transaction, const RequestRow& row) {
  // Format 3 has no digest of the preview, by which a resend is compared.
  if (!row.stored || row.stored->is_preview_reduced() || row.preview_bytes == 0 ||
      (row.stored->preview_sample_digest().empty() && row.stored->preview_digest().empty())) {
    return false;
  }
  const auto is_served = [&](const wire::Delivery& delivery) {
    const auto report = row.reports.find(delivery.destination());
    return delivery.needs_preview() && report != row.reports.end() &&
           report->second.refusal_count < kAlertRefusalCount &&
           !transaction.get_state().report_outages().contains(delivery.destination());
  };
  return std::ranges::none_of(row.stored->deliveries(), is_served) &&
         std::ranges::count(row.stored->deliveries(), wire::REPORT_OUTCOME_DELIVERED, &wire::Delivery::outcome) > 0;
}

// By request id. The search starts at a random id, so that no run of other previews hides the stalled ones.
std::map<std::string, std::string> load_stalled_previews(Transaction& transaction) {
  const auto position = std::bit_cast<std::array<char, sizeof(uint64_t)>>(get_system_random().generate_uint64());
  std::vector<std::string> ids;
  for (const std::string& first_id : {std::string(position.data(), position.size()), std::string(1, '\0')}) {
    for (const SqlRow& candidate : transaction.query_rows(
             "SELECT request_id, length(preview) FROM previews WHERE request_id >= ?1 ORDER BY request_id LIMIT ?2",
             {first_id, kSearchedPreviewCount})) {
      if (candidate[1].integer >= kMinReduciblePreviewBytes && ids.size() < kSampledRequestCount) {
        ids.push_back(candidate[0].bytes);
      }
    }
  }
  std::map<std::string, std::string> previews;
  for (const RequestRow& row : load_rows(transaction, select_first_batch(transaction, ids))) {
    if (previews.size() < kReducedPreviewCount && is_preview_stalled(transaction, row)) {
      previews[row.id] = load_preview(transaction, row);
    }
  }
  return previews;
}

}  // namespace

double estimate_sender_fraction(Transaction& transaction, const QueueKey& key, bool selects_reports) {
  const std::vector<std::string> ids =
      selects_reports ? list_report_ids(transaction, "TRUE", "", kSampledRequestCount)
                      : transaction.query_ids("SELECT id FROM requests ORDER BY id LIMIT ?1", {kSampledRequestCount});
  int64_t total_bytes = 0;
  int64_t sender_bytes = 0;
  for (const RequestRow& row : load_rows(transaction, select_first_batch(transaction, ids))) {
    int64_t byte_count = selects_reports ? row.preview_bytes : row.record_bytes + kRowOverheadBytes;
    for (const auto& [destination, context_bytes] : row.context_bytes) {
      byte_count += selects_reports ? context_bytes : 0;
    }
    const QueueKey row_key = row.stored ? get_queue_key(transaction, *row.stored) : QueueKey();
    total_bytes += byte_count;
    sender_bytes += row_key.priority == key.priority && row_key.sender == key.sender ? byte_count : 0;
  }
  return double(sender_bytes) / double(std::max<int64_t>(total_bytes, 1));
}

Status reduce_stalled_previews(SpoolDatabase& database) {
  std::map<std::string, std::string> previews;
  TWINFER_RETURN_IF_ERROR(database.run_read([&](Transaction& transaction) {
    previews = load_stalled_previews(transaction);
    return Status();
  }));
  for (const auto& entry : previews) {
    Result<imaging::Preview> preview = imaging::decode_preview(entry.second, imaging::find_stored_coding(entry.second));
    if (!preview.is_ok()) {
      continue;
    }
    preview->image = imaging::resize_long_side(preview->image, kReducedSideLength);
    const std::string reduced = imaging::encode_preview(*preview, imaging::PreviewCoding::kResiduals);
    TWINFER_RETURN_IF_ERROR(database.run_concurrent({}, [&](Transaction& transaction) {
      if (std::optional<RequestRow> row = lock_row(transaction, entry.first);
          row && is_preview_stalled(transaction, *row)) {
        row->stored.value().set_is_preview_reduced(true);
        save_row(transaction, *row);
        replace_preview(transaction, *row, reduced);
      }
      return Status();
    }));
  }
  return {};
}

}  // namespace twinfer::gateway
