#include "transport/http_connection.h"

#include <poll.h>

#include "base/check.h"
#include "identity/openssl.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleTimeout = 30s;
constexpr int kStopCheckIntervalMs = 100;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

}  // namespace

HttpConnection::HttpConnection(int descriptor, SSL_CTX* tls_context, Duration linger_timeout,
                               std::function<bool()> is_stopping)
    : descriptor_(descriptor),
      tls_(tls_context == nullptr ? nullptr : SSL_new(tls_context), identity::wipe_and_free_session),
      linger_timeout_(linger_timeout),
      is_stopping_(std::move(is_stopping)) {
  TWINFER_CHECK(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0);
  if (tls_context != nullptr) {
    TWINFER_CHECK(tls_ != nullptr && SSL_set_fd(tls_.get(), descriptor) == 1);
    SSL_set_accept_state(tls_.get());
  }
}

// Closing a socket with unread data resets the connection, and a client that is still sending the body of a refused
// request would not see the response. So the rest is discarded until the client closes.
HttpConnection::~HttpConnection() {
  if (tls_ != nullptr && !has_fatal_tls_error_ && SSL_is_init_finished(tls_.get()) == 1) {
    SSL_shutdown(tls_.get());
  }
  shutdown(descriptor_, SHUT_WR);
  const TimePoint deadline = get_time() + linger_timeout_;
  while (wait_for_events(POLLIN, deadline) && recv(descriptor_, nullptr, INT_MAX, MSG_TRUNC) > 0) {
  }
  close(descriptor_);
  explicit_bzero(buffer_.data(), buffer_.size());
}

void HttpConnection::limit_reading(size_t byte_count, Duration timeout) {
  remaining_byte_count_ = byte_count;
  read_deadline_ = get_time() + timeout;
}

std::string HttpConnection::take_request_head() { return std::exchange(request_head_, std::nullopt).value_or(""); }

ssize_t HttpConnection::read(char* data, size_t size) {
  if (remaining_byte_count_ == 0 || has_fatal_tls_error_) {
    return -1;
  }
  if (unread_data_.empty()) {
    const ssize_t received_size = receive_block();
    if (received_size <= 0) {
      return -1;  // Also for a closed connection, which the library would take for the end of a body.
    }
    unread_data_ = {buffer_.data(), size_t(received_size)};
  }
  size = unread_data_.copy(data, std::min(size, remaining_byte_count_));
  unread_data_.remove_prefix(size);
  remaining_byte_count_ -= size;
  if (request_head_) {
    request_head_->append(data, size);
  }
  return ssize_t(size);
}

ssize_t HttpConnection::receive_block() {
  const TimePoint deadline = std::min(read_deadline_, get_time() + kIdleTimeout);
  while (get_time() < deadline) {
    ERR_clear_error();
    const ssize_t result = tls_ != nullptr ? SSL_read(tls_.get(), buffer_.data(), int(buffer_.size()))
                                           : recv(descriptor_, buffer_.data(), buffer_.size(), 0);
    if (result > 0 || !wait_for_events(get_retry_events(result, POLLIN), deadline)) {
      return result;
    }
  }
  return -1;
}

ssize_t HttpConnection::write(const char* data, size_t size) {
  if (has_fatal_tls_error_) {
    return -1;
  }
  const TimePoint deadline = get_time() + kIdleTimeout;
  for (std::string_view rest(data, size); !rest.empty();) {
    ERR_clear_error();
    const ssize_t result = tls_ != nullptr ? SSL_write(tls_.get(), rest.data(), int(rest.size()))
                                           : send(descriptor_, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (result > 0) {
      rest.remove_prefix(result);
    } else if (!wait_for_events(get_retry_events(result, POLLOUT), deadline)) {
      return -1;
    }
  }
  return ssize_t(size);
}

short HttpConnection::get_retry_events(ssize_t result, short plain_events) {
  if (tls_ == nullptr) {
    return result < 0 && errno == EAGAIN ? plain_events : short{0};
  }
  const int error = SSL_get_error(tls_.get(), int(result));
  has_fatal_tls_error_ |= error == SSL_ERROR_SSL || error == SSL_ERROR_SYSCALL;
  return error == SSL_ERROR_WANT_READ ? POLLIN : error == SSL_ERROR_WANT_WRITE ? POLLOUT : 0;
}

bool HttpConnection::wait_for_events(short events, TimePoint deadline) const {
  for (pollfd descriptor = {descriptor_, events}; events != 0 && get_time() < deadline;) {
    if (poll(&descriptor, 1, kStopCheckIntervalMs) > 0) {
      return true;
    }
    if (is_stopping_()) {
      break;
    }
  }
  return false;
}

}  // namespace twinfer::transport
