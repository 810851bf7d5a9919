#include "identity/trust_store.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "identity/signature_format.h"

namespace twinfer::identity {
namespace {

constexpr size_t kMaxSignatureBytes = 32 << 10;
constexpr size_t kMaxCachedChainCount = 128;
constexpr int kSecurityLevel = 2;  // 112 bits: no SHA-1, and RSA keys of at least 2048 bits.
// Longer serial numbers are random. Shorter ones may come from a counter, and so also exist under another CA.
constexpr size_t kMaxCounterSerialNumberDigits = 8;

using CertificateStack = STACK_OF(X509);

auto create_stack(const CertificateChain& certificates) {
  auto stack = adopt_pointer<CertificateStack>(sk_X509_new_null(), [](CertificateStack* list) { sk_X509_free(list); });
  for (const Certificate& certificate : certificates) {
    TWINFER_CHECK(sk_X509_push(stack.get(), certificate.get()) > 0);
  }
  return stack;
}

Result<std::string_view> extract_signer_pem(std::string_view signature) {
  const size_t separator = signature.find('\0');
  if (!signature.starts_with(kSignatureMagic) || separator == std::string_view::npos ||
      signature.size() > kMaxSignatureBytes) {
    return make_error(ErrorCode::kPermissionDenied, "the signature is not in format version 1");
  }
  return signature.substr(0, separator);
}

// Requires that extract_signer_pem() accepts `signature`.
Status verify_signature(const Certificate& signer, std::string_view record, std::string_view signature) {
  signature.remove_prefix(signature.find('\0') + 1);
  const std::string input = std::string(kSignatureMagic).append(record);
  const auto context = adopt_pointer(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(signer.get())) != 1 ||
      EVP_DigestVerify(context.get(), reinterpret_cast<const uint8_t*>(signature.data()), signature.size(),
                       reinterpret_cast<const uint8_t*>(input.data()), input.size()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kPermissionDenied, "the signature does not match the record");
  }
  return {};
}

// False for two certificates of one key, such as a renewed CA's.
bool is_issuer_of(const Certificate& issuer, const Certificate& certificate) {
  EVP_PKEY* issuer_key = X509_get0_pubkey(issuer.get());
  const bool is_issuer = EVP_PKEY_eq(issuer_key, X509_get0_pubkey(certificate.get())) != 1 &&
                         X509_verify(certificate.get(), issuer_key) == 1;
  ERR_clear_error();
  return is_issuer;
}

// A serial number is unique only per issuer, so a CA's counter value may also be that of a certificate which it issued.
bool has_counter_serial_number(const Certificate& certificate) {
  return get_serial_number(certificate).size() <= kMaxCounterSerialNumberDigits;
}

std::string compute_key_fingerprint(const Certificate& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  TWINFER_CHECK(X509_pubkey_digest(certificate.get(), EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

Result<TrustStore> TrustStore::create_store(const std::vector<Organisation>& organisations, std::set<Identity> nodes) {
  TrustStore store;
  store.nodes_ = std::move(nodes);
  for (const Organisation& organisation : organisations) {
    for (const std::string& model_name : organisation.model_names) {
      if (const auto [owner, is_new] = store.model_owners_.emplace(model_name, organisation.name); !is_new) {
        return make_error(ErrorCode::kInvalidArgument, "organisations {} and {} have the same model name {}",
                          owner->second, organisation.name, model_name);
      }
    }
    for (const std::string& serial_number : organisation.revoked_serial_numbers) {
      if (serial_number.size() > kMaxCounterSerialNumberDigits) {
        store.revoked_unique_serial_numbers_.insert(serial_number);
      }
    }
    const auto certificates = parse_certificates(organisation.ca_certificates);
    if (!certificates.is_ok()) {
      return add_context(certificates.get_error(), "CA of organisation " + organisation.name);
    }
    for (const Certificate& certificate : *certificates) {
      const EVP_PKEY* key = X509_get0_pubkey(certificate.get());
      if (key == nullptr || !is_authority(certificate)) {
        return make_error(ErrorCode::kInvalidArgument, "the certificate of organisation {} is not a CA certificate",
                          organisation.name);
      }
      for (const Authority& other : store.authorities_) {
        if (other.organisation != organisation.name &&
            EVP_PKEY_eq(key, X509_get0_pubkey(other.certificate.get())) == 1) {
          return make_error(ErrorCode::kInvalidArgument, "organisations {} and {} have the same CA key",
                            other.organisation, organisation.name);
        }
        if (other.organisation == organisation.name &&
            (is_issuer_of(certificate, other.certificate) || is_issuer_of(other.certificate, certificate))) {
          return make_error(ErrorCode::kInvalidArgument,
                            "ca_certificate of organisation {} holds a CA and its issuer, so every other CA of that "
                            "issuer would be trusted too; list only one of the two",
                            organisation.name);
        }
      }
      if (!organisation.revokes_listed_ca && has_counter_serial_number(certificate) &&
          X509_self_signed(certificate.get(), 0) != 1 &&
          organisation.revoked_serial_numbers.contains(get_serial_number(certificate))) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "organisation {} revokes serial number {}, which may mean its ca_certificate or a certificate "
            "of that CA; set revokes_listed_ca = true for the former, or false for the latter",
            organisation.name, get_serial_number(certificate));
      }
      store.first_authority_expiry_time_ = std::min(store.first_authority_expiry_time_, get_expiry_time(certificate));
      store.authorities_.push_back({certificate, organisation.name, organisation.roles,
                                    organisation.revoked_serial_numbers, organisation.revokes_listed_ca});
    }
  }
  return store;
}

// Each CA is tried as the only trust anchor, so that CAs with equal subject names cannot shadow each other.
Result<const TrustStore::Authority*> TrustStore::find_authority(const CertificateChain& chain,
                                                                unsigned long verification_flags) const {
  const char* reason = "no CA in the cluster file issued it";
  const auto presented = create_stack(chain);
  for (const Authority& authority : authorities_) {
    const auto belongs_to_authority = [&](const Certificate& certificate) {
      return X509_check_issued(authority.certificate.get(), certificate.get()) == X509_V_OK ||
             X509_cmp(authority.certificate.get(), certificate.get()) == 0;
    };
    if (std::none_of(chain.begin(), chain.end(), belongs_to_authority)) {
      continue;
    }
    const auto anchors = create_stack({authority.certificate});
    const auto context = adopt_pointer(X509_STORE_CTX_new(), X509_STORE_CTX_free);
    TWINFER_CHECK(X509_STORE_CTX_init(context.get(), nullptr, chain.front().get(), presented.get()) == 1);
    X509_STORE_CTX_set0_trusted_stack(context.get(), anchors.get());
    X509_STORE_CTX_set_flags(context.get(), verification_flags | X509_V_FLAG_PARTIAL_CHAIN);
    X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(context.get()), kSecurityLevel);
    if (X509_verify_cert(context.get()) == 1) {
      ERR_clear_error();  // Of the CAs that were tried before.
      return &authority;
    }
    reason = X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()));
  }
  ERR_clear_error();
  return make_error(ErrorCode::kPermissionDenied, "invalid certificate: {}", reason);
}

