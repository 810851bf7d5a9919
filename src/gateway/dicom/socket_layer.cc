#include "gateway/dicom/socket_layer.h"

#include <dcmtk/dcmnet/dcmtrans.h>
#include <dcmtk/dcmtls/tlstrans.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include "gateway/dicom/command_size_limiter.h"
#include "transport/http_listener.h"
#include "transport/peer_closure.h"

namespace twinfer::gateway {
namespace {

constexpr int kAssociationTimeoutS = 10;
// 112 bits, as BCP 195 requires: RSA and DH from 2,048 bits, curves from 224 bits, and no SHA-1 or MD5 signature.
constexpr int kTlsSecurityLevel = 2;

void enable_tcp_option(int socket, int option) {
  const int is_enabled = 1;
  setsockopt(socket, IPPROTO_TCP, option, &is_enabled, sizeof(is_enabled));
}

// Adds the cause of a refused certificate to the handshake's error, and reads nothing from an expired sender.
class DiagnosingTlsConnection : public DcmTLSConnection {
 public:
  DiagnosingTlsConnection(DcmNativeSocketType socket, SSL* session)
      : DcmTLSConnection(socket, session), session_(session) {}

  OFCondition serverSideHandshake() override { return add_verification_error(DcmTLSConnection::serverSideHandshake()); }
  OFCondition clientSideHandshake() override { return add_verification_error(DcmTLSConnection::clientSideHandshake()); }

  ssize_t read(void* buffer, size_t byte_count) override {
    const ssize_t result = DcmTLSConnection::read(buffer, byte_count);
    if (SSL_is_server(session_) == 1 && transport::has_peer_chain_expired(session_)) {
      errno = EKEYEXPIRED;
      return -1;
    }
    return result;
  }

 private:
  OFCondition add_verification_error(const OFCondition& condition) const {
    const std::optional<std::string> text = condition.good() ? std::nullopt : find_certificate_error(session_);
    return text ? makeDcmnetCondition(DULC_TLSERROR, OF_error, text->c_str()) : condition;
  }

  const SSL* const session_;  // Owned by the base class.
};

template <typename Base>
class Connection final : public Base {
 public:
  using Base::Base;

  ssize_t read(void* buffer, size_t byte_count) override {
    const ssize_t result = Base::read(buffer, byte_count);
    if (result <= 0) {
      return result;
    }
    if (!limiter_.check_input({static_cast<const uint8_t*>(buffer), size_t(result)})) {
      errno = EMSGSIZE;
      return -1;
    }
    // DCMTK peers write a PDU's header and body separately, with Nagle's algorithm on. The body then waits for the
    // acknowledgement of the header, which the kernel would delay by 40 ms.
    enable_tcp_option(this->getSocket(), TCP_QUICKACK);
    return result;
  }

