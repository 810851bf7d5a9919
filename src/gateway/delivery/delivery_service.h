// The threads that send reports to each destination, and recheck them in the PACS.
#pragma once

#include <prometheus/gauge.h>

#include <thread>

#include "gateway/core/access_log.h"
#include "gateway/delivery/preview_cache.h"
#include "gateway/dicom/config.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

struct DeliveryContext;
class DicomIntake;
class ImageVerifier;
class ReportRechecker;
class ReportSender;
class RequestService;
class RetractionSender;

// The references outlive it.
class DeliveryService {
 public:
  DeliveryService(const DicomConfig& config, Spool& spool, const AccessLog& access_log, prometheus::Registry& metrics);
  ~DeliveryService();

  // Does nothing without a PACS. The references outlive this object.
  Status start_threads(RequestService& service, DicomIntake& intake);
  // See ReportRechecker::recheck_requests(). Returns `requests` unchanged without a PACS. Thread-safe.
  std::vector<RecheckedRequest> recheck_requests(std::vector<RecheckedRequest> requests, std::string patient_id,
                                                 bool is_final);
  // See RecheckSchedule::read_max_recheck_age(). Absent without a PACS. Thread-safe.
  Result<std::optional<Duration>> read_max_recheck_age();
  bool can_recheck() const { return rechecker_ != nullptr; }
  bool has_destination(const std::string& name) const;

 private:
  void monitor_backlogs(const std::stop_token& stop_token);

  const DicomConfig& config_;
  const AccessLog& access_log_;
  Spool& spool_;
  prometheus::Registry& metrics_;
  prometheus::Gauge& recheck_lag_seconds_;
  PreviewCache previews_;
  std::unique_ptr<ImageVerifier> verifier_;
  std::unique_ptr<ReportRechecker> rechecker_;
  std::unique_ptr<DeliveryContext> context_;
  std::vector<std::unique_ptr<ReportSender>> senders_;
  std::unique_ptr<RetractionSender> retraction_sender_;
  std::jthread monitor_thread_;
};

}  // namespace twinfer::gateway
