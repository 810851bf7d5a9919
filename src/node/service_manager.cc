#include "node/service_manager.h"

#include <asio/io_context.hpp>
#include <asio/local/datagram_protocol.hpp>
#include <cstdlib>

namespace twinfer::node {

Status notify_service_started() {
  const char* socket_name = std::getenv("NOTIFY_SOCKET");
  if (socket_name == nullptr) {
    return {};
  }
  std::string path = socket_name;
  if (path.starts_with('@')) {
    path.front() = '\0';  // The abstract namespace.
  }
  try {
    asio::io_context context;
    asio::local::datagram_protocol::socket(context, asio::local::datagram_protocol())
        .send_to(asio::buffer(std::string_view("READY=1")), path);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoFailure, "cannot write to NOTIFY_SOCKET {}: {}", socket_name, error.what());
  }
  return {};
}

}  // namespace twinfer::node
