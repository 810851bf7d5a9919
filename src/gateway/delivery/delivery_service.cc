#include "gateway/delivery/delivery_service.h"

#include "gateway/delivery/report_rechecker.h"
#include "gateway/delivery/report_sender.h"

namespace twinfer::gateway {

DeliveryService::DeliveryService(const DicomConfig& config, Spool& spool, const AccessLog& access_log,
                                 prometheus::Registry& metrics)
    : config_(config),
      access_log_(access_log),
      spool_(spool),
      metrics_(metrics),
      recheck_lag_seconds_(prometheus::BuildGauge()
                               .Name("twinfer_gateway_recheck_lag_seconds")
                               .Help("Since the earliest outstanding recheck of a report was due")
                               .Register(metrics)
                               .Add({})) {}

DeliveryService::~DeliveryService() = default;

Status DeliveryService::start_threads() {
  if (const auto& destination = config_.report_destination) {
    TWINFER_ASSIGN_OR_RETURN(const PacsTlsLayers tls_layers, create_pacs_tls_layers(*destination));
    rechecker_ =
        std::make_unique<ReportRechecker>(config_, tls_layers, spool_, access_log_, metrics_, recheck_lag_seconds_);
    const AssociationOpener opener = std::bind_front(&ReportRechecker::open_report_association, rechecker_.get());
    report_sender_ =
        std::make_unique<ReportSender>(config_, tls_layers, opener, spool_.get_reports(), access_log_, metrics_);
  }
  return {};
}

std::vector<RecheckedRequest> DeliveryService::recheck_requests(std::vector<RecheckedRequest> requests,
                                                                std::string patient_id) {
  return rechecker_ ? rechecker_->recheck_requests(std::move(requests), std::move(patient_id)) : std::move(requests);
}

Result<std::optional<Duration>> DeliveryService::read_max_recheck_age() {
  return rechecker_ ? rechecker_->read_max_recheck_age() : std::optional<Duration>();
}

}  // namespace twinfer::gateway
