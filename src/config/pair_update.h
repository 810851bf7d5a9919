// Lists of pairs that both operators have signed. A cluster file holds the signatures of its own pairs, and the servers
// forward them to the clients of an older file. See docs/guides/operations/pairs.md.
#pragma once

#include "config/cluster_config.h"

namespace twinfer::config {

class TableReader;

inline constexpr size_t kMaxPairUpdateBytes = size_t{1} << 20;

// Reads the table `pair_update` of the file from which the rest of `cluster` was read.
PairUpdate read_pair_update(TableReader table, const ClusterConfig& cluster);

// Adds the signature of `authority`, a CA of one of the operators, to the cluster file. If the file's signatures are of
// other pairs, or if `needs_new_serial_number` is set, it removes them and raises the serial number, to
// at least `min_serial_number`. Returns the file's new contents.
Result<ClusterConfig> sign_pairs(const std::filesystem::path& path, const identity::Credentials& authority,
                                 uint64_t min_serial_number = 0, bool needs_new_serial_number = false);

// Returns `cluster` with the pairs of `signed_update`, an untrusted wire::SignedPairUpdate. The error is
// kFailedPrecondition only if the update's serial number is not above that of `cluster`.
Result<ClusterConfig> apply_pair_update(const ClusterConfig& cluster, const std::string& signed_update);

// The process that holds a hospital's ClusterConfig.
class ClusterOwner {
 public:
  virtual ~ClusterOwner() = default;

  virtual const ClusterConfig& get_cluster() const = 0;
  // Gives the result of config::apply_pair_update() to the process's networks and clients.
  virtual Status apply_pair_update(const std::string& signed_update) = 0;
};

}  // namespace twinfer::config
