// The proposer of a model name's CASPaxos register, whose value is the name's set of signed records. The acceptor is
// model_store/register_store.h.
//
// 1. Prepare on a majority, and merge the value with the highest accepted ballot with the records in force.
// 2. Check the change against that value, add its records, and have a majority accept the result.
// 3. Commit, which puts the value in force. Servers, clients and gateways pass on only committed records.
//
// So a confirmed change never yields to a command that started earlier: see Baseline.
#pragma once

#include "client/quorum_call.h"

namespace twinfer::client {

// The references must outlive their users.
struct VendorContext {
  std::string organisation;
  const identity::Signer& signer;  // Of `organisation`.
  const identity::SignatureVerifier& verifier;
  wire::ClusterScope scope;
};

struct RegisterValue {
  model::RecordSet records;   // Also has those of other names.
  uint64_t max_sequence = 0;  // A new activation or restriction must exceed it.
  // By record key. A renewal must exceed its entry.
  std::map<std::string, uint64_t> max_key_sequences;
  // Of `records`: those of another command that a server has accepted, and that no answering server has in force.
  std::vector<model::LifecycleRecord> adopted_records;
  // The latest activation is accepted, not in force and no longer valid. The one that it replaced is then unknown.
  bool has_ineffective_activation = false;
  // The accepted or committed retirements that are revoked or unverifiable, and that no valid one replaces.
  std::map<ModelVersionId, model::LifecycleRecord> invalid_retirements;
  // Of `records`: the keys that another command has changed since this one's baseline.
  std::set<std::string> overtaken_keys;
};

// Used on `loop`, one change at a time.
class RegisterProposer {
 public:
  using ReportCallback = Callback<void(Result<ServerReport>)>;
  // Returns the records to sign and add, or refuses the change. Called again after a preemption.
  using Update = std::function<Result<std::vector<model::LifecycleRecord>>(const RegisterValue&)>;

  RegisterProposer(EventLoop& loop, QuorumCall& call, const VendorContext& vendor)
      : loop_(loop), call_(call), vendor_(vendor) {}

  // Confirms the change once its records are in force on a majority, and QuorumCall::check_copies() passes. The call's
  // servers then have their inventories. If `update` refuses, it still commits the adopted records.
  void change_register(std::string model_name, const Baseline& baseline, Update update, ReportCallback on_done);

 private:
  struct Change {
    std::string model_name;
    Update update;
    ReportCallback on_done;
    Baseline baseline;
    int attempt_count = 0;
    uint64_t ballot_number = 0;  // The highest that this command has used or seen.
    // The servers in each voter's cluster file.
    std::set<std::set<std::string>> server_sets;
    std::map<size_t, wire::Vote> votes;  // Of the current phase, by server index.
    wire::Proposal proposal;
    std::vector<model::LifecycleRecord> new_records;
    std::optional<Error> refusal;
    bool has_sent_value = false;
    std::set<std::string> own_records;  // With their signatures, since another command may sign an equal record.
    bool is_superseded = false;
  };

  void send_prepare();
  // Calls `on_granted` if a majority grants `request`, and otherwise retries or fails.
  void collect_votes(const wire::VendorRequest& request, Task on_granted);
  void handle_vote(QuorumCall::Server& server, const wire::Vote& vote);
  void retry_or_fail(const Error& cause, const ServerReport& report);
  // Needs a majority of the vendor's servers and of each of `server_sets`, so that two cluster files cannot give
  // disjoint majorities.
  Status check_majority(const std::set<std::string>& server_names) const;
  const wire::Vote& find_latest_vote() const;
  // Adds to `ineffective_records` the revoked or unverifiable records that the next value must keep.
  RegisterValue merge_votes(std::vector<wire::SignedRecord>& ineffective_records) const;
  std::set<std::string> find_overtaken_keys(const model::RecordSet& records) const;
  void send_accept();
  void send_commit();
  Status check_records_in_force(const wire::ModelInventory& inventory);
  void finish_change(Result<ServerReport> report);

  EventLoop& loop_;
  QuorumCall& call_;
  const VendorContext& vendor_;
  Change change_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
