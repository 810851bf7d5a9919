// A hospital's gateway: its interfaces, the spool, and the client for the pairs.
#pragma once

#include "gateway/delivery/delivery_service.h"
#include "gateway/deployment_checks.h"
#include "gateway/dicom/listener.h"
#include "gateway/evaluation/canary_service.h"
#include "gateway/evaluation/pair_update_cache.h"
#include "gateway/evaluation/record_storage.h"
#include "gateway/evaluation/usage_reporter.h"

namespace twinfer::gateway {

// Created, called and destroyed on the event loop's thread. The references outlive it.
class Gateway {
 public:
  // Opens the spool, resumes its pending requests and starts to listen.
  static Result<std::unique_ptr<Gateway>> start_gateway(const GatewayConfig& config, EventLoop& loop,
                                                        Executor& disk_executor, transport::Network& network,
                                                        const identity::SignatureVerifier& verifier,
                                                        config::ClusterOwner& cluster_owner,
                                                        prometheus::Registry& metrics);
  ~Gateway();

  // Success if the spool works and a pair takes scans. Without a ready pair, requests are still accepted and wait.
  Status check_readiness() const;
  // Samples the state for the metrics, the status page and /v2/health/ready.
  void publish_state();
  Status set_pairs(std::vector<config::PairEntry> pairs) {
    record_storage_.handle_cluster_change();
    return client_->set_pairs(std::move(pairs));
  }
  // Refuses new requests, and calls `on_drained` once the running ones have ended, or after the drain timeout.
  void start_draining(Task on_drained);

 private:
  Gateway(const GatewayConfig& config, EventLoop& loop, Executor& disk_executor, prometheus::Registry& metrics,
          config::ClusterOwner& cluster_owner, std::shared_ptr<Spool> spool, std::unique_ptr<RequestLog> request_log,
          std::unique_ptr<client::Client> client);

  Status start_interfaces(prometheus::Registry& metrics);
  Status start_dicom_threads(prometheus::Registry& metrics);
  Status check_pair_readiness(const client::PairChannel& channel) const;
  // Logs a time without a transaction, which explains the refusals of delayed messages that follow it.
  void log_stall();
  void run_periodic_checks();
  void maintain_spool_periodically();

  const GatewayConfig config_;
  EventLoop& loop_;
  Executor& disk_executor_;
  config::ClusterOwner& cluster_owner_;
  const std::shared_ptr<Spool> spool_;
  const std::unique_ptr<RequestLog> request_log_;
  const std::jthread request_log_maintenance_;
  const std::unique_ptr<client::Client> client_;
  PairUpdateCache pair_update_cache_;
  RecordStorage record_storage_;
  UsageReporter usage_reporter_{loop_, disk_executor_, *client_, spool_, config_.node.identity.organisation};
  CanaryService canary_service_;
  Telemetry telemetry_;
  imaging::DecoderPool decoders_;
  RequestService service_;
  // The interfaces' threads use the members above, so the interfaces are destroyed first.
  DicomIntake dicom_intake_;
  DeliveryService delivery_service_;
  std::optional<DicomListener> dicom_listener_;
  HttpServer http_server_;

  SpoolUsage spool_usage_;
  bool has_spool_failed_ = false;  // As last logged.
  uint64_t spool_clock_us_ = 0;
  TimePoint spool_clock_time_;  // When log_stall() first saw that value.
  InterfaceCertificates certificates_;
  Task on_drained_;
  TimePoint drain_deadline_;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
