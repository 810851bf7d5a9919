#include "gateway/dicom/listener.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

// Connections without an association. A further one replaces the oldest, so silent ones exclude no sender.
constexpr size_t kMaxUnadmittedCount = 128;

}  // namespace

DicomListener::DicomListener(const DicomConfig& config, InstanceReceiver& intake, prometheus::Registry& metrics)
    : context_{config, intake, {metrics, "twinfer_gateway_dicom_associations_total", "Ended incoming associations"}} {}

DicomListener::~DicomListener() {
  acceptor_.stop_accepting();
  for (Connection& connection : connections_) {
    connection.layer.cancel_reads();
  }
}

Status DicomListener::start_listening(const config::Address& address) {
  TWINFER_ASSIGN_OR_RETURN(tls_layer_, create_tls_layer(context_.config.tls, NET_ACCEPTOR));
  const Status status = acceptor_.start_accepting(
      address, [this](int socket, const std::string& peer_address) { start_association(socket, peer_address); });
  if (!status.is_ok()) {
    return add_context(status.get_error(), "dicom.listen_address");
  }
  spdlog::info("listening for DICOM on {} as {}", address.to_string(), context_.config.ae_title);
  return {};
}

void DicomListener::start_association(int socket, const std::string& peer_address) {
  const auto contains_peer = [&](const transport::IpNetwork& network) {
    return network.contains_address(peer_address);
  };
  if (const auto& networks = context_.config.sender_addresses;
      !networks.empty() && std::ranges::none_of(networks, contains_peer)) {
    spdlog::warn("rejected a DICOM connection from {}: it is not in dicom.sender_addresses", peer_address);
    context_.intake.get_access_log().record_event({"dicom", "", peer_address},
                                                  {.action = "connect", .outcome = "denied"});
    context_.associations.count_outcome("rejected");
    close(socket);
    return;
  }
  connections_.remove_if([](const Connection& connection) {
    return connection.thread.wait_for(Duration::zero()) == std::future_status::ready;
  });
  // Bounds the threads even if cancelled ones are slow to end.
  if (connections_.size() >= context_.config.max_association_count + 2 * kMaxUnadmittedCount) {
    context_.associations.count_outcome("rejected");
    close(socket);
    return;
  }
  size_t unadmitted_count = 0;
  for (auto older = connections_.rbegin(); older != connections_.rend(); ++older) {
    if (!older->is_admitted && ++unadmitted_count >= kMaxUnadmittedCount) {
      older->layer.cancel_reads();
    }
  }
  try {
    Connection& connection = connections_.emplace_back(tls_layer_, peer_address);
    connection.thread =
        std::async(std::launch::async, serve_association, std::ref(context_), std::ref(connection), socket);
  } catch (const std::system_error& error) {
    spdlog::warn("rejected a DICOM connection from {}: cannot start its thread: {}", peer_address, error.what());
    connections_.remove_if([](const Connection& connection) { return !connection.thread.valid(); });
    context_.associations.count_outcome("rejected");
    close(socket);
  }
}

}  // namespace twinfer::gateway
