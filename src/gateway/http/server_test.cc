#include "gateway/http/server.h"

#include <gtest/gtest.h>
#include <httplib.h>
#include <sys/syscall.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

namespace {

std::atomic<int> next_accept_error = 0;

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int accept4(int socket, sockaddr* address, socklen_t* size, int flags) {
  if (const int error = next_accept_error.exchange(0); error != 0) {
    errno = error;
    return -1;
  }
  return static_cast<int>(syscall(SYS_accept4, socket, address, size, flags));
}
extern "C" int accept(int socket, sockaddr* address, socklen_t* size) { return accept4(socket, address, size, 0); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace twinfer::gateway {
namespace {

TEST(HttpServerTest, KeepsListeningAfterAnAcceptError) {
  for (const int error : {ECONNABORTED, ENFILE, ENOBUFS}) {
    asio::io_context context;
    const uint16_t port =
        asio::ip::tcp::acceptor(context, {asio::ip::address_v4::loopback(), 0}).local_endpoint().port();
    HttpServer server({.address = {"127.0.0.1", port}, .thread_count = 8}, [](int) {});
    next_accept_error = error;
    ASSERT_TRUE(server.start_listening().is_ok());
    const httplib::Result response = httplib::Client("127.0.0.1", port).Get("/");
    ASSERT_TRUE(response);
    EXPECT_EQ(response->status, 404);
    EXPECT_EQ(next_accept_error, 0);
  }
}

}  // namespace
}  // namespace twinfer::gateway
