#include "client/register_proposer.h"

#include <algorithm>
#include <random>

namespace twinfer::client {
namespace {

// The delays between the attempts add up to about 14 s, which outlasts a starting server's catch-up.
constexpr int kMaxPrepareCount = 12;
constexpr Duration kFirstPrepareBackoff = std::chrono::milliseconds(50);
constexpr Duration kMaxPrepareBackoff = std::chrono::milliseconds(2500);

Status check_not_overtaken(const RegisterValue& value, const std::vector<model::LifecycleRecord>& new_records) {
  for (model::LifecycleRecord replaced : new_records) {
    if (replaced.is_forced) {  // It ends an activation of its version.
      replaced.kind = model::RecordKind::kActivation;
    }
    const std::string key = model::get_record_key(replaced);
    if (!replaced.is_replaceable() || !value.overtaken_keys.contains(key)) {
      continue;
    }
    const model::VerifiedRecord& later_record = value.records.get_records().at(key);
    if (!replaced.is_forced || later_record.version_id == replaced.version_id) {
      return make_error(ErrorCode::kUnavailable,
                        "not in force: another record supersedes the change: {}, made while this command was "
                        "running, or before a restart of the servers during it",
                        model::describe_record(later_record));
    }
  }
  return {};
}

}  // namespace

void RegisterProposer::change_register(std::string model_name, const Baseline& baseline, Update update,
                                       ReportCallback on_done) {
  change_ = {std::move(model_name), std::move(update), std::move(on_done), baseline};
  send_prepare();
}

void RegisterProposer::finish_change(Result<ServerReport> report) {
  std::exchange(change_.on_done, nullptr)(std::move(report));
}

void RegisterProposer::send_prepare() {
  if (change_.ballot_number == UINT64_MAX) {
    finish_change(make_error(ErrorCode::kFailedPrecondition,
                             "a ballot of model {} has the highest number; revoke the certificate that signed it",
                             change_.model_name));
    return;
  }
  ++change_.attempt_count;
  change_.server_sets.clear();
  change_.proposal.Clear();
  *change_.proposal.mutable_ballot() = model::sign_lifecycle_record(
      {model::RecordKind::kClaim, change_.model_name, ++change_.ballot_number}, vendor_.signer);
  wire::VendorRequest request;
  *request.mutable_prepare() = change_.proposal.ballot();
  collect_votes(request, [this] { send_accept(); });
}

void RegisterProposer::collect_votes(const wire::VendorRequest& request, Task on_granted) {
  change_.votes.clear();
  call_.call_servers(
      [this, request](QuorumCall::Server& server) {
        server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
          handle_vote(server, response.vote());
        });
      },
      [this, on_granted = std::move(on_granted)](const ServerReport& report) mutable {
        const Status majority = check_majority(call_.list_successful_names());
        majority.is_ok() ? on_granted() : retry_or_fail(majority.get_error(), report);
      });
}

void RegisterProposer::handle_vote(QuorumCall::Server& server, const wire::Vote& vote) {
  change_.votes[server.index] = vote;
  if (!vote.server_names().empty()) {
    change_.server_sets.emplace(vote.server_names().begin(), vote.server_names().end());
  }
  if (vote.kind() == wire::Vote::KIND_GRANTED) {
    server.inventory = vote.inventory();
    call_.finish_server(server, {});
  } else if (vote.kind() == wire::Vote::KIND_PREEMPTED) {
    call_.finish_server(server, make_error(ErrorCode::kInvalidArgument, "it has promised ballot {} to another command",
                                           vote.promised_number()));
  } else {
    call_.finish_server(
        server,
        make_error(ErrorCode::kInvalidArgument,
                   "it is catching up, and needs one server of its operator that has caught up, or all of them"));
  }
  // A stalled server must not delay a rollback. These servers have granted the request, or will grant a higher ballot.
  std::set<std::string> voter_names;
  for (const auto& [index, received_vote] : change_.votes) {
    if (received_vote.kind() != wire::Vote::KIND_CATCHING_UP) {
      voter_names.insert(call_.get_servers()[index].endpoint.identity.name);
    }
  }
  if (check_majority(voter_names).is_ok()) {
    call_.finish_open_servers(make_error(ErrorCode::kDeadlineExceeded, "a majority answered before it"));
  }
}

Status RegisterProposer::check_majority(const std::set<std::string>& server_names) const {
  std::set<std::set<std::string>> server_sets = change_.server_sets;
  std::set<std::string> own_set;
  for (const QuorumCall::Server& server : call_.get_servers()) {
    own_set.insert(server.endpoint.identity.name);
  }
  server_sets.insert(own_set);
  for (const std::set<std::string>& server_set : server_sets) {
    const size_t count =
        std::ranges::count_if(server_set, [&](const auto& name) { return server_names.contains(name); });
    if (!is_majority(count, server_set.size())) {
      return make_error(ErrorCode::kUnavailable, "{} of {} servers are no majority{}", count, server_set.size(),
                        server_set == own_set ? "" : " of the pairs that a server lists; use the current cluster file");
    }
  }
  return {};
}

