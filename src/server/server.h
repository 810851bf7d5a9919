// One server of a pair. It assigns each connection by its role, and holds at most one session. See
// docs/internals/sessions.md.
#pragma once

#include <memory>

#include "model_store/replicator.h"
#include "model_store/service.h"
#include "node_status.pb.h"
#include "server/client_service.h"
#include "server/failed_check_replicator.h"
#include "server/ledger_replicator.h"
#include "server/monitor_service.h"
#include "server/session/connector.h"
#include "server/session/session.h"
#include "server/usage_replicator.h"

namespace twinfer::server {

// The references outlive the server.
struct ServerResources {
  EventLoop& loop;
  Executor& workers;
  // Tasks on these three block on the disk. They are separate so that reading a share delays no admission or count.
  Executor& ledger_executor;
  Executor& model_executor;
  Executor& usage_executor;
  RandomSource& random;
  transport::Network& network;
  const identity::SignatureVerifier& verifier;
  prometheus::Registry& metrics;
  std::shared_ptr<ledger::Ledger> ledger;
  std::shared_ptr<model_store::ModelDisk> model_disk;
  std::shared_ptr<model_store::ModelDisk> failed_check_directory;
  std::shared_ptr<model_store::ModelDisk> failed_check_copy_directory;
  supply::GenerationParameters generation_parameters;
  std::shared_ptr<usage::CounterStore> usage_store;  // Used on `usage_executor`. Null keeps no counts.
  bool plans_in_parallel = false;                    // See ModelStoreLimits. Simulations use no threads.
  Executor* planner = nullptr;                       // See ModelStoreLimits.
  LedgerCopyStorage ledger_copies;
};

// Created, used and destroyed on the loop's thread.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start_server(config::ServerConfig config, const ServerResources& resources);

  // Succeeds while the pair admits scans.
  Status check_readiness() const;
  wire::LoadReport report_load() const;
  // Fills the mode, the digests, the count of failed checks, the pair update and the unservable models.
  void describe_evaluation(wire::NodeStatus& status) const;
  void update_metrics();
  // Records into `trace` until it expires. Fails while an earlier trace exists.
  Status start_trace(std::weak_ptr<pipeline::Trace> trace);
  // Refuses new attempts. Calls `on_drained` once the accepted ones are answered, or have failed at the drain timeout.
  void start_draining(Task on_drained);
  // It is longer than `drain_timeout_s` if a stored version has a higher latency target than the default.
  Duration get_drain_timeout() const;

  // Applies a reloaded cluster file, which lists this server under the same party.
  void set_cluster(config::ClusterConfig cluster);

  model_store::ModelCatalog& get_catalog() { return catalog_; }
  model_store::ModelStore& get_model_store() { return model_store_; }
  const ModelPlacement& get_placement() const { return placement_; }

 private:
  Server(config::ServerConfig config, const ServerResources& resources, size_t failed_check_count);

  // Loads the active versions after `previous_id`, one at a time, while the first session connects.
  void preload_weights(std::optional<ModelVersionId> previous_id);
  void accept_connection(std::unique_ptr<transport::Connection> connection);
  // For the requests of the operator's other servers that do not concern the model store.
  void answer_server(const wire::VendorRequest& request, Callback<void(wire::VendorResponse)> on_done);
  void start_session(Handshake handshake);
  void destroy_session();
  void submit_attempt(std::unique_ptr<Attempt> attempt);
  // Whether the pair serves another version, and has no bundle of this one.
  bool lacks_bundles(ModelVersionId version_id) const;
  // Whether the version's model is placed on this pair, or has a loaded version here.
  bool serves_model_of(ModelVersionId version_id) const;
  void poll_drain(TimePoint deadline, Task on_drained);

  config::ServerConfig config_;
  Metrics metrics_;
  model_store::ModelCatalog catalog_;
  ModelPlacement placement_;
  model_store::ModelStore model_store_;
  model_store::ModelService model_service_;
  model_store::ModelReplicator model_replicator_;
  ledger::LedgerWriter ledger_writer_;
  LedgerReplicator ledger_replicator_;
  FailedCheckLog failed_checks_;
  FailedCheckReplicator failed_check_replicator_;
  dealer::DealerClient dealer_client_;
  ServerContext context_;
  UsageRecorder usage_recorder_;
  UsageReplicator usage_replicator_{context_.loop, context_.network, config_.node, usage_recorder_};
  ClientService client_service_;
  MonitorService monitor_service_{context_, client_service_, usage_recorder_};
  std::unique_ptr<Connector> connector_;
  std::unique_ptr<Session> session_;
  // Those of the last session or of preload_weights(), so that the next session starts without the disk.
  std::vector<std::shared_ptr<const model_store::ServedModel>> retained_weights_;
  Lifetime retention_timer_;
  std::unique_ptr<transport::Listener> listener_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
