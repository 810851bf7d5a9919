#include "server/attempt_queue.h"

#include "server/wire_format.h"

namespace twinfer::server {
namespace {

int get_rank(wire::PriorityClass priority_class) {
  if (priority_class == wire::PRIORITY_CLASS_URGENT) {
    return 0;
  }
  return priority_class == wire::PRIORITY_CLASS_BACKGROUND ? 2 : 1;
}

}  // namespace

AttemptQueue::EntryIterator AttemptQueue::find_or_create_entry(AttemptId attempt_id) {
  const auto [entry, is_new] = entries_.try_emplace(attempt_id);
  if (is_new) {
    entry->second.creation_time = session_.server.loop.get_time();
  }
  return entry;
}

void AttemptQueue::add_attempt(std::unique_ptr<Attempt> attempt) {
  const auto entry = find_or_create_entry(attempt->get_request().id);
  if (entry->second.attempt != nullptr) {
    attempt->send_refusal(make_error(ErrorCode::kInvalidArgument, "attempt id {} is in use", entry->first.to_hex()),
                          {});
    return;
  }
  entry->second.attempt = std::move(attempt);
  match_entry(entry);
}

Status AttemptQueue::handle_announcement(const wire::PeerAnnouncement& announcement) {
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(announcement.attempt_id()));
  const auto entry = find_or_create_entry(attempt_id);
  if (entry->second.announcement) {
    return make_error(ErrorCode::kProtocolViolation, "the follower announced attempt {} twice", attempt_id.to_hex());
  }
  entry->second.announcement = announcement;
  match_entry(entry);
  return {};
}

Status AttemptQueue::handle_withdrawal(std::string_view id_bytes) {
  TWINFER_ASSIGN_OR_RETURN(const AttemptId attempt_id, AttemptId::parse_bytes(id_bytes));
  // There is no announcement if the withdrawal crossed a proposal or a release.
  if (const auto entry = entries_.find(attempt_id); entry != entries_.end() && entry->second.announcement) {
    refuse_entry(entry, make_error(ErrorCode::kUnavailable, "the follower withdrew the attempt"));
  }
  return {};
}

void AttemptQueue::match_entry(EntryIterator entry) {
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
  ++matched_counts_[request.version_id];
  fair_queue_.push_attempt(request.hospital_name, get_rank(request.priority_class), request.id);
  on_matched_(request);
}

std::unique_ptr<Attempt> AttemptQueue::pop_attempt(const std::function<bool(const AttemptRequest&)>& is_admissible) {
  const std::optional<AttemptId> attempt_id =
      fair_queue_.pop_attempt([&](AttemptId id) { return is_admissible(entries_.at(id).attempt->get_request()); });
  return attempt_id ? erase_entry(entries_.find(*attempt_id)) : nullptr;
}

std::unique_ptr<Attempt> AttemptQueue::pop_minimum_attempt(
    const std::function<bool(const AttemptRequest&)>& is_admissible,
    const std::function<double(const AttemptRequest&)>& get_key) {
  std::optional<std::tuple<double, int, TimePoint, AttemptId>> minimum;
  visit_matched_attempts([&](const AttemptRequest& request) {
    if (is_admissible(request)) {
      const std::tuple order(get_key(request), get_rank(request.priority_class), request.arrival_time, request.id);
      minimum = std::min(minimum.value_or(order), order);
    }
  });
  return minimum ? erase_entry(entries_.find(std::get<AttemptId>(*minimum))) : nullptr;
}

void AttemptQueue::visit_matched_attempts(const std::function<void(const AttemptRequest&)>& visit_attempt) const {
  for (const auto& [attempt_id, entry] : entries_) {
    if (entry.is_matched) {
      visit_attempt(entry.attempt->get_request());
    }
  }
}

void AttemptQueue::refuse_stale_attempts() {
  const TimePoint now = session_.server.loop.get_time();
  refuse_entries([&](const Entry& entry) -> Status {
    if (entry.attempt != nullptr && entry.attempt->is_abandoned()) {
      return make_error(ErrorCode::kUnavailable, "the attempt was cancelled");
    }
    if (!entry.is_matched && now - entry.creation_time > kMatchTimeout) {
      return make_error(ErrorCode::kDeadlineExceeded, "the attempt's other share did not arrive within {} s",
                        to_seconds(kMatchTimeout));
    }
    return {};
  });
}

void AttemptQueue::refuse_matched_attempts(const std::function<Status(Attempt&)>& check_attempt, Duration retry_delay) {
  refuse_entries([&](const Entry& entry) { return entry.is_matched ? check_attempt(*entry.attempt) : Status(); },
                 retry_delay);
}

void AttemptQueue::refuse_all_attempts(const Error& error) {
  refuse_entries([&](const Entry& /*entry*/) { return Status(error); });
}

void AttemptQueue::refuse_entries(const std::function<Status(const Entry&)>& check_entry, Duration retry_delay) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (const Status status = check_entry(entry->second); !status.is_ok()) {
      refuse_entry(entry, status.get_error(), retry_delay);
    }
  }
}

void AttemptQueue::refuse_entry(EntryIterator entry, const Error& error, Duration retry_delay) {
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

std::unique_ptr<Attempt> AttemptQueue::erase_entry(EntryIterator entry) {
  std::unique_ptr<Attempt> attempt = std::move(entry->second.attempt);
  if (entry->second.is_matched) {
    const AttemptRequest& request = attempt->get_request();
    fair_queue_.remove_attempt(request.hospital_name, request.id);
    if (--matched_counts_[request.version_id] == 0) {
      matched_counts_.erase(request.version_id);
    }
  }
  entries_.erase(entry);
  return attempt;
}

}  // namespace twinfer::server
