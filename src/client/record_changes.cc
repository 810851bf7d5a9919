#include "client/record_changes.h"

namespace twinfer::client {
namespace {

// Includes one whose signer is revoked.
bool has_unforced_retirement(const model::RecordSet& records, model::LifecycleRecord activation) {
  activation.kind = model::RecordKind::kRetirement;
  const auto entry = records.get_records().find(model::get_record_key(activation));
  return entry != records.get_records().end() && !entry->second.is_forced;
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
  TWINFER_ASSIGN_OR_RETURN(const uint64_t sequence, get_next_sequence(change.model_name, value.max_sequence));
  change.sequence = std::max(change.sequence, sequence);
  return std::vector{std::move(change)};
}

Result<std::vector<model::LifecycleRecord>> plan_renewal(const RegisterValue& value, const std::string& model_name,
                                                         bool includes_revoked,
                                                         std::set<std::string>& skipped_records) {
  if (!value.adopted_records.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "model {} is not renewed, because another command left {} unfinished; check it with `twinfer "
                      "model list`, and repeat the command",
                      model_name, model::describe_record(value.adopted_records.front()));
  }
  TWINFER_ASSIGN_OR_RETURN(const uint64_t next_sequence, get_next_sequence(model_name, value.max_sequence));
  std::vector<model::LifecycleRecord> renewals;
  for (const auto& [key, record] : value.records.get_records()) {
    if (record.model_name != model_name) {
      continue;
    }
    // A claim changes nothing that hospitals get, so it is safe to renew whoever held the key.
    if (record.signer.is_revoked && record.kind != model::RecordKind::kClaim) {
      if (!includes_revoked ||
          (record.kind == model::RecordKind::kActivation && has_unforced_retirement(value.records, record))) {
        skipped_records.insert(
            fmt::format("{}, signed by {}", model::describe_record(record), record.signer.to_string()));
        continue;
      }
      if (record.kind == model::RecordKind::kRetirement && is_activated(value.records, record)) {
        continue;  // A valid activation has ended it.
      }
    }
    model::LifecycleRecord& renewal = renewals.emplace_back(record);
    // Retirements keep their order, since a model answer lists the latest.
    renewal.sequence = record.is_replaceable() ? next_sequence : std::min(record.sequence, value.max_sequence) + 1;
  }
  return renewals;
}

}  // namespace twinfer::client
