#include "model_store/register_store.h"

namespace twinfer::model_store {
namespace {

bool is_retirement_of(const wire::SignedRecord& signed_record, const std::string& model_name) {
  const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
  return record.is_ok() && record->kind == model::RecordKind::kRetirement && record->model_name == model_name;
}

}  // namespace

Result<model::VerifiedRecord> RegisterStore::verify_ballot(const wire::SignedRecord& ballot,
                                                           const std::string& organisation) const {
  TWINFER_ASSIGN_OR_RETURN(auto claim, model::verify_lifecycle_record(ballot, verifier_));
  if (claim.kind != model::RecordKind::kClaim || claim.sequence == 0 ||
      claim.signer.identity.organisation != organisation) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the ballot is no claim of organisation {} with a positive sequence", organisation);
  }
  if (const Result<bool> is_newer = catalog_.get_records().check_record(claim, verifier_); !is_newer.is_ok()) {
    return is_newer.get_error();
  }
  if (!states_.contains(claim.model_name) && !catalog_.get_records().find_owner(claim.model_name) &&
      states_.size() >= max_register_count_) {
    return make_error(ErrorCode::kResourceExhausted, "the server holds the ballots of at most {} model names",
                      max_register_count_);
  }
  return claim;
}

uint64_t RegisterStore::get_ballot_number(const std::string& model_name, const wire::SignedRecord& ballot) const {
  const Result<model::LifecycleRecord> claim = model::parse_lifecycle_record(ballot);
  if (!claim.is_ok() || claim->model_name != model_name) {
    return 0;
  }
  const Result<model::VerifiedRecord> verified = model::verify_lifecycle_record(ballot, verifier_);
  if (verified.is_ok() &&
      !catalog_.get_records().check_owner(model_name, verified->signer.identity.organisation, verifier_).is_ok()) {
    return 0;
  }
  const bool is_valid = verified.is_ok() && !verified->signer.is_revoked;
  return is_valid || claim->sequence <= model::kMaxRevokedSequence ? claim->sequence : 0;
}

wire::RegisterState RegisterStore::get_state(const std::string& model_name) const {
  wire::RegisterState state = states_.contains(model_name) ? states_.at(model_name) : wire::RegisterState();
  state.set_model_name(model_name);
  return state;
}

wire::Vote RegisterStore::create_vote(const wire::RegisterState& state, uint64_t max_promised_number) const {
  wire::Vote vote;
  vote.set_promised_number(std::max(get_ballot_number(state.model_name(), state.promised_ballot()),
                                    get_ballot_number(state.model_name(), state.accepted_ballot())));
  if (is_catching_up_) {
    vote.set_kind(wire::Vote::KIND_CATCHING_UP);
  } else {
    vote.set_kind(vote.promised_number() > max_promised_number ? wire::Vote::KIND_PREEMPTED : wire::Vote::KIND_GRANTED);
  }
  if (cluster_ != nullptr) {
    for (const config::PairEntry& pair : cluster_->pairs) {
      for (const config::Endpoint& server : pair.servers) {
        vote.add_server_names(server.identity.name);
      }
    }
  }
  return vote;
}

void RegisterStore::add_accepted_value(const wire::RegisterState& state, const std::string& organisation,
                                       wire::Vote& vote) const {
  vote.set_accepted_number(get_ballot_number(state.model_name(), state.accepted_ballot()));
  for (const wire::SignedRecord& signed_record : state.accepted_records()) {
    if (vote.accepted_number() == 0 || catalog_.get_records().contains_record(signed_record)) {
      continue;
    }
    const Result<model::VerifiedRecord> record = model::verify_lifecycle_record(signed_record, verifier_);
    if (record.is_ok() && record->signer.identity.organisation == organisation) {
      wire::ModelInventory& value = *vote.mutable_accepted_value();
      *(record->signer.is_revoked ? value.add_revoked_records() : value.add_records()) = signed_record;
    } else if (is_retirement_of(signed_record, state.model_name())) {
      *vote.mutable_accepted_value()->add_revoked_records() = signed_record;
    }
  }
}

void RegisterStore::promise_ballot(wire::SignedRecord ballot, std::string organisation, VoteCallback on_done) {
  queue_.enqueue_operation(
      std::move(on_done),
      [this, ballot = std::move(ballot), organisation = std::move(organisation)](VoteCallback& on_done) -> Status {
        TWINFER_ASSIGN_OR_RETURN(const auto claim, verify_ballot(ballot, organisation));
        wire::RegisterState state = get_state(claim.model_name);
        // A number is promised once, so no two commands have a majority for the same number.
        wire::Vote vote = create_vote(state, claim.sequence - 1);
        if (vote.kind() == wire::Vote::KIND_GRANTED) {
          records_.list_records(*vote.mutable_inventory(), organisation);
          for (const auto& [signed_record, cause] : catalog_.get_records().get_rejected_records()) {
            if (is_retirement_of(signed_record, claim.model_name)) {
              *vote.mutable_inventory()->add_revoked_records() = signed_record;
            }
          }
          add_accepted_value(state, organisation, vote);
        }
        *state.mutable_promised_ballot() = ballot;
        save_vote(std::move(state), std::move(vote), std::move(on_done));
        return {};
      });
}