std::optional<std::string> TrustStore::find_revoked_serial_number(const Authority& authority,
                                                                  const CertificateChain& chain) const {
  // The peer may or may not present the listed CA.
  CertificateChain certificates = chain;
  if (!has_counter_serial_number(authority.certificate) || authority.revokes_listed_ca.value_or(false)) {
    certificates.push_back(authority.certificate);
  } else if (authority.revokes_listed_ca.has_value()) {
    std::erase_if(certificates, [&](const Certificate& certificate) {
      return X509_cmp(certificate.get(), authority.certificate.get()) == 0;
    });
  }
  for (const Certificate& certificate : certificates) {
    if (std::string serial_number = get_serial_number(certificate);
        authority.revoked_serial_numbers.contains(serial_number) ||
        revoked_unique_serial_numbers_.contains(serial_number)) {
      return serial_number;
    }
  }
  return std::nullopt;
}

Result<RecordSigner> TrustStore::identify_subject(const CertificateChain& chain, unsigned long verification_flags,
                                                  bool allows_unlisted_node) const {
  TWINFER_ASSIGN_OR_RETURN(const Authority* authority, find_authority(chain, verification_flags));
  const auto [unit, name] = get_subject(chain.front());
  const auto role = parse_role(unit);
  if (!role.is_ok() || !validate_name(name).is_ok()) {
    return make_error(ErrorCode::kPermissionDenied, "a certificate of {} lacks a valid role (OU) or name (CN)",
                      authority->organisation);
  }
  if (!authority->roles.contains(*role)) {
    return make_error(ErrorCode::kPermissionDenied, "the cluster file does not allow {} to issue the role {}",
                      authority->organisation, get_role_name(*role));
  }
  const Identity identity{*role, authority->organisation, name};
  if (const auto serial_number = find_revoked_serial_number(*authority, chain)) {
    return RecordSigner{identity, *serial_number, /*is_revoked=*/true};
  }
  if ((*role == Role::kServer || *role == Role::kDealer) && !nodes_.contains(identity) && !allows_unlisted_node) {
    return make_error(ErrorCode::kPermissionDenied, "the cluster file does not list {}", identity.to_string());
  }
  return RecordSigner{.identity = identity,
                      .serial_number = get_serial_number(chain.front()),
                      .authority_key = compute_key_fingerprint(authority->certificate)};
}

