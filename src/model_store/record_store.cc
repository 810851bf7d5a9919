#include "model_store/record_store.h"

#include <spdlog/spdlog.h>

#include "config/cluster_scope.h"

namespace twinfer::model_store {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);

void log_suspension(const std::string& model_name) {
  spdlog::error("serving model {} to no hospital until its vendor runs `twinfer model restrict` again", model_name);
}

wire::NameState describe_owner(const model::NameStates& names, const std::string& model_name) {
  wire::NameState state;
  state.set_model_name(model_name);
  if (const auto owner = names.owners.find(model_name); owner != names.owners.end()) {
    state.set_owner(owner->second);
  }
  if (const auto assignment = names.assignments.find(model_name); assignment != names.assignments.end()) {
    state.set_assigned_owner(assignment->second.owner);
    state.set_assignment_number(assignment->second.number);
  }
  return state;
}

wire::NameState describe_owner_file(const model::NameStates& names, const std::string& model_name) {
  wire::NameState state = describe_owner(names, model_name);
  if (const auto digests = names.ineffective_record_digests.find(model_name);
      digests != names.ineffective_record_digests.end()) {
    state.mutable_ineffective_record_digests()->Add(digests->second.begin(), digests->second.end());
  }
  return state;
}

// The one of `signed_records` with the highest sequence that is in force. Null if none is.
const model::VerifiedRecord* find_latest_record(
    const model::RecordSet& records, const google::protobuf::RepeatedPtrField<wire::SignedRecord>& signed_records) {
  const model::VerifiedRecord* latest = nullptr;
  for (const wire::SignedRecord& signed_record : signed_records) {
    if (records.contains_record(signed_record)) {
      const model::VerifiedRecord& record =
          records.get_records().at(model::get_record_key(*model::parse_lifecycle_record(signed_record)));
      latest = latest == nullptr || record.sequence > latest->sequence ? &record : latest;
    }
  }
  return latest;
}

}  // namespace

void RecordStore::add_loaded_records(const std::vector<wire::SignedRecord>& records, model::NameStates names) {
  for (const auto& [name, owner] : names.owners) {
    saved_owners_[name] = describe_owner_file(names, name).SerializeAsString();
  }
  adopt_records(model::RecordSet::restore_records(records, verifier_, std::move(names)));
  shares_.update_retention();
  flush_changes([](const Status& /*status*/) {});
}

void RecordStore::adopt_records(model::RecordSet records) {
  for (const auto& [key, record] : records.get_records()) {
    if (record.signer.is_revoked) {
      spdlog::warn("ignoring {}: {} is revoked", model::describe_record(record), record.signer.to_string());
    }
  }
  for (const auto& [signed_record, cause] : records.get_rejected_records()) {
    const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
    if (!record.is_ok()) {
      spdlog::error("ignoring a corrupt lifecycle record: {}", record.get_error().message);
    } else if (!records.get_records().contains(model::get_record_key(*record))) {
      spdlog::error("ignoring {}: {}", model::describe_record(*record), cause.message);
    }
  }
  for (const auto& [name, owner] : records.get_owners()) {
    if (records.is_suspended(name)) {
      log_suspension(name);
    }
  }
  catalog_.set_records(std::move(records));
  save_owners();
}

void RecordStore::adopt_record(const model::VerifiedRecord& record) {
  const char* action = record.signer.is_revoked ? "stored without effect" : "applied";
  spdlog::info("{} {}, sequence {}, signed by {}", action, model::describe_record(record), record.sequence,
               record.signer.to_string());
  if (record.kind == model::RecordKind::kActivation && !record.signer.is_revoked &&
      catalog_.get_records().find_stored_retirement(record.model_name, record.version_id) != nullptr) {
    model::RecordSet records = catalog_.get_records();
    discard_rejected_record(records, model::get_record_key({.kind = model::RecordKind::kRetirement,
                                                            .model_name = record.model_name,
                                                            .version_id = record.version_id}));
    catalog_.set_records(std::move(records));
  }
  if (catalog_.get_records().get_rejected_records().empty()) {
    catalog_.put_record(record);
  } else {  // The record replaces the file of a rejected one, which a later cluster file must not restore from memory.
    model::RecordSet records = catalog_.get_records();
    records.remove_rejected_record(model::get_record_key(record));
    records.put_record(record);
    catalog_.set_records(std::move(records));
  }
  record_assignment(record, /*is_commit=*/false);
  if (record.announces_restriction() && catalog_.get_records().is_suspended(record.model_name)) {
    spdlog::error("serving model {} to no hospital until its last restriction is copied, or its vendor repeats it",
                  record.model_name);
  }
  save_owners();
}

