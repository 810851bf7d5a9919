#include "transport/http_listener.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <list>

#include "base/buffer.h"
#include "identity/certificate.h"
#include "transport/socket_acceptor.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;
namespace beast = boost::beast;
namespace http = beast::http;
namespace net = boost::asio;
using net::awaitable;
using net::use_awaitable;

constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
constexpr size_t kReadBufferBytes = size_t{64} << 10;  // The most that Beast reads at once.
// Above the 60 s after which common proxies drop an idle connection, so that they do not reuse one that is closing.
constexpr Duration kKeepAliveTimeout = 120s;
constexpr Duration kBodyTimeout = 600s;
constexpr Duration kTransferIdleTimeout = 30s;
constexpr Duration kLingerTimeout = 5s;
constexpr Duration kStopTimeout = 1s;
constexpr Duration kDisconnectCheckInterval = 200ms;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

HttpResponse make_protocol_error(const std::string& cause) {
  return {400, "application/json", fmt::format("{{\"error\":\"invalid or incomplete HTTP request: {}\"}}\n", cause)};
}

HttpResponse make_expiry_response() {
  return {403, "application/json", "{\"error\":\"the client certificate or its CA has expired\"}\n"};
}

// A Beast body that passes its data to an exchange without storing it. The names are those of Beast's Body concept.
struct ForwardedBody {
  struct value_type {
    HttpExchange* exchange = nullptr;
    std::optional<HttpResponse> refusal;
  };

  struct reader {
    template <typename Header>
    reader(Header&, value_type& value) : body(value) {}
    void init(const boost::optional<uint64_t>&, beast::error_code& error) { error = {}; }
    size_t put(net::const_buffer data, beast::error_code& error) {
      body.refusal = body.exchange->append_body({static_cast<const char*>(data.data()), data.size()});
      error = body.refusal ? http::error::body_limit : beast::error_code();
      return data.size();
    }
    void finish(beast::error_code& error) { error = {}; }

    value_type& body;
  };
};

using Parser = http::request_parser<ForwardedBody>;

struct ListenerState {
  const HttpListenerOptions options;
  const HttpListener::ExchangeFactory create_exchange;
  std::shared_ptr<SSL_CTX> tls_context;
};

