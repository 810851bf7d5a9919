// The steps for a model version, its weight masks and its bundles that the leader and the follower both take.
#pragma once

#include <memory>

#include "server/session/session_role.h"

namespace twinfer::server {

using SessionModel = std::shared_ptr<const supply::SuppliedModel>;
using supply::WeightMask;

// Reads the weights from the disk, and builds the tile graphs on a worker.
void load_session_model(const SessionContext& session, ModelVersionId version_id,
                        Callback<void(Result<SessionModel>)> on_loaded);

// Draws the seed and announces the mask to the engine. Sends nothing.
Result<WeightMask> announce_weight_mask(const SessionContext& session, WeightMaskId id, SessionModel model);
// The time over which a weight mask's traffic is spread unless the leader advances its due time.
Duration get_mask_pacing_duration(const supply::SuppliedModel& model);
// Starts to send F, and to prepare the supply. Requires that the mask's record is committed.
Status open_weight_mask(const SessionContext& session, const WeightMask& mask, Task on_opened, Task on_prepared);
void release_weight_mask(const SessionContext& session, WeightMaskId id);

wire::PeerMessage encode_bundle_order(WeightMaskId mask_id, const supply::BundleOrder& order);
// Only the leader calls it.
void drop_bundle_on_both(const SessionContext& session, BundleId bundle_id);
// Requests this server's half of a bundle under `mask`.
Status request_bundle_half(const SessionContext& session, const WeightMask& mask, const supply::BundleOrder& order,
                           Callback<void(Result<protocol::BundleHalf>)> on_done);
// Fails if a half that arrived at `delivery_time` must be dropped.
Status check_revocation(const SessionContext& session, const std::string& dealer_name, TimePoint delivery_time);

}  // namespace twinfer::server