void RecordStore::discard_rejected_record(model::RecordSet& records, const std::string& key) {
  if (records.remove_rejected_record(key)) {
    unsaved_files_.erase(key);
    discarded_record_keys_.insert(key);
  }
}

Status RecordStore::copy_rejected_record(const wire::SignedRecord& signed_record) {
  TWINFER_ASSIGN_OR_RETURN(const model::LifecycleRecord record, model::parse_lifecycle_record(signed_record));
  const std::string key = model::get_record_key(record);
  const bool is_stored =
      record.kind == model::RecordKind::kActivation
          ? !catalog_.get_records().check_activation_signer(record.model_name).is_ok()
          : catalog_.get_records().find_stored_retirement(record.model_name, record.version_id) != nullptr;
  if (is_stored || catalog_.find_version(record.version_id) != nullptr ||
      is_activated(record.model_name, record.version_id) || catalog_.get_records().get_records().contains(key)) {
    return {};
  }
  if (model::RecordSet records = catalog_.get_records(); records.add_rejected_record(signed_record, verifier_)) {
    unsaved_files_[key] = signed_record.SerializeAsString();
    catalog_.set_records(std::move(records));
  }
  return {};
}

void RecordStore::save_owners() {
  for (const auto& [name, owner] : catalog_.get_records().get_owners()) {
    const wire::NameState state = describe_owner_file(catalog_.get_records().get_names(), name);
    if (const std::string message = state.SerializeAsString(); std::exchange(saved_owners_[name], message) != message) {
      unsaved_files_[get_owner_file_name(name)] = encode_owner_file(state);
    }
  }
}

bool RecordStore::record_assignment(const model::VerifiedRecord& record, bool is_commit) {
  const std::string& owner = record.signer.identity.organisation;
  const model::NameAssignment previous = catalog_.get_records().get_assignment(record.model_name);
  const uint64_t sequence = std::min(record.sequence, model::kMaxRevokedSequence);
  if (record.signer.is_revoked || owner == previous.owner ||
      owner != verifier_.find_assigned_owner(record.model_name) ||
      !(is_commit || (previous.number > 0 && sequence > previous.number))) {
    return false;
  }
  model::RecordSet records = catalog_.get_records();
  records.set_assignment(record.model_name, {owner, std::max(previous.number + 1, sequence)});
  catalog_.set_records(std::move(records));
  save_owners();
  return true;
}

void RecordStore::copy_assignments(const wire::ModelInventory& inventory, Callback<void(Status)> on_done) {
  queue_.enqueue_operation(std::move(on_done), [this, states = inventory.names()](Callback<void(Status)>& on_done) {
    std::optional<model::RecordSet> records;
    for (const wire::NameState& state : states) {
      const std::string& name = state.model_name();
      if (state.assignment_number() > catalog_.get_records().get_assignment(name).number &&
          model::validate_model_name(name).is_ok() && identity::validate_name(state.assigned_owner()).is_ok()) {
        spdlog::info("model name {} was last assigned to organisation {}", name, state.assigned_owner());
        (records ? *records : records.emplace(catalog_.get_records()))
            .set_assignment(name, {state.assigned_owner(), state.assignment_number()});
      }
    }
    if (records) {
      adopt_records(records->verify_records(verifier_));
      shares_.update_retention();
    }
    records ? flush_changes(std::move(on_done)) : on_done({});
    return Status();
  });
}

void RecordStore::copy_names(const wire::ModelInventory& inventory, Callback<void(Status)> on_done) {
  queue_.enqueue_operation(
      std::move(on_done), [this, states = inventory.names()](Callback<void(Status)>& on_done) -> Status {
        model::NameStates missing;
        for (const wire::NameState& state : states) {
          const std::string& name = state.model_name();
          const std::optional<std::string> owner = catalog_.get_records().find_owner(name);
          const bool has_owner = identity::validate_name(state.owner()).is_ok();
          const bool has_other_owner = has_owner && owner && *owner != state.owner();
          // Otherwise a vendor that wins a name on one empty server could suspend the owner's model on all others.
          if (!model::validate_model_name(name).is_ok() || (has_other_owner && !verifier_.find_assigned_owner(name))) {
            continue;
          }
          if (has_owner && !owner) {
            missing.owners.emplace(name, state.owner());
          }
          if (state.has_restriction() && !catalog_.get_records().get_names().restricted_names.contains(name)) {
            log_suspension(name);
            missing.restricted_names.insert(name);
            unsaved_files_[model::get_record_key({model::RecordKind::kRestriction, name})] = "";
          }
        }
        if (missing.owners.empty() && missing.restricted_names.empty()) {
          on_done({});
          return {};
        }
        model::RecordSet records = catalog_.get_records();
        records.add_names(std::move(missing));
        catalog_.set_records(std::move(records));
        save_owners();
        flush_changes(std::move(on_done));
        return {};
      });
}

