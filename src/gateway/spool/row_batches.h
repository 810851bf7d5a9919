// Bounds the bytes that one step on many requests loads or deletes, since a result or an input can have 16 MiB.
#pragma once

#include "gateway/spool/transaction.h"

namespace twinfer::gateway {

// A quarter of the space that a SQLite spool reserves for its write-ahead log.
inline constexpr uint64_t kMaxRowBatchBytes = uint64_t{32} << 20;

// Splits `ids`, in their order, into batches of one request or of at most kMaxRowBatchBytes. One round trip.
std::vector<std::span<const std::string>> split_into_batches(Transaction& transaction,
                                                             std::span<const std::string> ids);
// Empty only if `ids` is.
std::span<const std::string> select_first_batch(Transaction& transaction, std::span<const std::string> ids);

}  // namespace twinfer::gateway
