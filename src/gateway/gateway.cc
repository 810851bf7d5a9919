#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/http/routes.h"
#include "gateway/http/stow.h"
#include "gateway/recovery/access_log_import.h"
#include "gateway/recovery/spool_transfer.h"
#include "gateway/spool/gateway_registry.h"
#include "gateway/spool/lost_requests.h"
#include "gateway/spool/tombstone_path.h"
#include "gateway/spool/tombstone_store.h"
#include "gateway/startup_retry.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::gateway {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Well within a lease. Also bounds the time for which an ended request's input stays in SQLite's write-ahead log.
constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);

IntakeOptions create_intake_options(const DicomConfig& dicom) {
  const auto list_routes = [&dicom](const std::string& model_name, const Caller& caller) {
    std::vector<DeliveryRoute> routes;
    for (const Destination& destination : dicom.destinations) {
      const auto& titles = destination.calling_ae_titles;
      if (!destination.model_names || destination.model_names->contains(model_name)) {
        routes.push_back({destination.name, destination.overlay_policy,
                          !titles || (caller.protocol == "dicom" && titles->contains(caller.name))});
      }
    }
    return routes;
  };
  return {dicom.model_names, list_routes};
}

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start_gateway(const GatewayConfig& config, EventLoop& loop,
                                                        Executor& disk_executor, transport::Network& network,
                                                        const identity::SignatureVerifier& verifier,
                                                        config::ClusterOwner& cluster_owner,
                                                        prometheus::Registry& metrics) {
  TWINFER_RETURN_IF_ERROR(check_spool_is_moved(config.spool));
  std::shared_ptr<Spool> spool;
  std::unique_ptr<RequestLog> request_log;
  SpoolUsage usage;
  const auto open_storage = [&]() -> Status {
    request_log.reset();
    spool.reset();
    TWINFER_ASSIGN_OR_RETURN(spool, Spool::open_spool(config.spool));
    TWINFER_RETURN_IF_ERROR(check_no_move_has_begun(*spool));
    TWINFER_RETURN_IF_ERROR(check_tombstone_path(*spool));
    const std::filesystem::path copy_path = get_tombstone_copy_path(get_cache_directory());
    TWINFER_RETURN_IF_ERROR(store_tombstone_copy_path(*spool, copy_path));
    TWINFER_RETURN_IF_ERROR(open_tombstone_file(spool->get_database(), config.spool.tombstone_file,
                                                config.service.access_log_file, copy_path));
    TWINFER_ASSIGN_OR_RETURN(
        request_log, RequestLog::open_file(get_request_log_path(config.spool.tombstone_file), config.spool.retention));
    if (spool->is_shared()) {
      TWINFER_ASSIGN_OR_RETURN(std::string file_id, load_file_id(config.spool.tombstone_file));
      spool->get_database().get_tombstones().set_file_id(std::move(file_id));
    }
    TWINFER_RETURN_IF_ERROR(apply_request_log(*spool, *request_log));
    TWINFER_ASSIGN_OR_RETURN(usage, spool->run_maintenance(/*deletes_expired=*/false));
    return {};
  };
  TWINFER_RETURN_IF_ERROR(config.spool.database_url.empty() ? open_storage() : retry_until_available(open_storage));
  if (spool->is_shared() && !usage.is_replicated) {
    spdlog::warn("the database has no synchronous standby, so confirmed scans are lost with its machine");
  }
  TWINFER_RETURN_IF_ERROR(restore_pair_update(*spool, cluster_owner));
  PairUpdateCache::apply_cached_update(cluster_owner);
  TWINFER_ASSIGN_OR_RETURN(auto client, client::Client::create(loop, network, get_system_random(), verifier,
                                                               cluster_owner.get_cluster().pairs, config.client));
  client->follow_pair_updates(cluster_owner, config.node.identity.name);
  std::unique_ptr<Gateway> gateway(new Gateway(config, loop, disk_executor, metrics, cluster_owner, std::move(spool),
                                               std::move(request_log), std::move(client)));
  TWINFER_RETURN_IF_ERROR(gateway->service_.get_access_log().create_file());
  TWINFER_ASSIGN_OR_RETURN(gateway->certificates_, InterfaceCertificates::load_files(config));
  gateway->certificates_.export_metrics(metrics);
  if (const Status status = check_deployment(config); !status.is_ok()) {
    spdlog::error("`twinfer config check` refuses this configuration: {}", status.get_error().message);
  }
  TWINFER_RETURN_IF_ERROR(gateway->record_storage_.start_synchronization());
  TWINFER_RETURN_IF_ERROR(gateway->canary_service_.start_synchronization());
  TWINFER_RETURN_IF_ERROR(gateway->decoders_.start_processes());
  gateway->spool_usage_ = usage;
  gateway->run_periodic_checks();
  gateway->maintain_spool_periodically();
  TWINFER_RETURN_IF_ERROR(gateway->start_interfaces(metrics));
  return gateway;
}

