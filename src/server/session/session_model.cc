#include "server/session/session_model.h"

#include "server/session/seed_recorder.h"

namespace twinfer::server {

void load_session_model(const SessionContext& session, ModelVersionId version_id,
                        Callback<void(Result<SessionModel>)> on_loaded) {
  // The session may end before the weights arrive.
  auto on_weights = [&server = session.server, parameters = session.generation_parameters,
                     worker_count = session.get_common_worker_count(), on_loaded = std::move(on_loaded)](
                        Result<std::shared_ptr<const model_store::ServedModel>> served) mutable {
    if (!served.is_ok()) {
      on_loaded(served.get_error());
      return;
    }
    auto create_model = [served = *std::move(served), options = server.pipeline_options, parameters, worker_count] {
      return supply::create_supplied_model(served, options, parameters, worker_count);
    };
    run_in_background(server.workers, 0, server.loop, std::move(create_model), std::move(on_loaded));
  };
  session.server.model_store.get_shares().load_weights(version_id, std::move(on_weights));
}

Result<WeightMask> announce_weight_mask(const SessionContext& session, WeightMaskId id, SessionModel model) {
  WeightMask mask{.id = id, .model = std::move(model), .seed = session.server.random.generate_seed()};
  SeedRecorder(session.server, session.id).record_seed(mask.seed.get_seed().bytes);
  TWINFER_RETURN_IF_ERROR(session.engine.announce_weight_mask(id, mask.model->tiled, mask.seed));
  session.weight_verifier.announce_weight_mask(id);
  session.source.announce_weight_mask(mask);
  return mask;
}

Duration get_mask_pacing_duration(const supply::SuppliedModel& model) {
  const auto byte_count = static_cast<double>(model.served->plan->cost.weight_mask_bytes + model.cost.mask_peer_bytes);
  return std::max(admission::kMaxRefillDuration, from_seconds(byte_count / admission::kMinPacedBytesPerSecond));
}

Status open_weight_mask(const SessionContext& session, const WeightMask& mask, Task on_opened, Task on_prepared) {
  session.server.metrics.weight_masks.Increment();
  const Duration pacing_duration = get_mask_pacing_duration(*mask.model);
  // The opening and the preparation both read the shares, so their check follows the later one.
  struct PendingCheck {
    Task run;
    size_t reader_count = 2;
  };
  const auto check = std::make_shared<PendingCheck>(
      PendingCheck{session.weight_verifier.prepare_opening_check(mask.id, mask.model->served->version->id)});
  const auto check_before = [&](Task on_done) -> Task {
    return [check, on_done = std::move(on_done)]() mutable {
      if (--check->reader_count == 0) {
        std::exchange(check->run, nullptr)();
      }
      on_done();
    };
  };
  TWINFER_RETURN_IF_ERROR(
      session.source.prepare_weight_mask(mask, pacing_duration, check_before(std::move(on_prepared))));
  return session.engine.open_weight_mask(mask.id, check_before(std::move(on_opened)),
                                         session.server.loop.get_time() + pacing_duration);
}

void release_weight_mask(const SessionContext& session, WeightMaskId id) {
  session.engine.release_weight_mask(id);
  session.source.release_weight_mask(id);
}

Status check_revocation(const SessionContext& session, const std::string& dealer_name, TimePoint delivery_time) {
  if (delivery_time <= session.source.get_revocation_time(dealer_name)) {
    return make_error(ErrorCode::kUnavailable,
                      "dealer {} delivered it over a connection that the current cluster file has not authenticated",
                      dealer_name);
  }
  return {};
}

wire::PeerMessage encode_bundle_order(WeightMaskId mask_id, const supply::BundleOrder& order) {
  wire::PeerMessage message;
  message.mutable_bundle_order()->set_bundle_id(order.bundle_id.to_bytes());
  message.mutable_bundle_order()->set_weight_mask_id(mask_id.to_bytes());
  message.mutable_bundle_order()->set_dealer_name(order.dealer_name);
  message.mutable_bundle_order()->set_is_preemptible(order.is_preemptible);
  return message;
}

void drop_bundle_on_both(const SessionContext& session, BundleId bundle_id) {
  wire::PeerMessage message;
  message.set_bundle_id_to_drop(bundle_id.to_bytes());
  session.link.send_control_message(message);
  session.source.cancel_bundle(bundle_id);
}

Status request_bundle_half(const SessionContext& session, const WeightMask& mask, const supply::BundleOrder& order,
                           Callback<void(Result<protocol::BundleHalf>)> on_done) {
  return session.source.request_bundle(mask, order,
                                       [&server = session.server, session_id = session.id,
                                        on_done = std::move(on_done)](Result<protocol::BundleHalf> half) mutable {
                                         if (half.is_ok()) {
                                           server.metrics.received_bundles.Increment();
                                           if (server.has_dealers()) {
                                             SeedRecorder(server, session_id).record_seed(half->seed.get_seed().bytes);
                                           }
                                         }
                                         on_done(std::move(half));
                                       });
}

}  // namespace twinfer::server
