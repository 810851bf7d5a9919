#include <malloc.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/node_file.h"
#include "gateway/gateway.h"
#include "node/node_process.h"

namespace twinfer::cli {
namespace {

class GatewayService final : public node::NodeService {
 public:
  GatewayService(std::unique_ptr<gateway::Gateway> gateway, Duration drain_timeout)
      : gateway_(std::move(gateway)), drain_timeout_(drain_timeout) {}

  Status check_readiness() const override {
    gateway_->publish_state();  // So that /v2/health/ready agrees with /readyz.
    return gateway_->check_readiness();
  }
  void update_metrics() override { gateway_->publish_state(); }
  void apply_cluster(const config::ClusterConfig& cluster) override {
    if (const Status status = gateway_->set_pairs(cluster.pairs); !status.is_ok()) {
      spdlog::error("keeping the previous pairs: {}", status.get_error().message);
    }
  }
  void start_draining(Task on_drained) override { gateway_->start_draining(std::move(on_drained)); }
  Duration get_drain_timeout() const override { return drain_timeout_; }

 private:
  std::unique_ptr<gateway::Gateway> gateway_;
  Duration drain_timeout_;
};

Status run_gateway(const std::string& config_path) {
  // An overlay's buffers then reuse their pages, in place of 2,000 page faults.
  constexpr int kMaxHeapAllocationBytes = 8 << 20;
  constexpr int kRetainedBytesPerArena = 2 * kMaxHeapAllocationBytes;
  mallopt(M_MMAP_THRESHOLD, kMaxHeapAllocationBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytesPerArena);
  TWINFER_ASSIGN_OR_RETURN(const gateway::GatewayConfig config, gateway::load_gateway_config(config_path));
  // By default each HTTP thread has its own arena. Together they may retain an eighth of the memory limit.
  mallopt(M_ARENA_MAX,
          static_cast<int>(std::clamp<size_t>(config.node.memory_limit_bytes / 8 / kRetainedBytesPerArena, 2, 64)));
  return node::run_node_process(
      config.node, load_node_file<gateway::load_gateway_config>,
      [&](const node::NodeResources& resources) -> Result<std::unique_ptr<node::NodeService>> {
        TWINFER_ASSIGN_OR_RETURN(auto gateway, gateway::Gateway::start_gateway(
                                                   config, resources.loop, resources.disk_executor, resources.network,
                                                   resources.verifier, resources.cluster_owner, resources.metrics));
        return std::unique_ptr<node::NodeService>(
            std::make_unique<GatewayService>(std::move(gateway), config.drain_timeout));
      });
}

}  // namespace

void add_gateway_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("gateway", "Run a hospital's gateway, which takes scans in the clear");
  command.footer("Example:\n  twinfer gateway --config /etc/twinfer/gateway.toml");
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path, "The gateway's node file")->required();
  set_action(command, [config_path] { return run_gateway(*config_path); });
}

}  // namespace twinfer::cli