// Runs on the thread of its socket, except where noted.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(const ListenerState& listener, net::ip::tcp::socket socket, std::string peer_address)
      : listener_(listener),
        tcp_stream_(std::move(socket)),
        timer_(tcp_stream_.get_executor()),
        peer_address_(std::move(peer_address)) {}

  // Thread-safe.
  void start_serving() {
    net::co_spawn(timer_.get_executor(), serve_client(), [self = shared_from_this()](const std::exception_ptr&) {});
  }
  // Closes the connection, at once or after the response that a handler is preparing. Thread-safe.
  void request_close() {
    net::post(timer_.get_executor(), [self = shared_from_this()] {
      self->is_closing_ = true;
      self->timer_.cancel();
      if (!self->is_awaiting_response_) {
        self->tcp_stream_.close();
      }
    });
  }
  // TimePoint::max() while a request is received or handled. Thread-safe.
  TimePoint get_idle_start_time() const { return idle_start_time_; }

 private:
  // A timeout or a failed transfer throws, which ends the connection.
  awaitable<void> serve_client() {
    tcp_stream_.expires_after(listener_.options.header_timeout);
    if (listener_.tls_context == nullptr) {
      co_await serve_requests(tcp_stream_);
    } else {
      SSL* session = SSL_new(listener_.tls_context.get());
      TWINFER_CHECK(session != nullptr);
      net::ssl::stream<beast::tcp_stream&> tls_stream(tcp_stream_, session);
      co_await tls_stream.async_handshake(net::ssl::stream_base::server, use_awaitable);
      const identity::Certificate certificate(SSL_get1_peer_certificate(session), X509_free);
      certificate_name_ = certificate != nullptr ? identity::get_subject(certificate).name : "";
      tls_session_ = session;
      co_await serve_requests(tls_stream);
      beast::error_code ignored;
      co_await tls_stream.async_shutdown(net::redirect_error(use_awaitable, ignored));
    }
    // Closing a socket with unread data resets the connection, and a client that is still sending the body of a refused
    // request would not see the response. So the rest is discarded until the client closes.
    tcp_stream_.socket().shutdown(net::socket_base::shutdown_send);
    while (!is_closing_) {
      co_await tcp_stream_.async_read_some(net::buffer(storage_.data(), storage_.size()), use_awaitable);
    }
  }

  template <typename Stream>
  awaitable<void> serve_requests(Stream& stream) {
    for (bool is_first = true, keeps_alive = true; keeps_alive; is_first = false) {
      if (!is_first) {
        tcp_stream_.expires_after(kKeepAliveTimeout);
      }
      if (buffer_.size() == 0) {
        const auto space = buffer_.prepare(buffer_.max_size());
        const size_t byte_count = co_await stream.async_read_some(space, use_awaitable);
        buffer_.commit(byte_count);
      }
      if (!is_first) {
        tcp_stream_.expires_after(listener_.options.header_timeout);
      }
      Parser parser;
      HttpResponse response = co_await serve_request(stream, parser);
      idle_start_time_ = get_time();
      keeps_alive = parser.is_done() && parser.keep_alive() && is_framing_valid_ && !is_closing_;
      auto message = create_message(std::move(response), parser.get().method() == http::verb::head, keeps_alive);
      http::response_serializer<http::string_body> serializer(message);
      for (const TimePoint deadline = get_time() + (is_closing_ ? kStopTimeout : kBodyTimeout);
           !serializer.is_done();) {
        tcp_stream_.expires_at(std::min(deadline, get_time() + kTransferIdleTimeout));
        co_await http::async_write_some(stream, serializer, use_awaitable);
        idle_start_time_ = get_time();
      }
    }
    tcp_stream_.expires_after(is_closing_ ? kStopTimeout : kLingerTimeout);
  }

  template <typename Stream>
  awaitable<HttpResponse> serve_request(Stream& stream, Parser& parser) {
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(UINT64_MAX);  // The exchange applies its own limit.
    beast::error_code error;
    // Beast applies its limit to each part in which the header arrives.
    for (size_t byte_count = 0; !error && !parser.is_header_done();) {
      byte_count += co_await http::async_read_some(stream, buffer_, parser, net::redirect_error(use_awaitable, error));
      error = byte_count > kMaxHeaderBytes ? http::error::header_limit : error;
    }
    if (!error && parser.get().count(http::field::transfer_encoding) > 0 &&
        !beast::iequals(parser.get()[http::field::transfer_encoding], "chunked")) {
      error = http::error::bad_transfer_encoding;
    }
    if (error) {
      co_return refuse_framing(error);
    }

    const HttpRequestHead head = convert_head(parser);
    const std::shared_ptr<HttpExchange> exchange = listener_.create_exchange();
    ForwardedBody::value_type& body = parser.get().body();
    body = {exchange.get(), exchange->check_head(head)};
    if (body.refusal) {
      co_return *std::move(body.refusal);
    }
    idle_start_time_ = TimePoint::max();
    const TimePoint deadline = get_time() + kBodyTimeout;
    if (!parser.is_done() && beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      const http::response<http::empty_body> continuation(http::status::continue_, 11);
      tcp_stream_.expires_after(kTransferIdleTimeout);
      co_await http::async_write(stream, continuation, use_awaitable);
    }
    for (size_t byte_count = 0; !error && !parser.is_done();) {
      tcp_stream_.expires_at(std::min(deadline, get_time() + kTransferIdleTimeout));
      byte_count += co_await http::async_read_some(stream, buffer_, parser, net::redirect_error(use_awaitable, error));
      error = byte_count > listener_.options.max_transferred_body_bytes ? http::error::body_limit : error;
    }
    if (error) {
      HttpResponse framing_refusal = refuse_framing(error);
      co_return body.refusal ? *std::move(body.refusal) : std::move(framing_refusal);
    }
    if (tls_session_ != nullptr && has_peer_chain_expired(tls_session_)) {
      is_closing_ = true;
      co_return make_expiry_response();
    }
    co_return co_await wait_for_response(*exchange);
  }

  awaitable<HttpResponse> wait_for_response(HttpExchange& exchange) {
    const auto responder = std::make_shared<HttpResponder>();
    responder->set_connection(tcp_stream_.socket().native_handle(), [this] {
      net::post(timer_.get_executor(), [self = shared_from_this()] { self->timer_.cancel(); });
    });
    const absl::Cleanup stop_observing = [&] { responder->set_connection(-1, nullptr); };
    is_awaiting_response_ = true;
    exchange.handle_request(responder);
    while (true) {
      const bool is_abandoned = is_closing_ || responder->has_client_closed();
      HttpResponder::Progress progress = responder->take_progress(is_abandoned ? TimePoint::max() : get_time());
      if (progress.response) {
        is_awaiting_response_ = false;
        co_return *std::move(progress.response);
      }
      if (progress.due_task) {
        progress.due_task();
      }
      timer_.expires_at(std::min(progress.task_time, get_time() + kDisconnectCheckInterval));
      beast::error_code cancellation;
      co_await timer_.async_wait(net::redirect_error(use_awaitable, cancellation));
    }
  }

  // Throws unless the stream can still carry a response.
  HttpResponse refuse_framing(const beast::error_code& error) {
    if (error.category() != make_error_code(http::error::body_limit).category()) {
      throw beast::system_error(error);
    }
    is_framing_valid_ = false;
    return make_protocol_error(error.message());
  }

  HttpRequestHead convert_head(const Parser& parser) const {
    HttpRequestHead head = {
        .method = parser.get().method_string(), .peer_address = peer_address_, .certificate_name = certificate_name_};
    head.set_target(parser.get().target());
    for (const auto& field : parser.get()) {
      std::string& value = head.headers[absl::AsciiStrToLower(std::string(field.name_string()))];
      value.append(value.empty() ? "" : ", ").append(field.value());
    }
    if (const auto length = parser.content_length()) {
      head.content_length = *length;
    }
    return head;
  }

  http::response<http::string_body> create_message(HttpResponse response, bool omits_body, bool keeps_alive) const {
    listener_.options.on_response(response.status);
    http::response<http::string_body> message;
    message.result(unsigned(response.status));
    response.headers.insert(listener_.options.default_headers.begin(), listener_.options.default_headers.end());
    for (const auto& [name, value] : response.headers) {
      message.set(name, value);
    }
    if (!response.content_type.empty()) {
      message.set(http::field::content_type, response.content_type);
    }
    message.set(http::field::connection, keeps_alive ? "keep-alive" : "close");  // HTTP/1.0 needs the former.
    message.content_length(response.body.size());
    message.body() = omits_body ? "" : std::move(response.body);
    return message;
  }

  const ListenerState& listener_;
  beast::tcp_stream tcp_stream_;
  net::steady_timer timer_;
  const std::string peer_address_;
  std::string certificate_name_;
  const SSL* tls_session_ = nullptr;  // Valid during serve_requests(). Null without TLS.
  Buffer storage_{kReadBufferBytes};  // Wiped at destruction, since it holds parts of scans.
  beast::flat_static_buffer_base buffer_{storage_.data(), storage_.size()};
  std::atomic<TimePoint> idle_start_time_ = get_time();
  bool is_awaiting_response_ = false;
  bool is_framing_valid_ = true;
  bool is_closing_ = false;
};

}  // namespace

