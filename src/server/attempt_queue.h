// The leader's attempts before admission. An attempt is matched, and joins the fair queue, once the leader has its
// share and the follower has announced the other. Every announcement ends in one proposal or one release.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "server/fair_queue.h"
#include "server/session_role.h"

namespace twinfer::server {

class AttemptQueue {
 public:
  static constexpr Duration kMatchTimeout = std::chrono::seconds(5);

  AttemptQueue(const SessionContext& session, Callback<void(const AttemptRequest&)> on_matched)
      : session_(session), on_matched_(std::move(on_matched)) {}

  void add_attempt(std::unique_ptr<Attempt> attempt);
  Status handle_announcement(const wire::PeerAnnouncement& announcement);
  Status handle_withdrawal(std::string_view id_bytes);

  // The next matched attempt that satisfies `is_admissible`, or null. The caller must propose it.
  std::unique_ptr<Attempt> pop_attempt(const std::function<bool(const AttemptRequest&)>& is_admissible);
  // The same, but the one with the smallest key of all hospitals.
  std::unique_ptr<Attempt> pop_minimum_attempt(const std::function<bool(const AttemptRequest&)>& is_admissible,
                                               const std::function<double(const AttemptRequest&)>& get_key);

  // Refuses the attempts that are cancelled, or unmatched for too long.
  void refuse_stale_attempts();
  // Refuses the matched attempts for which `check_attempt` fails.
  void refuse_matched_attempts(const std::function<Status(Attempt&)>& check_attempt,
                               Duration retry_delay = kDefaultRetryDelay);
  void refuse_all_attempts(const Error& error);

  void visit_matched_attempts(const std::function<void(const AttemptRequest&)>& visit_attempt) const;
  // Matched attempts by version, without zeros.
  const std::map<ModelVersionId, size_t>& get_matched_counts() const { return matched_counts_; }

 private:
  struct Entry {
    TimePoint creation_time;
    std::unique_ptr<Attempt> attempt;
    std::optional<wire::PeerAnnouncement> announcement;
    bool is_matched = false;
  };
  using EntryIterator = std::map<AttemptId, Entry>::iterator;

  EntryIterator find_or_create_entry(AttemptId attempt_id);
  void match_entry(EntryIterator entry);
  void refuse_entries(const std::function<Status(const Entry&)>& check_entry,
                      Duration retry_delay = kDefaultRetryDelay);
  void refuse_entry(EntryIterator entry, const Error& error, Duration retry_delay = kDefaultRetryDelay);
  std::unique_ptr<Attempt> erase_entry(EntryIterator entry);

  const SessionContext& session_;
  Callback<void(const AttemptRequest&)> on_matched_;
  std::map<AttemptId, Entry> entries_;
  FairQueue fair_queue_;
  std::map<ModelVersionId, size_t> matched_counts_;
};

}  // namespace twinfer::server
