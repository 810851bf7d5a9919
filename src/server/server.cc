#include "server/server.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "protocol/plan_memory.h"
#include "server/latency_target.h"
#include "server/model_admission.h"
#include "supply/known_answer.h"
#include "wire/error_codec.h"
#include "wire/evaluation.h"

namespace twinfer::server {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);
// A weight mask and a study's bundles take up to this many of a model's latency targets.
constexpr int kPreparationTargetCount = 10;
// From a session's start. By then it has loaded the versions that it needs.
constexpr Duration kWeightRetentionTime = std::chrono::seconds(10);
// Of `link_rate_mbit_s`, for uploads and copies of shares while scans run. They may use the same network interface.
constexpr double kShareTransferFraction = 0.125;

}  // namespace

Result<std::unique_ptr<Server>> Server::start_server(config::ServerConfig config, const ServerResources& resources) {
  TWINFER_RETURN_IF_ERROR(pipeline::validate_options(get_pipeline_options(config)));
  TWINFER_ASSIGN_OR_RETURN(const auto failed_checks, resources.failed_check_directory->list_files());
  std::unique_ptr<Server> server(new Server(std::move(config), resources, failed_checks.size()));
  auto on_accepted = [&server = *server](std::unique_ptr<transport::Connection> connection) {
    server.accept_connection(std::move(connection));
  };
  TWINFER_ASSIGN_OR_RETURN(server->listener_,
                           resources.network.listen_at(server->config_.node.listen_address, on_accepted));
  return server;
}

