#include "transport/http_connection.h"

#include <gtest/gtest.h>

#include <future>

#include "identity/credentials.h"
#include "identity/openssl.h"

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

// Returns whether the connection called SSL_shutdown() after its client had closed the socket.
bool is_shut_down_after_close(bool sends_close_notify) {
  const auto credentials = identity::Credentials::create_authority("hospital");
  const auto context = identity::adopt_pointer(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  TWINFER_CHECK(SSL_CTX_use_certificate(context.get(), credentials.get_chain().front().get()) == 1 &&
                SSL_CTX_use_PrivateKey(context.get(), credentials.get_private_key().get()) == 1);
  const auto client_session = identity::adopt_pointer(SSL_new(context.get()), SSL_free);
  std::shared_ptr<SSL> server_session;
  SSL_CTX_set_client_hello_cb(
      context.get(),
      [](SSL* session, int*, void* target) {
        SSL_up_ref(session);
        static_cast<std::shared_ptr<SSL>*>(target)->reset(session, SSL_free);
        return SSL_CLIENT_HELLO_SUCCESS;
      },
      &server_session);
  std::array<int, 2> sockets{};
  TWINFER_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) == 0);
  {
    HttpConnection connection(sockets[0], context.get(), 0s, [] { return false; });
    connection.limit_reading(2, 60s);
    SSL_set_fd(client_session.get(), sockets[1]);
    SSL_set_connect_state(client_session.get());
    std::future<int> written_count = std::async(std::launch::async, SSL_write, client_session.get(), "x", 1);
    char byte = 0;
    EXPECT_EQ(connection.read(&byte, 1), 1);
    EXPECT_EQ(written_count.get(), 1);
    if (sends_close_notify) {
      SSL_shutdown(client_session.get());
    }
    close(sockets[1]);  // The session tickets are unread, so this resets the connection.
    EXPECT_EQ(connection.read(&byte, 1), -1);
  }
  return (SSL_get_shutdown(server_session.get()) & SSL_SENT_SHUTDOWN) != 0;
}

TEST(HttpConnectionTest, ShutsTlsDownOnlyWithoutAFatalError) {
  signal(SIGPIPE, SIG_IGN);
  EXPECT_TRUE(is_shut_down_after_close(/*sends_close_notify=*/true));
  EXPECT_FALSE(is_shut_down_after_close(/*sends_close_notify=*/false));
}

}  // namespace
}  // namespace twinfer::transport
