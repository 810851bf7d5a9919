#include "identity/trust_store.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/x509.h>

#include "base/testing/error_matcher.h"
#include "identity/credentials.h"

namespace twinfer::identity {
namespace {

using ::testing::HasSubstr;

class TrustStoreTest : public ::testing::Test {
 protected:
  std::string describe_subject(const Credentials& credentials) const {
    const auto subject = store.authenticate_chain(credentials.get_chain());
    return subject.is_ok() ? subject->to_string() : subject.get_error().message;
  }

  const Credentials first = Credentials::create_authority("first");
  const Credentials second = Credentials::create_authority("first");  // Imitates the other's subject name.
  const TrustStore store =
      *TrustStore::create_store({{"first", {Role::kServer, Role::kVendor}, encode_certificates(first.get_chain())},
                                 {"second", {Role::kServer}, encode_certificates(second.get_chain())}},
                                {{Role::kServer, "first", "a"}, {Role::kServer, "second", "b"}});
};

TEST_F(TrustStoreTest, TheVerifyingAuthorityDecidesTheOrganisation) {
  EXPECT_EQ(describe_subject(first.issue_credentials(Role::kServer, "a")), "server a of first");
  EXPECT_EQ(describe_subject(second.issue_credentials(Role::kServer, "b")), "server b of second");
}

// SSL_get_error() would attribute a leftover error to the thread's next connection that has to wait for data.
TEST_F(TrustStoreTest, LeavesNoOpenSslErrorAfterTryingAnotherAuthority) {
  const CertificateChain chain = second.issue_credentials(Role::kServer, "b").get_chain();
  X509* fields = chain.front().get();
  X509_EXTENSION_free(X509_delete_ext(fields, X509_get_ext_by_NID(fields, NID_authority_key_identifier, -1)));
  ASSERT_GT(X509_sign(fields, second.get_private_key().get(), nullptr), 0);
  const CertificateChain parsed_chain = *parse_certificates(encode_certificates(chain));
  ERR_clear_error();
  EXPECT_TRUE(store.authenticate_chain(parsed_chain).is_ok());
  EXPECT_EQ(ERR_peek_error(), 0);
}

TEST_F(TrustStoreTest, RefusesTheRolesAndNamesOfAnotherOrganisation) {
  EXPECT_THAT(describe_subject(second.issue_credentials(Role::kVendor, "v")), HasSubstr("does not allow second"));
  EXPECT_THAT(describe_subject(second.issue_credentials(Role::kServer, "a")), HasSubstr("does not list"));
}

TEST_F(TrustStoreTest, RefusesAnExpiredCertificate) {
  EXPECT_THAT(describe_subject(first.issue_credentials(Role::kServer, "a", -1)), HasSubstr("expired"));
}

TEST_F(TrustStoreTest, RefusesTwoOrganisationsWithOneKey) {
  const std::string pem = encode_certificates(first.get_chain());
  EXPECT_THAT(TrustStore::create_store({{"x", {}, pem}, {"y", {}, pem}}, {}),
              IsError(ErrorCode::kInvalidArgument, "the same CA key"));
}

TEST_F(TrustStoreTest, VerifiesOnlyTheSignedRecord) {
  const std::string signature = first.issue_credentials(Role::kVendor, "v", -1).sign_record("activate 1");
  EXPECT_EQ(store.identify_signer("activate 1", signature)->identity.to_string(), "vendor v of first");
  EXPECT_THAT(store.identify_signer("activate 2", signature),
              IsError(ErrorCode::kPermissionDenied, "does not match the record"));
  for (size_t size = 0; size < signature.size(); size += 7) {
    EXPECT_THAT(store.identify_signer("activate 1", signature.substr(0, size)),
                IsError(ErrorCode::kPermissionDenied, "the signature"));
  }
}

TEST_F(TrustStoreTest, ACachedChainAppliesToNoOtherCertificateOrStore) {
  const Credentials server = first.issue_credentials(Role::kServer, "a");
  const std::string signature = server.sign_record("record");
  const std::string digest = store.identify_signer("record", signature)->chain_digest;
  EXPECT_EQ(store.identify_signer("other", server.sign_record("other"))->chain_digest, digest);
  const Credentials renewed = first.issue_credentials(Role::kServer, "a");
  EXPECT_NE(store.identify_signer("record", renewed.sign_record("record"))->chain_digest, digest);
  EXPECT_THAT(store.replace_servers({}).identify_signer("record", signature),
              IsError(ErrorCode::kPermissionDenied, "does not list"));
  EXPECT_TRUE(store.identify_signer("record", signature).is_ok());
}

TEST_F(TrustStoreTest, RevokesARandomSerialNumberUnderAnyOrganisationAndACounterOnlyUnderItsOwn) {
  const Credentials random = first.issue_credentials(Role::kVendor, "random");
  const Credentials counted = first.issue_credentials(Role::kVendor, "counted");
  ASSERT_EQ(ASN1_INTEGER_set(X509_get_serialNumber(counted.get_chain().front().get()), 2), 1);
  ASSERT_GT(X509_sign(counted.get_chain().front().get(), first.get_private_key().get(), nullptr), 0);
  const std::set<std::string> serial_numbers = {get_serial_number(random.get_chain().front()), "02"};
  for (const size_t listing_index : {0, 1}) {
    std::vector<Organisation> organisations = {{"first", {Role::kVendor}, encode_certificates(first.get_chain())},
                                               {"second", {Role::kVendor}, encode_certificates(second.get_chain())}};
    organisations[listing_index].revoked_serial_numbers = serial_numbers;
    const TrustStore revoking_store = *TrustStore::create_store(organisations, {});
    EXPECT_THAT(revoking_store.authenticate_chain(random.get_chain()).get_error().message, HasSubstr("revokes"));
    EXPECT_TRUE(revoking_store.identify_signer("record", random.sign_record("record"))->is_revoked);
    EXPECT_EQ(revoking_store.identify_signer("record", counted.sign_record("record"))->is_revoked, listing_index == 0);
  }
}

}  // namespace
}  // namespace twinfer::identity