Server::Server(config::ServerConfig config, const ServerResources& resources, size_t failed_check_count)
    : config_(std::move(config)),
      metrics_(resources.metrics),
      placement_(resources.loop, config_, catalog_,
                 get_source_memory_bytes(config_, get_pipeline_options(config_), resources.generation_parameters),
                 [this] { return check_readiness().is_ok(); }),
      model_store_(
          resources.loop, resources.model_executor, resources.model_disk, resources.verifier, config_.location.party,
          catalog_,
          {.max_share_bytes = config_.node.memory_limit_bytes / kMemoryPerShareByte,
           .mode = get_mode(config_.node.cluster),
           .plan = {get_pipeline_options(config_), protocol::get_max_plan_bytes(config_.node.memory_limit_bytes),
                    config_.node.cluster.link},
           .measure_supply = create_supply_measurement(get_pipeline_options(config_), resources.generation_parameters,
                                                       resources.workers.get_thread_count()),
           .plans_in_parallel = resources.plans_in_parallel,
           .planner = resources.planner,
           .check_model = create_model_check(config_, get_pipeline_options(config_), resources.generation_parameters),
           .get_transfer_bytes_per_s =
               [this] {
                 return report_load().running_scan_count() == 0 || config_.link_rate_mbit_s == 0
                            ? HUGE_VAL
                            : kShareTransferFraction * config_.link_rate_mbit_s * 1e6 / 8;
               }}),
      model_service_(
          resources.loop, model_store_, config_.node.identity.organisation,
          [this](ModelVersionId version_id) {
            return !check_readiness().is_ok() || session_->prepare_activation(version_id);
          },
          [this](ModelVersionId version_id) { return lacks_bundles(version_id); },
          [this](ModelVersionId version_id) {
            return session_ != nullptr && session_->abandon_preparation(version_id);
          }),
      model_replicator_(resources.loop, resources.network, resources.random, config_.node, model_store_),
      ledger_writer_(resources.loop, resources.ledger_executor, resources.ledger),
      ledger_replicator_(
          resources.loop, resources.network, config_, ledger_writer_, resources.ledger_copies,
          {.has_partners_records = [this] { return session_ != nullptr && session_->check_readiness().is_ok(); },
           .on_restored =
               [this] {
                 if (session_ != nullptr) {
                   session_->start_draining("the server needs a new session to send restored ledger records");
                 }
               }}),
      failed_checks_(resources.loop, resources.ledger_executor, resources.failed_check_directory, failed_check_count),
      failed_check_replicator_(resources.loop, resources.ledger_executor, resources.network, config_, failed_checks_,
                               resources.failed_check_copy_directory),
      dealer_client_(resources.loop, resources.network, resources.random, config_.location,
                     config_.node.cluster.dealers),
      context_{.config = config_,
               .pipeline_options = get_pipeline_options(config_),
               .loop = resources.loop,
               .workers = resources.workers,
               .random = resources.random,
               .network = resources.network,
               .catalog = catalog_,
               .model_store = model_store_,
               .placement = placement_,
               .dealer_client = dealer_client_,
               .generation_parameters = resources.generation_parameters,
               .evaluation = wire::describe_evaluation(
                   supply::get_known_answer(get_mode(config_.node.cluster), resources.generation_parameters)),
               .failed_checks = failed_checks_,
               .ledger_writer = ledger_writer_,
               .metrics = metrics_},
      usage_recorder_(
          resources.loop, resources.usage_executor, resources.random, resources.usage_store, config_.location.party,
          usage::compute_pair_id(config_.node.cluster.pairs.at(config_.location.pair_index).servers[0].identity.name,
                                 config_.node.cluster.pairs.at(config_.location.pair_index).servers[1].identity.name)),
      client_service_(context_, usage_recorder_,
                      {.on_attempt = [this](std::unique_ptr<Attempt> attempt) { submit_attempt(std::move(attempt)); },
                       .report_load = [this] { return report_load(); },
                       .report_tokens =
                           [this](const std::string& name, wire::LoadReport& report) {
                             if (session_ != nullptr) {
                               session_->report_tokens(name, report);
                             }
                           },
                       .on_demands =
                           [this](const admission::Demands& demands) {
                             if (session_ != nullptr) {
                               session_->record_waiting_requests(demands);
                             }
                           },
                       .get_supply_state =
                           [this](ModelVersionId version_id) {
                             return session_ == nullptr ? SupplyState() : session_->get_supply_state(version_id);
                           }}) {
  catalog_.add_change_listener([this] { client_service_.handle_catalog_change(); });
  placement_.set_session_memory(context_.get_session_memory_bytes());
  catalog_.add_change_listener([this] { placement_.update_assignment(); });
  model_store_.set_inventory_extension([this](wire::ModelInventory& inventory, bool is_for_vendor) {
    placement_.extend_inventory(inventory, is_for_vendor);
    if (is_for_vendor) {
      const auto keys = config_.node.cluster.trust_store.list_authority_keys(config_.node.identity.organisation);
      inventory.mutable_authority_keys()->Add(keys.begin(), keys.end());
    }
  });
  model_replicator_.set_inventory_listener(std::bind_front(&ModelPlacement::merge_gossip, &placement_));
  model_service_.set_preparation_planner([this](ModelVersionId version_id) {
    return serves_model_of(version_id) ? std::optional(get_timeout_extension(
                                             config_, *catalog_.find_version(version_id), kPreparationTargetCount))
                                       : std::nullopt;
  });
  model_service_.set_server_request_handler(std::bind_front(&Server::answer_server, this));
  model_service_.set_idle_check([this](ModelVersionId version_id) {
    const wire::LoadReport report = report_load();
    const auto has_bundles = [](const wire::VersionLoad& version) { return version.bundle_count() > 0; };
    return !check_readiness().is_ok() ||
           (report.running_scan_count() == 0 && std::ranges::none_of(report.versions(), has_bundles) &&
            !session_->has_consumed_bundle(version_id));
  });
  const auto update_model_owners = [this] { usage_recorder_.set_model_owners(catalog_.get_records().get_owners()); };
  update_model_owners();
  catalog_.add_change_listener(update_model_owners);
  auto on_join = [this](const wire::PeerJoin& join, std::unique_ptr<PeerConnection> connection) {
    if (session_ != nullptr) {
      session_->handle_join(join, std::move(connection));
    }
  };
  auto on_resumption = [this](const wire::PeerResumption& request, std::unique_ptr<PeerConnection>& connection) {
    return session_ == nullptr ? make_error(ErrorCode::kUnavailable, "the follower has no session to resume")
                               : session_->handle_resumption(request, connection);
  };
  connector_ = std::make_unique<Connector>(
      context_,
      Connector::Callbacks{.on_handshake = [this](Handshake handshake) { start_session(std::move(handshake)); },
                           .on_join = on_join,
                           .on_resumption = on_resumption,
                           .has_live_session = [this] { return session_ != nullptr && session_->is_live(); }});
  // The inventory follows the store's first read.
  model_store_.request_inventory(retention_timer_.bind_callback([this](const auto& /*inventory*/) {
    if (placement_.fits_all_models()) {
      preload_weights(std::nullopt);
    }
  }));
}

