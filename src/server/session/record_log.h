// A session's sequence of ledger records. A record is committed on a server once that server knows that both ledgers
// hold it, and nothing that it names may be used before.
#pragma once

#include <deque>

#include "server/session/peer_link.h"

namespace twinfer::server {

class RecordLog {
 public:
  // An error from the callback ends the session.
  using CommitCallback = Callback<Status()>;

  RecordLog(ServerContext& server, SessionId session_id, PeerLink& link, Callback<void(const Error&)> on_failure)
      : server_(server), session_id_(session_id), link_(link), on_failure_(std::move(on_failure)) {}

  // Leader: numbers `record`, syncs it, and sends it in `proposal`.
  void propose_record(LedgerRecord record, wire::PeerProposal proposal, CommitCallback on_committed);
  Status handle_acceptance(uint64_t sequence_number);

  // Follower: checks that `record` is the next one, syncs it, and accepts it.
  Status accept_record(LedgerRecord record, CommitCallback on_committed);

 private:
  void sync_record(LedgerRecord record, Callback<Status()> on_synced);

  ServerContext& server_;
  SessionId session_id_;
  PeerLink& link_;
  Callback<void(const Error&)> on_failure_;
  uint64_t next_sequence_number_ = 0;
  uint64_t committed_count_ = 0;
  std::deque<CommitCallback> sent_proposals_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
