#include "server/usage_replicator.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {
namespace {

constexpr size_t kMinReplicaGroupSize = 3;
constexpr Duration kUsageResponseTimeout = std::chrono::seconds(10);

}  // namespace

std::vector<config::Endpoint> list_usage_replicas(const config::NodeConfig& config) {
  std::vector<const config::Endpoint*> servers;
  size_t own_index = 0;
  for (const config::PairEntry& pair : config.cluster.pairs) {
    for (const config::Endpoint& server : pair.servers) {
      own_index = server.identity == config.identity ? servers.size() : own_index;
      if (server.identity.organisation == config.identity.organisation) {
        servers.push_back(&server);
      }
    }
  }
  const size_t group_count = std::max<size_t>(servers.size() / kMinReplicaGroupSize, 1);
  const auto get_group_index = [&](size_t index) { return std::min(index / kMinReplicaGroupSize, group_count - 1); };
  std::vector<config::Endpoint> replicas;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (index != own_index && get_group_index(index) == get_group_index(own_index)) {
      replicas.push_back(*servers[index]);
    }
  }
  return replicas;
}

UsageReplicator::UsageReplicator(EventLoop& loop, transport::Network& network, const config::NodeConfig& config,
                                 UsageRecorder& recorder)
    : loop_(loop), network_(network), config_(config), recorder_(recorder) {
  update_sources();
}

void UsageReplicator::update_sources() {
  sources_.clear();
  if (!recorder_.has_store()) {
    return;
  }
  for (config::Endpoint& endpoint : list_usage_replicas(config_)) {
    Source& source = sources_.emplace_back();
    source.endpoint = std::move(endpoint);
    connect_source(source);
  }
}

void UsageReplicator::connect_source(Source& source) {
  source.link = std::make_unique<transport::ModelStoreLink>(
      loop_, network_, source.endpoint, kUsageResponseTimeout, [this, &source] { request_changes(source); },
      [this, &source](const Error& error) {
        spdlog::debug("cannot copy usage counts from {}: {}", source.endpoint.identity.name, error.message);
        source.lifetime.cancel_callbacks();
        loop_.post_after(UsageRecorder::kCopyInterval,
                         source.lifetime.bind_callback([this, &source] { connect_source(source); }));
      });
}

void UsageReplicator::request_changes(Source& source) {
  wire::VendorRequest request;
  *request.mutable_usage_cursor() = recorder_.get_cursor(source.endpoint.identity.name);
  source.link->send_request(request, {}, [this, &source](const wire::VendorResponse& response, Buffer) {
    recorder_.merge_changes(source.endpoint.identity.name, response.usage_changes(),
                            source.lifetime.bind_callback([this, &source] { request_changes(source); }));
  });
}

}  // namespace twinfer::server
