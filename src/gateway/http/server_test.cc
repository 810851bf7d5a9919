#include "gateway/http/server.h"

#include "transport/testing/accept_errors.h"

namespace twinfer::gateway {
namespace {

TEST(HttpServerTest, KeepsListeningAfterAnAcceptError) {
  const AccessLog access_log("");
  transport::testing::expect_service_after_accept_errors([&](const config::Address& address) {
    auto server = std::make_unique<HttpServer>(
        HttpOptions{.address = address, .thread_count = 8}, [](int) {}, access_log, [] { return Receipt(); });
    server->set_allows_anonymous(true);
    EXPECT_TRUE(server->start_listening().is_ok());
    return server;
  });
}

}  // namespace
}  // namespace twinfer::gateway
