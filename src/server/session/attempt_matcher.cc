#include "server/session/attempt_matcher.h"

#include "server/wire_format.h"

namespace twinfer::server {

AttemptMatcher::EntryIterator AttemptMatcher::find_or_create_entry(AttemptId attempt_id) {
  const auto [entry, is_new] = entries_.try_emplace(attempt_id);
  if (is_new) {
    entry->second.creation_time = entry->second.progress_time = session_.server.loop.get_time();
  }
  return entry;
}

void AttemptMatcher::add_attempt(std::unique_ptr<Attempt> attempt) {
  const auto entry = find_or_create_entry(attempt->get_request().id);
  if (entry->second.attempt != nullptr) {
    attempt->send_refusal(make_error(ErrorCode::kInvalidArgument, "attempt id {} is in use", entry->first.to_hex()),
                          {});
    return;
  }
  entry->second.attempt = std::move(attempt);
  match_entry(entry);
}

Status AttemptMatcher::handle_announcement(const wire::PeerAnnouncement& announcement) {
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(announcement.attempt_id()));
  const auto entry = find_or_create_entry(attempt_id);
  if (entry->second.announcement) {
    return make_error(ErrorCode::kProtocolViolation, "the follower announced attempt {} twice", attempt_id.to_hex());
  }
  entry->second.announcement = announcement;
  match_entry(entry);
  return {};
}

Status AttemptMatcher::handle_withdrawal(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(id_bytes));
  // There is no announcement if the withdrawal crossed a proposal or a release.
  if (const auto entry = entries_.find(attempt_id); entry != entries_.end() && entry->second.announcement) {
    refuse_entry(entry, make_error(ErrorCode::kUnavailable, "the follower withdrew the attempt"));
  }
  return {};
}

Status AttemptMatcher::handle_upload_progress(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(id_bytes));
  if (const auto entry = entries_.find(attempt_id); entry != entries_.end()) {
    record_progress(entry->second);
  }
  return {};
}

void AttemptMatcher::record_progress(Entry& entry) const {
  entry.progress_time = std::min(session_.server.loop.get_time(), entry.creation_time + wire::kMaxTransferDuration);
}

void AttemptMatcher::match_entry(EntryIterator entry) {
  const std::optional<wire::PeerAnnouncement>& announcement = entry->second.announcement;
  if (entry->second.attempt == nullptr || !announcement) {
    return;
  }
  const AttemptRequest& request = entry->second.attempt->get_request();
  if (announcement->version_id() != request.version_id.to_bytes() ||
      announcement->hospital_name() != request.hospital_name) {
    refuse_entry(entry, make_error(ErrorCode::kInvalidArgument, "the two shares differ in model version or hospital"),
                 {});
    return;
  }
  entry->second.is_matched = true;
  matched_ids_.push_back(request.id);
}

void AttemptMatcher::refuse_stale_attempts() {
  const TimePoint now = session_.server.loop.get_time();
  for (auto& [attempt_id, entry] : entries_) {
    if (entry.attempt != nullptr && entry.attempt->take_upload_progress()) {
      record_progress(entry);
    }
  }
  refuse_entries([&](const Entry& entry) -> Status {
    if (entry.attempt != nullptr && entry.attempt->is_abandoned()) {
      return make_error(ErrorCode::kUnavailable, "the attempt was cancelled");
    }
    if (!entry.is_matched && now - entry.progress_time > kMatchTimeout) {
      return make_error(ErrorCode::kDeadlineExceeded, "the attempt's other share did not arrive within {} s",
                        to_seconds(kMatchTimeout));
    }
    return {};
  });
}

void AttemptMatcher::refuse_all_attempts(const Error& error) {
  refuse_entries([&](const Entry& /*entry*/) { return Status(error); });
}

void AttemptMatcher::refuse_entries(const std::function<Status(const Entry&)>& check_entry) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (const Status status = check_entry(entry->second); !status.is_ok()) {
      refuse_entry(entry, status.get_error());
    }
  }
}

void AttemptMatcher::refuse_entry(EntryIterator entry, const Error& error, Duration retry_delay) {
  if (entry->second.announcement) {
    wire::PeerMessage message;
    message.mutable_release()->set_attempt_id(entry->first.to_bytes());
    *message.mutable_release()->mutable_error() = encode_error(error);
    message.mutable_release()->set_retry_delay_ms(static_cast<uint32_t>(retry_delay / std::chrono::milliseconds(1)));
    session_.link.send_control_message(message);
  }
  if (const std::unique_ptr<Attempt> attempt = erase_entry(entry)) {
    attempt->send_refusal(error, retry_delay);
  }
}

std::unique_ptr<Attempt> AttemptMatcher::erase_entry(EntryIterator entry) {
  std::unique_ptr<Attempt> attempt = std::move(entry->second.attempt);
  std::erase(matched_ids_, entry->first);
  entries_.erase(entry);
  return attempt;
}

}  // namespace twinfer::server
