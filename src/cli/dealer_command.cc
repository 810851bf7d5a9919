#include <prometheus/counter.h>
#include <prometheus/gauge.h>

#include "base/worker_pool.h"
#include "cli/command.h"
#include "cli/node_file.h"
#include "dealer/dealer.h"
#include "node/node_process.h"
#include "wire/evaluation.h"

namespace twinfer::cli {
namespace {

class DealerService final : public node::NodeService {
 public:
  DealerService(const config::DealerConfig& config, const node::NodeResources& resources)
      : dealer_(config, resources.loop, resources.workers, planner_, resources.network, get_system_random()),
        completed_bundles_(add_counter(resources, "completed_bundles_total", "Bundles that were streamed whole")),
        abandoned_bundles_(add_counter(resources, "abandoned_bundles_total", "Orders that were cancelled or failed")),
        correction_bytes_(add_counter(resources, "correction_bytes_total", "Payload bytes sent to servers")),
        pending_bundles_(add_gauge(resources, "pending_bundle_count", "Orders that wait or are in progress")),
        connected_servers_(add_gauge(resources, "connected_server_count", "Servers with a connection")),
        cached_bytes_(add_gauge(resources, "cached_weight_mask_bytes", "Memory of the expanded weight masks")) {}

  Status start_listening() { return dealer_.start_listening(); }
  Status check_readiness() const override { return {}; }
  void describe_load(wire::NodeStatus& status) const override {
    *status.mutable_evaluation() = dealer::get_own_evaluation();
    for (const auto& [version_id, digest] : dealer_.get_plan_digests()) {
      (*status.mutable_plan_digests())[version_id.to_hex()] = wire::format_digest(digest);
    }
  }
  void apply_cluster(const config::ClusterConfig& cluster) override { dealer_.set_cluster(cluster); }

  void update_metrics() override {
    const dealer::DealerCounters counters = dealer_.get_counters();
    set_counter(completed_bundles_, counters.completed_bundle_count);
    set_counter(abandoned_bundles_, counters.abandoned_bundle_count);
    set_counter(correction_bytes_, counters.correction_byte_count);
    pending_bundles_.Set(static_cast<double>(counters.pending_bundle_count));
    connected_servers_.Set(static_cast<double>(counters.connected_server_count));
    cached_bytes_.Set(static_cast<double>(counters.cached_byte_count));
  }

 private:
  static prometheus::Counter& add_counter(const node::NodeResources& resources, const std::string& name,
                                          const std::string& help) {
    return prometheus::BuildCounter().Name("twinfer_dealer_" + name).Help(help).Register(resources.metrics).Add({});
  }
  static prometheus::Gauge& add_gauge(const node::NodeResources& resources, const std::string& name,
                                      const std::string& help) {
    return prometheus::BuildGauge().Name("twinfer_dealer_" + name).Help(help).Register(resources.metrics).Add({});
  }
  static void set_counter(prometheus::Counter& counter, uint64_t value) {
    counter.Increment(static_cast<double>(value) - counter.Value());
  }

  WorkerPool planner_{1};
  dealer::Dealer dealer_;
  prometheus::Counter& completed_bundles_;
  prometheus::Counter& abandoned_bundles_;
  prometheus::Counter& correction_bytes_;
  prometheus::Gauge& pending_bundles_;
  prometheus::Gauge& connected_servers_;
  prometheus::Gauge& cached_bytes_;
};

Status run_dealer(const std::string& config_path) {
  TWINFER_ASSIGN_OR_RETURN(const config::DealerConfig config, config::load_dealer_config(config_path));
  return node::run_node_process(
      config.node, load_node_file<config::load_dealer_config>,
      [&](const node::NodeResources& resources) -> Result<std::unique_ptr<node::NodeService>> {
        auto service = std::make_unique<DealerService>(config, resources);
        TWINFER_RETURN_IF_ERROR(service->start_listening());
        return std::unique_ptr<node::NodeService>(std::move(service));
      });
}

}  // namespace

void add_dealer_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("dealer", "Run a dealer, which supplies servers with triples");
  command.footer("Example:\n  twinfer dealer --config /etc/twinfer/dealer.toml");
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The dealer's node file")->required();
  set_action(command, [config_path] { return run_dealer(*config_path); });
}

}  // namespace twinfer::cli