void Server::preload_weights(std::optional<ModelVersionId> previous_id) {
  const auto& versions = catalog_.get_versions();
  const auto entry = std::find_if(previous_id ? versions.upper_bound(*previous_id) : versions.begin(), versions.end(),
                                  [this](const auto& next) { return catalog_.is_active(*next.second); });
  if (entry == versions.end()) {
    return;
  }
  auto retain_weights = [this, version_id = entry->first](const auto& served) {
    if (served.is_ok()) {
      retained_weights_.push_back(*served);
    }
    preload_weights(version_id);
  };
  model_store_.get_shares().load_weights(entry->first, retention_timer_.bind_callback(retain_weights));
}

Status Server::start_trace(std::weak_ptr<pipeline::Trace> trace) {
  if (!context_.trace.expired()) {
    return make_error(ErrorCode::kResourceExhausted, "another trace is being recorded");
  }
  context_.trace = std::move(trace);
  return {};
}

void Server::accept_connection(std::unique_ptr<transport::Connection> connection) {
  const identity::Identity& peer = connection->get_peer();
  if (peer.role == identity::Role::kHospital) {
    client_service_.accept_connection(std::move(connection));
  } else if (peer.role == identity::Role::kMonitor) {
    monitor_service_.accept_connection(std::move(connection));
  } else if (model_service_.serves_peer(peer)) {
    model_service_.accept_connection(std::move(connection));
  } else if (peer != context_.get_partner_endpoint().identity) {
    const Error error = make_error(ErrorCode::kPermissionDenied,
                                   "{} accepts hospitals, vendors, its operator's servers and its partner, not {}",
                                   config_.node.identity.name, peer.to_string());
    spdlog::warn("{}", error.message);
    send_connection_error(*connection, error);
  } else {
    connector_->accept_connection(std::move(connection));
  }
}

void Server::answer_server(const wire::VendorRequest& request, Callback<void(wire::VendorResponse)> on_done) {
  if (request.has_ledger_exchange()) {
    wire::VendorResponse response;
    if (Result<wire::LedgerExchange> answer = ledger_replicator_.answer_exchange(request.ledger_exchange());
        answer.is_ok()) {
      *response.mutable_ledger_exchange() = *std::move(answer);
    } else {
      *response.mutable_error() = encode_error(answer.get_error());
    }
    context_.loop.post(
        [on_done = std::move(on_done), response = std::move(response)]() mutable { on_done(std::move(response)); });
    return;
  }
  if (request.has_failed_checks()) {
    failed_check_replicator_.exchange_checks(request.failed_checks(),
                                             [on_done = std::move(on_done)](wire::FailedChecks checks) mutable {
                                               wire::VendorResponse response;
                                               *response.mutable_failed_checks() = std::move(checks);
                                               on_done(std::move(response));
                                             });
    return;
  }
  usage_recorder_.read_changes(request.usage_cursor(),
                               [on_done = std::move(on_done)](wire::UsageChanges changes) mutable {
                                 wire::VendorResponse response;
                                 *response.mutable_usage_changes() = std::move(changes);
                                 on_done(std::move(response));
                               });
}