class HttpListener::Implementation {
 public:
  Implementation(HttpListenerOptions options, ExchangeFactory create_exchange)
      : state_{std::move(options), std::move(create_exchange)} {
    while (threads_.size() < state_.options.thread_count) {
      threads_.emplace_back(1);
    }
  }

  ~Implementation() {
    acceptor_.stop_accepting();
    for (const std::weak_ptr<Connection>& entry : connections_) {
      if (const std::shared_ptr<Connection> connection = entry.lock()) {
        connection->request_close();
      }
    }
    for (net::thread_pool& thread : threads_) {
      thread.join();
    }
  }

  Status start_listening(const config::Address& address) {
    TWINFER_ASSIGN_OR_RETURN(state_.tls_context,
                             load_https_context(state_.options.tls_credentials, state_.options.client_ca_certificate));
    const Status status = acceptor_.start_accepting(
        address, [this](int socket, const std::string& peer_address) { add_connection(socket, peer_address); });
    return status.is_ok() ? status : add_context(status.get_error(), state_.options.address_key);
  }

 private:
  void add_connection(int descriptor, const std::string& peer_address) {
    net::ip::tcp::socket socket(threads_[connection_count_++ % threads_.size()].get_executor());
    beast::error_code error;
    const bool is_ipv6 = peer_address.find(':') != std::string::npos;
    if (socket.assign(is_ipv6 ? net::ip::tcp::v6() : net::ip::tcp::v4(), descriptor, error)) {
      close(descriptor);
      return;
    }
    connections_.remove_if([](const std::weak_ptr<Connection>& entry) { return entry.expired(); });
    if (connections_.size() < state_.options.max_connection_count || close_longest_idle_connection()) {
      const auto connection = std::make_shared<Connection>(state_, std::move(socket), peer_address);
      connections_.push_back(connection);
      connection->start_serving();
    }
  }

  // Returns false if every connection has a request.
  bool close_longest_idle_connection() {
    const auto get_idle_start_time = [](const std::weak_ptr<Connection>& entry) {
      const std::shared_ptr<Connection> connection = entry.lock();
      return connection == nullptr ? TimePoint::min() : connection->get_idle_start_time();
    };
    const auto entry = std::ranges::min_element(connections_, {}, get_idle_start_time);
    if (get_idle_start_time(*entry) == TimePoint::max()) {
      return false;
    }
    if (const std::shared_ptr<Connection> connection = entry->lock()) {
      connection->request_close();
    }
    connections_.erase(entry);
    return true;
  }

  ListenerState state_;
  // One pool per thread needs no strands, whose reference counts use fences that ThreadSanitizer reports as races.
  std::deque<net::thread_pool> threads_;
  size_t connection_count_ = 0;                       // Since the start.
  std::list<std::weak_ptr<Connection>> connections_;  // Used by the accepting thread.
  SocketAcceptor acceptor_;
};

HttpListener::HttpListener(HttpListenerOptions options, ExchangeFactory create_exchange)
    : implementation_(std::make_unique<Implementation>(std::move(options), std::move(create_exchange))) {}

HttpListener::~HttpListener() = default;

Status HttpListener::start_listening(const config::Address& address) {
  return implementation_->start_listening(address);
}

}  // namespace twinfer::transport
