// Bounds the bytes that one step on many requests loads or deletes, since a result or an input can have 16 MiB.
#pragma once

#include "gateway/spool/request_rows.h"

namespace twinfer::gateway {

// A quarter of the space that a SQLite spool reserves for its write-ahead log.
inline constexpr uint64_t kMaxRowBatchBytes = uint64_t{32} << 20;

// Splits `ids`, in their order, into batches of one request or of at most kMaxRowBatchBytes. One round trip.
std::vector<std::span<const std::string>> split_into_batches(Transaction& transaction,
                                                             std::span<const std::string> ids);
// Empty only if `ids` is.
std::span<const std::string> select_first_batch(Transaction& transaction, std::span<const std::string> ids);

// As a loop over load_rows(), with one batch in memory at a time. It can be traversed once.
class RowRange {
 public:
  class Iterator {
   public:
    explicit Iterator(RowRange& range) : range_(range) {}
    RequestRow& operator*() const { return range_.rows_[range_.row_index_]; }
    void operator++() { ++range_.row_index_; }
    bool operator!=(std::default_sentinel_t) const { return range_.load_next_row(); }

   private:
    RowRange& range_;
  };

  RowRange(Transaction& transaction, std::vector<std::string> ids);
  RowRange(Transaction& transaction, std::span<const std::string> ids)
      : RowRange(transaction, std::vector(ids.begin(), ids.end())) {}
  RowRange(const RowRange&) = delete;

  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  // False after the last row.
  bool load_next_row();

  Transaction& transaction_;
  const std::vector<std::string> ids_;
  std::vector<std::span<const std::string>> batches_;
  size_t batch_index_ = 0;
  std::vector<RequestRow> rows_;
  size_t row_index_ = 0;
};

}  // namespace twinfer::gateway
