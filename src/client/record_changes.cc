#include "client/record_changes.h"

namespace twinfer::client {
namespace {

// Includes an invalid one.
bool has_unforced_retirement(const RegisterValue& value, const model::LifecycleRecord& activation) {
  if (const auto* retirement = value.records.find_retirement(activation.model_name, activation.version_id)) {
    return !retirement->is_forced;
  }
  const auto entry = value.invalid_retirements.find(activation.version_id);
  return entry != value.invalid_retirements.end() && !entry->second.is_forced;
}

// Whether another command has made the same activation or restriction since the baseline.
bool is_already_made(const RegisterValue& value, const model::LifecycleRecord& change) {
  const std::string key = model::get_record_key(change);
  if (!change.is_replaceable() || !value.overtaken_keys.contains(key)) {
    return false;
  }
  const model::VerifiedRecord& record = value.records.get_records().at(key);
  return !record.signer.is_revoked && record.version_id == change.version_id &&
         record.hospital_names == change.hospital_names;
}

// A server that has missed only renewals and added hospitals admits no excluded one, and so may go on serving.
model::LifecycleRecord plan_restriction_claim(const model::RecordSet& records,
                                              const model::LifecycleRecord& restriction) {
  const model::VerifiedRecord* previous = records.find_restriction(restriction.model_name);
  uint64_t announced_sequence = restriction.sequence;
  if (restriction.hospital_names.empty()) {
    announced_sequence = 0;
  } else if (previous != nullptr && !previous->hospital_names.empty() &&
             !records.is_suspended(restriction.model_name) &&
             std::ranges::includes(restriction.hospital_names, previous->hospital_names)) {
    const auto claim =
        records.get_records().find(model::get_record_key({model::RecordKind::kClaim, restriction.model_name}));
    const bool is_announced = claim != records.get_records().end() && !claim->second.signer.is_revoked &&
                              claim->second.sequence == previous->sequence && claim->second.announces_restriction();
    announced_sequence = is_announced ? claim->second.get_announced_sequence() : previous->sequence;
  }
  return model::create_restriction_claim(restriction, announced_sequence);
}

// A renewal outranks only the records that it replaces. With the name's highest sequence, it would also outrank a later
// record that the servers have lost in a restore. A restriction and its claim share one sequence.
uint64_t get_renewal_sequence(const RegisterValue& value, const model::LifecycleRecord& record) {
  const auto get_max_sequence = [&](model::RecordKind kind) {
    const auto entry = value.max_key_sequences.find(model::get_record_key({kind, record.model_name}));
    return entry == value.max_key_sequences.end() ? 0 : entry->second;
  };
  if (!record.is_replaceable()) {  // Retirements keep their order, since a model answer lists the latest.
    return std::min(record.sequence, value.max_sequence) + 1;
  }
  if (record.kind == model::RecordKind::kActivation) {
    return get_max_sequence(record.kind) + 1;
  }
  return std::max(get_max_sequence(model::RecordKind::kRestriction), get_max_sequence(model::RecordKind::kClaim)) + 1;
}

}  // namespace

Result<uint64_t> get_next_sequence(const std::string& model_name, uint64_t max_sequence) {
  if (max_sequence == UINT64_MAX) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a record of model {} has the highest sequence number; revoke the certificate that signed it",
                      model_name);
  }
  return max_sequence + 1;
}

bool is_activated(const model::RecordSet& records, const model::LifecycleRecord& record) {
  const model::VerifiedRecord* activation = records.find_activation(record.model_name);
  return record.has_version() && activation != nullptr && activation->version_id == record.version_id;
}

Status check_not_retired(const model::RecordSet& records, const std::string& model_name, ModelVersionId version_id) {
  if (records.find_retirement(model_name, version_id) != nullptr) {
    return make_error(ErrorCode::kFailedPrecondition, "version {} is retired; publish with --new-version",
                      version_id.to_hex());
  }
  return {};
}

