// Limits the bytes that a client's open attempts of one version still have to upload and download. All pairs share the
// hospital's link, so without it many large shares would each miss wire::kMaxTransferDuration, and none would arrive.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>

#include "base/event_loop.h"
#include "base/ids.h"

namespace twinfer::client {

class TransferBudget {
 public:
  // The budget is this minimum, which takes 54 s at 5 Mbit/s, plus what the link has carried in kMeasurementDuration.
  static constexpr size_t kMinBytes = size_t{32} << 20;
  static constexpr Duration kMeasurementDuration = std::chrono::seconds(15);
  static constexpr size_t kMinDuplicateBytes = size_t{2} << 20;

  explicit TransferBudget(EventLoop& loop) : loop_(loop) {}

  // One attempt of each version always fits, so that a large model does not exclude a small one.
  bool can_reserve(ModelVersionId version_id, size_t byte_count) const {
    const auto entry = reserved_bytes_.find(version_id);
    return entry == reserved_bytes_.end() || entry->second + byte_count <= kMinBytes ||
           static_cast<double>(entry->second + byte_count) <= kMinBytes + get_recent_bytes();
  }
  // Whether a second transfer of `byte_count` bytes is likely to take at most about a second.
  bool is_duplicate_cheap(size_t byte_count) const {
    return static_cast<double>(byte_count) <=
           kMinDuplicateBytes + get_recent_bytes() / to_seconds(kMeasurementDuration);
  }
  void reserve_bytes(ModelVersionId version_id, size_t byte_count) { reserved_bytes_[version_id] += byte_count; }
  void release_bytes(ModelVersionId version_id, size_t byte_count) {
    if ((reserved_bytes_[version_id] -= byte_count) == 0) {
      reserved_bytes_.erase(version_id);
    }
  }
  void record_transfer(size_t byte_count, Duration duration) {
    recent_bytes_ = get_recent_bytes() + static_cast<double>(byte_count) * to_seconds(kMeasurementDuration) /
                                             to_seconds(std::max(duration, kMeasurementDuration));
    transfer_time_ = loop_.get_time();
  }

 private:
  double get_recent_bytes() const {
    return recent_bytes_ * std::exp(-to_seconds(loop_.get_time() - transfer_time_) / to_seconds(kMeasurementDuration));
  }

  EventLoop& loop_;
  std::map<ModelVersionId, size_t> reserved_bytes_;
  double recent_bytes_ = 0;
  TimePoint transfer_time_ = loop_.get_time();
};

}  // namespace twinfer::client
