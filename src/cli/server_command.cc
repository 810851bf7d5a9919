#include <spdlog/spdlog.h>

#include "base/directory_lock.h"
#include "base/machine_resources.h"
#include "base/worker_pool.h"
#include "cli/command.h"
#include "cli/node_file.h"
#include "ledger/sqlite_ledger.h"
#include "node/node_process.h"
#include "ot/parameter_choice.h"
#include "server/server.h"

namespace twinfer::cli {
namespace {

size_t choose_lpn_table_mib(const config::ServerConfig& config, size_t worker_count) {
  const ot::ServerHardware hardware{
      .has_avx512 = ot::has_avx512_kernels(),
      .core_count = std::min(worker_count, get_available_core_count()),
      .link_mbit_s = config.link_rate_mbit_s > 0 ? config.link_rate_mbit_s : config.node.cluster.link.bandwidth_mbit_s};
  const ot::Parameters& parameters = ot::choose_parameters(hardware);
  spdlog::info("{} cores {} AVX-512 and {} Mbit/s ask for an LPN table of {} MiB", hardware.core_count,
               hardware.has_avx512 ? "with" : "without", hardware.link_mbit_s, parameters.get_table_mib());
  return parameters.get_table_mib();
}

class ServerService final : public node::NodeService {
 public:
  Status start_server(config::ServerConfig config, const node::NodeResources& resources) {
    if (config.lpn_table_mib == 0 && config.node.cluster.dealers.empty()) {
      config.lpn_table_mib = choose_lpn_table_mib(config, resources.workers.get_thread_count());
    }
    TWINFER_ASSIGN_OR_RETURN(std::shared_ptr<ledger::Ledger> ledger, ledger::open_sqlite_ledger(config.data_directory));
    TWINFER_ASSIGN_OR_RETURN(auto model_disk, model_store::open_model_directory(config.data_directory / "models"));
    TWINFER_ASSIGN_OR_RETURN(auto failed_checks,
                             model_store::open_model_directory(config.data_directory / "failed_checks"));
    TWINFER_ASSIGN_OR_RETURN(auto failed_check_copies,
                             model_store::open_model_directory(config.data_directory / "failed_check_copies"));
    TWINFER_ASSIGN_OR_RETURN(auto usage_store,
                             usage::CounterStore::open_file(config.data_directory / "usage.sqlite",
                                                            server::UsageRecorder::kMaxDailyCounterCount));
    TWINFER_ASSIGN_OR_RETURN(
        server_, server::Server::start_server(
                     config, {.loop = resources.loop,
                              .workers = resources.workers,
                              .ledger_executor = resources.disk_executor,
                              .model_executor = model_executor_,
                              .usage_executor = usage_executor_,
                              .random = get_system_random(),
                              .network = resources.network,
                              .verifier = resources.verifier,
                              .metrics = resources.metrics,
                              .ledger = std::move(ledger),
                              .model_disk = std::move(model_disk),
                              .failed_check_directory = std::move(failed_checks),
                              .failed_check_copy_directory = std::move(failed_check_copies),
                              .usage_store = std::move(usage_store),
                              .plans_in_parallel = true,
                              .planner = &planner_,
                              .ledger_copies = {&ledger_copy_executor_,
                                                std::bind_front(ledger::open_ledger_copy, config.data_directory),
                                                ledger::list_ledger_copies(config.data_directory)}}));
    return {};
  }

  Status check_readiness() const override { return server_->check_readiness(); }
  void update_metrics() override { server_->update_metrics(); }
  Status start_trace(const std::weak_ptr<pipeline::Trace>& trace) override { return server_->start_trace(trace); }
  void start_draining(Task on_drained) override { server_->start_draining(std::move(on_drained)); }
  Duration get_drain_timeout() const override { return server_->get_drain_timeout(); }
  void describe_load(wire::NodeStatus& status) const override {
    server_->describe_evaluation(status);
    const wire::LoadReport report = server_->report_load();
    for (const std::string& name : server_->get_catalog().list_unserved_names()) {
      status.add_unserved_model_names(name);
    }
    status.set_queued_scan_count(report.queued_scan_count());
    status.set_running_scan_count(report.running_scan_count());
    for (const wire::VersionLoad& version : report.versions()) {
      status.set_pool_bundle_count(status.pool_bundle_count() + version.bundle_count());
    }
  }
  void apply_cluster(const config::ClusterConfig& cluster) override { server_->set_cluster(cluster); }

 private:
  WorkerPool model_executor_{1};
  WorkerPool usage_executor_{1};
  WorkerPool planner_{1};
  WorkerPool ledger_copy_executor_{1};
  std::unique_ptr<server::Server> server_;
};

Status run_server(const std::string& config_path) {
  TWINFER_ASSIGN_OR_RETURN(const config::ServerConfig config, config::load_server_config(config_path));
  TWINFER_ASSIGN_OR_RETURN(const DirectoryLock lock, lock_directory(config.data_directory));
  return node::run_node_process(
      config.node, load_node_file<config::load_server_config>,
      [&](const node::NodeResources& resources) -> Result<std::unique_ptr<node::NodeService>> {
        auto service = std::make_unique<ServerService>();
        TWINFER_RETURN_IF_ERROR(service->start_server(config, resources));
        return std::unique_ptr<node::NodeService>(std::move(service));
      },
      config.data_directory / "pairs.update");
}

}  // namespace

void add_server_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("server", "Run one server of a pair. SIGTERM drains it, and SIGHUP reloads");
  command.footer("Example:\n  twinfer server --config /etc/twinfer/server.toml");
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The server's node file")->required();
  set_action(command, [config_path] { return run_server(*config_path); });
}

}  // namespace twinfer::cli
