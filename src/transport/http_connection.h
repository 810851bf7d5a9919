// The byte stream of one HTTP connection, with or without TLS. Unlike the library's own stream, it bounds the size and
// the duration of a request, and reads in large blocks.
#pragma once

#include <httplib.h>

#include <optional>

#include "base/event_loop.h"

namespace twinfer::transport {

class HttpConnection final : public httplib::Stream {
 public:
  // Takes ownership of `descriptor`. `tls_context` may be null. Reading stops waiting once `is_stopping` holds.
  HttpConnection(int descriptor, SSL_CTX* tls_context, Duration linger_timeout, std::function<bool()> is_stopping);
  ~HttpConnection() override;

  // Further reads fail after `byte_count` bytes or after `timeout`. The first read includes the TLS handshake.
  void limit_reading(size_t byte_count, Duration timeout);
  // Returns all bytes that were read so far. Called once, before the body is read.
  std::string take_request_head();

  ssize_t read(char* data, size_t size) override;
  ssize_t write(const char* data, size_t size) override;
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return descriptor_; }

 private:
  ssize_t receive_block();
  // The events on which a failed transfer can be repeated, or 0. `plain_events` are those of a call without TLS.
  short get_retry_events(ssize_t result, short plain_events);
  bool wait_for_events(short events, TimePoint deadline) const;

  const int descriptor_;
  const std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  const Duration linger_timeout_;
  const std::function<bool()> is_stopping_;
  bool has_fatal_tls_error_ = false;  // OpenSSL then forbids every further call, including SSL_shutdown().
  std::optional<std::string> request_head_ = "";
  size_t remaining_byte_count_ = 0;
  TimePoint read_deadline_;
  std::array<char, size_t{128} << 10> buffer_;
  std::string_view unread_data_;
};

}  // namespace twinfer::transport
