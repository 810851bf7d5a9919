// A gateway's own evidence of a restored or lost spool, in a file beside the database.
#pragma once

#include <cstdint>
#include <filesystem>

namespace twinfer::gateway {

// The last durable event count that this gateway has seen. A lower count, or another spool, shows a restored copy.
struct Watermark {
  uint64_t spool_id = 0;  // 0 if the gateway has seen no spool.
  uint64_t event_count = 0;
  int64_t restore_time_us = INT64_MAX;  // Of that spool's last restore. The files of earlier releases lack it.

  bool operator==(const Watermark&) const = default;
};

// The file only adds evidence, so both functions ignore errors and an empty `data_directory`.
Watermark load_watermark(const std::filesystem::path& data_directory);
// Needs a sync only for another spool, since an older or missing value is still a lower bound.
void save_watermark(const std::filesystem::path& data_directory, const Watermark& watermark, bool is_synced = false);

}  // namespace twinfer::gateway
