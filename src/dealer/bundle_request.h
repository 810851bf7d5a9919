// A server's request to a dealer for its half of a bundle.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/ids.h"
#include "protocol/bundle.h"

namespace twinfer::dealer {

// The dealer works, and refuses the order's contents, such as a model version that exceeds its memory limit.
inline constexpr ErrorCode kOrderRefusalCode = ErrorCode::kFailedPrecondition;

// Both servers of a pair make the same request, each once and with its own seed.
struct BundleRequest {
  std::string dealer_name;
  SessionId session_id;
  BundleId bundle_id;
  ModelVersionId version_id;
  // The public description that hashes to `version_id`, serialized, and its plan.
  std::shared_ptr<const std::string> version_description;
  std::shared_ptr<const protocol::Plan> plan;
  WeightMaskId weight_mask_id;
  StoredSeed weight_mask_seed;
  protocol::WeightUse weight_mask_use = protocol::WeightUse::kRepeated;
  // The dealer may spread the delivery over the longer duration of the two requests.
  Duration pacing_duration{};
};

struct DealerInfo {
  std::string name;
  // The party that has role 1 in the dealer's bundles: the one in its region.
  Party role_1_party = Party::kLeader;
  bool is_available = false;
};

}  // namespace twinfer::dealer
