#include "server/session/ledger_catch_up.h"

#include "server/wire_format.h"

namespace twinfer::server {
namespace {

using ledger::Ledger;

constexpr size_t kPageBytes = size_t{896} << 10;
// Each commit rewrites most of the index of bundle ids, so few large ones are much faster than one per page. The
// records of the next commit, about 15 MB, arrive while the previous one runs.
constexpr size_t kCommitRecordCount = 100'000;
constexpr uint64_t kReadRecordCount = 512;

}  // namespace

LedgerCatchUp::LedgerCatchUp(ledger::LedgerWriter& ledger_writer, PeerLink& link,
                             Callback<void(const Error&)> on_failure)
    : LedgerCatchUp(
          ledger_writer, [&link](const wire::PeerMessage& message) { link.send_control_message(message); },
          std::move(on_failure)) {
  tests_disk_ = true;
}

LedgerCatchUp::LedgerCatchUp(ledger::LedgerWriter& ledger_writer, Callback<void(const wire::PeerMessage&)> send_message,
                             Callback<void(const Error&)> on_failure)
    : ledger_writer_(ledger_writer), send_message_(std::move(send_message)), on_failure_(std::move(on_failure)) {
  read_watermarks();
}

void LedgerCatchUp::read_watermarks() {
  is_reading_watermarks_ = true;
  auto read_page = [previous_id = own_watermarks_.last_id](Ledger& ledger) {
    return ledger.read_watermarks(previous_id, kPageWatermarkCount);
  };
  ledger_writer_.read_ledger(read_page, lifetime_.bind_callback([this](Result<std::vector<Watermark>> watermarks) {
    if (!watermarks.is_ok()) {
      on_failure_(watermarks.get_error());
      return;
    }
    is_reading_watermarks_ = false;
    send_watermarks(*watermarks);
    compare_watermarks();
  }));
}

void LedgerCatchUp::send_watermarks(const std::vector<Watermark>& watermarks) {
  wire::PeerMessage message;
  wire::PeerCatchUp& page = *message.mutable_catch_up();
  for (const Watermark& watermark : watermarks) {
    wire::PeerWatermark& entry = *page.add_watermarks();
    entry.set_session_id(watermark.session_id.to_bytes());
    entry.set_record_count(watermark.record_count);
    own_watermarks_.uncompared.push_back(watermark);
    own_watermarks_.last_id = watermark.session_id;
  }
  own_watermarks_.is_complete = watermarks.size() < kPageWatermarkCount;
  page.set_is_last_watermark_page(own_watermarks_.is_complete);
  send_message_(message);
}

Status LedgerCatchUp::handle_message(const wire::PeerCatchUp& message) {
  if (message.is_record_page() && !has_last_page_ && !is_page_pending_) {
    return store_page(message);
  }
  if (message.is_acknowledgement() && std::exchange(is_awaiting_acknowledgement_, false)) {
    send_next_page();
    return {};
  }
  if (partner_watermarks_.is_complete) {
    return make_error(ErrorCode::kProtocolViolation, "unexpected ledger catch-up message");
  }
  for (const wire::PeerWatermark& entry : message.watermarks()) {
    TWINFER_ASSIGN_OR_RETURN(const SessionId session_id, SessionId::parse_bytes(entry.session_id()));
    if (partner_watermarks_.has_reached(session_id)) {
      return make_error(ErrorCode::kProtocolViolation, "the watermark of session {} is out of order",
                        session_id.to_hex());
    }
    partner_watermarks_.uncompared.push_back({session_id, entry.record_count()});
    partner_watermarks_.last_id = session_id;
  }
  partner_watermarks_.is_complete = message.is_last_watermark_page();
  compare_watermarks();
  return {};
}

// Only the server that is not ahead sends a further page, so each holds at most one page of either stream.
void LedgerCatchUp::compare_watermarks() {
  std::deque<Watermark>& own = own_watermarks_.uncompared;
  std::deque<Watermark>& partner = partner_watermarks_.uncompared;
  for (; !own.empty() && partner_watermarks_.has_reached(own.front().session_id); own.pop_front()) {
    const auto& [session_id, record_count] = own.front();
    while (!partner.empty() && partner.front().session_id < session_id) {
      partner.pop_front();
    }
    const uint64_t partner_count =
        !partner.empty() && partner.front().session_id == session_id ? partner.front().record_count : 0;
    if (partner_count < record_count) {
      missing_ranges_.push_back({.start = {session_id, partner_count}, .end_count = record_count});
    }
  }
  while (!partner.empty() && own_watermarks_.has_reached(partner.front().session_id)) {
    partner.pop_front();
  }
  if (own_watermarks_.is_complete) {
    if (partner_watermarks_.is_complete) {
      send_next_page();
    }
  } else if (own.empty() && !is_reading_watermarks_) {
    read_watermarks();
  }
}

void LedgerCatchUp::send_next_page() {
  struct Page {
    wire::PeerMessage message;
    std::deque<MissingRange> remaining_ranges;
  };
  auto read_page = [ranges = std::move(missing_ranges_)](Ledger& ledger) mutable -> Result<Page> {
    wire::PeerMessage message;
    wire::PeerCatchUp& page = *message.mutable_catch_up();
    for (size_t byte_count = 0; !ranges.empty() && byte_count < kPageBytes;) {
      MissingRange& range = ranges.front();
      const uint64_t count = std::min(kReadRecordCount, range.end_count - range.start.record_count);
      TWINFER_ASSIGN_OR_RETURN(const auto records, ledger.read_records(range.start, count));
      if (records.empty()) {
        return make_error(ErrorCode::kDataLoss, "the ledger lacks record {} of session {}", range.start.record_count,
                          range.start.session_id.to_hex());
      }
      for (auto record = records.begin(); record != records.end() && byte_count < kPageBytes; ++record) {
        byte_count += (*page.add_records() = encode_record(*record)).ByteSizeLong();
        ++range.start.record_count;
      }
      if (range.start.record_count == range.end_count) {
        ranges.pop_front();
      }
    }
    page.set_is_record_page(true);
    page.set_is_last_record_page(ranges.empty());
    return Page{std::move(message), std::move(ranges)};
  };
  ledger_writer_.read_ledger(std::move(read_page), lifetime_.bind_callback([this](Result<Page> page) {
    if (!page.is_ok()) {
      on_failure_(page.get_error());
      return;
    }
    missing_ranges_ = std::move(page->remaining_ranges);
    is_awaiting_acknowledgement_ = !missing_ranges_.empty();
    send_message_(page->message);
  }));
}

Status LedgerCatchUp::store_page(const wire::PeerCatchUp& page) {
  for (const wire::PeerRecord& entry : page.records()) {
    TWINFER_ASSIGN_OR_RETURN(received_records_.emplace_back(), decode_record(entry));
  }
  has_last_page_ = page.is_last_record_page();
  has_received_records_ |= !page.records().empty();
  if (has_last_page_ && !has_received_records_ && !tests_disk_) {
    is_complete_ = true;
    return {};
  }
  is_page_pending_ = true;
  finish_page();
  return {};
}

void LedgerCatchUp::finish_page() {
  if (has_last_page_ || received_records_.size() >= kCommitRecordCount) {
    if (std::exchange(is_committing_, true)) {
      return;
    }
    auto on_stored = [this, is_last_commit = has_last_page_](const Status& status) {
      if (!status.is_ok()) {
        on_failure_(add_context(status.get_error(), "cannot copy the partner's ledger"));
        return;
      }
      is_committing_ = false;
      is_complete_ = is_last_commit;
      if (is_page_pending_) {
        finish_page();
      }
    };
    ledger_writer_.append_records(std::exchange(received_records_, {}), lifetime_.bind_callback(on_stored));
  }
  is_page_pending_ = false;
  if (!has_last_page_) {
    wire::PeerMessage message;
    message.mutable_catch_up()->set_is_acknowledgement(true);
    send_message_(message);
  }
}

}  // namespace twinfer::server
