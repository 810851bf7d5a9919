#include "identity/certificate.h"

#include <openssl/x509v3.h>

#include <algorithm>

#include "base/random.h"

namespace twinfer::identity {
namespace {

constexpr int kClockSkewSeconds = 3600;
constexpr int kMinSecurityBits = 112;
constexpr size_t kMaxSerialNumberDigits = 40;

std::string get_entry(const X509_NAME* subject, int field) {
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field, index) >= 0) {
    return {};
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)), static_cast<size_t>(ASN1_STRING_length(value))};
}

Subject read_subject(const X509_NAME* subject) {
  return {get_entry(subject, NID_organizationalUnitName), get_entry(subject, NID_commonName)};
}

void write_subject(const Subject& subject, X509_NAME* destination) {
  for (const auto& [field, value] :
       {std::pair(NID_commonName, subject.name), std::pair(NID_organizationalUnitName, subject.unit)}) {
    TWINFER_CHECK(X509_NAME_add_entry_by_NID(destination, field, MBSTRING_UTF8,
                                             reinterpret_cast<const uint8_t*>(value.data()),
                                             static_cast<int>(value.size()), -1, 0) == 1);
  }
}

std::string format_number(BIGNUM* owned_number) {
  const auto number = adopt_pointer(owned_number, BN_free);
  return adopt_pointer<char>(BN_bn2hex(number.get()), [](char* text) { OPENSSL_free(text); }).get();
}

void add_extensions(X509* certificate, X509* issuer) {
  const bool is_authority = certificate == issuer;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [field, value] : std::initializer_list<std::pair<int, const char*>>{
           {NID_basic_constraints, is_authority ? "critical,CA:TRUE" : "critical,CA:FALSE"},
           {NID_key_usage, is_authority ? "critical,keyCertSign,cRLSign" : "critical,digitalSignature"},
           {NID_subject_key_identifier, "hash"},
           {NID_authority_key_identifier, "keyid,issuer"}}) {
    const auto extension = adopt_pointer(X509V3_EXT_conf_nid(nullptr, &context, field, value), X509_EXTENSION_free);
    TWINFER_CHECK(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
}

}  // namespace

Subject get_subject(const Certificate& certificate) { return read_subject(X509_get_subject_name(certificate.get())); }

bool is_authority(const Certificate& certificate) { return X509_check_ca(certificate.get()) == 1; }

std::chrono::sys_seconds get_expiry_time(const Certificate& certificate) {
  std::tm fields{};
  const bool is_valid = ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &fields) == 1;
  return std::chrono::sys_seconds(std::chrono::seconds(is_valid ? timegm(&fields) : 0));
}

std::chrono::sys_seconds get_expiry_time(const CertificateChain& chain) {
  auto earliest_time = std::chrono::sys_seconds::max();
  for (const Certificate& certificate : chain) {
    earliest_time = std::min(earliest_time, get_expiry_time(certificate));
  }
  return earliest_time;
}

std::string get_serial_number(const Certificate& certificate) {
  return format_number(ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate.get()), nullptr));
}

Result<std::string> parse_serial_number(std::string_view text) {
  std::string digits(text);
  std::erase(digits, ':');
  if (digits.empty() || digits.size() > kMaxSerialNumberDigits ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a serial number of 1 to {} hexadecimal digits", text,
                      kMaxSerialNumberDigits);
  }
  BIGNUM* number = nullptr;
  BN_hex2bn(&number, digits.c_str());
  return format_number(number);
}

PrivateKey generate_private_key() {
  return adopt_pointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
}

std::string create_certificate_request(const Subject& subject, const PrivateKey& key) {
  const auto request = adopt_pointer(X509_REQ_new(), X509_REQ_free);
  write_subject(subject, X509_REQ_get_subject_name(request.get()));
  TWINFER_CHECK(X509_REQ_set_pubkey(request.get(), key.get()) == 1);
  TWINFER_CHECK(X509_REQ_sign(request.get(), key.get(), nullptr) > 0);
  return encode_request(*request);
}

Result<CertificateRequest> parse_certificate_request(std::string_view pem) {
  TWINFER_ASSIGN_OR_RETURN(const auto request, parse_request(pem));
  const std::shared_ptr<EVP_PKEY> key(X509_REQ_get_pubkey(request.get()), EVP_PKEY_free);
  if (key == nullptr || X509_REQ_verify(request.get(), key.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "the request is not signed by its key ({})", take_openssl_error());
  }
  if (const int bit_count = EVP_PKEY_get_security_bits(key.get()); bit_count < kMinSecurityBits) {
    return make_error(ErrorCode::kInvalidArgument, "the request's key has {} bits of security, expected at least {}",
                      bit_count, kMinSecurityBits);
  }
  return CertificateRequest{read_subject(X509_REQ_get_subject_name(request.get())), key};
}

Certificate create_certificate(const CertificateRequest& request, const Certificate& issuer,
                               const PrivateKey& issuer_key, int validity_days) {
  Certificate certificate = adopt_pointer(X509_new(), X509_free);
  X509* fields = certificate.get();
  TWINFER_CHECK(X509_set_version(fields, X509_VERSION_3) == 1);
  TWINFER_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), get_system_random().generate_uint64()) == 1);
  TWINFER_CHECK(X509_time_adj_ex(X509_getm_notBefore(fields), 0, -kClockSkewSeconds, nullptr) != nullptr);
  TWINFER_CHECK(X509_time_adj_ex(X509_getm_notAfter(fields), validity_days, 0, nullptr) != nullptr);
  if (issuer != nullptr && get_expiry_time(issuer) < get_expiry_time(certificate)) {
    TWINFER_CHECK(X509_set1_notAfter(fields, X509_get0_notAfter(issuer.get())) == 1);
  }
  TWINFER_CHECK(X509_set_pubkey(fields, request.public_key.get()) == 1);
  write_subject(request.subject, X509_get_subject_name(fields));
  X509* issuer_fields = issuer == nullptr ? fields : issuer.get();
  TWINFER_CHECK(X509_set_issuer_name(fields, X509_get_subject_name(issuer_fields)) == 1);
  add_extensions(fields, issuer_fields);
  TWINFER_CHECK(X509_sign(fields, issuer_key.get(), nullptr) > 0);
  return certificate;
}

}  // namespace twinfer::identity
