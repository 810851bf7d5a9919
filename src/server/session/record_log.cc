#include "server/session/record_log.h"

#include "server/wire_format.h"

namespace twinfer::server {

void RecordLog::propose_record(LedgerRecord record, wire::PeerProposal proposal, CommitCallback on_committed) {
  record.session_id = session_id_;
  record.sequence_number = next_sequence_number_++;
  *proposal.mutable_record() = encode_record(record);
  wire::PeerMessage message;
  *message.mutable_proposal() = std::move(proposal);
  sync_record(std::move(record), [this, message = std::move(message), callback = std::move(on_committed)]() mutable {
    sent_proposals_.push_back(std::move(callback));
    link_.send_control_message(message);
    return Status();
  });
}

Status RecordLog::handle_acceptance(uint64_t sequence_number) {
  if (sent_proposals_.empty() || sequence_number != committed_count_) {
    return make_error(ErrorCode::kProtocolViolation, "the partner accepted record {}; {} are committed and {} proposed",
                      sequence_number, committed_count_, sent_proposals_.size());
  }
  CommitCallback on_committed = std::move(sent_proposals_.front());
  sent_proposals_.pop_front();
  ++committed_count_;
  return on_committed();
}

Status RecordLog::accept_record(LedgerRecord record, CommitCallback on_committed) {
  if (record.session_id != session_id_ || record.sequence_number != next_sequence_number_) {
    return make_error(ErrorCode::kProtocolViolation, "the partner proposed record {} of session {}, expected {} of {}",
                      record.sequence_number, record.session_id.to_hex(), next_sequence_number_, session_id_.to_hex());
  }
  wire::PeerMessage message;
  message.set_accepted_sequence_number(next_sequence_number_++);
  sync_record(std::move(record), [this, message = std::move(message), callback = std::move(on_committed)]() mutable {
    link_.send_control_message(message);
    return callback();
  });
  return {};
}

void RecordLog::sync_record(LedgerRecord record, Callback<Status()> on_synced) {
  auto on_done = [this, start_time = server_.loop.get_time(), on_synced = std::move(on_synced)](Status status) mutable {
    server_.metrics.ledger_commit_seconds.Observe(to_seconds(server_.loop.get_time() - start_time));
    if (status.is_ok()) {
      status = on_synced();
    }
    if (!status.is_ok()) {
      on_failure_(status.get_error());
    }
  };
  server_.ledger_writer.append_records({std::move(record)}, lifetime_.bind_callback(std::move(on_done)));
}

}  // namespace twinfer::server
