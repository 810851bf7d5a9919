#include "gateway/delivery/delivery_service.h"

#include <spdlog/spdlog.h>

#include "gateway/delivery/report_rechecker.h"
#include "gateway/delivery/report_sender.h"
#include "gateway/deployment_checks.h"
#include "gateway/dicom/listener.h"
#include "gateway/http/stow.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {

DicomService::DicomService(const DicomConfig& config, RequestService& service, Spool& spool,
                           imaging::DecoderPool& decoders, prometheus::Registry& metrics)
    : config_(config),
      service_(service),
      spool_(spool),
      metrics_(metrics),
      recheck_lag_seconds_(prometheus::BuildGauge()
                               .Name("twinfer_gateway_recheck_lag_seconds")
                               .Help("Since the earliest outstanding recheck of a report was due")
                               .Register(metrics)
                               .Add({})),
      intake_(config, service, decoders, metrics) {}

DicomService::~DicomService() = default;

Status DicomService::start_interfaces(HttpServer& http_server) {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  http_server.add_route(HttpServer::Method::kPost, "/dicomweb/studies(?:/([^/]+))?", [this](HttpRequest& request) {
    if (config_.model_names.empty()) {
      return make_error_response(404, "STOW-RS needs dicom.model or default_model in the gateway's configuration");
    }
    return handle_stow_request(intake_, request);
  });
  if (const Status status = check_dicom_keys(config_); !status.is_ok()) {
    spdlog::error("the DICOM listener stays closed, and reports stay in the spool: {}", status.get_error().message);
    return {};
  }
  if (const auto& destination = config_.report_destination) {
    TWINFER_ASSIGN_OR_RETURN(const PacsTlsLayers tls_layers, create_pacs_tls_layers(*destination));
    rechecker_ = std::make_unique<ReportRechecker>(config_, tls_layers, spool_, service_.get_access_log(), metrics_,
                                                   recheck_lag_seconds_);
    const AssociationOpener opener = std::bind_front(&ReportRechecker::open_report_association, rechecker_.get());
    report_sender_ = std::make_unique<ReportSender>(config_, tls_layers, opener, service_.get_report_queue(),
                                                    service_.get_access_log(), metrics_);
  }
  if (!config_.listen_address) {
    return {};
  }
  listener_ = std::make_unique<DicomListener>(config_, intake_, metrics_);
  return listener_->start_listening(*config_.listen_address);
}

std::vector<RecheckedRequest> DicomService::recheck_requests(std::vector<RecheckedRequest> requests,
                                                             std::string patient_id) {
  return rechecker_ ? rechecker_->recheck_requests(std::move(requests), std::move(patient_id)) : std::move(requests);
}

Result<std::optional<Duration>> DicomService::read_max_recheck_age() {
  return rechecker_ ? rechecker_->read_max_recheck_age() : std::optional<Duration>();
}

}  // namespace twinfer::gateway
