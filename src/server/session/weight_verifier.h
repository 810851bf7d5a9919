// Finds corrupt weights before an output share that depends on them leaves the server.
//
// - After a mask's opening, each server checks its share of the weights, and the two compare their digests of F.
// - After each batch, a server checks the factors, the biases and the bundles that the batch has read.
// The checksums of shares and factors are secret, and never leave the server.
#pragma once

#include <map>

#include "pipeline/engine.h"
#include "server/session/peer_link.h"

namespace twinfer::server {

class WeightVerifier {
 public:
  // `on_failure` must end the session.
  WeightVerifier(ServerContext& server, PeerLink& link, const pipeline::Engine& engine,
                 Callback<void(const Error&)> on_failure)
      : server_(server), link_(link), engine_(engine), on_failure_(std::move(on_failure)) {}

  // Makes the partner's digest of the mask valid.
  void announce_weight_mask(WeightMaskId mask_id) { unverified_masks_.try_emplace(mask_id); }
  // Returns the task to run once the announced mask is opened.
  Task prepare_opening_check(WeightMaskId mask_id, ModelVersionId version_id);
  // Returns the function to call once an announced batch is complete. Its argument runs only if the weights and the
  // bundles are intact.
  Callback<void(Task)> prepare_batch_check(
      WeightMaskId mask_id, ModelVersionId version_id,
      std::vector<std::shared_ptr<const protocol::ChunkChecksums>> bundle_checksums);
  Status handle_digest(const wire::PeerWeightDigest& message);

 private:
  struct UnverifiedMask {
    std::optional<std::string> own_digest;
    std::optional<std::string> partner_digest;
    std::vector<Task> waiting_batches;
  };

  void send_digest(WeightMaskId mask_id, const model::Digest& digest);
  Status compare_digests(WeightMaskId mask_id);
  void report_corruption(ModelVersionId version_id);

  ServerContext& server_;
  PeerLink& link_;
  const pipeline::Engine& engine_;
  Callback<void(const Error&)> on_failure_;
  std::map<WeightMaskId, UnverifiedMask> unverified_masks_;
  Lifetime lifetime_;
};

}  // namespace twinfer::server
