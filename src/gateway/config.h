// The gateway's node file. See docs/reference/gateway.md.
#pragma once

#include "client/canary_monitor.h"
#include "config/node_config.h"
#include "gateway/dicom/config.h"
#include "gateway/http/server.h"
#include "gateway/intake/request_service.h"

namespace twinfer::gateway {

struct GatewayConfig {
  config::NodeConfig node;    // `listen_address` is that of the HTTP listener.
  std::string default_model;  // Preselected on the status page.
  client::ClientOptions client;
  double canary_fraction = client::CanaryMonitor::kDefaultFraction;
  SpoolOptions spool;
  ServiceOptions service;
  HttpOptions http;
  DicomConfig dicom;
  // The time for which a synchronous HTTP request waits for its result. tritonclient gives up after 60 s.
  Duration synchronous_timeout = std::chrono::seconds(50);
  // The time for which SIGTERM waits for running requests.
  Duration drain_timeout = std::chrono::seconds(10);
};

Result<GatewayConfig> load_gateway_config(const std::filesystem::path& path);
// Loads the TLS files of the HTTP and DICOM interfaces as a starting gateway does. Opens no port.
Status check_tls_files(const GatewayConfig& config);

}  // namespace twinfer::gateway