void Server::destroy_session() {
  const BackgroundWiper::Scope wiper_scope(context_.wiper);
  retention_timer_.cancel_callbacks();
  retained_weights_ = model_store_.get_shares().list_loaded_models();
  session_.reset();
}

void Server::start_session(Handshake handshake) {
  if (session_ != nullptr) {
    session_->end_session(make_error(ErrorCode::kUnavailable, "the leader started a new session"));
    destroy_session();
  }
  context_.loop.post_after(kWeightRetentionTime, retention_timer_.bind_callback([this] {
    retention_timer_.cancel_callbacks();
    const BackgroundWiper::Scope wiper_scope(context_.wiper);
    retained_weights_.clear();
  }));
  placement_.set_session_memory(std::min(context_.get_session_memory_bytes(), handshake.partner_memory_bytes));
  placement_.update_assignment();
  session_ = std::make_unique<Session>(context_, usage_recorder_, std::move(handshake), [this](const Error& reason) {
    destroy_session();
    connector_->handle_failure(reason);
  });
}

void Server::set_cluster(config::ClusterConfig cluster) {
  config_.location = cluster.find_server(config_.node.identity.name).value_or(config_.location);
  config_.node.cluster = std::move(cluster);
  dealer_client_.set_dealers(config_.location, config_.node.cluster.dealers);
  model_store_.get_records().verify_records();
  placement_.update_assignment();
  client_service_.handle_cluster_change();
  usage_replicator_.update_sources();
}

Status Server::check_readiness() const {
  if (config_.node.cluster.pairs[config_.location.pair_index].is_draining) {
    return make_error(ErrorCode::kUnavailable, "the pair is draining");
  }
  if (connector_->is_draining()) {
    return make_error(ErrorCode::kUnavailable, "the server is shutting down");
  }
  if (session_ == nullptr) {
    return make_error(ErrorCode::kUnavailable, "no session: {}", connector_->get_last_failure().message);
  }
  TWINFER_RETURN_IF_ERROR(catalog_.check_caught_up());
  return session_->check_readiness();
}

void Server::submit_attempt(std::unique_ptr<Attempt> attempt) {
  if (const Status readiness = check_readiness(); readiness.is_ok()) {
    session_->submit_attempt(std::move(attempt));
  } else {
    attempt->send_refusal(readiness.get_error());
  }
}

wire::LoadReport Server::report_load() const {
  wire::LoadReport report = session_ == nullptr ? wire::LoadReport() : session_->report_load();
  const Status readiness = check_readiness();
  report.set_is_ready(readiness.is_ok());
  if (!readiness.is_ok()) {
    report.set_unready_reason(readiness.get_error().message);
  }
  return report;
}

bool Server::lacks_bundles(ModelVersionId version_id) const {
  if (session_ != nullptr && session_->has_consumed_bundle(version_id)) {
    return false;
  }
  const wire::LoadReport report = report_load();
  bool serves_other_version = report.running_scan_count() > 0;
  for (const wire::VersionLoad& version : report.versions()) {
    if (version.bundle_count() > 0 && version.version_id() == version_id.to_bytes()) {
      return false;
    }
    serves_other_version |= version.bundle_count() > 0;
  }
  return serves_other_version;
}

bool Server::serves_model_of(ModelVersionId version_id) const {
  const std::string& name = catalog_.find_version(version_id)->version->manifest.name;
  return placement_.is_placed(name) ||
         std::ranges::any_of(report_load().versions(), [&](const wire::VersionLoad& load) {
           const auto model = catalog_.find_version(*ModelVersionId::parse_bytes(load.version_id()));
           return model != nullptr && model->version->manifest.name == name;
         });
}

