#include "node/node_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/buffer_cache.h"
#include "base/snapshot_detector.h"
#include "base/system_event_loop.h"
#include "base/worker_pool.h"
#include "config/table_reader.h"
#include "node/code_verifier.h"
#include "node/node_http_server.h"
#include "node/node_log.h"
#include "node/node_metrics.h"
#include "node/pair_update_exchanger.h"
#include "node/service_manager.h"
#include "node/signal_watcher.h"
#include "transport/tls_network.h"

namespace twinfer::node {
namespace {

// After the drain, for closing the connections and files and for joining the threads.
constexpr Duration kShutdownTimeout = std::chrono::seconds(4);
constexpr Duration kBufferEvictionInterval = std::chrono::seconds(10);
constexpr Duration kCodeCheckInterval = std::chrono::seconds(1);
// For a session's connections, and those of the previous session that are still closing.
constexpr size_t kReservedServerConnectionCount = 2 * config::kMaxPeerConnectionCount;

// A protobuf string must be UTF-8, but an error can quote a path of any bytes.
std::string replace_invalid_utf8(const std::string& text) {
  return nlohmann::json::parse(nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

class ReplaceableVerifier final : public identity::SignatureVerifier {
 public:
  void set_trust_store(const identity::TrustStore& trust_store) {
    const std::lock_guard lock(mutex_);
    trust_store_ = trust_store;
  }
  Result<identity::RecordSigner> identify_signer(std::string_view record, std::string_view signature) const override {
    const std::lock_guard lock(mutex_);
    return trust_store_.identify_signer(record, signature);
  }
  std::optional<std::string> find_assigned_owner(const std::string& model_name) const override {
    const std::lock_guard lock(mutex_);
    return trust_store_.find_assigned_owner(model_name);
  }

 private:
  mutable std::mutex mutex_;
  identity::TrustStore trust_store_;
};

// Also the service's Network: it sends each monitor the status. Only a server then gets the connection.
class NodeProcess final : private transport::Network, private config::ClusterOwner {
 public:
  NodeProcess(config::NodeConfig config, NodeFileLoader load_file)
      : config_(std::move(config)),
        load_file_(load_file),
        threads_(config_.io_thread_count,
                 config_.worker_thread_count > 0 ? config_.worker_thread_count : get_available_core_count()) {}

  Status run_service(const NodeServiceFactory& create_service, const std::filesystem::path& pair_update_path) {
    // The last eighth is for the code, the sockets' buffers and small allocations.
    get_buffer_cache().set_limits(
        {.cached_bytes = config_.memory_limit_bytes / 4, .total_bytes = config_.memory_limit_bytes / 8 * 7});
    evict_idle_buffers();
    schedule_code_check(std::make_shared<const CodeVerifier>());
    TWINFER_ASSIGN_OR_RETURN(const auto credentials, config::load_node_credentials(config_));
    TWINFER_ASSIGN_OR_RETURN(
        network_, transport::create_tls_network(
                      loop_, threads_, credentials, config_.cluster.trust_store,
                      {config_.handshake_timeout, config_.max_connection_count,
                       config_.identity.role == identity::Role::kServer ? kReservedServerConnectionCount : 0}));
    adopt_configuration(credentials);
    TWINFER_ASSIGN_OR_RETURN(service_, create_service(resources_));
    if (!pair_update_path.empty()) {
      update_exchanger_.emplace(loop_, disk_executor_, *network_, config_, pair_update_path,
                                [this] { apply_cluster(); });
      if (update_exchanger_->has_received_update()) {
        apply_cluster();
      }
    }
    NodeHttpServer http_server(
        loop_, registry_, [this] { return update_status(); },
        [this](const auto& trace) { return service_->start_trace(trace); });
    TWINFER_RETURN_IF_ERROR(http_server.start_listening(config_.metrics_address));
    spdlog::info("listening at {}, metrics at {}", config_.listen_address.to_string(),
                 config_.metrics_address.to_string());
    if (const Status status = notify_service_started(); !status.is_ok()) {
      spdlog::warn("{}", status.get_error().message);
    }
    signals_.set_exit_timeout(service_->get_drain_timeout() + kShutdownTimeout);
    signals_.start_delivery(loop_, [this](int signal) { signal == SIGHUP ? handle_reload() : handle_termination(); });
    threads_.run_loop(loop_);
    signals_.stop_delivery();
    return {};
  }

 private:
  Result<std::unique_ptr<transport::Listener>> listen_at(const config::Address& address,
                                                         transport::AcceptCallback on_accepted) override {
    return network_->listen_at(address, [this, on_accepted = std::move(on_accepted)](auto connection) mutable {
      if (connection->get_peer().role == identity::Role::kPairUpdatePeer) {
        if (update_exchanger_) {
          update_exchanger_->accept_connection(std::move(connection));
        }
        return;
      }
      const bool is_monitor = connection->get_peer().role == identity::Role::kMonitor;
      if (is_monitor) {
        connection->send_message(update_status());
      }
      if (!is_monitor || config_.identity.role == identity::Role::kServer) {
        on_accepted(std::move(connection));
      }
    });
  }
  void connect_to(const config::Endpoint& endpoint, transport::ConnectCallback on_done) override {
    network_->connect_to(endpoint, std::move(on_done));
  }

  const config::ClusterConfig& get_cluster() const override { return config_.cluster; }
  Status apply_pair_update(const std::string& signed_update) override {
    TWINFER_ASSIGN_OR_RETURN(config::ClusterConfig cluster, config::apply_pair_update(config_.cluster, signed_update));
    network_->replace_trust_store(cluster.trust_store);
    config_.cluster = std::move(cluster);
    spdlog::info("applied pair update {}, which has {} pairs", config_.cluster.pair_update.serial_number,
                 config_.cluster.pairs.size());
    if (service_ != nullptr) {
      apply_cluster();
    }
    return {};
  }

  void apply_cluster() {
    membership_ = update_exchanger_ ? update_exchanger_->check_membership() : Status();
    service_->apply_cluster(update_exchanger_ ? update_exchanger_->get_served_cluster() : config_.cluster);
  }

  void evict_idle_buffers() {
    threads_.get_workers().submit(0, [] { get_buffer_cache().evict_idle_blocks(); });
    loop_.post_after(kBufferEvictionInterval, [this] { evict_idle_buffers(); });
  }

  void schedule_code_check(const std::shared_ptr<const CodeVerifier>& verifier) {
    loop_.post_after(kCodeCheckInterval, [this, verifier] {
      threads_.get_workers().submit(0, [verifier] { verifier->check_code(); });
      schedule_code_check(verifier);
    });
  }

  void adopt_configuration(const identity::Credentials& credentials) {
    spdlog::set_level(spdlog::level::from_str(config_.log_level));
    for (const Error& unknown_key : config_.cluster.unknown_keys) {
      spdlog::warn("ignoring {}", unknown_key.message);
    }
    verifier_.set_trust_store(config_.cluster.trust_store);
    status_.set_software_version(TWINFER_VERSION);
    status_.set_min_protocol_version(transport::ProtocolVersions().client.minimum);
    status_.set_max_protocol_version(transport::ProtocolVersions().client.maximum);
    status_.set_cluster_file_digest(config_.cluster.digest);
    status_.set_certificate_expiry_unix_time_s(
        identity::get_expiry_time(credentials.get_chain()).time_since_epoch().count());
    metrics_.set_configuration(config_, status_);
  }

  // Changes nothing on failure.
  Status reload_configuration() {
    TWINFER_ASSIGN_OR_RETURN(config::NodeConfig config, config::reload_node_config(config_));
    TWINFER_ASSIGN_OR_RETURN(const auto credentials, config::load_node_credentials(config));
    TWINFER_RETURN_IF_ERROR(load_file_(config.path));
    TWINFER_RETURN_IF_ERROR(network_->replace_credentials(credentials, config.cluster.trust_store));
    config_ = std::move(config);
    adopt_configuration(credentials);
    apply_cluster();
    return {};
  }

  // A revocation, or this server's removal, must not wait for the correction of an unrelated change.
  Status apply_added_revocations() {
    TWINFER_ASSIGN_OR_RETURN(config::TableReader table, config::TableReader::open_file(config_.path));
    TWINFER_ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(table.read_path("cluster_file")));
    if (auto trust_store = config_.cluster.trust_store.add_revocations(cluster.trust_store)) {
      network_->replace_trust_store(*trust_store);
      config_.cluster.trust_store = *std::move(trust_store);
      verifier_.set_trust_store(config_.cluster.trust_store);
      apply_cluster();
      spdlog::warn("applied only the added revocations of cluster file {}", cluster.digest);
    }
    if (update_exchanger_) {
      update_exchanger_->offer_update(cluster.pair_update.signed_update);
    }
    return {};
  }

  void handle_reload() {
    const Status outcome = reload_configuration();
    if (const Status status = outcome.is_ok() ? Status() : apply_added_revocations(); !status.is_ok()) {
      spdlog::error("cannot apply the cluster file's revocations: {}", status.get_error().message);
    }
    metrics_.count_reload(outcome.is_ok());
    status_.set_reload_count(status_.reload_count() + 1);
    status_.set_reload_error(outcome.is_ok() ? "" : replace_invalid_utf8(outcome.get_error().message));
    if (outcome.is_ok()) {
      spdlog::info("reloaded: cluster file {} has {} pairs and {} dealers", config_.cluster.digest,
                   config_.cluster.pairs.size(), config_.cluster.dealers.size());
    } else {
      spdlog::error("reload refused, keeping the previous configuration: {}", outcome.get_error().message);
    }
  }

  void handle_termination() {
    if (std::exchange(is_draining_, true)) {
      loop_.request_stop();
    } else {
      spdlog::info("draining");
      signals_.set_exit_timeout(service_->get_drain_timeout() + kShutdownTimeout);  // It follows the stored models.
      service_->start_draining([this] { loop_.request_stop(); });
    }
  }

  wire::NodeStatus update_status() {
    wire::NodeStatus status = status_;
    const Status readiness = membership_.is_ok() ? service_->check_readiness() : membership_;
    status.set_is_ready(readiness.is_ok());
    status.set_unready_reason(readiness.is_ok() ? "" : replace_invalid_utf8(readiness.get_error().message));
    service_->update_metrics();
    service_->describe_load(status);
    metrics_.update_metrics(status);
    return status;
  }

  SignalWatcher signals_{{SIGTERM, SIGINT, SIGHUP}};
  config::NodeConfig config_;
  NodeFileLoader load_file_;
  wire::NodeStatus status_;  // The fields that only a reload changes.
  ReplaceableVerifier verifier_;
  SystemEventLoop loop_;
  prometheus::Registry registry_;
  NodeMetrics metrics_{registry_};
  transport::IoThreads threads_;
  WorkerPool disk_executor_{1};
  std::unique_ptr<transport::TlsNetwork> network_;
  const NodeResources resources_{loop_, threads_.get_workers(), disk_executor_, *this, registry_, verifier_, *this};
  std::unique_ptr<NodeService> service_;
  std::optional<PairUpdateExchanger> update_exchanger_;
  Status membership_;
  bool is_draining_ = false;
};

}  // namespace

Status run_node_process(const config::NodeConfig& config, NodeFileLoader load_file,
                        const NodeServiceFactory& create_service, const std::filesystem::path& pair_update_path) {
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  start_structured_log(config.identity);
  if (const Status& status = get_snapshot_detector().get_status(); !status.is_ok()) {
    spdlog::log(status.get_error().code == ErrorCode::kNotFound ? spdlog::level::info : spdlog::level::warn,
                "the restore of a memory snapshot would not be detected: {}", status.get_error().message);
  }
  TWINFER_RETURN_IF_ERROR(NodeProcess(config, load_file).run_service(create_service, pair_update_path));
  spdlog::info("stopped");
  return {};
}

}  // namespace twinfer::node
