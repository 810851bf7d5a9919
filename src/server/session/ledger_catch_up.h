// The start of a session: each server copies the records that only the partner's ledger holds, so that an old or empty
// disk is complete before the pair serves.
#pragma once

#include <deque>

#include "server/session/peer_link.h"

namespace twinfer::server {

class LedgerCatchUp {
 public:
  // Such a page fits a message header of 1 MiB.
  static constexpr size_t kPageWatermarkCount = 32768;

  LedgerCatchUp(ledger::LedgerWriter& ledger_writer, PeerLink& link, Callback<void(const Error&)> on_failure);
  // For another peer than the partner. It writes nothing unless it receives records.
  LedgerCatchUp(ledger::LedgerWriter& ledger_writer, Callback<void(const wire::PeerMessage&)> send_message,
                Callback<void(const Error&)> on_failure);

  Status handle_message(const wire::PeerCatchUp& message);
  // True once this ledger holds every record of the partner's.
  bool is_complete() const { return is_complete_; }
  bool has_received_records() const { return has_received_records_; }

 private:
  using Watermark = ledger::Watermark;
  // The records of one session from `start` to `end_count`.
  struct MissingRange {
    Watermark start;
    uint64_t end_count = 0;
  };
  // One server's watermarks, in the order of their session ids.
  struct WatermarkStream {
    std::deque<Watermark> uncompared;
    std::optional<SessionId> last_id;
    bool is_complete = false;

    bool has_reached(SessionId session_id) const { return is_complete || last_id >= session_id; }
  };

  void read_watermarks();
  void send_watermarks(const std::vector<Watermark>& watermarks);
  void compare_watermarks();
  void send_next_page();
  Status store_page(const wire::PeerCatchUp& page);
  // Acknowledges the pending page, unless its records must wait for the running commit.
  void finish_page();

  ledger::LedgerWriter& ledger_writer_;
  Callback<void(const wire::PeerMessage&)> send_message_;
  Callback<void(const Error&)> on_failure_;
  WatermarkStream own_watermarks_;
  WatermarkStream partner_watermarks_;
  bool is_reading_watermarks_ = false;
  std::deque<MissingRange> missing_ranges_;
  bool is_awaiting_acknowledgement_ = false;
  std::vector<LedgerRecord> received_records_;  // For the next commit.
  bool is_page_pending_ = false;
  bool is_committing_ = false;
  bool has_last_page_ = false;
  bool is_complete_ = false;
  bool has_received_records_ = false;
  bool tests_disk_ = false;  // By a commit, even without records.
  Lifetime lifetime_;
};

}  // namespace twinfer::server
