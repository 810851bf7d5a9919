#include "model/record_set.h"

#include <algorithm>
#include <tuple>

namespace twinfer::model {
namespace {

// Bounds a model answer. A client learns of an earlier retirement when it names that version.
constexpr size_t kMaxListedRetirementCount = 8;

auto get_precedence(const VerifiedRecord& record) {
  const bool is_ordered =
      !record.signer.is_revoked || (record.is_replaceable() && record.sequence <= kMaxRevokedSequence);
  return std::tuple(is_ordered, record.is_forced, record.sequence, !record.signer.is_revoked, record.version_id,
                    record.hospital_names);
}

}  // namespace

RecordSet RecordSet::restore_records(const std::vector<wire::SignedRecord>& records,
                                     const identity::SignatureVerifier& verifier, NameStates names,
                                     std::vector<VerifiedRecord> verified_records) {
  RecordSet set;
  set.names_.assignments = names.assignments;
  for (const auto& [name, assignment] : names.assignments) {
    set.names_.owners[name] = assignment.owner;
  }
  for (const wire::SignedRecord& signed_record : records) {
    if (Result<VerifiedRecord> record = verify_lifecycle_record(signed_record, verifier); record.is_ok()) {
      verified_records.push_back(*std::move(record));
    } else if (!set.add_ineffective_record(signed_record, record.get_error(), names)) {
      set.add_unverifiable_record(signed_record, record.get_error());
    }
  }
  set.add_stored_records(std::move(verified_records), verifier);
  set.add_names(std::move(names));
  for (const auto& [key, record] : set.records_) {
    if (record.kind == RecordKind::kRetirement && record.signer.is_revoked) {
      set.mark_ineffective(record.model_name, record.signed_record);
    }
  }
  for (const std::string& name : set.previous_owner_unrestricted_names_) {
    if (!set.records_.contains(get_record_key({RecordKind::kRestriction, name}))) {
      set.names_.restricted_names.erase(name);
    }
  }
  return set;
}

void RecordSet::add_unverifiable_record(const wire::SignedRecord& signed_record, const Error& cause) {
  rejected_records_.emplace_back(signed_record, cause);
  if (const Result<LifecycleRecord> record = parse_lifecycle_record(signed_record); record.is_ok()) {
    unverifiable_records_.emplace(get_record_key(*record), *record);
  }
}

bool RecordSet::add_ineffective_record(const wire::SignedRecord& signed_record, const Error& cause,
                                       const NameStates& names) {
  const Result<LifecycleRecord> record = parse_lifecycle_record(signed_record);
  if (!record.is_ok() || !names.ineffective_record_digests.contains(record->model_name) ||
      !names.ineffective_record_digests.at(record->model_name).contains(compute_record_digest(signed_record))) {
    return false;
  }
  rejected_records_.emplace_back(signed_record, cause);
  mark_ineffective(record->model_name, signed_record);
  if (record->kind == RecordKind::kRestriction) {
    previous_owner_unrestricted_names_.insert(record->model_name);
  }
  return true;
}

NameAssignment RecordSet::get_assignment(const std::string& model_name) const {
  const auto entry = names_.assignments.find(model_name);
  return entry == names_.assignments.end() ? NameAssignment() : entry->second;
}

bool RecordSet::add_rejected_record(const wire::SignedRecord& signed_record,
                                    const identity::SignatureVerifier& verifier) {
  const Result<VerifiedRecord> record = verify_lifecycle_record(signed_record, verifier);
  if (record.is_ok() && check_owner(record->model_name, record->signer.identity.organisation, verifier).is_ok()) {
    return false;
  }
  record.is_ok() ? add_stored_records({*record}, verifier) : add_unverifiable_record(signed_record, record.get_error());
  return true;
}

void RecordSet::add_names(NameStates names) {
  names_.owners.merge(names.owners);
  names_.restricted_names.merge(names.restricted_names);
}

void RecordSet::add_stored_records(std::vector<VerifiedRecord> records, const identity::SignatureVerifier& verifier) {
  std::ranges::stable_sort(records, {}, &VerifiedRecord::kind);
  for (VerifiedRecord& record : records) {
    if (const Status status = check_owner(record.model_name, record.signer.identity.organisation, verifier);
        !status.is_ok()) {
      if (record.signer.is_revoked) {
        unverifiable_records_.emplace(get_record_key(record), record);
      } else if (record.kind == RecordKind::kRetirement) {
        previous_owner_retirements_.emplace(get_record_key(record), record);
      } else if (record.kind == RecordKind::kRestriction && record.hospital_names.empty()) {
        previous_owner_unrestricted_names_.insert(record.model_name);
        mark_ineffective(record.model_name, record.signed_record);
      }
      rejected_records_.emplace_back(std::move(record.signed_record), status.get_error());
    } else if (is_newer(record)) {
      put_record(std::move(record));
    }
  }
}

RecordSet RecordSet::verify_records(const identity::SignatureVerifier& verifier) const {
  std::vector<wire::SignedRecord> records;
  std::vector<VerifiedRecord> verified_records;
  // The signatures are known to match, so one record decides for all of its chain.
  std::map<std::string, Result<VerifiedRecord>> results_by_chain;
  for (const auto& [key, record] : records_) {
    auto result = results_by_chain.find(record.signer.chain_digest);
    if (result == results_by_chain.end()) {
      result =
          results_by_chain.emplace(record.signer.chain_digest, verify_lifecycle_record(record.signed_record, verifier))
              .first;
    }
    if (result->second.is_ok()) {
      verified_records.emplace_back(record).signer = result->second->signer;
    } else {
      records.push_back(record.signed_record);
    }
  }
  for (const auto& [record, cause] : rejected_records_) {
    records.push_back(record);
  }
  RecordSet set = restore_records(records, verifier, names_, std::move(verified_records));
  // A former owner's record may precede the name's last restriction.
  for (const std::string& name : names_.restricted_names) {
    if (excludes_hospitals(name)) {
      set.names_.restricted_names.insert(name);
    }
  }
  return set;
}

Status RecordSet::check_owner(const std::string& model_name, const std::string& organisation,
                              const identity::SignatureVerifier& verifier) const {
  const std::optional<std::string> assigned_owner = verifier.find_assigned_owner(model_name);
  if (const auto owner = assigned_owner ? assigned_owner : find_owner(model_name); owner && *owner != organisation) {
    return make_error(ErrorCode::kFailedPrecondition, "model name {} belongs to organisation {}, not to {}", model_name,
                      *owner, organisation);
  }
  return {};
}

Result<bool> RecordSet::check_record(const VerifiedRecord& record, const identity::SignatureVerifier& verifier,
                                     bool accepts_revoked) const {
  if (record.signer.is_revoked && !accepts_revoked) {
    return make_error(ErrorCode::kPermissionDenied, "{} is signed by {}, which the cluster file revokes",
                      describe_record(record), record.signer.to_string());
  }
  TWINFER_RETURN_IF_ERROR(check_owner(record.model_name, record.signer.identity.organisation, verifier));
  return is_newer(record);
}

bool RecordSet::is_newer(const VerifiedRecord& record) const {
  const auto entry = records_.find(get_record_key(record));
  return entry == records_.end() || get_precedence(record) > get_precedence(entry->second);
}

void RecordSet::put_record(VerifiedRecord record) {
  names_.owners[record.model_name] = record.signer.identity.organisation;
  if (record.kind == RecordKind::kRestriction) {
    names_.restricted_names.insert(record.model_name);
  }
  const std::string key = get_record_key(record);
  records_[key] = std::move(record);
}

void RecordSet::remove_name(const std::string& model_name) {
  names_.owners.erase(model_name);
  std::erase_if(records_, [&](const auto& entry) { return entry.second.model_name == model_name; });
}

bool RecordSet::remove_rejected_record(const std::string& key) {
  const auto has_key = [&](const auto& rejected) {
    const Result<LifecycleRecord> record = parse_lifecycle_record(rejected.first);
    return record.is_ok() && get_record_key(*record) == key;
  };
  if (records_.contains(key) || previous_owner_retirements_.contains(key)) {
    return false;
  }
  unverifiable_records_.erase(key);
  return std::erase_if(rejected_records_, has_key) > 0;
}

void RecordSet::remove_revoked_records() {
  std::erase_if(records_, [](const auto& entry) { return entry.second.signer.is_revoked; });
}

std::optional<std::string> RecordSet::find_owner(const std::string& model_name) const {
  const auto entry = names_.owners.find(model_name);
  return entry == names_.owners.end() ? std::nullopt : std::optional(entry->second);
}

const VerifiedRecord* RecordSet::find_record(const LifecycleRecord& key) const {
  const auto entry = records_.find(get_record_key(key));
  return entry == records_.end() || entry->second.signer.is_revoked ? nullptr : &entry->second;
}

const VerifiedRecord* RecordSet::find_activation(const std::string& model_name) const {
  return find_record({.kind = RecordKind::kActivation, .model_name = model_name});
}

const VerifiedRecord* RecordSet::find_restriction(const std::string& model_name) const {
  return find_record({.kind = RecordKind::kRestriction, .model_name = model_name});
}

const VerifiedRecord* RecordSet::find_retirement(const std::string& model_name, ModelVersionId version_id) const {
  const LifecycleRecord key = {.kind = RecordKind::kRetirement, .model_name = model_name, .version_id = version_id};
  if (const VerifiedRecord* retirement = find_record(key)) {
    return retirement;
  }
  const auto entry = previous_owner_retirements_.find(get_record_key(key));
  return entry == previous_owner_retirements_.end() ? nullptr : &entry->second;
}

const LifecycleRecord* RecordSet::find_stored_retirement(const std::string& model_name,
                                                         ModelVersionId version_id) const {
  if (const VerifiedRecord* retirement = find_retirement(model_name, version_id)) {
    return retirement;
  }
  const auto entry = unverifiable_records_.find(
      get_record_key({.kind = RecordKind::kRetirement, .model_name = model_name, .version_id = version_id}));
  const VerifiedRecord* activation = find_activation(model_name);
  const bool is_activated = activation != nullptr && activation->version_id == version_id;
  return entry == unverifiable_records_.end() || records_.contains(entry->first) || is_activated ? nullptr
                                                                                                 : &entry->second;
}

Status RecordSet::check_activation_signer(const std::string& model_name) const {
  const std::string key = get_record_key({.kind = RecordKind::kActivation, .model_name = model_name});
  const auto entry = records_.find(key);
  if (entry == records_.end() ? !unverifiable_records_.contains(key) : !entry->second.signer.is_revoked) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "no version of model {} is served until its vendor renews or replaces its activation, whose "
                    "certificate the cluster file no longer accepts",
                    model_name);
}

