// Signatures on records, such as a vendor's activation of a model version. Fakes are in identity/testing.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "identity/identity.h"

namespace twinfer::identity {

class Signer {
 public:
  virtual ~Signer() = default;

  // Returns an opaque signature that includes the signer's certificate. `record` should begin with its type.
  virtual std::string sign_record(std::string_view record) const = 0;
};

struct RecordSigner {
  Identity identity;
  std::string serial_number;
  // The signature still proves the organisation, but the record must have no effect.
  bool is_revoked = false;
  // Of the signature's certificates. Any verifier returns the same result for all valid signatures with this digest.
  std::string chain_digest;
  std::string authority_key;  // Of the CA that verified the certificates, as in TrustStore::list_authority_keys().

  // Such as "vendor publisher of acme (certificate 5F3A09C1D27E44B8)".
  std::string to_string() const { return fmt::format("{} (certificate {})", identity.to_string(), serial_number); }
};

// Thread-safe.
class SignatureVerifier {
 public:
  virtual ~SignatureVerifier() = default;

  // Fails unless `signature` matches `record`. The caller must check the signer's role and `is_revoked`. Both arguments
  // may be untrusted.
  virtual Result<RecordSigner> identify_signer(std::string_view record, std::string_view signature) const = 0;
  // The organisation to which the cluster file assigns `model_name`.
  virtual std::optional<std::string> find_assigned_owner(const std::string& model_name) const = 0;
};

}  // namespace twinfer::identity
