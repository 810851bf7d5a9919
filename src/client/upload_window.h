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
  static constexpr Duration kSlowUploadDuration = 2 * kMeasurementDuration;

  struct Upload {
    size_t byte_count = 0;
    TimePoint start_time;
  };

  explicit UploadWindow(EventLoop& loop) : loop_(loop) {}

  Upload start_upload(size_t byte_count) {
    if (unanswered_bytes_ == 0) {
      progress_time_ = loop_.get_time();
    }
    unanswered_bytes_ += byte_count;
    return {byte_count, loop_.get_time()};
  }
  // Only an acceptance proves that the shares have arrived.
  void finish_upload(const Upload& upload, bool is_accepted) {
    unanswered_bytes_ -= upload.byte_count;
    was_last_upload_slow_ = loop_.get_time() - upload.start_time > kSlowUploadDuration;
    if (is_accepted) {
      progress_time_ = loop_.get_time();
      accepted_bytes_ += upload.byte_count;
      acceptances_.push_back({loop_.get_time(), upload.byte_count});
    }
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
  bool is_stalled(Duration duration = kMeasurementDuration) const {
    return unanswered_bytes_ > 0 && loop_.get_time() - progress_time_ > duration;
  }
  // False if the uplink may be slow.
  bool is_idle_and_fast() const { return unanswered_bytes_ == 0 && !was_last_upload_slow_; }
  bool was_last_upload_slow() const { return was_last_upload_slow_; }
  bool exceeds_bulk_minimum() const { return unanswered_bytes_ >= kMinBulkBytes; }

 private:
  struct Acceptance {
    TimePoint time;
    size_t byte_count = 0;
  };

  EventLoop& loop_;
  bool was_last_upload_slow_ = false;
  TimePoint progress_time_;  // Of the last acceptance, or of the first upload after an idle time.
  size_t unanswered_bytes_ = 0;
  size_t accepted_bytes_ = 0;  // The sum of `acceptances_`.
  std::deque<Acceptance> acceptances_;
};

}  // namespace twinfer::client