Status RecordSet::check_access(const std::string& model_name, const std::string& hospital_name) const {
  if (is_suspended(model_name)) {
    return make_error(ErrorCode::kUnavailable,
                      "no hospital may use model {} until its vendor renews its restriction, which is revoked, "
                      "rejected or lost",
                      model_name);
  }
  if (const VerifiedRecord* restriction = find_restriction(model_name);
      restriction != nullptr && !restriction->hospital_names.empty() &&
      !restriction->hospital_names.contains(hospital_name)) {
    return make_error(ErrorCode::kPermissionDenied, "vendor {} does not allow hospital {} to use model {}",
                      restriction->signer.identity.organisation, hospital_name, model_name);
  }
  return {};
}

bool RecordSet::is_suspended(const std::string& model_name) const {
  return (names_.restricted_names.contains(model_name) && find_restriction(model_name) == nullptr) ||
         lacks_announced_restriction(model_name);
}

bool RecordSet::lacks_announced_restriction(const std::string& model_name) const {
  const VerifiedRecord* claim = find_record({RecordKind::kClaim, model_name});
  if (claim == nullptr || !claim->announces_restriction()) {
    return false;
  }
  const auto restriction = records_.find(get_record_key({RecordKind::kRestriction, model_name}));
  return restriction == records_.end() || restriction->second.sequence < claim->get_announced_sequence();
}

