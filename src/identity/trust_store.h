// Maps a certificate chain to an identity. The organisation is the owner of the CA that verifies the chain, whatever
// the certificate claims, and each organisation may issue only its listed roles and node names.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "identity/certificate.h"
#include "identity/signature.h"

namespace twinfer::identity {

struct Organisation {
  std::string name;
  std::set<Role> roles;
  // PEM. Holds both CAs while one replaces the other.
  std::string ca_certificates;
  // Of certificates and intermediate CAs, in the form of get_serial_number(). A number that is long enough to be
  // unique among all CAs is revoked for every organisation.
  std::set<std::string> revoked_serial_numbers;
  // Names that belong to this vendor, whoever published under them first.
  std::set<std::string> model_names;
  // Whether a short revoked serial number that a listed intermediate CA has means that CA, or only a certificate below
  // it.
  std::optional<bool> revokes_listed_ca;
};

// Immutable and thread-safe. Copies share the certificates.
class TrustStore final : public SignatureVerifier {
 public:
  // `nodes` lists every server and dealer. Fails if two organisations have the same CA key or model name.
  static Result<TrustStore> create_store(const std::vector<Organisation>& organisations, std::set<Identity> nodes);

  // Checks the signatures, validity periods, revocations, role and name. The caller checks possession of the key.
  // `authority_key` receives the entry of list_authority_keys() that verified the chain.
  Result<Identity> authenticate_chain(const CertificateChain& chain, std::string* authority_key = nullptr) const;
  // The same for a server of `organisation`, whose name need not be listed. The result has Role::kPairUpdatePeer.
  Result<Identity> authenticate_pair_update_peer(const CertificateChain& chain, const std::string& organisation) const;
  // Ignores validity periods: a stored record outlives the certificate that signed it.
  Result<RecordSigner> identify_signer(std::string_view record, std::string_view signature) const override;
  std::optional<std::string> find_assigned_owner(const std::string& model_name) const override;
  // For a record that a CA's own key has signed: the organisation. The CA may be below the listed one, and not revoked.
  Result<std::string> identify_signing_authority(std::string_view record, std::string_view signature) const;

  // A copy that lists `servers` in place of this store's servers.
  TrustStore replace_servers(std::set<Identity> servers) const;
  // A copy that also has the revocations of `other`. Empty if `other` adds none.
  std::optional<TrustStore> add_revocations(const TrustStore& other) const;
  std::set<Role> get_roles(const std::string& organisation) const;

  // The SHA-256 fingerprints of the public keys of the organisation's CAs, in hexadecimal.
  std::set<std::string> list_authority_keys(const std::string& organisation) const;
  // By organisation: the expiry of its last CA. The earliest among the hospitals has the key "(hospitals)", since their
  // names are not public.
  std::map<std::string, std::chrono::sys_seconds> get_authority_expiry_times() const;
  // Until this time, no validity period ends on which authenticate_chain() can have relied for `chain`.
  std::chrono::sys_seconds get_revalidation_time(const CertificateChain& chain) const;

 private:
  struct Authority {
    Certificate certificate;
    std::string organisation;
    std::set<Role> roles;
    std::set<std::string> revoked_serial_numbers;
    std::optional<bool> revokes_listed_ca;
  };

  struct VerifiedChain {
    Certificate certificate;
    RecordSigner signer;
  };
  // Thousands of records can have one chain, whose verification takes milliseconds.
  struct ChainCache {
    std::mutex mutex;
    std::map<std::string, Result<VerifiedChain>> results;  // By RecordSigner::chain_digest.
  };

  // `pem` holds a signature's certificates. The result does not depend on the time.
  Result<VerifiedChain> verify_signer_chain(std::string_view pem) const;
  Result<const Authority*> find_authority(const CertificateChain& chain, unsigned long verification_flags) const;
  std::optional<std::string> find_revoked_serial_number(const Authority& authority,
                                                        const CertificateChain& chain) const;
  Result<RecordSigner> identify_subject(const CertificateChain& chain, unsigned long verification_flags,
                                        bool allows_unlisted_node = false) const;

  std::vector<Authority> authorities_;
  std::chrono::sys_seconds first_authority_expiry_time_ = std::chrono::sys_seconds::max();
  std::set<Identity> nodes_;
  std::set<std::string> revoked_unique_serial_numbers_;
  std::map<std::string, std::string> model_owners_;
  std::shared_ptr<ChainCache> chain_cache_ = std::make_shared<ChainCache>();
};

}  // namespace twinfer::identity
