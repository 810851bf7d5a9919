#include "transport/http_listener.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "identity/openssl.h"
#include "transport/http_connection.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
constexpr Duration kBodyTimeout = 600s;

// The library percent-decodes header values, which would make different idempotency keys or tokens equal.
httplib::Headers parse_headers(const std::string& request_head) {
  httplib::Headers headers;
  for (const auto line : absl::StrSplit(request_head.substr(request_head.find('\n') + 1), '\n')) {
    std::pair<std::string, std::string> header = absl::StrSplit(line, absl::MaxSplits(':', 1));
    absl::StripAsciiWhitespace(&header.second);
    if (!header.second.empty()) {
      headers.insert(std::move(header));
    }
  }
  return headers;
}

}  // namespace

HttpListener::~HttpListener() {
  is_stopping_ = true;
  acceptor_.stop_accepting();
  threads_.shutdown();
}

Status HttpListener::start_listening(const config::Address& address) {
  TWINFER_RETURN_IF_ERROR(load_tls_files());
  const Status status = acceptor_.start_accepting(address, [this](int socket) {
    idle_threads_.acquire();  // While every thread is busy, further connections wait in the kernel's backlog.
    threads_.enqueue([this, socket] {
      serve_connection(socket);
      idle_threads_.release();
    });
  });
  return status.is_ok() ? status : add_context(status.get_error(), options_.address_key);
}

Status HttpListener::load_tls_files() {
  if (!options_.tls_credentials) {
    return {};
  }
  const identity::CredentialFiles& credentials = *options_.tls_credentials;
  tls_context_ = identity::adopt_pointer(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = tls_context_.get();
  // With client certificates, a session can be resumed only within a named context.
  constexpr std::array<unsigned char, 1> kSessionContext = {1};
  TWINFER_CHECK(SSL_CTX_set_session_id_context(context, kSessionContext.data(), kSessionContext.size()) == 1);
  TWINFER_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);
  SSL_CTX_set_default_passwd_cb(context, identity::refuse_passphrase);
  const auto make_load_error = [](const char* keys) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", keys, identity::take_openssl_error());
  };
  if (SSL_CTX_use_certificate_chain_file(context, credentials.certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, credentials.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("http.certificate and http.private_key");
  }
  if (!options_.client_ca_certificate.empty()) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    identity::trust_intermediate_authorities(context);
    if (SSL_CTX_load_verify_file(context, options_.client_ca_certificate.c_str()) != 1) {
      return make_load_error("http.client_ca_certificate");
    }
  }
  return {};
}

void HttpListener::serve_connection(int socket) {
  HttpConnection connection(socket, tls_context_.get(), options_.linger_timeout,
                            [this] { return is_stopping_.load(); });
  connection.limit_reading(kMaxHeaderBytes, options_.header_timeout);
  bool is_closed_by_client = false;
  process_request(connection, true, is_closed_by_client, [&](httplib::Request& request) {
    // The handler limits the decoded body. This limit also covers the framing of chunks.
    connection.limit_reading(2 * options_.max_body_bytes, kBodyTimeout);
    request.headers = parse_headers(connection.take_request_head());
    request.ranges.clear();
    if (request.is_multipart_form_data()) {
      request.set_header(kFormTypeHeader, request.get_header_value("Content-Type"));
      request.headers.erase("Content-Type");
    }
  });
}

}  // namespace twinfer::transport