void RegisterProposer::retry_or_fail(const Error& cause, const ServerReport& report) {
  std::set<std::string> responder_names;
  for (const auto& [index, vote] : change_.votes) {
    responder_names.insert(call_.get_servers()[index].endpoint.identity.name);
    change_.ballot_number = std::max(change_.ballot_number, vote.promised_number());
  }
  if (const Status responders = check_majority(responder_names);
      !responders.is_ok() || change_.attempt_count == kMaxPrepareCount) {
    const std::string& message = (responders.is_ok() ? cause : responders.get_error()).message;
    finish_change(describe_failures(
        !change_.has_sent_value
            ? fmt::format("nothing is changed: {}", message)
            : fmt::format("not confirmed: {}; a later command may complete the change, so repeat this one", message),
        report));
    return;
  }
  // The first attempt usually only finds the current ballot number. The jitter separates two commands.
  std::mt19937_64 generator(loop_.get_time().time_since_epoch().count());
  const Duration backoff =
      std::min(kFirstPrepareBackoff * ((1 << (change_.attempt_count - 1)) - 1), kMaxPrepareBackoff);
  loop_.post_after(from_seconds(to_seconds(backoff) * std::uniform_real_distribution(0.5, 1.5)(generator)),
                   lifetime_.bind_callback([this] { send_prepare(); }));
}

const wire::Vote& RegisterProposer::find_latest_vote() const {
  const wire::Vote* latest_vote = &wire::Vote::default_instance();
  for (const auto& [index, vote] : change_.votes) {
    if (vote.accepted_number() > latest_vote->accepted_number()) {
      latest_vote = &vote;
    }
  }
  return *latest_vote;
}

RegisterValue RegisterProposer::merge_votes(std::vector<wire::SignedRecord>& ineffective_records) const {
  const wire::ModelInventory& accepted_value = find_latest_vote().accepted_value();
  ineffective_records.assign(accepted_value.revoked_records().begin(), accepted_value.revoked_records().end());
  std::vector<ServerInventory> inventories = call_.list_inventories();
  const model::RecordSet records_in_force =
      merge_inventories(inventories, vendor_.organisation, vendor_.verifier).records;
  wire::ModelInventory& adopted = inventories.emplace_back().inventory;
  for (const wire::SignedRecord& signed_record : accepted_value.records()) {
    const Result<model::VerifiedRecord> record = model::verify_lifecycle_record(signed_record, vendor_.verifier);
    (record.is_ok() && !record->signer.is_revoked ? *adopted.add_records() : ineffective_records.emplace_back()) =
        signed_record;
  }
  ModelListing listing = merge_inventories(inventories, vendor_.organisation, vendor_.verifier);
  RegisterValue value{std::move(listing.records), listing.max_sequences[change_.model_name],
                      std::move(listing.max_key_sequences)};
  for (const wire::SignedRecord& signed_record : adopted.records()) {
    if (value.records.contains_record(signed_record) && !records_in_force.contains_record(signed_record) &&
        !change_.own_records.contains(signed_record.SerializeAsString())) {
      value.adopted_records.push_back(*model::parse_lifecycle_record(signed_record));
    }
  }
  // Servers do not copy every invalid retirement, so the value keeps them.
  for (const auto& [index, vote] : change_.votes) {
    for (const wire::SignedRecord& signed_record : vote.inventory().revoked_records()) {
      const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
      if (record.is_ok() && record->kind == model::RecordKind::kRetirement &&
          record->model_name == change_.model_name) {
        ineffective_records.push_back(signed_record);
      }
    }
  }
  // Such a record may be committed on a server that did not answer, so it stays until a later one replaces it.
  std::erase_if(ineffective_records, [&](const wire::SignedRecord& signed_record) {
    const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
    if (record.is_ok() && record->kind == model::RecordKind::kRetirement) {
      return value.records.find_retirement(record->model_name, record->version_id) != nullptr ||
             !value.invalid_retirements.emplace(record->version_id, *record).second;
    }
    if (!record.is_ok() || !record->is_replaceable() || record->sequence > model::kMaxRevokedSequence) {
      return true;
    }
    const auto entry = value.records.get_records().find(model::get_record_key(*record));
    if (entry != value.records.get_records().end() && entry->second.sequence >= record->sequence) {
      return true;
    }
    value.max_sequence = std::max(value.max_sequence, record->sequence);
    uint64_t& max_key_sequence = value.max_key_sequences[model::get_record_key(*record)];
    max_key_sequence = std::max(max_key_sequence, record->sequence);
    value.has_ineffective_activation |= record->kind == model::RecordKind::kActivation;
    return false;
  });
  return value;
}