void Server::describe_evaluation(wire::NodeStatus& status) const {
  *status.mutable_evaluation() = context_.evaluation;
  if (const config::PairUpdate& update = config_.node.cluster.pair_update; update.validity.is_ok()) {
    status.set_pairs_serial_number(update.serial_number);
  } else if (!update.cluster_id.empty()) {
    status.set_pair_update_error(update.validity.get_error().message);
  }
  for (const config::PairEntry& pair : config_.node.cluster.pairs) {
    for (const config::Endpoint& server : pair.servers) {
      status.add_cluster_server_names(server.identity.name);
    }
  }
  for (const auto& [name, is_servable] : client_service_.get_model_states()) {
    status.add_active_model_names(name);
    if (!is_servable) {
      status.add_unservable_model_names(name);
    }
  }
  status.set_has_dealers(context_.has_dealers());
  status.set_link_loss_fraction(metrics_.link_loss_fraction.Value());
  status.set_failed_check_count(failed_checks_.get_failure_count());
  for (const auto& [version_id, served] : catalog_.get_versions()) {
    if (served->is_planned) {
      (*status.mutable_plan_digests())[version_id.to_hex()] = wire::format_digest(served->plan->digest);
    } else {
      status.add_unplanned_versions(version_id.to_hex());
    }
    if (!catalog_.is_active(*served)) {
      status.add_inactive_versions(version_id.to_hex());
    }
  }
}

void Server::update_metrics() {
  const wire::LoadReport report = report_load();
  double bundle_count = 0;
  double triple_count = 0;
  uint32_t backlog_us = 0;
  for (const wire::VersionLoad& version : report.versions()) {
    bundle_count += version.bundle_count();
    triple_count += version.triple_count();
    backlog_us = std::max(backlog_us, version.backlog_us());
  }
  metrics_.ready.Set(report.is_ready() ? 1 : 0);
  metrics_.unserved_model_count.Set(static_cast<double>(catalog_.list_unserved_names().size()));
  metrics_.placed_model_count.Set(static_cast<double>(placement_.count_placed_models()));
  metrics_.unfitting_model_count.Set(static_cast<double>(placement_.count_unfitting_models()));
  metrics_.set_servable_models(client_service_.get_model_states());
  metrics_.pool_bundle_count.Set(bundle_count);
  metrics_.pool_triple_count.Set(triple_count);
  metrics_.dealer_count.Set(static_cast<double>(config_.node.cluster.dealers.size()));
  metrics_.failed_check_count.Set(static_cast<double>(failed_checks_.get_failure_count()));
  metrics_.queued_scan_count.Set(report.queued_scan_count());
  metrics_.running_scan_count.Set(report.running_scan_count());
  metrics_.backlog_seconds.Set(backlog_us / 1e6);
  metrics_.penalty_seconds.Set(report.penalty_us() / 1e6);
  metrics_.buffered_message_bytes.Set(session_ == nullptr ? 0 : static_cast<double>(session_->get_buffered_bytes()));
  if (session_ == nullptr) {
    metrics_.reserved_memory_bytes.Set(0);
  }
}

Duration Server::get_drain_timeout() const {
  Duration extension{};
  for (const auto& [version_id, model] : catalog_.get_versions()) {
    extension = std::max(extension, get_timeout_extension(config_, *model, /*target_count=*/2));
  }
  return config_.drain_timeout + extension;
}

void Server::start_draining(Task on_drained) {
  connector_->start_draining();
  if (session_ != nullptr) {
    session_->start_draining("the server is shutting down");
  }
  poll_drain(context_.loop.get_time() + get_drain_timeout(), std::move(on_drained));
}

void Server::poll_drain(TimePoint deadline, Task on_drained) {
  const bool has_timed_out = context_.loop.get_time() >= deadline;
  if (session_ == nullptr && (has_timed_out || !client_service_.has_unsent_messages())) {
    on_drained();
    return;
  }
  if (session_ != nullptr && has_timed_out) {
    session_->end_session(make_error(ErrorCode::kDeadlineExceeded, "the drain timed out"));
  }
  context_.loop.post_after(kDrainPollInterval,
                           lifetime_.bind_callback([this, deadline, on_drained = std::move(on_drained)]() mutable {
                             poll_drain(deadline, std::move(on_drained));
                           }));
}

}  // namespace twinfer::server
