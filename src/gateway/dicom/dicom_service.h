// The gateway's DICOM interface: C-ECHO, C-STORE and STOW-RS in, structured reports out.
#pragma once

#include "gateway/dicom/intake.h"
#include "gateway/http/server.h"

namespace twinfer::gateway {

class DicomListener;
class ReportSender;

// The references outlive it.
class DicomService {
 public:
  DicomService(const DicomConfig& config, RequestService& service, imaging::DecoderPool& decoders,
               prometheus::Registry& metrics);
  ~DicomService();

  // Starts the configured threads, and adds a route to `http_server`, which must be destroyed before this object.
  Status start_interfaces(HttpServer& http_server);

 private:
  const DicomConfig& config_;
  RequestService& service_;
  prometheus::Registry& metrics_;
  DicomIntake intake_;
  std::unique_ptr<ReportSender> report_sender_;
  std::unique_ptr<DicomListener> listener_;
};

}  // namespace twinfer::gateway
