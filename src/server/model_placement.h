// A leader's view of which pairs keep which models loaded. See docs/internals/placement.md. A follower has none, and
// loads what its leader tells it to.
#pragma once

#include "config/node_config.h"
#include "model_store/catalog.h"
#include "placement/pair_directory.h"
#include "publish.pb.h"

namespace twinfer::server {

// Used on the server's event loop. The references outlive it.
class ModelPlacement {
 public:
  // `source_bytes` is the part of a session's memory that no model can use.
  ModelPlacement(EventLoop& loop, const config::ServerConfig& config, const model_store::ModelCatalog& catalog,
                 size_t source_bytes, Callback<bool()> is_ready);

  // Whether this pair keeps the model loaded without any demand. A name without an active version counts only while
  // every model is on every pair.
  bool is_placed(const std::string& model_name) const;
  // Whether this server's memory holds every active version. Unlike is_placed(), it is known at a follower too.
  bool fits_all_models() const;

  // The lesser of the two servers' session memory.
  void set_session_memory(size_t byte_count) { memory_bytes_ = byte_count - std::min(byte_count, source_bytes_); }
  // Call it after a change of the catalog or the cluster file. It also runs each second.
  void update_assignment();

  // Adds the model's pairs, unless those are all of them.
  void describe_model(wire::ModelAnswer& answer) const;
  // Adds the gossip for a server, and the models that do not fit for a vendor.
  void extend_inventory(wire::ModelInventory& inventory, bool is_for_vendor) const;
  void merge_gossip(const wire::ModelInventory& inventory);

  size_t count_placed_models() const;
  size_t count_unfitting_models() const { return assignment_.unfitting_names.size(); }

 private:
  placement::PairId get_own_id() const { return config_.node.cluster.pairs[config_.location.pair_index].id; }
  void run_periodic_update();
  // Those that are neither draining nor failed.
  std::vector<placement::Pair> list_usable_pairs(size_t reserved_bytes) const;

  EventLoop& loop_;
  const config::ServerConfig& config_;
  const model_store::ModelCatalog& catalog_;
  const size_t source_bytes_;
  size_t memory_bytes_ = 0;  // For models, weight masks, bundles and scans.
  Callback<bool()> is_ready_;
  placement::PairDirectory directory_;
  // The inputs of `assignment_`.
  std::vector<placement::Model> models_;
  std::vector<placement::Pair> pairs_;
  placement::Assignment assignment_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
