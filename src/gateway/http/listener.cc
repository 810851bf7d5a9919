#include "gateway/http/listener.h"

#include <semaphore>

#include "gateway/http/connection.h"
#include "identity/openssl.h"

namespace twinfer::gateway {
namespace {

using namespace std::chrono_literals;

constexpr int kListenBacklog = 1024;
constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
constexpr Duration kHeaderTimeout = 10s;
constexpr Duration kBodyTimeout = 600s;

// Blocks the accepting thread while every worker is busy, so that further connections wait in the kernel's backlog.
class BoundedThreadPool final : public httplib::ThreadPool {
 public:
  explicit BoundedThreadPool(size_t thread_count) : ThreadPool(thread_count), idle_threads_(ptrdiff_t(thread_count)) {}

  void enqueue(std::function<void()> task) override {
    idle_threads_.acquire();
    ThreadPool::enqueue([this, task = std::move(task)] {
      task();
      idle_threads_.release();
    });
  }

 private:
  std::counting_semaphore<> idle_threads_;
};

}  // namespace

HttpListener::~HttpListener() {
  if (accept_thread_.valid()) {
    // stop() has no effect before the listener runs.
    while (!is_running() && accept_thread_.wait_for(1ms) != std::future_status::ready) {
    }
    stop();
    accept_thread_.wait();
  }
}

Status HttpListener::start_listening() {
  if (options_.tls_credentials) {
    TWINFER_RETURN_IF_ERROR(create_tls_context(*options_.tls_credentials));
  }
  new_task_queue = [this] { return new BoundedThreadPool(options_.thread_count); };
  set_tcp_nodelay(true);
  set_socket_options([](int descriptor) {  // The default, SO_REUSEPORT, would let two processes share the port.
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  // The library's backlog of 5 drops connections in a burst, each of which then waits 1 s.
  if (!bind_to_port(options_.address.host, options_.address.port) || ::listen(svr_sock_, kListenBacklog) != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot listen at listen_address {}", options_.address.to_string());
  }
  accept_thread_ = std::async(std::launch::async, [this] { listen_after_bind(); });
  return {};
}

Status HttpListener::create_tls_context(const identity::CredentialFiles& credentials) {
  tls_context_ = identity::adopt_pointer(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = tls_context_.get();
  // With client certificates, a session can be resumed only within a named context.
  constexpr std::array<unsigned char, 1> kSessionContext = {1};
  TWINFER_CHECK(SSL_CTX_set_session_id_context(context, kSessionContext.data(), kSessionContext.size()) == 1);
  TWINFER_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);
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
    if (SSL_CTX_load_verify_file(context, options_.client_ca_certificate.c_str()) != 1) {
      return make_load_error("http.client_ca_certificate");
    }
  }
  return {};
}

bool HttpListener::process_and_close_socket(socket_t descriptor) {
  HttpConnection connection(descriptor, tls_context_.get(), [this] { return svr_sock_ == INVALID_SOCKET; });
  connection.limit_reading(kMaxHeaderBytes, kHeaderTimeout);
  bool is_closed_by_client = false;
  return process_request(connection, true, is_closed_by_client, [&](httplib::Request& request) {
    // The handler limits the decoded body. This limit also covers the framing of chunks.
    connection.limit_reading(2 * options_.max_body_bytes, kBodyTimeout);
    request.ranges.clear();
    if (request.is_multipart_form_data()) {
      request.set_header(kFormTypeHeader, request.get_header_value("Content-Type"));
      request.headers.erase("Content-Type");
    }
  });
}

}  // namespace twinfer::gateway
