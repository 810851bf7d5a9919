#include "model/lifecycle.h"

#include <bit>

#include "model/container.h"
#include "model/digest.h"
#include "model/manifest_codec.h"

namespace twinfer::model {
namespace {

// Version 2 adds claims, restrictions and forced retirements. Other records are written in version 1.
constexpr Format kFirstRecordFormat{"lifecycle record", "TWINLIFE", 1};
constexpr Format kRecordFormat{"lifecycle record", "TWINLIFE", 2};
constexpr Format kScopeFormat{"record scope", "TWINSCOP", 1};

std::string encode_scoped_record(const wire::SignedRecord& record) {
  return encode_header(kScopeFormat, record.scope()) + record.record();
}

}  // namespace

wire::SignedRecord sign_lifecycle_record(const LifecycleRecord& record, const identity::Signer& signer,
                                         const wire::ClusterScope& scope) {
  wire::LifecycleRecord message;
  message.set_kind(static_cast<wire::LifecycleRecord::Kind>(record.kind));
  message.set_model_name(record.model_name);
  message.set_version_id(record.version_id.to_bytes());
  message.set_sequence(record.sequence);
  message.set_is_forced(record.is_forced);
  message.mutable_hospital_names()->Add(record.hospital_names.begin(), record.hospital_names.end());
  const Format& format = !record.has_version() || record.is_forced ? kRecordFormat : kFirstRecordFormat;
  wire::SignedRecord signed_record;
  signed_record.set_record(encode_header(format, message.SerializeAsString()));
  signed_record.set_signature(signer.sign_record(signed_record.record()));
  signed_record.set_scope(scope.SerializeAsString());
  signed_record.set_scope_signature(signer.sign_record(encode_scoped_record(signed_record)));
  return signed_record;
}

uint64_t LifecycleRecord::get_announced_sequence() const {
  return kind == RecordKind::kClaim ? std::bit_cast<std::array<uint64_t, 2>>(version_id.bytes)[0] : 0;
}

LifecycleRecord create_restriction_claim(const LifecycleRecord& restriction, uint64_t announced_sequence) {
  return {RecordKind::kClaim, restriction.model_name, restriction.sequence,
          std::bit_cast<ModelVersionId>(std::array<uint64_t, 2>{announced_sequence})};
}

Status validate_hospital_names(const std::set<std::string>& hospital_names) {
  if (hospital_names.size() > kMaxRestrictionHospitalCount) {
    return make_error(ErrorCode::kInvalidArgument, "the restriction names {} hospitals, above the limit of {}",
                      hospital_names.size(), kMaxRestrictionHospitalCount);
  }
  for (const std::string& name : hospital_names) {
    TWINFER_RETURN_IF_ERROR(identity::validate_name(name));
  }
  return {};
}

Result<LifecycleRecord> parse_lifecycle_record(const wire::SignedRecord& signed_record) {
  const Bytes bytes = view_as_bytes(signed_record.record());
  const bool has_first_format = parse_container(kFirstRecordFormat, bytes).is_ok();
  TWINFER_ASSIGN_OR_RETURN(const auto container,
                           parse_container(has_first_format ? kFirstRecordFormat : kRecordFormat, bytes));
  wire::LifecycleRecord message;
  TWINFER_RETURN_IF_ERROR(parse_strictly(container.header, message));
  const auto kind = static_cast<RecordKind>(message.kind());
  if (kind < RecordKind::kActivation || kind > RecordKind::kRestriction ||
      (message.hospital_names_size() > 0 && kind != RecordKind::kRestriction) ||
      (message.is_forced() && kind != RecordKind::kRetirement)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the record's kind {} is unknown or does not allow is_forced or hospital_names",
                      static_cast<int>(kind));
  }
  TWINFER_RETURN_IF_ERROR(validate_model_name(message.model_name()));
  TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(message.version_id()));
  const std::set<std::string> hospital_names(message.hospital_names().begin(), message.hospital_names().end());
  TWINFER_RETURN_IF_ERROR(validate_hospital_names(hospital_names));
  return LifecycleRecord{kind,       message.model_name(), message.sequence(),
                         version_id, message.is_forced(),  hospital_names};
}

Result<VerifiedRecord> verify_lifecycle_record(const wire::SignedRecord& signed_record,
                                               const identity::SignatureVerifier& verifier) {
  TWINFER_ASSIGN_OR_RETURN(auto signer, verifier.identify_signer(signed_record.record(), signed_record.signature()));
  if (signer.identity.role != identity::Role::kVendor) {
    return make_error(ErrorCode::kPermissionDenied, "the record is signed by {}, expected a vendor",
                      signer.identity.to_string());
  }
  TWINFER_ASSIGN_OR_RETURN(LifecycleRecord record, parse_lifecycle_record(signed_record));
  return VerifiedRecord{std::move(record), std::move(signer), signed_record};
}

Status verify_record_scope(const VerifiedRecord& record, const identity::SignatureVerifier& verifier) {
  TWINFER_ASSIGN_OR_RETURN(const auto signer, verifier.identify_signer(encode_scoped_record(record.signed_record),
                                                                       record.signed_record.scope_signature()));
  if (signer.identity != record.signer.identity || signer.serial_number != record.signer.serial_number) {
    return make_error(ErrorCode::kPermissionDenied, "the record's scope is signed by {}, expected {}",
                      signer.to_string(), record.signer.to_string());
  }
  return {};
}

std::string compute_record_digest(const wire::SignedRecord& record) {
  return std::string(view_as_text(compute_digest({view_as_bytes(record.SerializeAsString())})));
}

std::string get_record_key(const LifecycleRecord& record) {
  if (record.kind == RecordKind::kRetirement) {
    return fmt::format("{}.{}.retirement", record.model_name, record.version_id.to_hex());
  }
  if (record.kind == RecordKind::kRestriction) {
    return record.model_name + ".restriction";
  }
  return record.model_name + (record.kind == RecordKind::kClaim ? ".claim" : ".activation");
}

std::string describe_record(const LifecycleRecord& record) {
  if (record.kind == RecordKind::kClaim) {
    return "the claim of model name " + record.model_name;
  }
  if (record.kind == RecordKind::kRestriction) {
    return "the restriction of model " + record.model_name;
  }
  return fmt::format("the {}{} of model {} version {}", record.is_forced ? "forced " : "",
                     record.kind == RecordKind::kActivation ? "activation" : "retirement", record.model_name,
                     record.version_id.to_hex());
}

}  // namespace twinfer::model
