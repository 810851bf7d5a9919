// Signatures on records, such as a vendor's activation of a model version. Fakes are in identity/testing.
#pragma once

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

class SignatureVerifier {
 public:
  virtual ~SignatureVerifier() = default;

  // Returns the signer, whose role the caller must check. Both arguments may be untrusted. Thread-safe.
  virtual Result<Identity> verify_record(std::string_view record, std::string_view signature) const = 0;
};

}  // namespace twinfer::identity
