#include "transport/http_client.h"

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "identity/openssl.h"

namespace twinfer::transport {
namespace {

namespace http = boost::beast::http;
namespace net = boost::asio;

constexpr size_t kMaxResponseBytes = size_t{32} << 20;

// Only Beast's asynchronous operations have a timeout.
void run_operation(net::io_context& context, auto future) {
  context.restart();
  context.run();
  future.get();
}

HttpResponse exchange_messages(net::io_context& context, auto& stream,
                               const http::request<http::string_body>& request) {
  // A server may answer before it has read the body, as with 413, and then close. A failed write also fails the read.
  http::async_write(stream, request, [](boost::system::error_code, size_t) {});
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  boost::system::error_code read_error;
  http::async_read(stream, buffer, parser, [&](boost::system::error_code error, size_t) {
    read_error = error;
    boost::beast::get_lowest_layer(stream).close();
  });
  context.restart();
  context.run();
  if (read_error) {
    throw boost::system::system_error(read_error);
  }
  return {.status = int(parser.get().result_int()), .body = std::move(parser.get().body())};
}

SSL* create_session(SSL_CTX* tls_context, const std::string& host) {
  SSL* session = SSL_new(tls_context);
  TWINFER_CHECK(session != nullptr && SSL_set1_host(session, host.c_str()) == 1);  // Also takes an IP address.
  SSL_ctrl(session, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, std::string(host).data());
  return session;
}

}  // namespace

Result<std::shared_ptr<SSL_CTX>> load_https_client_context(const std::filesystem::path& ca_certificate,
                                                           const identity::CredentialFiles& credentials) {
  std::shared_ptr<SSL_CTX> owner = identity::adopt_pointer(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_passwd_cb(context, identity::refuse_passphrase);
  identity::trust_intermediate_authorities(context);
  if ((ca_certificate.empty() ? SSL_CTX_set_default_verify_paths(context)
                              : SSL_CTX_load_verify_file(context, ca_certificate.c_str())) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the CA certificate {}: {}", ca_certificate.string(),
                      identity::take_openssl_error());
  }
  if (!credentials.certificate.empty() &&
      (SSL_CTX_use_certificate_chain_file(context, credentials.certificate.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context, credentials.private_key.c_str(), SSL_FILETYPE_PEM) != 1)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {} and {}: {}", credentials.certificate.string(),
                      credentials.private_key.string(), identity::take_openssl_error());
  }
  return owner;
}

Result<HttpResponse> fetch_http_page(const config::Address& address, const std::string& target, Duration timeout,
                                     const HttpUpload* upload, SSL_CTX* tls_context) {
  net::io_context context;
  try {
    const auto endpoints = net::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port));
    boost::beast::tcp_stream stream(context);
    stream.expires_after(timeout);
    run_operation(context, stream.async_connect(endpoints, net::use_future));
    http::request<http::string_body> request(upload != nullptr && upload->is_post ? http::verb::post : http::verb::get,
                                             target, 11);
    request.set(http::field::host, address.to_string());
    if (upload != nullptr) {
      for (const auto& [name, value] : upload->headers) {
        request.set(name, value);
      }
      request.body() = upload->body;
      request.prepare_payload();
    }
    if (tls_context == nullptr) {
      return exchange_messages(context, stream, request);
    }
    net::ssl::stream<boost::beast::tcp_stream&> tls_stream(stream, create_session(tls_context, address.host));
    run_operation(context, tls_stream.async_handshake(net::ssl::stream_base::client, net::use_future));
    return exchange_messages(context, tls_stream, request);
  } catch (const boost::system::system_error& error) {
    const bool is_tls_error = error.code().category() == net::error::get_ssl_category();
    return Error{is_tls_error ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable, error.code().message()};
  }
}

}  // namespace twinfer::transport
