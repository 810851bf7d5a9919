#include "model/lifecycle.h"

#include <tuple>

#include "model/container.h"
#include "model/digest.h"
#include "model/manifest_codec.h"

namespace twinfer::model {
namespace {

constexpr Format kRecordFormat{"lifecycle record", "TWINLIFE"};
// Leaves room to increment any accepted sequence number.
constexpr uint64_t kMaxSequence = uint64_t{1} << 62;

}  // namespace

wire::SignedRecord sign_lifecycle_record(const LifecycleRecord& record, const identity::Signer& signer) {
  wire::LifecycleRecord message;
  message.set_kind(static_cast<wire::LifecycleRecord::Kind>(record.kind));
  message.set_model_name(record.model_name);
  message.set_version_id(record.version_id.to_bytes());
  message.set_sequence(record.sequence);
  wire::SignedRecord signed_record;
  signed_record.set_record(encode_header(kRecordFormat, message.SerializeAsString()));
  signed_record.set_signature(signer.sign_record(signed_record.record()));
  return signed_record;
}

Result<LifecycleRecord> verify_lifecycle_record(const wire::SignedRecord& signed_record,
                                                const identity::SignatureVerifier& verifier) {
  TWINFER_ASSIGN_OR_RETURN(const auto signer,
                           verifier.verify_record(signed_record.record(), signed_record.signature()));
  if (signer.role != identity::Role::kVendor) {
    return make_error(ErrorCode::kPermissionDenied, "the record is signed by {}, expected a vendor",
                      signer.to_string());
  }
  TWINFER_ASSIGN_OR_RETURN(const auto container, parse_container(kRecordFormat, view_as_bytes(signed_record.record())));
  wire::LifecycleRecord message;
  TWINFER_RETURN_IF_ERROR(parse_strictly(container.header, message));
  const auto kind = static_cast<RecordKind>(message.kind());
  if ((kind != RecordKind::kActivation && kind != RecordKind::kRetirement) || message.sequence() > kMaxSequence) {
    return make_error(ErrorCode::kInvalidArgument, "the record's kind {} is unknown, or its sequence {} exceeds 2^62",
                      static_cast<int>(kind), message.sequence());
  }
  TWINFER_RETURN_IF_ERROR(validate_model_name(message.model_name()));
  TWINFER_ASSIGN_OR_RETURN(const auto version_id, ModelVersionId::parse_bytes(message.version_id()));
  return LifecycleRecord{kind, message.model_name(), message.sequence(), version_id};
}

std::string get_record_key(const LifecycleRecord& record) {
  return record.kind == RecordKind::kActivation ? record.model_name + ".activation"
                                                : record.version_id.to_hex() + ".retirement";
}

bool is_later_record(const LifecycleRecord& record, const LifecycleRecord& other) {
  return std::tie(record.sequence, record.version_id) > std::tie(other.sequence, other.version_id);
}

}  // namespace twinfer::model