bool RecordSet::excludes_hospitals(const std::string& model_name) const {
  const VerifiedRecord* restriction = find_restriction(model_name);
  return restriction == nullptr ? names_.restricted_names.contains(model_name) : !restriction->hospital_names.empty();
}

bool RecordSet::contains_record(const wire::SignedRecord& record) const {
  const Result<LifecycleRecord> key = parse_lifecycle_record(record);
  const VerifiedRecord* known = key.is_ok() ? find_record(*key) : nullptr;
  return known != nullptr && known->signed_record.record() == record.record();
}

std::vector<const VerifiedRecord*> RecordSet::list_current_records(const std::string& model_name,
                                                                   std::optional<ModelVersionId> version_id) const {
  std::vector<const VerifiedRecord*> records;
  const std::string prefix = model_name + ".";
  for (auto entry = records_.lower_bound(prefix); entry != records_.end() && entry->first.starts_with(prefix);
       ++entry) {
    const VerifiedRecord& record = entry->second;
    if (record.kind == RecordKind::kRetirement && record.model_name == model_name && !record.signer.is_revoked) {
      records.push_back(&record);
    }
  }
  const VerifiedRecord* activation = find_activation(model_name);
  std::ranges::stable_sort(records, std::greater(), [&](const VerifiedRecord* record) {
    const bool is_activated = activation != nullptr && record->version_id == activation->version_id;
    return std::pair(is_activated || record->version_id == version_id, record->sequence);
  });
  records.resize(std::min(records.size(), kMaxListedRetirementCount));
  if (activation != nullptr) {
    records.insert(records.begin(), activation);
  }
  if (const VerifiedRecord* claim = find_record({RecordKind::kClaim, model_name});
      claim != nullptr && (claim->announces_restriction() || names_.restricted_names.contains(model_name))) {
    records.push_back(claim);
  }
  return records;
}

std::vector<LifecycleRecord> RecordSet::list_invalid_activations() const {
  std::vector<LifecycleRecord> activations;
  const auto add_if_invalid = [&](const LifecycleRecord& record) {
    if (record.kind == RecordKind::kActivation && find_activation(record.model_name) == nullptr) {
      activations.push_back(record);
    }
  };
  for (const auto& [key, record] : records_) {
    add_if_invalid(record);
  }
  for (const auto& [signed_record, cause] : rejected_records_) {
    if (const Result<LifecycleRecord> record = parse_lifecycle_record(signed_record); record.is_ok()) {
      add_if_invalid(*record);
    }
  }
  return activations;
}

}  // namespace twinfer::model
