#include "identity/credentials.h"

#include <openssl/x509v3.h>

#include <algorithm>

#include "base/file.h"
#include "identity/signature_format.h"

namespace twinfer::identity {

Credentials::Credentials(CertificateChain chain, PrivateKey private_key)
    : chain_(std::move(chain)), private_key_(std::move(private_key)) {}

Result<Credentials> Credentials::load_files(const CredentialFiles& files) {
  TWINFER_ASSIGN_OR_RETURN(auto chain, load_pem_file(files.certificate, parse_certificates));
  TWINFER_ASSIGN_OR_RETURN(auto key, load_pem_file(files.private_key, parse_private_key));
  if (X509_check_private_key(chain.front().get(), key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {} ({})", files.private_key.string(),
                      files.certificate.string(), take_openssl_error());
  }
  return Credentials(std::move(chain), std::move(key));
}

Credentials Credentials::create_authority(const std::string& organisation, int validity_days) {
  const PrivateKey key = generate_private_key();
  return {{create_certificate({{"authority", organisation}, key}, nullptr, key, validity_days)}, key};
}

Status Credentials::check_authority() const {
  if (!is_authority(chain_.front())) {
    return make_error(ErrorCode::kInvalidArgument, "expected a CA certificate");
  }
  if (get_expiry_time(chain_) <= std::chrono::system_clock::now()) {
    return make_error(ErrorCode::kFailedPrecondition, "the CA certificate has expired");
  }
  return {};
}

CertificateChain Credentials::issue_certificate(const CertificateRequest& request, int validity_days) const {
  CertificateChain chain = {create_certificate(request, chain_.front(), private_key_, validity_days)};
  std::copy_if(chain_.begin(), chain_.end(), std::back_inserter(chain),
               [](const Certificate& certificate) { return X509_self_signed(certificate.get(), 0) != 1; });
  return chain;
}

Credentials Credentials::issue_credentials(Role role, const std::string& name, int validity_days) const {
  const PrivateKey key = generate_private_key();
  return {issue_certificate({{std::string(get_role_name(role)), name}, key}, validity_days), key};
}

Status Credentials::save_files(const CredentialFiles& files) const {
  TWINFER_RETURN_IF_ERROR(write_file_durably(files.private_key, encode_private_key(private_key_)));
  return write_file_durably(files.certificate, encode_certificates(chain_), 0644);
}

std::string Credentials::sign_record(std::string_view record) const {
  const std::string input = std::string(kSignatureMagic).append(record);
  const auto context = adopt_pointer(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  size_t size = EVP_PKEY_get_size(private_key_.get());
  std::string signature(size, '\0');
  TWINFER_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, private_key_.get()) == 1);
  TWINFER_CHECK(EVP_DigestSign(context.get(), reinterpret_cast<uint8_t*>(signature.data()), &size,
                               reinterpret_cast<const uint8_t*>(input.data()), input.size()) == 1);
  return std::string(kSignatureMagic) + encode_certificates(chain_) + '\0' + signature.substr(0, size);
}

}  // namespace twinfer::identity