void RegisterStore::accept_proposal(wire::Proposal proposal, std::string organisation, VoteCallback on_done) {
  queue_.enqueue_operation(
      std::move(on_done),
      [this, proposal = std::move(proposal), organisation = std::move(organisation)](VoteCallback& on_done) -> Status {
        TWINFER_ASSIGN_OR_RETURN(const auto claim, verify_ballot(proposal.ballot(), organisation));
        // Every later command adopts the value, so it must be one that a commit can apply.
        for (const wire::SignedRecord& signed_record : proposal.records()) {
          TWINFER_ASSIGN_OR_RETURN(const auto record, model::parse_lifecycle_record(signed_record));
          if (record.model_name != claim.model_name) {
            return make_error(ErrorCode::kInvalidArgument, "the proposal for model {} has {}", claim.model_name,
                              model::describe_record(record));
          }
          TWINFER_RETURN_IF_ERROR(records_.check_record_limit(record));
        }
        wire::RegisterState state = get_state(claim.model_name);
        wire::Vote vote = create_vote(state, claim.sequence);
        *state.mutable_promised_ballot() = proposal.ballot();
        *state.mutable_accepted_ballot() = proposal.ballot();
        *state.mutable_accepted_records() = proposal.records();
        save_vote(std::move(state), std::move(vote), std::move(on_done));
        return {};
      });
}

void RegisterStore::save_vote(wire::RegisterState state, wire::Vote vote, VoteCallback on_done) {
  if (vote.kind() != wire::Vote::KIND_GRANTED) {
    on_done(std::move(vote));
    return;
  }
  save_states({std::move(state)}, [vote = std::move(vote), on_done = std::move(on_done)](const Status& status) mutable {
    status.is_ok() ? on_done(std::move(vote)) : on_done(status.get_error());
  });
}

void RegisterStore::save_states(std::vector<wire::RegisterState> states, Callback<void(Status)> on_done) {
  const auto write_files = [states](ModelDisk& disk) -> Status {
    for (const wire::RegisterState& state : states) {
      TWINFER_RETURN_IF_ERROR(replace_file(disk, get_ballot_file_name(state.model_name()), encode_ballot_file(state)));
    }
    return {};
  };
  queue_.run_on_disk(write_files,
                     [this, states = std::move(states), on_done = std::move(on_done)](Status status) mutable {
                       if (status.is_ok()) {
                         for (const wire::RegisterState& state : states) {
                           states_[state.model_name()] = state;
                         }
                       }
                       on_done(std::move(status));
                     });
}

void RegisterStore::copy_states(const wire::ModelInventory& inventory, Callback<void(Status)> on_done) {
  queue_.enqueue_operation(
      std::move(on_done), [this, offered_states = inventory.registers()](Callback<void(Status)>& on_done) {
        std::map<std::string, wire::RegisterState> changed_states;
        for (const wire::RegisterState& offered : offered_states) {
          const std::string& name = offered.model_name();
          wire::RegisterState state = changed_states.contains(name) ? changed_states.at(name) : get_state(name);
          const auto is_higher = [&](const wire::SignedRecord& ballot, const wire::SignedRecord& own_ballot) {
            return ballot.record() != own_ballot.record() &&
                   get_ballot_number(name, ballot) > get_ballot_number(name, own_ballot);
          };
          if (is_higher(offered.promised_ballot(), state.promised_ballot())) {
            *state.mutable_promised_ballot() = offered.promised_ballot();
            changed_states[name] = state;
          }
          if (is_higher(offered.accepted_ballot(), state.accepted_ballot())) {
            *state.mutable_accepted_ballot() = offered.accepted_ballot();
            *state.mutable_accepted_records() = offered.accepted_records();
            changed_states[name] = state;
          }
        }
        std::vector<wire::RegisterState> states;
        states.reserve(changed_states.size());
        for (auto& [name, state] : changed_states) {
          states.push_back(std::move(state));
        }
        states.empty() ? on_done({}) : save_states(std::move(states), std::move(on_done));
        return Status();
      });
}

void RegisterStore::list_ballot_numbers(wire::ModelInventory& inventory, const std::string& organisation) const {
  for (const auto& [name, state] : states_) {
    const Result<model::VerifiedRecord> ballot = model::verify_lifecycle_record(state.promised_ballot(), verifier_);
    if (ballot.is_ok() && ballot->signer.identity.organisation == organisation) {
      wire::BallotNumbers& numbers = *inventory.add_ballot_numbers();
      numbers.set_model_name(name);
      numbers.set_promised_number(get_ballot_number(name, state.promised_ballot()));
      numbers.set_accepted_number(get_ballot_number(name, state.accepted_ballot()));
    }
  }
}

void RegisterStore::list_states(wire::ModelInventory& inventory) const {
  inventory.set_has_caught_up(!is_catching_up_);
  for (const auto& [name, state] : states_) {
    wire::RegisterState& listed = *inventory.add_registers();
    listed.set_model_name(name);
    *listed.mutable_promised_ballot() = state.promised_ballot();
    *listed.mutable_accepted_ballot() = state.accepted_ballot();
    for (const wire::SignedRecord& record : state.accepted_records()) {
      if (!catalog_.get_records().contains_record(record)) {
        *listed.add_accepted_records() = record;
      }
    }
  }
}

}  // namespace twinfer::model_store
