// The public cluster file, which all organisations share. See docs/reference/configuration.md.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/link_profile.h"
#include "config/endpoint.h"
#include "identity/credentials.h"
#include "identity/trust_store.h"

namespace twinfer::config {

struct PairEntry {
  // Unique, and unchanged when other pairs are added or removed. Defaults to the position in the file.
  uint32_t id = 0;
  // By party index. Loading guarantees that no organisation runs both a party 0 and a party 1, in any pairs.
  std::array<Endpoint, 2> servers;
  bool is_draining = false;    // Its servers refuse new attempts.
  std::string failure_domain;  // Shared by pairs that can fail together. Only the placement uses it.
};

struct DealerEntry {
  Endpoint endpoint;
  Party region = Party::kLeader;  // The party whose servers are near, and get this dealer's corrections.
  bool is_draining = false;       // Servers send it no new orders.
};

struct ServerLocation {
  size_t pair_index = 0;  // In ClusterConfig::pairs.
  Party party = Party::kLeader;
};

// The operators' signatures of a cluster's pairs. See config/pair_update.h.
struct PairUpdate {
  std::string cluster_id;  // Empty without the table `pair_update`.
  uint64_t serial_number = 0;
  std::string signed_update;  // A wire::SignedPairUpdate.
  Status validity = Error{ErrorCode::kNotFound, "the cluster file has no table pair_update"};
};

struct ClusterConfig {
  std::vector<PairEntry> pairs;  // At least one.
  std::vector<DealerEntry> dealers;
  LinkProfile link;
  identity::TrustStore trust_store;
  PairUpdate pair_update;
  std::map<std::string, Address> address_overrides;  // Of the node file, by node name. Already applied.
  std::string digest;                                // Of the file, to show which nodes have loaded a change.
  // Misspelt, or optional keys of a later release. Only `twinfer config check` refuses them. None resembles a
  // revocation.
  std::vector<Error> unknown_keys;
  // The cluster file's addresses that `address_overrides` replaces, by node name.
  std::map<std::string, Address> overridden_addresses;

  // Default client credentials. A local cluster has a vendor, a monitor and 40 hospitals; a shared file has none.
  std::optional<identity::CredentialFiles> vendor_credentials;
  std::optional<identity::CredentialFiles> monitor_credentials;
  std::vector<identity::CredentialFiles> hospital_credentials;

  std::optional<ServerLocation> find_server(std::string_view name) const;
  const DealerEntry* find_dealer(std::string_view name) const;
};

// Whether all servers have loopback addresses, also in the cluster file: a tunnel does not make a cluster local.
bool is_local_cluster(const ClusterConfig& cluster);

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);
// `text` stands for the contents of `path`.
Result<ClusterConfig> parse_cluster_config(const std::filesystem::path& path, const std::string& text);

}  // namespace twinfer::config