void RecordStore::verify_records() {
  queue_.enqueue_operation([](const Status& /*status*/) {},
                           [this](auto& on_done) {
                             adopt_records(catalog_.get_records().verify_records(verifier_));
                             shares_.update_retention();
                             flush_changes(std::move(on_done));
                             return Status();
                           });
}

void RecordStore::flush_changes(Callback<void(Status)> on_done) {
  queue_.run_on_disk(
      [version_ids = shares_.take_deleted_version_ids(), keys = std::exchange(discarded_record_keys_, {}),
       files = unsaved_files_](ModelDisk& disk) -> Status {
        for (const ModelVersionId version_id : version_ids) {
          remove_version_files(disk, version_id);
        }
        for (const std::string& key : keys) {
          TWINFER_RETURN_IF_ERROR(disk.remove_file(key));
        }
        for (const auto& [name, contents] : files) {
          TWINFER_RETURN_IF_ERROR(replace_file(disk, name, contents));
        }
        return {};
      },
      [this, on_done = std::move(on_done)](Status status) mutable {
        if (status.is_ok()) {
          unsaved_files_.clear();
        }
        schedule_maintenance();
        on_done(std::move(status));
      });
}

void RecordStore::schedule_maintenance() {
  if (unsaved_files_.empty() || std::exchange(is_maintenance_scheduled_, true)) {
    return;
  }
  loop_.post_after(kMaintenanceInterval, lifetime_.bind_callback([this] {
    is_maintenance_scheduled_ = false;
    queue_.enqueue_operation([this](const Status& /*status*/) { schedule_maintenance(); },
                             [this](auto& on_done) {
                               flush_changes(std::move(on_done));
                               return Status();
                             });
  }));
}

bool RecordStore::is_activated(const std::string& model_name, ModelVersionId version_id) const {
  const model::VerifiedRecord* activation = catalog_.get_records().find_activation(model_name);
  return activation != nullptr && activation->version_id == version_id;
}

Status RecordStore::check_record_limit(const model::LifecycleRecord& record) const {
  const auto& records = catalog_.get_records().get_records();
  const bool is_retirement = record.kind == model::RecordKind::kRetirement;
  const auto is_affected = [&](const auto& entry) {
    return entry.second->version->manifest.name == record.model_name &&
           (!is_retirement || entry.first == record.version_id);
  };
  const auto is_counted = [&](const auto& entry) {
    return !entry.second.signer.is_revoked && (entry.second.kind == model::RecordKind::kRetirement) == is_retirement;
  };
  if (records.contains(model::get_record_key(record)) || std::ranges::any_of(catalog_.get_versions(), is_affected) ||
      static_cast<size_t>(std::ranges::count_if(records, is_counted)) < limits_.max_record_count) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted, "the server holds at most {} lifecycle records",
                    limits_.max_record_count);
}

void RecordStore::apply_record(wire::SignedRecord signed_record, Callback<void(Status)> on_done, RecordSource source) {
  queue_.enqueue_operation(std::move(on_done), [=, this](Callback<void(Status)>& on_done) -> Status {
    if (source == RecordSource::kOwnOperator && catalog_.get_records().contains_record(signed_record)) {
      on_done({});
      return {};
    }
    if (source == RecordSource::kRejectedAtOwnOperator) {
      TWINFER_RETURN_IF_ERROR(copy_rejected_record(signed_record));
      flush_changes(std::move(on_done));
      return {};
    }
    TWINFER_ASSIGN_OR_RETURN(const auto record, model::verify_lifecycle_record(signed_record, verifier_));
    if (source == RecordSource::kHospital) {
      TWINFER_RETURN_IF_ERROR(model::verify_record_scope(record, verifier_));
    }
    const bool is_revoked_at_source = source == RecordSource::kRevokedAtOwnOperator;
    if (is_revoked_at_source && !record.signer.is_revoked) {
      on_done({});  // This server has not loaded the revocation yet, so the record would take effect.
      return {};
    }
    const model::RecordSet& records = catalog_.get_records();
    TWINFER_ASSIGN_OR_RETURN(const bool is_newer, records.check_record(record, verifier_, is_revoked_at_source));
    const std::string key = model::get_record_key(record);
    if (!is_newer) {
      unsaved_files_.contains(key) ? flush_changes(std::move(on_done)) : on_done({});
      return {};
    }
    if (source != RecordSource::kOwnOperator) {
      TWINFER_RETURN_IF_ERROR(check_record_limit(record));
    }
    if (record.is_forced && catalog_.find_version(record.version_id) == nullptr) {
      shares_.delete_version(record.version_id);  // A partial or corrupt share.
    }
    if (record.kind == model::RecordKind::kRetirement || record.kind == model::RecordKind::kRestriction ||
        record.announces_restriction()) {
      adopt_record(record);
      unsaved_files_[key] = signed_record.SerializeAsString();
      shares_.update_retention();
      flush_changes(std::move(on_done));
      return {};
    }
    queue_.run_on_disk([key, contents = signed_record.SerializeAsString()](
                           ModelDisk& disk) { return replace_file(disk, key, contents); },
                       [this, record, on_done = std::move(on_done)](Status status) mutable {
                         if (status.is_ok()) {
                           adopt_record(record);
                         }
                         const bool has_new_owner =
                             status.is_ok() && unsaved_files_.contains(get_owner_file_name(record.model_name));
                         has_new_owner || !discarded_record_keys_.empty() ? flush_changes(std::move(on_done))
                                                                          : on_done(std::move(status));
                       });
    return {};
  });
}

