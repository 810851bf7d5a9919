#include "dealer/order.h"

#include <openssl/sha.h>

namespace twinfer::dealer {

wire::BundleOrder serialize_order(const BundleRequest& request, RandomSource& random) {
  wire::BundleOrder message;
  message.set_bundle_id(request.bundle_id.to_bytes());
  message.set_session_id(request.session_id.to_bytes());
  message.set_version_id(request.version_id.to_bytes());
  message.set_weight_mask_id(request.weight_mask_id.to_bytes());
  const Seed& mask_seed = request.weight_mask_seed;
  message.set_weight_mask_seed(mask_seed.bytes.data(), mask_seed.bytes.size());
  message.set_is_weight_mask_shared(request.weight_mask_use == protocol::WeightUse::kRepeated);
  message.set_pacing_duration_ms(static_cast<uint32_t>(request.pacing_duration / std::chrono::milliseconds(1)));
  message.set_plan_digest(request.plan->digest.data(), request.plan->digest.size());
  message.set_link_round_trip_ms(request.plan->link.round_trip_ms);
  message.set_link_bandwidth_mbit_s(request.plan->link.bandwidth_mbit_s);
  message.set_link_latency_target_ms(request.plan->link.latency_target_ms);
  const Seed nonce = random.generate_seed();
  message.set_nonce(nonce.bytes.data(), nonce.bytes.size());
  return message;
}

Result<Seed> parse_seed(const std::string& field) {
  Seed seed;
  if (field.size() != seed.bytes.size()) {
    return make_error(ErrorCode::kProtocolViolation, "a seed has {} bytes, expected {}", field.size(),
                      seed.bytes.size());
  }
  std::ranges::copy(field, seed.bytes.begin());
  return seed;
}

Result<Order> parse_order(const wire::BundleOrder& message) {
  Order order{
      .is_weight_mask_shared = message.is_weight_mask_shared(),
      .pacing_duration = std::chrono::milliseconds(message.pacing_duration_ms()),
      .plan_digest = message.plan_digest(),
      .link = {message.link_round_trip_ms(), message.link_bandwidth_mbit_s(), message.link_latency_target_ms()}};
  TWINFER_ASSIGN_OR_RETURN(order.bundle_id, BundleId::parse_bytes(message.bundle_id()));
  TWINFER_ASSIGN_OR_RETURN(order.session_id, SessionId::parse_bytes(message.session_id()));
  TWINFER_ASSIGN_OR_RETURN(order.version_id, ModelVersionId::parse_bytes(message.version_id()));
  TWINFER_ASSIGN_OR_RETURN(order.weight_mask_id, WeightMaskId::parse_bytes(message.weight_mask_id()));
  TWINFER_ASSIGN_OR_RETURN(order.weight_mask_seed, parse_seed(message.weight_mask_seed()));
  TWINFER_ASSIGN_OR_RETURN(order.nonce, parse_seed(message.nonce()));
  return order;
}

Status compare_orders(const Order& leader_order, const Order& follower_order) {
  const auto describe_order = [](const Order& order) {
    return fmt::format("session {}, version {}, {} weight mask {}", order.session_id.to_hex(),
                       order.version_id.to_hex(), order.is_weight_mask_shared ? "shared" : "single-scan",
                       order.weight_mask_id.to_hex());
  };
  const std::string leader_text = describe_order(leader_order);
  const std::string follower_text = describe_order(follower_order);
  if (leader_text != follower_text) {
    return make_error(ErrorCode::kFailedPrecondition, "the leader ordered {}, but the follower ordered {}", leader_text,
                      follower_text);
  }
  if (leader_order.plan_digest != follower_order.plan_digest) {
    return make_error(ErrorCode::kFailedPrecondition, "the two servers derive different plans for version {}",
                      leader_order.version_id.to_hex());
  }
  return {};
}

std::array<Seed, 2> derive_bundle_seeds(const Order& leader_order, const Order& follower_order, RandomSource& random) {
  const std::array<Seed, 4> input{random.generate_seed(), random.generate_seed(), leader_order.nonce,
                                  follower_order.nonce};
  std::array<Seed, 2> seeds;
  static_assert(sizeof(seeds) == SHA256_DIGEST_LENGTH);
  TWINFER_CHECK(SHA256(reinterpret_cast<const uint8_t*>(&input), sizeof(input), reinterpret_cast<uint8_t*>(&seeds)));
  return seeds;
}

}  // namespace twinfer::dealer