 private:
  CommandSizeLimiter limiter_;
};

Status check_file(const OFCondition& condition, const std::filesystem::path& path) {
  if (condition.bad()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot use {} for DICOM TLS: {}", path.string(), condition.text());
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<DcmTLSTransportLayer>> create_tls_layer(const DicomTlsFiles& files, T_ASC_NetworkRole role,
                                                               const std::string& peer_host) {
  if (!files.is_enabled()) {
    return std::shared_ptr<DcmTLSTransportLayer>();
  }
  auto layer = std::make_shared<DcmTLSTransportLayer>(role, nullptr, /*initializeOpenSSL=*/OFFalse);
  TWINFER_CHECK(layer->setTLSProfile(TSP_Profile_BCP195_ND).good());
  // That profile's suites of TLS 1.2 need an RSA certificate.
  for (const char* name : {"TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256", "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384"}) {
    TWINFER_CHECK(layer->addCipherSuite(name).good());
  }
  TWINFER_CHECK(layer->activateCipherSuites().good());
  // DCMTK sets the level 0. The level also applies to the own chain, so it precedes setCertificateFile().
  SSL_CTX_set_security_level(layer->getNativeHandle(), kTlsSecurityLevel);
  if (files.credentials) {
    const auto& [certificate, key] = *files.credentials;
    layer->setPrivateKeyPasswd("");
    TWINFER_RETURN_IF_ERROR(check_file(layer->setCertificateFile(certificate.c_str(), DCF_Filetype_PEM), certificate));
    TWINFER_RETURN_IF_ERROR(check_file(layer->setPrivateKeyFile(key.c_str(), DCF_Filetype_PEM), key));
    if (!layer->checkPrivateKeyMatchesCertificate()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {}", key.string(), certificate.string());
    }
  }
  const std::filesystem::path& authority = files.peer_ca_certificate;
  layer->setCertificateVerification(authority.empty() ? DCV_ignoreCertificate : DCV_requireCertificate);
  if (!authority.empty()) {
    identity::trust_intermediate_authorities(layer->getNativeHandle());
    transport::disable_session_resumption(layer->getNativeHandle());
    TWINFER_RETURN_IF_ERROR(
        check_file(layer->addTrustedCertificateFile(authority.c_str(), DCF_Filetype_PEM), authority));
  }
  if (X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(layer->getNativeHandle());
      role == NET_REQUESTOR && X509_VERIFY_PARAM_set1_ip_asc(parameters, peer_host.c_str()) != 1) {
    TWINFER_CHECK(X509_VERIFY_PARAM_set1_host(parameters, peer_host.c_str(), 0) == 1);
  }
  return layer;
}

SSL* create_tls_session(DcmTLSTransportLayer& layer) {
  SSL* session = SSL_new(layer.getNativeHandle());
  TWINFER_CHECK(session != nullptr);
  if (const char* host = X509_VERIFY_PARAM_get0_host(SSL_get0_param(session), 0)) {
    SSL_set_tlsext_host_name(session, host);
  }
  return session;
}

std::optional<std::string> find_certificate_error(const SSL* session) {
  const auto result = SSL_get_verify_result(session);
  if (result == X509_V_OK) {
    return std::nullopt;
  }
  return fmt::format("the peer's certificate is refused: {}", X509_verify_cert_error_string(result));
}

DcmTransportConnection* SocketLayer::createConnection(DcmNativeSocketType socket, OFBool /*use_secure_layer*/) {
  handover_lock_ = {};
  release_socket();
  enable_tcp_option(socket, TCP_NODELAY);
  const std::scoped_lock lock(mutex_);
  duplicate_socket_ = fcntl(socket, F_DUPFD_CLOEXEC, 0);
  if (is_cancelled_) {
    shutdown(socket, SHUT_RD);
  }
  if (!tls_layer_) {
    return new Connection<DcmTCPConnection>(socket);
  }
  SSL* session = create_tls_session(*tls_layer_);
  TWINFER_CHECK(SSL_set_fd(session, socket) == 1);
  return new Connection<DiagnosingTlsConnection>(socket, session);
}

OFCondition SocketLayer::receive_association(int socket, T_ASC_Network*& network, T_ASC_Association*& association) {
  const DeadlineTimer::Handle timer = start_timer(std::chrono::seconds(kAssociationTimeoutS));
  // DCMTK takes the socket from a global variable. createConnection() ends the lock, before anything blocks.
  static std::mutex handover_mutex;
  handover_lock_ = std::unique_lock(handover_mutex);
  dcmDisableGethostbyaddr.set(OFTrue);
  dcmExternalSocketHandle.set(socket);
  OFCondition condition = ASC_initializeNetwork(NET_ACCEPTOR, 0, kAssociationTimeoutS, &network);
  if (condition.good()) {
    ASC_setTransportLayer(network, this, /*takeoverOwnership=*/0);
    condition = ASC_receiveAssociation(network, &association, ASC_MAXIMUMPDUSIZE, nullptr, nullptr,
                                       tls_layer_ != nullptr, DUL_NOBLOCK, kAssociationTimeoutS);
  }
  if (handover_lock_.owns_lock()) {
    handover_lock_ = {};
    close(socket);
  }
  return condition;
}

void SocketLayer::release_socket() {
  const std::scoped_lock lock(mutex_);
  if (duplicate_socket_ >= 0) {
    close(std::exchange(duplicate_socket_, -1));
  }
}

bool SocketLayer::has_peer_closed() {
  const std::scoped_lock lock(mutex_);
  return transport::has_peer_closed(duplicate_socket_);
}

void SocketLayer::cancel_reads() {
  is_cancelled_ = true;
  shut_down_socket(SHUT_RD);
}

DeadlineTimer::Handle SocketLayer::start_timer(std::chrono::seconds timeout) {
  return timer_.start_timer(timeout, [this] { shut_down_socket(SHUT_RDWR); });
}

void SocketLayer::set_send_timeout(std::chrono::milliseconds timeout) {
  const std::scoped_lock lock(mutex_);
  const auto timeout_ms = unsigned(timeout.count());
  setsockopt(duplicate_socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
}

void SocketLayer::shut_down_socket(int direction) {
  const std::scoped_lock lock(mutex_);
  if (duplicate_socket_ >= 0) {
    shutdown(duplicate_socket_, direction);
  }
}

}  // namespace twinfer::gateway
