#include "gateway/spool/row_batches.h"

namespace twinfer::gateway {

std::vector<std::span<const std::string>> split_into_batches(Transaction& transaction,
                                                             std::span<const std::string> ids) {
  if (ids.empty()) {
    return {};
  }
  std::vector<SqlRows> sizes(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    // Neither database reads a value to find its length.
    transaction.send_query(sizes[index],
                           "SELECT coalesce((SELECT length(record) FROM requests WHERE id = ?1), 0) + "
                           "coalesce((SELECT length(input) FROM inputs WHERE request_id = ?1), 0) + "
                           "coalesce((SELECT length(preview) FROM previews WHERE request_id = ?1), 0)",
                           {ids[index]});
  }
  transaction.receive_rows();
  std::vector<std::span<const std::string>> batches;
  size_t first_index = 0;
  uint64_t batch_bytes = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    const uint64_t request_bytes = sizes[index].empty() ? 0 : sizes[index][0][0].integer;
    if (index > first_index && batch_bytes + request_bytes > kMaxRowBatchBytes) {
      batches.push_back(ids.subspan(first_index, index - first_index));
      first_index = index;
      batch_bytes = 0;
    }
    batch_bytes += request_bytes;
  }
  batches.push_back(ids.subspan(first_index));
  return batches;
}

std::span<const std::string> select_first_batch(Transaction& transaction, std::span<const std::string> ids) {
  return ids.empty() ? ids : split_into_batches(transaction, ids)[0];
}

// Two requests are not worth the round trip for their sizes.
RowRange::RowRange(Transaction& transaction, std::vector<std::string> ids)
    : transaction_(transaction),
      ids_(std::move(ids)),
      batches_(ids_.size() <= 2 ? std::vector{std::span<const std::string>(ids_)}
                                : split_into_batches(transaction, ids_)) {}

bool RowRange::load_next_row() {
  while (row_index_ == rows_.size() && batch_index_ < batches_.size()) {
    rows_.clear();
    rows_ = load_rows(transaction_, batches_[batch_index_++]);
    row_index_ = 0;
  }
  return row_index_ < rows_.size();
}

}  // namespace twinfer::gateway