void RecordStore::apply_forwarded_record(wire::SignedRecord record, const config::ClusterConfig& cluster) {
  wire::ClusterScope scope;
  if (forwarded_record_count_ >= limits_.max_forwarded_record_count || !scope.ParseFromString(record.scope()) ||
      !config::is_same_cluster(scope, config::create_cluster_scope(cluster))) {
    return;
  }
  ++forwarded_record_count_;
  apply_record(
      std::move(record),
      [this](const Status& status) {
        --forwarded_record_count_;
        if (!status.is_ok()) {
          spdlog::debug("ignoring a hospital's lifecycle record: {}", status.get_error().message);
        }
      },
      RecordSource::kHospital);
}

void RecordStore::commit_records(const wire::Proposal& proposal, Callback<void(Status)> on_done) {
  const auto failure = std::make_shared<Status>();
  const auto keep_storage_failure = [failure](const Status& status) {
    if (!status.is_ok() && (status.get_error().code == ErrorCode::kIoFailure ||
                            status.get_error().code == ErrorCode::kResourceExhausted)) {
      *failure = status;
    }
  };
  for (const model::RecordKind kind : model::kRecordApplicationOrder) {
    for (const wire::SignedRecord& signed_record : proposal.records()) {
      const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
      if (record.is_ok() && record->kind == kind &&
          (!catalog_.get_records().contains_record(signed_record) ||
           unsaved_files_.contains(model::get_record_key(*record)))) {
        apply_record(signed_record, keep_storage_failure);
      }
    }
  }
  queue_.enqueue_operation(keep_storage_failure, [this, records = proposal.records()](auto& on_done) {
    const model::VerifiedRecord* latest = find_latest_record(catalog_.get_records(), records);
    latest != nullptr&& record_assignment(*latest, /*is_commit=*/true) ? flush_changes(std::move(on_done))
                                                                       : on_done(Status());
    return Status();
  });
  queue_.enqueue_operation(std::move(on_done), [failure](Callback<void(Status)>& on_done) {
    on_done(*failure);
    return Status();
  });
}

void RecordStore::list_records(wire::ModelInventory& inventory,
                               const std::optional<std::string>& vendor_organisation) const {
  for (const model::RecordKind kind : model::kRecordApplicationOrder) {
    for (const auto& [key, record] : catalog_.get_records().get_records()) {
      const std::string& owner = record.signer.identity.organisation;
      if (record.kind == kind &&
          (record.kind != model::RecordKind::kRestriction || vendor_organisation.value_or(owner) == owner)) {
        *(record.signer.is_revoked ? inventory.add_revoked_records() : inventory.add_records()) = record.signed_record;
      }
    }
  }
  if (!vendor_organisation) {
    for (const auto& [signed_record, cause] : catalog_.get_records().get_rejected_records()) {
      const Result<model::LifecycleRecord> record = model::parse_lifecycle_record(signed_record);
      if (!record.is_ok()) {
        continue;
      }
      const bool retires_share = record->kind == model::RecordKind::kRetirement && !record->is_forced &&
                                 catalog_.find_version(record->version_id) != nullptr;
      const bool stops_model = record->kind == model::RecordKind::kActivation &&
                               !catalog_.get_records().check_activation_signer(record->model_name).is_ok();
      if (retires_share || stops_model) {
        *inventory.add_revoked_records() = signed_record;
      }
    }
    model::NameStates names = catalog_.get_records().get_names();
    for (const std::string& name : names.restricted_names) {
      names.owners.try_emplace(name);
    }
    for (const auto& [name, owner] : names.owners) {
      wire::NameState& state = *inventory.add_names() = describe_owner(names, name);
      state.set_has_restriction(catalog_.get_records().excludes_hospitals(name));
    }
  }
}

}  // namespace twinfer::model_store
