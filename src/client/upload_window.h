// Limits the input shares that a client has in transit to one pair. A leader refuses an attempt whose second share is
// 5 s late, so with a longer queue on the hospital's uplink every attempt would fail, and its retry extend the queue.
#pragma once

#include <deque>

#include "base/event_loop.h"

namespace twinfer::client {

class UploadWindow {
 public:
  // The window is a minimum plus the bytes that the pair has accepted in this time. It doubles with each round trip
  // until the uplink queues that long.
  static constexpr Duration kMeasurementDuration = std::chrono::milliseconds(500);
  // With shares of 224x224 pixels, these allow one bulk attempt or three live ones.
  static constexpr size_t kMinBulkBytes = size_t{128} << 10;
  static constexpr size_t kMinLiveBytes = size_t{512} << 10;

  void start_upload(size_t byte_count) { unanswered_bytes_ += byte_count; }
  // A refusal does not prove that the shares have arrived.
  void abort_upload(size_t byte_count) { unanswered_bytes_ -= byte_count; }
  void record_acceptance(size_t byte_count, TimePoint now) {
    unanswered_bytes_ -= byte_count;
    accepted_bytes_ += byte_count;
    acceptances_.push_back({now, byte_count});
  }
  // Called periodically.
  void expire_acceptances(TimePoint now) {
    for (; !acceptances_.empty() && now - acceptances_.front().time > kMeasurementDuration; acceptances_.pop_front()) {
      accepted_bytes_ -= acceptances_.front().byte_count;
    }
  }

  bool is_full(bool is_bulk) const {
    return unanswered_bytes_ >= (is_bulk ? kMinBulkBytes : kMinLiveBytes) + accepted_bytes_;
  }
  size_t get_acceptance_count() const { return acceptances_.size(); }

 private:
  struct Acceptance {
    TimePoint time;
    size_t byte_count = 0;
  };

  size_t unanswered_bytes_ = 0;
  size_t accepted_bytes_ = 0;  // The sum of `acceptances_`.
  std::deque<Acceptance> acceptances_;
};

}  // namespace twinfer::client
