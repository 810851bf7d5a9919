#include "identity/credentials.h"

#include <openssl/x509v3.h>

#include "base/file.h"
#include "base/random.h"
#include "identity/signature_format.h"

namespace twinfer::identity {
namespace {

constexpr size_t kMaxPemBytes = 1 << 20;
constexpr int kClockSkewSeconds = 3600;

PrivateKey generate_key() { return adopt_pointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free); }

void add_subject_entry(X509* certificate, int field, std::string_view value) {
  TWINFER_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                           reinterpret_cast<const uint8_t*>(value.data()),
                                           static_cast<int>(value.size()), -1, 0) == 1);
}

Certificate create_certificate(const std::string& name, const PrivateKey& key, int validity_days) {
  Certificate certificate = adopt_pointer(X509_new(), X509_free);
  X509* fields = certificate.get();
  TWINFER_CHECK(X509_set_version(fields, X509_VERSION_3) == 1);
  TWINFER_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), get_system_random().generate_uint64()) == 1);
  TWINFER_CHECK(X509_time_adj_ex(X509_getm_notBefore(fields), 0, -kClockSkewSeconds, nullptr) != nullptr);
  TWINFER_CHECK(X509_time_adj_ex(X509_getm_notAfter(fields), validity_days, 0, nullptr) != nullptr);
  TWINFER_CHECK(X509_set_pubkey(fields, key.get()) == 1);
  add_subject_entry(fields, NID_commonName, name);
  return certificate;
}

void sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  const bool is_authority = certificate == issuer;
  TWINFER_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [field, value] : std::initializer_list<std::pair<int, const char*>>{
           {NID_basic_constraints, is_authority ? "critical,CA:TRUE" : "critical,CA:FALSE"},
           {NID_key_usage, is_authority ? "critical,keyCertSign,cRLSign" : "critical,digitalSignature"},
           {NID_subject_key_identifier, "hash"},
           {NID_authority_key_identifier, "keyid"}}) {
    const auto extension = adopt_pointer(X509V3_EXT_conf_nid(nullptr, &context, field, value), X509_EXTENSION_free);
    TWINFER_CHECK(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  TWINFER_CHECK(X509_sign(certificate, issuer_key, nullptr) > 0);
}

template <typename T>
Result<T> load_pem_file(const std::filesystem::path& path, Result<T> (*parse_pem)(std::string_view)) {
  TWINFER_ASSIGN_OR_RETURN(const std::string pem, read_file(path, kMaxPemBytes));
  Result<T> parsed = parse_pem(pem);
  return parsed.is_ok() ? std::move(parsed) : add_context(parsed.get_error(), path.string());
}

}  // namespace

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
  const PrivateKey key = generate_key();
  const Certificate certificate = create_certificate(organisation, key, validity_days);
  add_subject_entry(certificate.get(), NID_organizationalUnitName, "authority");
  sign_certificate(certificate.get(), certificate.get(), key.get());
  return {{certificate}, key};
}

Credentials Credentials::issue_credentials(Role role, const std::string& name, int validity_days) const {
  const PrivateKey key = generate_key();
  const Certificate certificate = create_certificate(name, key, validity_days);
  add_subject_entry(certificate.get(), NID_organizationalUnitName, get_role_name(role));
  sign_certificate(certificate.get(), chain_.front().get(), private_key_.get());
  return {{certificate}, key};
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