std::set<std::string> RegisterProposer::find_overtaken_keys(const model::RecordSet& records) const {
  // A voter may still have a later command's commit. That command's ballot then preempts this one's accept.
  const auto baseline_number = change_.baseline.ballot_numbers.find(change_.model_name);
  const bool precedes_baseline =
      find_latest_vote().accepted_number() <=
      (baseline_number == change_.baseline.ballot_numbers.end() ? 0 : baseline_number->second);
  const auto is_later = [&](const wire::SignedRecord& record) {
    if (change_.baseline.command_order.may_be_later(record)) {
      return true;
    }
    if (precedes_baseline) {
      return false;
    }
    return !change_.baseline.records.contains(record.record());
  };
  std::set<std::string> keys;
  for (const auto& [key, record] : records.get_records()) {
    if (is_later(record.signed_record) && !change_.own_records.contains(record.signed_record.SerializeAsString())) {
      keys.insert(key);
    }
  }
  return keys;
}

void RegisterProposer::send_accept() {
  std::vector<wire::SignedRecord> ineffective_records;
  RegisterValue value = merge_votes(ineffective_records);
  value.overtaken_keys = find_overtaken_keys(value.records);
  Result<std::vector<model::LifecycleRecord>> new_records = change_.update(value);
  const Status status = new_records.is_ok() ? check_not_overtaken(value, *new_records) : new_records.get_error();
  if (!status.is_ok() && value.adopted_records.empty()) {
    finish_change(status.get_error());
    return;
  }
  change_.refusal = status.is_ok() ? std::nullopt : std::optional(status.get_error());
  change_.new_records = status.is_ok() ? *std::move(new_records) : std::vector<model::LifecycleRecord>();

  // An adopted record keeps its signature.
  std::map<std::string, wire::SignedRecord> records_by_key;
  change_.has_sent_value = true;
  for (const auto& [key, record] : value.records.get_records()) {
    if (record.model_name == change_.model_name && !record.signer.is_revoked) {
      records_by_key[key] = record.signed_record;
    }
  }
  for (const model::LifecycleRecord& record : change_.new_records) {
    wire::SignedRecord& signed_record = records_by_key[model::get_record_key(record)];
    signed_record = model::sign_lifecycle_record(record, vendor_.signer, vendor_.scope);
    change_.own_records.insert(signed_record.SerializeAsString());
    if (record.is_replaceable()) {
      wire::CommandAge& command = *change_.proposal.add_command_ages();
      command.set_record_digest(model::compute_record_digest(signed_record));
      command.set_age_ms(
          static_cast<uint32_t>((loop_.get_time() - change_.baseline.start_time) / std::chrono::milliseconds(1)));
    }
  }
  for (const auto& [key, signed_record] : records_by_key) {
    *change_.proposal.add_records() = signed_record;
  }
  wire::VendorRequest request;
  *request.mutable_accept() = change_.proposal;
  request.mutable_accept()->mutable_records()->Add(ineffective_records.begin(), ineffective_records.end());
  collect_votes(request, [this] { send_commit(); });
}

void RegisterProposer::send_commit() {
  wire::VendorRequest request;
  *request.mutable_commit() = change_.proposal;
  call_.call_servers(
      [this, request](QuorumCall::Server& server) {
        server.link->send_request(request, {}, [this, &server](const wire::VendorResponse& response, Buffer) {
          server.inventory = response.inventory();
          call_.finish_server(server, check_records_in_force(server.inventory));
        });
      },
      [this](ServerReport report) {
        const Status copies = call_.check_copies(report);
        const Status quorum = copies.is_ok() ? check_majority(call_.list_successful_names()) : copies;
        if (change_.refusal) {
          finish_change(*change_.refusal);
        } else if (change_.is_superseded) {  // That record spreads to the other servers, so no quorum outweighs it.
          finish_change(describe_failures("not in force: another record supersedes the change", report));
        } else if (!quorum.is_ok()) {
          finish_change(describe_failures(
              fmt::format("not confirmed: {}; the change is in force where it is stored, so repeat the command",
                          quorum.get_error().message),
              report));
        } else {
          finish_change(std::move(report));
        }
      });
}

Status RegisterProposer::check_records_in_force(const wire::ModelInventory& inventory) {
  std::map<std::string, model::LifecycleRecord> records_in_force;
  for (const wire::SignedRecord& signed_record : inventory.records()) {
    TWINFER_ASSIGN_OR_RETURN(const model::LifecycleRecord record, model::parse_lifecycle_record(signed_record));
    records_in_force.emplace(model::get_record_key(record), record);
  }
  for (const model::LifecycleRecord& record : change_.new_records) {
    const auto entry = records_in_force.find(model::get_record_key(record));
    if (entry == records_in_force.end()) {
      return make_error(ErrorCode::kProtocolViolation, "the server's inventory lacks {}",
                        model::describe_record(record));
    }
    if (entry->second != record) {
      change_.is_superseded = true;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is in force, with sequence {}; the change has sequence {}. Repeat the command with the "
                        "current cluster file",
                        model::describe_record(entry->second), entry->second.sequence, record.sequence);
    }
  }
  return {};
}

}  // namespace twinfer::client
