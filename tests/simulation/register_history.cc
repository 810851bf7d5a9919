#include "simulation/register_history.h"

namespace twinfer::simulation {

void RegisterHistory::record_request(const std::string& command_name, const wire::VendorRequest& request) {
  if (request.has_commit()) {
    Commit commit{command_name, {}, verifier_.revoked_names};
    for (const wire::SignedRecord& signed_record : request.commit().records()) {
      const model::VerifiedRecord record = *model::verify_lifecycle_record(signed_record, verifier_);
      commit.records.emplace(model::get_record_key(record), record);
    }
    const uint64_t ballot_number = model::parse_lifecycle_record(request.commit().ballot())->sequence;
    commits_.try_emplace({ballot_number, command_name}, std::move(commit));
  }
}

std::vector<const model::VerifiedRecord*> RegisterHistory::list_confirmed_records() const {
  std::vector<const model::VerifiedRecord*> records;
  for (const auto& [ballot, commit] : commits_) {
    for (const auto& [key, record] : commit.records) {
      if (record.signer.identity.name == commit.command_name && confirmed_names_.contains(commit.command_name)) {
        records.push_back(&record);
      }
    }
  }
  return records;
}

// A revocation may remove a record from the value, with those that it replaced.
std::string RegisterHistory::find_lost_record() const {
  const Commit* previous = nullptr;
  for (const auto& [ballot, commit] : commits_) {
    if (previous != nullptr && commit.revoked_names.empty()) {
      for (const auto& [key, record] : previous->records) {
        const auto entry = commit.records.find(key);
        if (entry == commit.records.end() || (entry->second.sequence <= record.sequence && entry->second != record)) {
          return fmt::format("{} commits a value without {} of {}", commit.command_name, key,
                             record.signer.identity.name);
        }
      }
    }
    previous = &commit;
  }
  return "";
}

std::string RegisterHistory::find_overtaken_change() const {
  for (const model::VerifiedRecord* confirmed : list_confirmed_records()) {
    const std::set<std::string>& predecessors = predecessor_names_.at(confirmed->signer.identity.name);
    for (const auto& [ballot, commit] : commits_) {
      const auto entry = commit.records.find(model::get_record_key(*confirmed));
      if (confirmed->is_replaceable() && entry != commit.records.end() &&
          predecessors.contains(entry->second.signer.identity.name) && entry->second.sequence >= confirmed->sequence) {
        return fmt::format("{} of {} yields to the earlier {}", entry->first, confirmed->signer.identity.name,
                           entry->second.signer.identity.name);
      }
    }
  }
  return "";
}

std::map<std::string, model::VerifiedRecord> RegisterHistory::list_latest_records() const {
  std::map<std::string, model::VerifiedRecord> latest_records;
  for (const auto& [ballot, commit] : commits_) {
    for (const auto& [key, record] : commit.records) {
      if (!latest_records.contains(key) || latest_records.at(key).sequence <= record.sequence) {
        latest_records[key] = record;
      }
    }
  }
  return latest_records;
}

std::string RegisterHistory::find_retired_activation() const {
  std::vector<wire::SignedRecord> signed_records;
  for (const auto& [key, record] : list_latest_records()) {
    signed_records.push_back(record.signed_record);
  }
  // A server or a gateway may have missed the renewal of a retirement.
  for (const auto& [ballot, commit] : commits_) {
    for (const auto& [key, record] : commit.records) {
      if (record.kind == model::RecordKind::kRetirement) {
        signed_records.push_back(record.signed_record);
      }
    }
  }
  const model::RecordSet records = model::RecordSet::restore_records(signed_records, verifier_);
  const model::VerifiedRecord* activation = records.find_activation("tiny");
  if (activation != nullptr && records.find_retirement("tiny", activation->version_id) != nullptr) {
    return fmt::format("the version that {} activated is retired", activation->signer.identity.name);
  }
  return "";
}

std::string RegisterHistory::find_order_violation() const {
  for (const std::string& violation : {find_retired_activation(), find_overtaken_change(), find_lost_record()}) {
    if (!violation.empty()) {
      return violation;
    }
  }
  return "";
}

std::string RegisterHistory::find_undone_change(const model::RecordSet& server_records) const {
  const std::map<std::string, model::VerifiedRecord> latest_records = list_latest_records();
  for (const model::VerifiedRecord* confirmed : list_confirmed_records()) {
    const std::string key = model::get_record_key(*confirmed);
    // Servers copy only the latest renewal of a retirement or a claim, and none whose certificate is revoked.
    const std::string& signer_name =
        (confirmed->is_replaceable() ? *confirmed : latest_records.at(key)).signer.identity.name;
    const auto entry = server_records.get_records().find(key);
    if (!verifier_.revoked_names.contains(signer_name) &&
        (entry == server_records.get_records().end() || entry->second.sequence < confirmed->sequence)) {
      return fmt::format("a server lacks {} of {}", model::describe_record(*confirmed),
                         confirmed->signer.identity.name);
    }
  }
  return "";
}

}  // namespace twinfer::simulation
