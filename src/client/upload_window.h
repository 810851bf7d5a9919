// Limits the input shares that a client has in transit to one pair. A share that is queued on the hospital's uplink can
// be neither cancelled nor passed by an urgent one, so requests wait in the router instead.
#pragma once

#include <algorithm>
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
    bool is_bulk = false;
    TimePoint start_time;
  };

  explicit UploadWindow(EventLoop& loop) : loop_(loop) {}

  Upload start_upload(size_t byte_count, bool is_bulk) {
    if (unanswered_bytes_ == 0) {
      progress_time_ = loop_.get_time();
    }
    unanswered_bytes_ += byte_count;
    unanswered_live_bytes_ += is_bulk ? 0 : byte_count;
    return {byte_count, is_bulk, loop_.get_time()};
  }
  // Only an acceptance proves that the shares have arrived.
  void finish_upload(const Upload& upload, bool is_accepted) {
    unanswered_bytes_ -= upload.byte_count;
    unanswered_live_bytes_ -= upload.is_bulk ? 0 : upload.byte_count;
    was_last_upload_slow_ = loop_.get_time() - upload.start_time > kSlowUploadDuration;
    if (is_accepted) {
      progress_time_ = loop_.get_time();
    }
    if (is_accepted && !was_last_upload_slow_) {
      accepted_bytes_ += upload.byte_count;
      acceptances_.push_back({loop_.get_time(), upload.byte_count});
    }
  }
  // Includes the shares of ended attempts.
  void set_undelivered_bytes(size_t byte_count) { undelivered_bytes_ = byte_count; }
  void add_delivered_bytes(size_t byte_count) {
    bytes_since_delivery_time_ += byte_count;
    if (bytes_since_delivery_time_ >= kMinBulkBytes) {
      bytes_since_delivery_time_ = 0;
      delivery_time_ = loop_.get_time();
    }
  }
  // Called periodically.
  void expire_acceptances(TimePoint now) {
    for (; !acceptances_.empty() && now - acceptances_.front().time > kMeasurementDuration; acceptances_.pop_front()) {
      accepted_bytes_ -= acceptances_.front().byte_count;
    }
  }

  // On a slow path, or if `is_uplink_full`, the minimum holds only one live share beside the bulk ones.
  bool is_full(bool is_bulk, bool is_uplink_full) const {
    return get_open_bytes() >= (is_bulk ? kMinBulkBytes : kMinLiveBytes) + accepted_bytes_ ||
           ((was_last_upload_slow_ || is_uplink_full) && unanswered_live_bytes_ >= kMinBulkBytes + accepted_bytes_);
  }
  size_t get_open_bytes() const { return std::max(unanswered_bytes_, undelivered_bytes_); }
  size_t get_accepted_bytes() const { return accepted_bytes_; }
  bool is_stalled() const { return unanswered_bytes_ > 0 && loop_.get_time() - progress_time_ > kMeasurementDuration; }
  // For kSlowUploadDuration, no attempt was accepted, and less than kMinBulkBytes arrived.
  bool is_path_slow() const {
    return unanswered_bytes_ > 0 && loop_.get_time() - std::max(progress_time_, delivery_time_) > kSlowUploadDuration;
  }
  // False if the uplink may be slow.
  bool is_idle_and_fast() const { return get_open_bytes() == 0 && !was_last_upload_slow_; }
  bool was_last_upload_slow() const { return was_last_upload_slow_; }
  bool exceeds_bulk_minimum() const { return get_open_bytes() >= kMinBulkBytes; }

 private:
  struct Acceptance {
    TimePoint time;
    size_t byte_count = 0;
  };

  EventLoop& loop_;
  bool was_last_upload_slow_ = false;
  TimePoint progress_time_;  // Of the last acceptance, or of the first upload after an idle time.
  TimePoint delivery_time_;  // At which a further kMinBulkBytes had arrived.
  size_t bytes_since_delivery_time_ = 0;
  size_t undelivered_bytes_ = 0;
  size_t unanswered_bytes_ = 0;
  size_t unanswered_live_bytes_ = 0;
  size_t accepted_bytes_ = 0;  // The sum of `acceptances_`.
  std::deque<Acceptance> acceptances_;
};

}  // namespace twinfer::client