Gateway::Gateway(const GatewayConfig& config, EventLoop& loop, Executor& disk_executor, prometheus::Registry& metrics,
                 config::ClusterOwner& cluster_owner, std::shared_ptr<Spool> spool,
                 std::unique_ptr<RequestLog> request_log, std::unique_ptr<client::Client> client)
    : config_(config),
      loop_(loop),
      disk_executor_(disk_executor),
      cluster_owner_(cluster_owner),
      spool_(std::move(spool)),
      request_log_(std::move(request_log)),
      request_log_maintenance_(start_request_log_maintenance(*spool_, *request_log_)),
      client_(std::move(client)),
      pair_update_cache_(cluster_owner),
      record_storage_(loop, disk_executor, *client_, cluster_owner, spool_),
      canary_service_(
          loop, disk_executor, *client_, spool_, metrics, config.canary_fraction,
          list_verdict_copy_files(config.spool.tombstone_file,
                                  get_cache_directory().empty() ? config.spool.data_directory : get_cache_directory())),
      telemetry_(metrics),
      decoders_({.process_count = config.service.decoder_process_count}),
      service_(config.service, loop, disk_executor, *client_, decoders_, spool_, *request_log_, telemetry_),
      dicom_intake_(create_intake_options(config_.dicom), service_, metrics),
      delivery_service_(config_.dicom, *spool_, service_.get_access_log(), metrics),
      http_server_(
          config.http, [this](int status) { telemetry_.record_http_response(status); }, service_.get_access_log(),
          [this] { return service_.create_receipt(); }) {}

Gateway::~Gateway() {
  service_.cancel_waits();
  if (const Status status = spool_->store_statistics(); !status.is_ok()) {
    spdlog::warn("cannot store the last statistics: {}", status.get_error().message);
  }
  if (const Status status = spool_->get_database().erase_deleted_rows(); !status.is_ok()) {
    spdlog::error("cannot erase the spool's deleted rows: {}", status.get_error().message);
  }
}

Status Gateway::start_dicom_threads(prometheus::Registry& metrics) {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  if (const Status status = check_dicom_keys(config_.dicom); !status.is_ok()) {
    spdlog::error("the DICOM listener stays closed, and reports stay in the spool: {}", status.get_error().message);
    return {};
  }
  TWINFER_RETURN_IF_ERROR(delivery_service_.start_threads(service_, dicom_intake_));
  const std::optional<config::Address>& address = config_.dicom.listen_address;
  return address ? dicom_listener_.emplace(config_.dicom, dicom_intake_, metrics).start_listening(*address) : Status();
}

Status Gateway::start_interfaces(prometheus::Registry& metrics) {
  const RouteContext context = {service_,
                                *spool_,
                                delivery_service_,
                                telemetry_,
                                config_.node.identity.name,
                                config_.default_model,
                                config_.synchronous_timeout};
  add_lost_request_routes(http_server_, context);
  add_upload_routes(http_server_, context);
  add_inference_protocol_routes(http_server_, context);
  add_report_routes(http_server_, context);
  add_patient_routes(http_server_, context);
  add_recheck_routes(http_server_, context);
  add_canary_routes(http_server_, context);
  add_status_routes(http_server_, context);
  add_statistics_routes(http_server_, context);
  add_stow_routes(http_server_, dicom_intake_);
  TWINFER_RETURN_IF_ERROR(start_dicom_threads(metrics));
  return http_server_.start_listening();
}

