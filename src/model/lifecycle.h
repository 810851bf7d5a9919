// The vendor-signed records that claim a model name, restrict it to hospitals, and activate and retire its
// versions.
#pragma once

#include <array>
#include <set>
#include <string>

#include "base/ids.h"
#include "identity/signature.h"
#include "publish.pb.h"

namespace twinfer::model {

// The largest part of a share file in one message.
inline constexpr size_t kUploadChunkBytes = size_t{1} << 20;
// The largest header that a server takes from a hospital. It holds a record with two signatures, each with several
// RSA-4096 certificates, and its scope.
inline constexpr size_t kMaxHospitalHeaderBytes = size_t{20} << 10;
inline constexpr size_t kMaxRestrictionHospitalCount = 512;

enum class RecordKind { kActivation = 1, kRetirement = 2, kClaim = 3, kRestriction = 4 };

// The order in which a server applies a name's records. After a crash between two, a claim and an activation have their
// restriction, and a retirement has the activation that replaced its version.
inline constexpr std::array kRecordApplicationOrder = {RecordKind::kRestriction, RecordKind::kClaim,
                                                       RecordKind::kActivation, RecordKind::kRetirement};

struct LifecycleRecord {
  RecordKind kind = RecordKind::kActivation;
  std::string model_name;
  uint64_t sequence = 0;
  ModelVersionId version_id;             // Zero in a restriction. In a claim, see get_announced_sequence().
  bool is_forced = false;                // Of a retirement: the shares are not retained for accepted requests.
  std::set<std::string> hospital_names;  // Of a restriction: organisations. Empty admits every hospital.

  bool has_version() const { return kind == RecordKind::kActivation || kind == RecordKind::kRetirement; }
  // Whether a later record of the same key can reverse it.
  bool is_replaceable() const { return kind == RecordKind::kActivation || kind == RecordKind::kRestriction; }
  // Of a claim: the lowest sequence of a restriction that admits no hospital that the name's last one excludes. 0 if
  // it announces none.
  uint64_t get_announced_sequence() const;
  bool announces_restriction() const { return get_announced_sequence() > 0; }
  bool operator==(const LifecycleRecord&) const = default;
};

struct VerifiedRecord : LifecycleRecord {
  identity::RecordSigner signer;
  wire::SignedRecord signed_record;
};

// The claim that is committed with `restriction`. It names no hospital, so hospitals may keep it, and show a restored
// server that it lacks the restriction. Its version id holds `announced_sequence`, since release 0.3.0 refuses a record
// of another kind or with another field.
LifecycleRecord create_restriction_claim(const LifecycleRecord& restriction, uint64_t announced_sequence);

// `scope` has a signature of its own, so that a release without scopes can read the record.
wire::SignedRecord sign_lifecycle_record(const LifecycleRecord& record, const identity::Signer& signer,
                                         const wire::ClusterScope& scope = {});

Status validate_hospital_names(const std::set<std::string>& hospital_names);

// Does not check the signature.
Result<LifecycleRecord> parse_lifecycle_record(const wire::SignedRecord& signed_record);

// Parses an untrusted record, and checks that a vendor signed it. The vendor's certificate may be revoked.
Result<VerifiedRecord> verify_lifecycle_record(const wire::SignedRecord& signed_record,
                                               const identity::SignatureVerifier& verifier);

// Fails unless the signer of `record` also signed its scope.
Status verify_record_scope(const VerifiedRecord& record, const identity::SignatureVerifier& verifier);

// The SHA-256 of the record with its signatures.
std::string compute_record_digest(const wire::SignedRecord& record);

// "<name>.claim", "<name>.restriction", "<name>.activation" or "<name>.<version id>.retirement".
// Only the latest record of each key matters.
// A retirement's key has the name, so that the owner of one name cannot retire a version of another.
std::string get_record_key(const LifecycleRecord& record);

// Such as "the activation of model chest version 3f9a...".
std::string describe_record(const LifecycleRecord& record);

}  // namespace twinfer::model