Result<Identity> TrustStore::authenticate_chain(const CertificateChain& chain, std::string* authority_key) const {
  TWINFER_ASSIGN_OR_RETURN(const RecordSigner subject, identify_subject(chain, 0));
  if (subject.is_revoked) {
    return make_error(ErrorCode::kPermissionDenied, "the cluster file revokes certificate {} of {}",
                      subject.serial_number, subject.identity.to_string());
  }
  if (authority_key != nullptr) {
    *authority_key = subject.authority_key;
  }
  return subject.identity;
}

Result<Identity> TrustStore::authenticate_pair_update_peer(const CertificateChain& chain,
                                                           const std::string& organisation) const {
  TWINFER_ASSIGN_OR_RETURN(const RecordSigner subject, identify_subject(chain, 0, /*allows_unlisted_node=*/true));
  if (subject.is_revoked || subject.identity.role != Role::kServer || subject.identity.organisation != organisation) {
    return make_error(ErrorCode::kPermissionDenied, "{} is revoked or no server of {}", subject.identity.to_string(),
                      organisation);
  }
  return Identity{Role::kPairUpdatePeer, organisation, subject.identity.name};
}

std::optional<std::string> TrustStore::find_assigned_owner(const std::string& model_name) const {
  const auto entry = model_owners_.find(model_name);
  return entry == model_owners_.end() ? std::nullopt : std::optional(entry->second);
}

std::set<std::string> TrustStore::list_authority_keys(const std::string& organisation) const {
  std::set<std::string> fingerprints;
  for (const Authority& authority : authorities_) {
    if (authority.organisation == organisation) {
      fingerprints.insert(compute_key_fingerprint(authority.certificate));
    }
  }
  return fingerprints;
}

std::map<std::string, std::chrono::sys_seconds> TrustStore::get_authority_expiry_times() const {
  std::map<std::string, std::chrono::sys_seconds> expiry_times;
  for (const Authority& authority : authorities_) {
    std::chrono::sys_seconds& latest_time = expiry_times[authority.organisation];
    latest_time = std::max(latest_time, get_expiry_time(authority.certificate));
  }
  for (const Authority& authority : authorities_) {
    if (const auto hospital = expiry_times.find(authority.organisation);
        authority.roles.contains(Role::kHospital) && hospital != expiry_times.end()) {
      std::chrono::sys_seconds& earliest_time = expiry_times.emplace("(hospitals)", hospital->second).first->second;
      earliest_time = std::min(earliest_time, hospital->second);
      expiry_times.erase(hospital);
    }
  }
  return expiry_times;
}

std::chrono::sys_seconds TrustStore::get_revalidation_time(const CertificateChain& chain) const {
  return std::min(get_expiry_time(chain), first_authority_expiry_time_);
}

