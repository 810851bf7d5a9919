#include "gateway/dicom/listener.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

// Connections above the association limit that still get a rejection. Further ones are closed at once.
constexpr size_t kMaxRejectionCount = 16;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);

}  // namespace

DicomListener::DicomListener(const DicomConfig& config, DicomIntake& intake, prometheus::Registry& metrics)
    : context_{config, intake, {metrics, "twinfer_gateway_dicom_associations_total", "Ended incoming associations"}},
      acceptor_(io_context_) {}

DicomListener::~DicomListener() {
  if (accept_thread_.joinable()) {
    accept_thread_.request_stop();
    shutdown(acceptor_.native_handle(), SHUT_RDWR);
    accept_thread_.join();
  }
  for (Connection& connection : connections_) {
    connection.layer.cancel_reads();
  }
}

Status DicomListener::start_listening(const config::Address& address) {
  TWINFER_ASSIGN_OR_RETURN(tls_layer_, create_tls_layer(context_.config.tls, NET_ACCEPTOR));
  try {
    const auto endpoints = asio::ip::tcp::resolver(io_context_).resolve(address.host, std::to_string(address.port));
    acceptor_ = asio::ip::tcp::acceptor(io_context_, endpoints.begin()->endpoint());
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen for DICOM on {}: {}", address.to_string(), error.what());
  }
  accept_thread_ = std::jthread([this](const std::stop_token& stop_token) { accept_connections(stop_token); });
  spdlog::info("listening for DICOM on {} as {}", address.to_string(), context_.config.ae_title);
  return {};
}

void DicomListener::accept_connections(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const int socket = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC);
    if (socket < 0) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    connections_.remove_if([](const Connection& connection) {
      return connection.thread.wait_for(Duration::zero()) == std::future_status::ready;
    });
    if (connections_.size() >= context_.config.max_association_count + kMaxRejectionCount) {
      context_.associations.count_outcome("rejected");
      close(socket);
      continue;
    }
    const bool is_over_limit = connections_.size() >= context_.config.max_association_count;
    Connection& connection = connections_.emplace_back(tls_layer_);
    connection.thread = std::async(std::launch::async, serve_association, std::ref(context_),
                                   std::ref(connection.layer), socket, is_over_limit);
  }
}

}  // namespace twinfer::gateway
