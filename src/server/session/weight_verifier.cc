#include "server/session/weight_verifier.h"

#include <spdlog/spdlog.h>

#include "protocol/plan_checksum.h"

namespace twinfer::server {

Task WeightVerifier::prepare_opening_check(WeightMaskId mask_id, ModelVersionId version_id) {
  return [this, mask_id, version_id, weights = engine_.find_weights(mask_id)]() mutable {
    auto on_checked = [this, mask_id, version_id, digest = weights->get_opened_digest()](bool is_intact) {
      // The digest of a share that changed during the opening would reveal the changed bit.
      is_intact ? send_digest(mask_id, digest) : report_corruption(version_id);
    };
    run_in_background(
        server_.workers, 0, server_.loop,
        [weights = std::move(weights)] { return weights->get_model().has_intact_weights(); },
        lifetime_.bind_callback(on_checked));
  };
}

Callback<void(Task)> WeightVerifier::prepare_batch_check(
    WeightMaskId mask_id, ModelVersionId version_id,
    std::vector<std::shared_ptr<const protocol::ChunkChecksums>> bundle_checksums) {
  return [this, mask_id, version_id, weights = engine_.find_weights(mask_id),
          bundle_checksums = std::move(bundle_checksums)](Task on_intact) mutable {
    if (std::ranges::any_of(bundle_checksums,
                            [](const auto& checksums) { return checksums && checksums->has_mismatch(); })) {
      const Error error = {ErrorCode::kUnavailable,
                           "a bundle has changed since its arrival; this server may have faulty memory"};
      spdlog::error("{}", error.message);
      on_failure_(error);
      return;
    }
    auto on_checked =
        lifetime_.bind_callback([this, version_id, on_intact = std::move(on_intact)](bool is_intact) mutable {
          is_intact ? on_intact() : report_corruption(version_id);
        });
    Task start_check = [this, weights = std::move(weights), on_checked = std::move(on_checked)]() mutable {
      run_in_background(
          server_.workers, 0, server_.loop,
          [weights = std::move(weights)] {
            protocol::check_plan_memory_integrity(weights->get_model().get_plan());
            return weights->has_intact_factors() && weights->get_model().has_intact_biases();
          },
          std::move(on_checked));
    };
    const auto mask = unverified_masks_.find(mask_id);
    mask == unverified_masks_.end() ? start_check() : mask->second.waiting_batches.push_back(std::move(start_check));
  };
}

void WeightVerifier::send_digest(WeightMaskId mask_id, const model::Digest& digest) {
  unverified_masks_.at(mask_id).own_digest = model::view_as_text(digest);
  wire::PeerMessage message;
  message.mutable_weight_digest()->set_weight_mask_id(mask_id.to_bytes());
  message.mutable_weight_digest()->set_digest(digest.data(), digest.size());
  link_.send_control_message(message);
  if (const Status status = compare_digests(mask_id); !status.is_ok()) {
    on_failure_(status.get_error());
  }
}

Status WeightVerifier::handle_digest(const wire::PeerWeightDigest& message) {
  TWINFER_ASSIGN_OR_RETURN(const WeightMaskId mask_id, WeightMaskId::parse_bytes(message.weight_mask_id()));
  const auto mask = unverified_masks_.find(mask_id);
  if (mask == unverified_masks_.end() || message.digest().size() != sizeof(model::Digest)) {
    return make_error(ErrorCode::kProtocolViolation, "the partner sent an unexpected digest of weight mask {}",
                      mask_id.to_hex());
  }
  mask->second.partner_digest = message.digest();
  return compare_digests(mask_id);
}

Status WeightVerifier::compare_digests(WeightMaskId mask_id) {
  const UnverifiedMask& mask = unverified_masks_.at(mask_id);
  if (!mask.own_digest || !mask.partner_digest) {
    return {};
  }
  if (mask.own_digest != mask.partner_digest) {
    const Error error = make_error(
        ErrorCode::kUnavailable, "the servers' masked weights differ under mask {}; one of them may have faulty memory",
        mask_id.to_hex());
    spdlog::error("{}", error.message);
    return error;
  }
  for (const auto verified = unverified_masks_.extract(mask_id);
       Task & start_check : verified.mapped().waiting_batches) {
    start_check();
  }
  return {};
}

void WeightVerifier::report_corruption(ModelVersionId version_id) {
  const Error error = make_error(ErrorCode::kUnavailable, "the weights of version {} changed in the memory of {}",
                                 version_id.to_hex(), server_.config.node.identity.name);
  spdlog::error("{}", error.message);
  server_.model_store.get_shares().discard_weights(version_id);
  on_failure_(error);
}

}  // namespace twinfer::server