Result<TrustStore::VerifiedChain> TrustStore::verify_signer_chain(std::string_view pem) const {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  TWINFER_CHECK(SHA256(reinterpret_cast<const uint8_t*>(pem.data()), pem.size(),
                       reinterpret_cast<uint8_t*>(digest.data())) != nullptr);
  const auto verify_chain = [&]() -> Result<VerifiedChain> {
    TWINFER_ASSIGN_OR_RETURN(const auto chain, parse_certificates(pem));
    TWINFER_ASSIGN_OR_RETURN(RecordSigner signer, identify_subject(chain, X509_V_FLAG_NO_CHECK_TIME));
    signer.chain_digest = digest;
    return VerifiedChain{chain.front(), std::move(signer)};
  };
  const std::lock_guard lock(chain_cache_->mutex);
  auto& results = chain_cache_->results;
  if (const auto entry = results.find(digest); entry != results.end()) {
    return entry->second;
  }
  if (results.size() >= kMaxCachedChainCount) {
    results.clear();
  }
  return results.emplace(digest, verify_chain()).first->second;
}

Result<RecordSigner> TrustStore::identify_signer(std::string_view record, std::string_view signature) const {
  TWINFER_ASSIGN_OR_RETURN(const std::string_view pem, extract_signer_pem(signature));
  TWINFER_ASSIGN_OR_RETURN(const VerifiedChain chain, verify_signer_chain(pem));
  TWINFER_RETURN_IF_ERROR(verify_signature(chain.certificate, record, signature));
  return chain.signer;
}

Result<std::string> TrustStore::identify_signing_authority(std::string_view record, std::string_view signature) const {
  TWINFER_ASSIGN_OR_RETURN(const std::string_view pem, extract_signer_pem(signature));
  TWINFER_ASSIGN_OR_RETURN(const auto chain, parse_certificates(pem));
  TWINFER_ASSIGN_OR_RETURN(const Authority* authority, find_authority(chain, X509_V_FLAG_NO_CHECK_TIME));
  if (!is_authority(chain.front()) || find_revoked_serial_number(*authority, chain)) {
    return make_error(ErrorCode::kPermissionDenied, "certificate {} of {} is not a CA certificate, or is revoked",
                      get_serial_number(chain.front()), authority->organisation);
  }
  TWINFER_RETURN_IF_ERROR(verify_signature(chain.front(), record, signature));
  return authority->organisation;
}

TrustStore TrustStore::replace_servers(std::set<Identity> servers) const {
  TrustStore store = *this;
  store.chain_cache_ = std::make_shared<ChainCache>();
  std::erase_if(store.nodes_, [](const Identity& node) { return node.role == Role::kServer; });
  store.nodes_.merge(servers);
  return store;
}

std::optional<TrustStore> TrustStore::add_revocations(const TrustStore& other) const {
  TrustStore store = *this;
  store.chain_cache_ = std::make_shared<ChainCache>();
  bool has_changed = false;
  const auto add_serial_numbers = [&](std::set<std::string>& target, const std::set<std::string>& source) {
    for (const std::string& serial_number : source) {
      has_changed |= target.insert(serial_number).second;
    }
  };
  add_serial_numbers(store.revoked_unique_serial_numbers_, other.revoked_unique_serial_numbers_);
  for (Authority& authority : store.authorities_) {
    const auto source = std::ranges::find(other.authorities_, authority.organisation, &Authority::organisation);
    if (source == other.authorities_.end()) {
      continue;
    }
    add_serial_numbers(authority.revoked_serial_numbers, source->revoked_serial_numbers);
    if (source->revokes_listed_ca.has_value() && !authority.revokes_listed_ca.value_or(false)) {
      has_changed |= std::exchange(authority.revokes_listed_ca, source->revokes_listed_ca) != source->revokes_listed_ca;
    }
  }
  return has_changed ? std::optional(std::move(store)) : std::nullopt;
}

std::set<Role> TrustStore::get_roles(const std::string& organisation) const {
  const auto authority = std::ranges::find(authorities_, organisation, &Authority::organisation);
  return authority == authorities_.end() ? std::set<Role>() : authority->roles;
}

}  // namespace twinfer::identity
