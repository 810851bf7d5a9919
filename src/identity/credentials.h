// A certificate with its private key.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "identity/certificate.h"
#include "identity/signature.h"

namespace twinfer::identity {

// Two PEM files. Intermediate CA certificates may follow the certificate.
struct CredentialFiles {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// Copies share the key.
class Credentials final : public Signer {
 public:
  Credentials(CertificateChain chain, PrivateKey private_key);
  static Result<Credentials> load_files(const CredentialFiles& files);

  // A new self-signed CA with a P-256 key.
  static Credentials create_authority(const std::string& organisation, int validity_days = 3650);
  // Fails unless these are the unexpired credentials of a CA.
  Status check_authority() const;
  // The new certificate, followed by this CA's intermediate certificates. The request's name passes validate_name().
  CertificateChain issue_certificate(const CertificateRequest& request, int validity_days) const;
  // New credentials signed by this CA. `name` must pass validate_name().
  Credentials issue_credentials(Role role, const std::string& name, int validity_days = 365) const;
  // Only the file's owner can read the key.
  Status save_files(const CredentialFiles& files) const;

  std::string sign_record(std::string_view record) const override;

  const CertificateChain& get_chain() const { return chain_; }
  const PrivateKey& get_private_key() const { return private_key_; }

 private:
  CertificateChain chain_;
  PrivateKey private_key_;
};

}  // namespace twinfer::identity
