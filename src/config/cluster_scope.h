// Distinguishes clusters that have the same organisations, such as a trial cluster and a production cluster.
#pragma once

#include "config/cluster_config.h"
#include "publish.pb.h"

namespace twinfer::config {

// Independent of the node's address overrides.
wire::ClusterScope create_cluster_scope(const ClusterConfig& cluster);

// Compares the cluster ids if both scopes have one. Otherwise the scopes must have a leader's address in common.
bool is_same_cluster(const wire::ClusterScope& first, const wire::ClusterScope& second);

}  // namespace twinfer::config
