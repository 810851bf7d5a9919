// Reading and creating X.509 certificates and PKCS #10 requests. The subject's OU is the role and its CN is the name.
#pragma once

#include <chrono>
#include <string>

#include "identity/identity.h"
#include "identity/openssl.h"

namespace twinfer::identity {

struct Subject {
  std::string unit;  // A role's name, or "authority".
  std::string name;
};

// A field is empty unless the certificate has exactly one such entry.
Subject get_subject(const Certificate& certificate);
bool is_authority(const Certificate& certificate);
std::chrono::sys_seconds get_expiry_time(const Certificate& certificate);
// The earliest expiry in `chain`, which is not empty.
std::chrono::sys_seconds get_expiry_time(const CertificateChain& chain);

// Upper-case hexadecimal, as `openssl x509 -serial` prints it.
std::string get_serial_number(const Certificate& certificate);
// Converts hexadecimal of either case, with or without colons, to the form of get_serial_number().
Result<std::string> parse_serial_number(std::string_view text);

// P-256.
PrivateKey generate_private_key();

struct CertificateRequest {
  Subject subject;
  std::shared_ptr<EVP_PKEY> public_key;
};

// PEM, signed by `key`.
std::string create_certificate_request(const Subject& subject, const PrivateKey& key);
// Checks that the sender holds the private key, and that the key has 112 bits of security. Ignores extensions.
Result<CertificateRequest> parse_certificate_request(std::string_view pem);

// A null `issuer` gives a self-signed CA certificate. Otherwise the result is no CA, and expires with the issuer at
// the latest.
Certificate create_certificate(const CertificateRequest& request, const Certificate& issuer,
                               const PrivateKey& issuer_key, int validity_days);

}  // namespace twinfer::identity
