// The vendor-signed records that activate and retire versions. Their effect does not depend on the order of arrival.
#pragma once

#include <string>

#include "base/ids.h"
#include "identity/signature.h"
#include "publish.pb.h"

namespace twinfer::model {

// The largest part of a share file in one message.
inline constexpr size_t kUploadChunkBytes = size_t{1} << 20;

enum class RecordKind { kActivation = 1, kRetirement = 2 };

struct LifecycleRecord {
  RecordKind kind = RecordKind::kActivation;
  std::string model_name;
  uint64_t sequence = 0;
  ModelVersionId version_id;
};

wire::SignedRecord sign_lifecycle_record(const LifecycleRecord& record, const identity::Signer& signer);

// Parses an untrusted record, and checks that a vendor signed it.
Result<LifecycleRecord> verify_lifecycle_record(const wire::SignedRecord& signed_record,
                                                const identity::SignatureVerifier& verifier);

// "<model name>.activation" or "<version id>.retirement". Only the latest record of each key matters.
std::string get_record_key(const LifecycleRecord& record);

// Compares two records with the same key.
bool is_later_record(const LifecycleRecord& record, const LifecycleRecord& other);

}  // namespace twinfer::model
