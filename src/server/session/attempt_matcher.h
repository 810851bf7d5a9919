// The leader's attempts before admission. An attempt is matched once the leader has its share and the follower has
// announced the other. Every announcement ends in one proposal or one release.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "server/session/session_role.h"

namespace twinfer::server {

class AttemptMatcher {
 public:
  // Without progress of the missing share's upload.
  static constexpr Duration kMatchTimeout = std::chrono::seconds(5);

  explicit AttemptMatcher(const SessionContext& session) : session_(session) {}

  void add_attempt(std::unique_ptr<Attempt> attempt);
  Status handle_announcement(const wire::PeerAnnouncement& announcement);
  Status handle_withdrawal(std::string_view id_bytes);
  Status handle_upload_progress(std::string_view id_bytes);

  // In the order of matching.
  const std::vector<AttemptId>& get_matched_ids() const { return matched_ids_; }
  // These three require a matched attempt.
  Attempt& get_attempt(AttemptId attempt_id) { return *entries_.at(attempt_id).attempt; }
  // The caller must propose it.
  std::unique_ptr<Attempt> take_attempt(AttemptId attempt_id) { return erase_entry(entries_.find(attempt_id)); }
  void refuse_attempt(AttemptId attempt_id, const Error& error, Duration retry_delay) {
    refuse_entry(entries_.find(attempt_id), error, retry_delay);
  }

  // Refuses the attempts that are cancelled, or unmatched for too long.
  void refuse_stale_attempts();
  void refuse_all_attempts(const Error& error);
  size_t get_attempt_count() const { return entries_.size(); }

 private:
  struct Entry {
    TimePoint creation_time;
    TimePoint progress_time;
    std::unique_ptr<Attempt> attempt;
    std::optional<wire::PeerAnnouncement> announcement;
    bool is_matched = false;
  };
  using EntryIterator = std::map<AttemptId, Entry>::iterator;

  EntryIterator find_or_create_entry(AttemptId attempt_id);
  void record_progress(Entry& entry) const;
  void match_entry(EntryIterator entry);
  void refuse_entries(const std::function<Status(const Entry&)>& check_entry);
  void refuse_entry(EntryIterator entry, const Error& error, Duration retry_delay = kDefaultRetryDelay);
  std::unique_ptr<Attempt> erase_entry(EntryIterator entry);

  const SessionContext& session_;
  std::map<AttemptId, Entry> entries_;
  std::vector<AttemptId> matched_ids_;
};

}  // namespace twinfer::server
