// Deterministic signatures without cryptography, for simulations. A changed record fails verification.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <sstream>

#include "identity/signature.h"

namespace twinfer::identity::testing {

class FakeSigner final : public Signer {
 public:
  explicit FakeSigner(Identity identity) : identity_(std::move(identity)) {}

  std::string sign_record(std::string_view record) const override {
    return fmt::format("{} {} {} {}", get_role_name(identity_.role), identity_.organisation, identity_.name,
                       std::hash<std::string_view>()(record));
  }

 private:
  Identity identity_;
};

class FakeSignatureVerifier final : public SignatureVerifier {
 public:
  Result<RecordSigner> identify_signer(std::string_view record, std::string_view signature) const override {
    Identity signer;
    std::string role_name;
    std::istringstream(std::string(signature)) >> role_name >> signer.organisation >> signer.name;
    TWINFER_ASSIGN_OR_RETURN(signer.role, parse_role(role_name));
    if (FakeSigner(signer).sign_record(record) != signature) {
      return make_error(ErrorCode::kPermissionDenied, "the signature does not match the record");
    }
    if (untrusted_names.contains(signer.name)) {
      return make_error(ErrorCode::kPermissionDenied, "invalid certificate: no CA in the cluster file issued it");
    }
    return RecordSigner{signer, "00", revoked_names.contains(signer.name), signer.to_string()};
  }
  std::optional<std::string> find_assigned_owner(const std::string& model_name) const override {
    return assigned_owners.contains(model_name) ? std::optional(assigned_owners.at(model_name)) : std::nullopt;
  }

  std::set<std::string> revoked_names;
  std::set<std::string> untrusted_names;  // Their CA is removed.
  std::map<std::string, std::string> assigned_owners;
};

}  // namespace twinfer::identity::testing