Status Gateway::check_readiness() const {
  if (service_.is_draining()) {
    return Error{ErrorCode::kUnavailable, "the gateway is shutting down"};
  }
  TWINFER_RETURN_IF_ERROR(certificates_.check_validity(get_wall_time(), "http."));
  if (const Status health = spool_->get_database().get_health(); !health.is_ok()) {
    return add_context(health.get_error(), "the spool fails");
  }
  TWINFER_RETURN_IF_ERROR(request_log_->get_health());
  TWINFER_RETURN_IF_ERROR(service_.get_dispatcher().check_progress());
  const client::PairPool& pool = client_->get_pair_pool();
  Status readiness = pool.describe_unavailability();
  for (const client::PairChannel* channel : pool.get_channels()) {
    if (channel->is_ready() && !readiness.is_ok()) {
      readiness = check_pair_readiness(*channel);
    }
  }
  return readiness;
}

Status Gateway::check_pair_readiness(const client::PairChannel& channel) const {
  return channel.is_ready() ? canary_service_.check_comparison(channel.get_pair().id)
                            : channel.describe_unavailability();
}

void Gateway::publish_state() {
  const client::PairPool& pool = client_->get_pair_pool();
  GatewayState state = {.readiness = check_readiness(), .fleet_size = pool.get_fleet_size(), .spool = spool_usage_};
  state.listed_pair_ids = pool.list_pair_ids();
  state.spool_limit_bytes = config_.spool.limit_bytes;
  state.result_limit_bytes = config_.spool.result_limit_bytes;
  state.is_spool_healthy = spool_->get_database().get_health().is_ok() && request_log_->get_health().is_ok();
  state.is_spool_damaged = spool_->get_database().is_damaged();
  state.lacks_standby = spool_->is_shared() && !spool_usage_.is_replicated;
  for (const Priority priority : kPriorities) {
    state.pending_counts[size_t(priority)] = service_.get_dispatcher().get_pending_count(priority);
  }
  for (const client::PairChannel* channel : pool.get_channels()) {
    state.pairs.push_back({channel->get_pair().id, check_pair_readiness(*channel), channel->get_running_scan_count()});
    std::ranges::copy(channel->list_servable_versions(),
                      std::inserter(state.servable_version_ids, state.servable_version_ids.end()));
  }
  telemetry_.set_state(std::move(state));
}

void Gateway::start_draining(Task on_drained) {
  service_.start_draining();
  on_drained_ = std::move(on_drained);
  drain_deadline_ = loop_.get_time() + config_.drain_timeout;
}

void Gateway::log_stall() {
  const uint64_t clock_us = spool_->get_database().get_position().clock_us;
  const uint64_t previous_clock_us = std::exchange(spool_clock_us_, clock_us);
  if (clock_us == previous_clock_us) {
    return;
  }
  const TimePoint now = loop_.get_time();
  if (const Duration gap = now - std::exchange(spool_clock_time_, now);
      previous_clock_us != 0 && gap > Receipt::kMaxAge / 2) {
    spdlog::info("the gateway or its spool has stalled for {:.1f} s", to_seconds(gap));
  }
}

void Gateway::run_periodic_checks() {
  log_stall();
  publish_state();
  // A pair update can add a server outside loopback.
  http_server_.set_allows_anonymous(config::is_local_cluster(cluster_owner_.get_cluster()));
  pair_update_cache_.store_new_update(disk_executor_, loop_);
  const Status health = spool_->get_database().get_health();
  if (!health.is_ok() && !has_spool_failed_) {
    spdlog::error("the spool fails, retrying: {}", health.get_error().message);
  } else if (health.is_ok() && has_spool_failed_) {
    spdlog::info("the spool works again");
  }
  has_spool_failed_ = !health.is_ok();
  if (on_drained_ &&
      ((service_.is_drained() && usage_reporter_.finish_reporting()) || loop_.get_time() >= drain_deadline_)) {
    std::exchange(on_drained_, nullptr)();
  }
  loop_.post_after(kCheckInterval, lifetime_.bind_callback([this] { run_periodic_checks(); }));
}

void Gateway::maintain_spool_periodically() {
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_] {
        Result<SpoolUsage> usage = spool->run_maintenance();
        std::ignore = usage.is_ok() ? spool->store_statistics() : Status();  // A failure shows in the health.
        return usage;
      },
      lifetime_.bind_callback([this](const Result<SpoolUsage>& usage) {
        spool_usage_ = usage.is_ok() ? *usage : spool_usage_;
        loop_.post_after(kMaintenanceInterval, lifetime_.bind_callback([this] { maintain_spool_periodically(); }));
      }));
}

}  // namespace twinfer::gateway
