#include "client/model_listing.h"

#include <set>

#include "model/manifest.h"

namespace twinfer::client {
namespace {

void merge_records(const std::vector<ServerInventory>& inventories, const std::string& organisation,
                   const identity::SignatureVerifier& verifier, ModelListing& listing) {
  std::set<std::string> seen_records;
  std::vector<model::VerifiedRecord> records;
  std::set<std::string> own_names;
  for (const ServerInventory& server : inventories) {
    for (const bool is_revoked : {false, true}) {
      for (const auto& signed_record : is_revoked ? server.inventory.revoked_records() : server.inventory.records()) {
        if (!seen_records.insert(signed_record.SerializeAsString()).second) {
          continue;
        }
        if (auto record = model::verify_lifecycle_record(signed_record, verifier); record.is_ok()) {
          if (record->signer.identity.organisation == organisation) {
            own_names.insert(record->model_name);
          }
          records.push_back(*std::move(record));
        }
      }
    }
  }
  // The vendor's cluster file may be older than the servers'. A record that no server has in force is revoked.
  std::set<std::string> records_in_force;
  for (const ServerInventory& server : inventories) {
    for (const wire::SignedRecord& signed_record : server.inventory.records()) {
      records_in_force.insert(signed_record.SerializeAsString());
    }
  }
  std::erase_if(records, [&](const model::VerifiedRecord& record) {
    return own_names.contains(record.model_name) && record.signer.identity.organisation != organisation;
  });
  for (model::VerifiedRecord& record : records) {
    record.signer.is_revoked |= !records_in_force.contains(record.signed_record.SerializeAsString());
    uint64_t& max_sequence = listing.max_sequences[record.model_name];
    if (!record.signer.is_revoked || record.sequence <= model::kMaxRevokedSequence) {
      max_sequence = std::max(max_sequence, record.sequence);
      uint64_t& max_key_sequence = listing.max_key_sequences[model::get_record_key(record)];
      max_key_sequence = std::max(max_key_sequence, record.sequence);
    }
  }
  listing.records.add_stored_records(std::move(records), verifier);
}

}  // namespace

bool CommandOrder::may_be_later(const wire::SignedRecord& record) const {
  const auto entry = is_later.find(model::compute_record_digest(record));
  return entry == is_later.end() ? !is_complete : entry->second;
}

CommandOrder order_commands(const std::vector<const ServerInventory*>& inventories, size_t server_count,
                            TimePoint start_time) {
  CommandOrder order;
  size_t complete_log_count = 0;
  for (const ServerInventory* server : inventories) {
    const auto is_after_start = [&](uint32_t age_ms) {
      return server->inventory_time - std::chrono::milliseconds(age_ms) > start_time;
    };
    // A reported start time is never too early, so the earliest report of each command counts.
    for (const wire::CommandAge& command : server->inventory.command_ages()) {
      order.is_later.try_emplace(command.record_digest(), true).first->second &= is_after_start(command.age_ms());
    }
    // A server of release 0.3.0 has no log, and must not prevent a rollback.
    if (!server->inventory.has_command_log_age_ms() || !is_after_start(server->inventory.command_log_age_ms())) {
      ++complete_log_count;
    }
  }
  order.is_complete = 2 * complete_log_count >= server_count;
  return order;
}

Baseline create_baseline(const std::vector<const ServerInventory*>& inventories, bool is_majority,
                         TimePoint start_time) {
  Baseline baseline{start_time};
  std::map<std::string, std::vector<uint64_t>> promised_numbers;
  for (const ServerInventory* server : inventories) {
    const wire::ModelInventory* inventory = &server->inventory;
    for (const auto* records : {&inventory->records(), &inventory->revoked_records()}) {
      for (const wire::SignedRecord& signed_record : *records) {
        baseline.records.insert(signed_record.record());
      }
    }
    for (const wire::BallotNumbers& numbers : inventory->ballot_numbers()) {
      uint64_t& ballot_number = baseline.ballot_numbers[numbers.model_name()];
      ballot_number = std::max(ballot_number, numbers.accepted_number());
      promised_numbers[numbers.model_name()].push_back(numbers.promised_number());
    }
  }
  // A later ballot exceeds each number that a majority has promised, as it has for any accepted ballot.
  for (const auto& [name, numbers] : promised_numbers) {
    if (is_majority && numbers.size() == inventories.size()) {
      baseline.ballot_numbers[name] = std::max(baseline.ballot_numbers[name], std::ranges::min(numbers));
    }
  }
  return baseline;
}

ModelListing merge_inventories(const std::vector<ServerInventory>& inventories, const std::string& organisation,
                               const identity::SignatureVerifier& verifier) {
  ModelListing listing;
  merge_records(inventories, organisation, verifier, listing);
  std::set<std::pair<size_t, ModelVersionId>> pair_versions;
  for (size_t index = 0; index < inventories.size(); ++index) {
    const auto& keys = inventories[index].inventory.authority_keys();
    listing.endorsed_keys[inventories[index].authority_key].insert(keys.begin(), keys.end());
    for (const wire::StoredVersion& version : inventories[index].inventory.versions()) {
      const auto version_id = ModelVersionId::parse_bytes(version.version_id());
      if (version_id.is_ok() && model::validate_model_name(version.model_name()).is_ok()) {
        VersionStatus& status = listing.versions[*version_id];
        status.model_name = version.model_name();
        status.is_retired_on_any_server |= version.is_retired();
        status.needs_compilation |= version.needs_compilation();
        status.label_digest = std::max(status.label_digest, version.label_digest());
        ++status.server_counts[inventories[index].party_index];
        if (!version.is_retired() && !pair_versions.emplace(index / 2, *version_id).second) {
          status.ready_pair_ids.push_back(inventories[index].pair_id);
        }
      }
    }
  }
  for (const auto& [key, record] : listing.records.get_records()) {
    if (record.has_version()) {
      listing.versions.try_emplace(record.version_id, VersionStatus{record.model_name});
    }
  }
  for (auto& [version_id, status] : listing.versions) {
    const model::VerifiedRecord* activation = listing.records.find_activation(status.model_name);
    status.is_retired = listing.records.find_retirement(status.model_name, version_id) != nullptr;
    status.is_active = !status.is_retired && activation != nullptr && activation->version_id == version_id;
    if (status.is_retired) {
      status.ready_pair_ids.clear();
    }
  }
  return listing;
}

}  // namespace twinfer::client
