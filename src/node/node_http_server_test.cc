#include "node/node_http_server.h"

#include "base/system_event_loop.h"
#include "transport/testing/accept_errors.h"

namespace twinfer::node {
namespace {

class NodeHttpServerTest : public ::testing::Test {
 protected:
  std::unique_ptr<NodeHttpServer> start_server(const config::Address& address) {
    auto server = std::make_unique<NodeHttpServer>(loop_, metrics_, nullptr, nullptr);
    EXPECT_TRUE(server->start_listening(address).is_ok());
    return server;
  }

  SystemEventLoop loop_;
  prometheus::Registry metrics_;
};

TEST_F(NodeHttpServerTest, KeepsListeningAfterAnAcceptError) {
  transport::testing::expect_service_after_accept_errors(
      [this](const config::Address& address) { return start_server(address); });
}

TEST_F(NodeHttpServerTest, ClosesAConnectionThatKeepsSendingHeaders) {
  const config::Address address = transport::testing::find_free_address();
  const auto server = start_server(address);
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), address.port});
  socket.send(asio::buffer(std::string_view("GET / HTTP/1.1\r\n")));
  std::error_code error;
  for (int header_count = 0; header_count < 100 && !error; ++header_count) {
    socket.send(asio::buffer(std::string_view("Name: value\r\n")), 0, error);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  EXPECT_TRUE(error);
}

}  // namespace
}  // namespace twinfer::node
