// Checks of a gateway's configuration that go beyond the syntax of its file.
#pragma once

#include <prometheus/registry.h>

#include "gateway/config.h"

namespace twinfer::gateway {

// The TLS certificates of the HTTP and DICOM interfaces, as they were when the gateway started.
class InterfaceCertificates {
 public:
  static Result<InterfaceCertificates> load_files(const GatewayConfig& config);

  void export_metrics(prometheus::Registry& metrics) const;
  // Fails with the first certificate that is not valid at `now`, among those whose key starts with `key_prefix`.
  Status check_validity(WallTime now, std::string_view key_prefix = {}) const;

 private:
  std::map<std::string, std::chrono::sys_seconds> expiry_times_;  // By configuration key.
};

// Fails for a configuration that exposes scans or loses results, unless it allows that. A gateway then
// neither accepts nor opens an association.
Status check_dicom_keys(const DicomConfig& dicom);
// Also fails for an expired certificate. A starting gateway logs the error and continues, so that its other interfaces
// still work.
Status check_deployment(const GatewayConfig& config);

}  // namespace twinfer::gateway
