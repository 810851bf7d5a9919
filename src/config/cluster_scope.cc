#include "config/cluster_scope.h"

#include <algorithm>

namespace twinfer::config {
namespace {

// Bounds the size of a lifecycle record.
constexpr size_t kMaxScopeAddressCount = 8;

}  // namespace

wire::ClusterScope create_cluster_scope(const ClusterConfig& cluster) {
  wire::ClusterScope scope;
  scope.set_cluster_id(cluster.pair_update.cluster_id);
  for (size_t index = 0; index < std::min(cluster.pairs.size(), kMaxScopeAddressCount); ++index) {
    const Endpoint& leader = cluster.pairs[index].servers[get_party_index(Party::kLeader)];
    const auto listed = cluster.overridden_addresses.find(leader.identity.name);
    scope.add_leader_addresses(
        (listed == cluster.overridden_addresses.end() ? leader.address : listed->second).to_string());
  }
  return scope;
}

bool is_same_cluster(const wire::ClusterScope& first, const wire::ClusterScope& second) {
  if (!first.cluster_id().empty() && !second.cluster_id().empty()) {
    return first.cluster_id() == second.cluster_id();
  }
  return std::ranges::any_of(first.leader_addresses(), [&](const std::string& address) {
    return std::ranges::count(second.leader_addresses(), address) > 0;
  });
}

}  // namespace twinfer::config
