#include "gateway/delivery/delivery_service.h"

#include <absl/strings/escaping.h>

#include "gateway/delivery/report_rechecker.h"
#include "gateway/delivery/report_sender.h"
#include "gateway/delivery/retraction_sender.h"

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
                               .Add({})),
      monitor_thread_(std::bind_front(&DeliveryService::monitor_backlogs, this)) {}

DeliveryService::~DeliveryService() = default;

Status DeliveryService::start_threads(RequestService& service, DicomIntake& intake) {
  if (config_.source_pacs) {
    TWINFER_ASSIGN_OR_RETURN(const TlsLayers tls_layers, create_tls_layers(config_));
    verifier_ = std::make_unique<ImageVerifier>(config_, service, intake);
    rechecker_ = std::make_unique<ReportRechecker>(config_, tls_layers, spool_, *verifier_, access_log_, metrics_,
                                                   recheck_lag_seconds_);
    context_.reset(
        new DeliveryContext{config_,
                            tls_layers,
                            spool_.get_database(),
                            *verifier_,
                            spool_.get_reports(),
                            spool_.get_statistics(),
                            access_log_,
                            {metrics_, "twinfer_gateway_dicom_overlay_attempts_total", "Attempts to store an overlay"},
                            std::bind_front(&ReportRechecker::open_report_association, rechecker_.get()),
                            previews_,
                            prometheus::BuildCounter()
                                .Name("twinfer_gateway_hl7_late_refusals_total")
                                .Help("Messages that the receiver has refused after its positive acknowledgement")
                                .Register(metrics_)
                                .Add({})});
    for (const Destination& destination : config_.destinations) {
      senders_.push_back(std::make_unique<ReportSender>(*context_, destination, metrics_));
      if (destination.kind == DestinationKind::kHl7Messages) {
        retraction_sender_ = std::make_unique<RetractionSender>(*context_, destination);
      }
    }
  }
  return {};
}

bool DeliveryService::has_destination(const std::string& name) const {
  return std::ranges::count(config_.destinations, name, &Destination::name) > 0;
}

// Also counts the reports of a destination that the configuration no longer has, or whose sender has not started.
void DeliveryService::monitor_backlogs(const std::stop_token& stop_token) {
  constexpr Duration kPollInterval = std::chrono::seconds(2);
  auto& report_counts = prometheus::BuildGauge()
                            .Name("twinfer_gateway_destination_report_count")
                            .Help("Queued reports of one destination")
                            .Register(metrics_);
  auto& overdue_count = prometheus::BuildGauge()
                            .Name("twinfer_gateway_overdue_report_count")
                            .Help("Reports whose image the PACS has not confirmed for unverified_alert_delay_s")
                            .Register(metrics_)
                            .Add({});
  std::set<std::string> names;
  for (const Destination& destination : config_.destinations) {
    names.insert(destination.name);
  }
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    if (Result<std::map<std::string, Backlog>> backlogs = spool_.get_reports().count_backlogs(); backlogs.is_ok()) {
      overdue_count.Set(double(spool_.get_reports().get_overdue_count()));
      for (const auto& [name, backlog] : *backlogs) {
        names.insert(name);
      }
      for (const std::string& name : names) {  // No key authenticates a name, so it may have any bytes.
        report_counts.Add({{"destination", absl::CHexEscape(name)}}).Set(double((*backlogs)[name].report_count));
      }
    }
    previews_.clear_entries();
    std::condition_variable_any().wait_for(lock, stop_token, kPollInterval, [] { return false; });
  }
}

std::vector<RecheckedRequest> DeliveryService::recheck_requests(std::vector<RecheckedRequest> requests,
                                                                std::string patient_id, bool is_final) {
  return rechecker_ ? rechecker_->recheck_requests(std::move(requests), std::move(patient_id), is_final)
                    : std::move(requests);
}

Result<std::optional<Duration>> DeliveryService::read_max_recheck_age() {
  return rechecker_ ? rechecker_->read_max_recheck_age() : std::optional<Duration>();
}

}  // namespace twinfer::gateway
