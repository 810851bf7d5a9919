// The acceptor of each model name's CASPaxos register, whose proposer is client/register_proposer.h.
#pragma once

#include "model_store/record_store.h"

namespace twinfer::model_store {

// An accepted value is not in force: only the name's owner and the other servers of this operator receive it.
class RegisterStore {
 public:
  using VoteCallback = Callback<void(Result<wire::Vote>)>;

  RegisterStore(DiskQueue& queue, const identity::SignatureVerifier& verifier, const ModelCatalog& catalog,
                const RecordStore& records, size_t max_register_count)
      : queue_(queue),
        verifier_(verifier),
        catalog_(catalog),
        records_(records),
        max_register_count_(max_register_count) {}

  void add_loaded_states(std::map<std::string, wire::RegisterState> states) { states_ = std::move(states); }

  // Both fail unless `organisation` signed the ballot with a valid certificate, and may change the name.
  void promise_ballot(wire::SignedRecord ballot, std::string organisation, VoteCallback on_done);
  void accept_proposal(wire::Proposal proposal, std::string organisation, VoteCallback on_done);

  // Each vote lists the servers that `cluster` then has. The reference must outlive the last vote.
  void set_cluster(const config::ClusterConfig& cluster) { cluster_ = &cluster; }
  // While it is set, no vote is granted.
  void set_catching_up(bool is_catching_up) { is_catching_up_ = is_catching_up; }
  bool is_catching_up() const { return is_catching_up_; }
  // Adopts each higher ballot in the inventory of a server of the same operator. Requires that the inventory's records
  // were applied, since its accepted values omit them.
  void copy_states(const wire::ModelInventory& inventory, Callback<void(Status)> on_done);
  void list_states(wire::ModelInventory& inventory) const;
  void list_ballot_numbers(wire::ModelInventory& inventory, const std::string& organisation) const;

 private:
  Result<model::VerifiedRecord> verify_ballot(const wire::SignedRecord& ballot, const std::string& organisation) const;
  // 0 for no ballot and for one of another organisation than the name's owner. A ballot whose certificate is no longer
  // valid counts only up to kMaxRevokedSequence, since a stolen key could otherwise use up the numbers.
  uint64_t get_ballot_number(const std::string& model_name, const wire::SignedRecord& ballot) const;
  wire::RegisterState get_state(const std::string& model_name) const;
  // Grants the vote if the promised number is at most `max_promised_number`.
  wire::Vote create_vote(const wire::RegisterState& state, uint64_t max_promised_number) const;
  void add_accepted_value(const wire::RegisterState& state, const std::string& organisation, wire::Vote& vote) const;
  // Runs inside an operation. `states_` changes only after the files are durable.
  void save_states(std::vector<wire::RegisterState> states, Callback<void(Status)> on_done);
  void save_vote(wire::RegisterState state, wire::Vote vote, VoteCallback on_done);

  DiskQueue& queue_;
  const identity::SignatureVerifier& verifier_;
  const ModelCatalog& catalog_;
  const RecordStore& records_;
  size_t max_register_count_;
  const config::ClusterConfig* cluster_ = nullptr;
  bool is_catching_up_ = false;
  std::map<std::string, wire::RegisterState> states_;  // By model name.
};

}  // namespace twinfer::model_store