Result<std::vector<model::LifecycleRecord>> plan_change(const RegisterValue& value, model::LifecycleRecord change,
                                                        bool was_activated) {
  if (change.kind == model::RecordKind::kActivation) {
    TWINFER_RETURN_IF_ERROR(check_not_retired(value.records, change.model_name, change.version_id));
    // An invalid retirement may be the renewal of a valid one, which a server or a gateway still has.
    if (value.invalid_retirements.contains(change.version_id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "version {} was retired with a certificate that is no longer valid; publish with --new-version",
                        change.version_id.to_hex());
    }
  } else if (change.kind == model::RecordKind::kRetirement) {
    if (const auto* retirement = value.records.find_retirement(change.model_name, change.version_id)) {
      change.is_forced |= retirement->is_forced;
    } else if (is_activated(value.records, change) && !(change.is_forced && was_activated)) {
      return make_error(ErrorCode::kFailedPrecondition, "version {} is active{}", change.version_id.to_hex(),
                        was_activated ? "; activate another version first, or pass --force to stop serving the model"
                                      : " by now, so it is not retired");
    } else if (value.has_ineffective_activation && !change.is_forced) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the last activation of model {} is unfinished, and its certificate is no longer valid; activate "
          "a version first",
          change.model_name);
    }
  }
  if (is_already_made(value, change)) {
    return std::vector<model::LifecycleRecord>();
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t sequence, get_next_sequence(change.model_name, value.max_sequence));
  change.sequence = std::max(change.sequence, sequence);
  if (change.kind == model::RecordKind::kRestriction) {
    return std::vector{change, plan_restriction_claim(value.records, change)};
  }
  return std::vector{std::move(change)};
}

Result<std::vector<model::LifecycleRecord>> plan_renewal(const RegisterValue& value, const std::string& model_name,
                                                         bool includes_revoked,
                                                         std::set<std::string>& skipped_records) {
  const auto adopted = std::ranges::find_if(value.adopted_records, [](const model::LifecycleRecord& record) {
    return record.kind != model::RecordKind::kClaim;
  });
  if (adopted != value.adopted_records.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "model {} is not renewed, because another command left {} unfinished; check it with `twinfer "
                      "model list`, and repeat the command",
                      model_name, model::describe_record(*adopted));
  }
  if (const Result<uint64_t> sequence = get_next_sequence(model_name, value.max_sequence); !sequence.is_ok()) {
    return sequence.get_error();
  }
  if (value.records.lacks_announced_restriction(model_name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "model {} is not renewed, because the servers lack its last restriction; run `twinfer model "
                      "restrict`, and repeat the command",
                      model_name);
  }
  std::vector<model::LifecycleRecord> renewals;
  for (const auto& [key, record] : value.records.get_records()) {
    if (record.model_name != model_name) {
      continue;
    }
    // A claim that announces nothing has no effect on hospitals, so it is safe to renew whoever held the key.
    const bool is_excluded = record.signer.is_revoked && record.kind != model::RecordKind::kClaim && !includes_revoked;
    // An old disk may have a valid activation that a revoked one had replaced before the retirement.
    const bool revives_retired_version = record.kind == model::RecordKind::kActivation &&
                                         (record.signer.is_revoked || value.has_ineffective_activation ||
                                          value.records.find_retirement(model_name, record.version_id) != nullptr) &&
                                         has_unforced_retirement(value, record);
    if (is_excluded || revives_retired_version) {
      skipped_records.insert(
          fmt::format("{}, signed by {}", model::describe_record(record), record.signer.to_string()));
      continue;
    }
    if (record.signer.is_revoked && record.kind == model::RecordKind::kRetirement &&
        is_activated(value.records, record)) {
      continue;  // A valid activation has ended it.
    }
    model::LifecycleRecord& renewal = renewals.emplace_back(record);
    renewal.sequence = get_renewal_sequence(value, record);
    if (record.kind == model::RecordKind::kClaim) {
      renewal.version_id = {};
    }
  }
  if (const auto restriction =
          std::ranges::find(renewals, model::RecordKind::kRestriction, &model::LifecycleRecord::kind);
      restriction != renewals.end()) {
    const model::LifecycleRecord claim = plan_restriction_claim(value.records, *restriction);
    std::erase_if(renewals, [](const auto& renewal) { return renewal.kind == model::RecordKind::kClaim; });
    renewals.push_back(claim);
  }
  return renewals;
}

}  // namespace twinfer::client
