// The gateway's DICOM interface: C-ECHO, C-STORE and STOW-RS in, structured reports out.
#pragma once

#include <prometheus/gauge.h>

#include "gateway/http/server.h"
#include "gateway/intake/dicom_intake.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

class DicomListener;
class ReportRechecker;
class ReportSender;

// The references outlive it.
class DicomService {
 public:
  DicomService(const DicomConfig& config, RequestService& service, Spool& spool, imaging::DecoderPool& decoders,
               prometheus::Registry& metrics);
  ~DicomService();

  // Starts the configured threads, and adds a route to `http_server`, which must be destroyed before this object.
  Status start_interfaces(HttpServer& http_server);
  // See ReportRechecker::recheck_requests(). Returns `requests` unchanged without a PACS. Thread-safe.
  std::vector<RecheckedRequest> recheck_requests(std::vector<RecheckedRequest> requests, std::string patient_id);
  // See RecheckSchedule::read_max_recheck_age(). Absent without a PACS. Thread-safe.
  Result<std::optional<Duration>> read_max_recheck_age();

 private:
  const DicomConfig& config_;
  RequestService& service_;
  Spool& spool_;
  prometheus::Registry& metrics_;
  prometheus::Gauge& recheck_lag_seconds_;
  DicomIntake intake_;
  std::unique_ptr<ReportRechecker> rechecker_;
  std::unique_ptr<ReportSender> report_sender_;
  std::unique_ptr<DicomListener> listener_;
};

}  // namespace twinfer::gateway
