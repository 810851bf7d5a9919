// One server's order of a bundle, and the seeds that a dealer derives from a matched pair of orders.
#pragma once

#include <array>
#include <string>

#include "base/ids.h"
#include "dealer.pb.h"
#include "dealer/bundle_request.h"

namespace twinfer::dealer {

struct Order {
  BundleId bundle_id;
  SessionId session_id;
  ModelVersionId version_id;
  WeightMaskId weight_mask_id;
  StoredSeed weight_mask_seed;
  bool is_weight_mask_shared = false;
  Seed nonce;
  Duration pacing_duration{};
  std::string plan_digest;
  LinkProfile link;
};

wire::BundleOrder serialize_order(const BundleRequest& request, RandomSource& random);
Result<Order> parse_order(const wire::BundleOrder& message);
Result<Seed> parse_seed(const std::string& field);

// Succeeds if both servers ordered the same bundle.
Status compare_orders(const Order& leader_order, const Order& follower_order);

// The seeds of the two halves, by party. The servers' nonces keep them fresh even if the dealer's memory is restored
// from a snapshot.
std::array<Seed, 2> derive_bundle_seeds(const Order& leader_order, const Order& follower_order, RandomSource& random);

}  // namespace twinfer::dealer
